package org.bilbrook.server.node.time;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.transport.HostClocks;

/**
 * A host's two clocks.
 *
 * @param kernelId equal only for processes that read the same monotonic clock, or {@link
 *     #UNKNOWN_KERNEL}
 */
public record HostClock(NanoClock monotonicClock, EpochNanoClock realTimeClock, long kernelId) {
  public static final long UNKNOWN_KERNEL = 0;

  /** Derives a kernel identifier from Linux's boot id and time namespace. */
  public static long readKernelId() {
    try {
      Path namespace = Path.of("/proc/self/ns/time");
      String identity =
          Files.readString(Path.of("/proc/sys/kernel/random/boot_id"))
              + (Files.isSymbolicLink(namespace) ? Files.readSymbolicLink(namespace) : "");
      return UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)).getLeastSignificantBits();
    } catch (IOException notLinux) {
      return UNKNOWN_KERNEL;
    }
  }

  /** Returns real time minus monotonic time. */
  long measureOffsetNs() {
    return new HostClocks(monotonicClock, realTimeClock).measureOffsetNs();
  }
}
