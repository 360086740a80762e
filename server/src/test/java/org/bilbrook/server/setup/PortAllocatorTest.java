package org.bilbrook.server.setup;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class PortAllocatorTest {
  @Test
  void skipsBlockWithBoundUdpPort() throws IOException {
    var first = new PortAllocator();
    int port = first.allocatePorts(1);
    try (var _ = new DatagramSocket(port, InetAddress.getLoopbackAddress());
        var second = new PortAllocator()) {
      first.close();

      assertFalse(second.tryLockBlock(port - 1));
    }
  }

  @Test
  void concurrentAllocatorsReturnDisjointRanges() throws IOException {
    int portCount = 100;
    List<PortAllocator> allocators = new ArrayList<>();
    BitSet usedPorts = new BitSet();
    try {
      for (int index = 0; index < 6; index++) {
        PortAllocator allocator = new PortAllocator();
        allocators.add(allocator);
        for (int rangeIndex = 0; rangeIndex < 3; rangeIndex++) {
          int firstPort = allocator.allocatePorts(portCount);
          assertTrue(usedPorts.get(firstPort, firstPort + portCount).isEmpty());
          usedPorts.set(firstPort, firstPort + portCount);
        }
      }
    } finally {
      allocators.forEach(PortAllocator::close);
    }
  }
}
