package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A replica replays a batch only if its log leads up to a release position. */
class WrongLogSuffixTest {
  private static final int SHARED_BATCH_COUNT = 9;

  private SimulatedTree tree;

  @BeforeEach
  void createTree(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 1));
    tree.runBatches(SHARED_BATCH_COUNT);
  }

  /** The followers' logs end with uncommitted batches, before, at or after the release position. */
  @ParameterizedTest
  @CsvSource({"1, 1", "2, 2", "3, 20", "5, 3"})
  void deliversCommittedBatchesFromAnotherReplica(int uncommittedCount, int committedCount) {
    for (int count = 0; count < uncommittedCount; count++) {
      tree.log.appendBatch(tree.proposeBatch());
    }
    tree.logCopies.subList(1, 3).forEach(CommittedLog.Copy::freezeEntries);
    tree.log.truncateAfter(SHARED_BATCH_COUNT);
    tree.leader.onLeadershipLost();
    tree.electLeader(0);
    tree.runBatches(committedCount);

    RecordingParticipant participant = startReplayWithEmptySpool();
    tree.simulation.runFor(SECOND_NS);

    tree.assertPromisesHold();
    assertEquals(SHARED_BATCH_COUNT + committedCount, participant.deliveries.size());
  }

  @Test
  void replaysFromFollowerThatIsAlwaysBehindReleasePosition() {
    tree.logCopies.get(0).maxIndex = 0;
    tree.logCopies.get(1).maxIndex = 0;
    CommittedLog.Copy follower = tree.logCopies.get(2);
    follower.maxIndex = SHARED_BATCH_COUNT - 1;

    RecordingParticipant participant = startReplayWithEmptySpool();
    for (int count = 0; count < 1000; count++) {
      follower.maxIndex = Math.max(follower.maxIndex, tree.log.getLastBatchNumber() - 50);
      tree.runBatches(1);
    }

    assertTrue(participant.getLastBatchNumber() > 900, "at " + participant.getLastBatchNumber());
  }

  @Test
  void deliversNoUncommittedBatchOfLaggingReplicaWithOnlyCopyOfEarlierOnes() {
    for (int count = 0; count < 3; count++) {
      tree.log.appendBatch(tree.proposeBatch());
    }
    tree.logCopies.get(1).freezeEntries();
    tree.log.truncateAfter(SHARED_BATCH_COUNT);
    tree.leader.onLeadershipLost();
    tree.electLeader(0);
    tree.runBatches(20);
    tree.logCopies.get(0).firstIndex = SHARED_BATCH_COUNT + 2;
    tree.logCopies.get(2).maxIndex = 0;

    RecordingParticipant participant = startReplayWithEmptySpool();
    tree.simulation.runFor(SECOND_NS);

    assertEquals(0, participant.getLastBatchNumber());
    assertTrue(tree.logCopies.get(1).readCount > 0);
  }

  private RecordingParticipant startReplayWithEmptySpool() {
    tree.simulation.runFor(SECOND_NS);
    tree.killNode("relay-1");
    tree.startRelay("relay-1");
    return tree.addParticipant(
        tree.addFirm(), ParticipantSettings.createDefault().withStartSequence(1));
  }
}
