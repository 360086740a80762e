package org.bilbrook.server.node.affinity;

import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class DescriptorTableTest {
  @Test
  void growsTableToTheLimitOnOpenFiles() throws IOException {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long expectedCapacity = Math.min(65_536, system.getMaxFileDescriptorCount());

    DescriptorTable.reserveCapacity();

    String status = Files.readString(Path.of("/proc/self/status"));
    long capacity = Long.parseLong(status.replaceAll("(?s).*FDSize:\\s*(\\d+).*", "$1"));
    assertTrue(capacity >= expectedCapacity, "FDSize is " + capacity);
  }
}
