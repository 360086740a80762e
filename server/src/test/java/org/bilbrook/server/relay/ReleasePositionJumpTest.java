package org.bilbrook.server.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another worker can release several batches between two duty cycles of this one. */
class ReleasePositionJumpTest {
  private static final int INITIAL_BATCH_COUNT = 10;
  private static final int BURST_BATCH_COUNT = 3;

  @Test
  void keepsStreamLive(@TempDir Path directory) throws IOException {
    var tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 2));
    tree.addLiveParticipants(2);
    tree.runBatches(INITIAL_BATCH_COUNT);
    tree.awaitLive();
    WorkerContext worker = tree.firstWorkerByRelay.get("relay-1").getContext();
    var workerNetwork = (SimulatedNetwork) worker.node.network();

    workerNetwork.setPaused(true);
    for (int index = 0; index < BURST_BATCH_COUNT; index++) {
      tree.commitBatch(tree.proposeBatch());
    }
    tree.simulation.runUntil(
        () -> worker.state.spool.getReleasedBatchNumber() == tree.log.getLastBatchNumber(),
        SimulatedTree.SECOND_NS);
    workerNetwork.setPaused(false);

    tree.assertPromisesHold();
    assertEquals(0, worker.replayedBatchCount.get());
  }
}
