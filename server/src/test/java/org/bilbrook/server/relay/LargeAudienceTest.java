package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.CpuLimitedTree.createCosts;
import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The participants of one of the six workers that serve 1,000 on one machine. The sources of the
 * costs are in journal/bugs/thousand-participants-miss-spread.md.
 */
class LargeAudienceTest {
  private static final int PARTICIPANT_COUNT = 167;
  private static final long RELAY_SEGMENT_NS = 16_000;
  private static final long PARTICIPANT_SEGMENT_NS = 13_000;
  private static final long BATCH_INTERVAL_NS = 3 * MILLISECOND_NS;

  @TempDir private Path directory;

  @Test
  @ExpectedFailure("journal/bugs/thousand-participants-miss-spread.md")
  void deliversOnTimeWithOneWorker() throws IOException {
    assertDeliveriesOnTime(1, false);
  }

  @Test
  void deliversOnTimeWithThreeWorkers() throws IOException {
    assertDeliveriesOnTime(3, false);
  }

  /** The same threads and costs suffice if the time of a write does not decide the delivery's. */
  @Test
  void deliversOnTimeWithOneWorkerUnderTrustedHold() throws IOException {
    assertDeliveriesOnTime(1, true);
  }

  /** At most 1% of the deliveries may be late. Each worker has a participant thread. */
  private void assertDeliveriesOnTime(int workerCount, boolean isHoldTrusted) throws IOException {
    var tree =
        new SimulatedTree(
            1,
            directory,
            LocalTopology.createDefault()
                .withRelays(1, workerCount)
                .withSetting("release.trusted_hold", String.valueOf(isHoldTrusted)));
    var run = new CpuLimitedTree(tree);
    run.restartRelay("relay-1", tree.simulation.createCpu(32), createCosts(RELAY_SEGMENT_NS, 0, 0));
    run.addParticipants(PARTICIPANT_COUNT, workerCount, createCosts(PARTICIPANT_SEGMENT_NS, 0, 0));
    run.runBatches(500, BATCH_INTERVAL_NS);
    long warmUpBatchCount = tree.log.getLastBatchNumber();

    run.runBatches(1000, BATCH_INTERVAL_NS);

    tree.assertPromisesHold();
    long deliveryCount = PARTICIPANT_COUNT * (tree.log.getLastBatchNumber() - warmUpBatchCount);
    long lateCount =
        tree.participants.stream().mapToLong(it -> it.countLateAfter(warmUpBatchCount)).sum();
    assertTrue(
        lateCount <= deliveryCount / 100,
        "lateCount is " + lateCount + " of deliveryCount " + deliveryCount);
  }
}
