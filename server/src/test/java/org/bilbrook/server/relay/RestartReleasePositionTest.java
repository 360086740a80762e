package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.nio.file.Path;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The release position while nodes start and there is no leader. */
class RestartReleasePositionTest {
  private static final int BATCH_COUNT = 10;

  private SimulatedTree tree;

  /** The leader resigns before it releases the last committed batch. */
  @BeforeEach
  void endLeadership(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault());
    tree.runBatches(BATCH_COUNT - 1);
    tree.log.appendBatch(tree.proposeBatch());
    tree.leader.onLeadershipLost();
    tree.simulation.runFor(300 * MILLISECOND_NS);
  }

  @ParameterizedTest
  @ValueSource(longs = {-20, 0, 20})
  void startsHoldOffWhenLeaderHasMarketTime(long hostErrorSeconds) {
    tree.marketClock.showHostTime(hostErrorSeconds * SECOND_NS);
    tree.electLeader(1);
    tree.simulation.runFor(10 * MILLISECOND_NS);

    tree.marketClock.showMarketTime();

    tree.simulation.runFor(tree.settings.maxReleaseDelayNs() - MILLISECOND_NS);
    assertEquals(0, tree.leader.getReleasedBatchNumber());
    tree.simulation.runFor(2 * MILLISECOND_NS);
    assertEquals(BATCH_COUNT, tree.leader.getReleasedBatchNumber());
  }

  @Test
  void restartedRelayReportsNoReleasePosition() {
    tree.killNode("relay-1");
    tree.startRelay("relay-1");

    tree.simulation.runFor(300 * MILLISECOND_NS);

    assertEquals(
        FeedCodec.UNKNOWN_BATCH_NUMBER,
        tree.firstWorkerByRelay.get("relay-1").getStatus().releasedBatchNumber());
  }

  /** With one of the delays, the leader appears during the relay's last lookup of the position. */
  @ParameterizedTest
  @ValueSource(longs = {140, 170, 200, 230, 260})
  void acceptsPositionThatOldReleasePositionExcluded(long electionDelayMs) {
    for (String relay : tree.firstWorkerByRelay.keySet()) {
      for (int number = 1; number <= tree.distributors.size(); number++) {
        tree.simulation.setDelay(relay, "replica-" + number, 60 * MILLISECOND_NS, 0);
      }
    }
    long endSequence = BATCH_COUNT * SimulatedTree.ORDERS_PER_BATCH + 1;
    RecordingParticipant participant =
        tree.addParticipant(
            tree.addFirm(), ParticipantSettings.createDefault().withStartSequence(endSequence));
    tree.simulation.runFor(electionDelayMs * MILLISECOND_NS);

    tree.electLeader(1);

    tree.simulation.runFor(SECOND_NS);
    tree.runBatches(1);
    tree.simulation.runFor(SECOND_NS);
    assertNull(participant.error);
    assertEquals(BATCH_COUNT + 1, participant.getLastBatchNumber());
  }
}
