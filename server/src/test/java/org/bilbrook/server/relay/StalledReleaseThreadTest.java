package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.ResultList;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The sequencer proposes batches while the release thread does not run. */
class StalledReleaseThreadTest {
  private SimulatedTree tree;
  private UnsafeBuffer batch;

  @BeforeEach
  void startFeed(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 1));
    tree.payloadLength = 30_000;
    batch = new UnsafeBuffer(tree.proposeBatch());
    tree.killNode("relay-1");
  }

  @Test
  void hasNoCapacityUntilThreadRuns() {
    proposeBatches((64 << 20) / batch.capacity() + 1);
    assertFalse(tree.leader.hasCapacity());

    tree.simulation.runUntil(tree.leader::hasCapacity, 100 * MILLISECOND_NS);
  }

  @Test
  void reusesBuffersOfEarlierStall() {
    int batchCount = 50;
    proposeBatches(batchCount);
    tree.simulation.runFor(100 * MILLISECOND_NS);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    proposeBatches(batchCount);

    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    assertTrue(allocatedBytes < batch.capacity(), "allocatedBytes is " + allocatedBytes);
  }

  private void proposeBatches(int batchCount) {
    for (int index = 0; index < batchCount; index++) {
      tree.leader.onProposed(1, batch, 0, batch.capacity(), ResultList.NO_RECORDS);
    }
  }
}
