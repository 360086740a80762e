package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.nio.file.Path;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replay source with a defect serves an uncommitted proposal as the last batch. */
class WrongLastBatchTest {
  private SimulatedTree tree;
  private long committedHash;

  @BeforeEach
  void replaceLastBatch(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 1));
    tree.runBatches(9);
    byte[] uncommittedBatch = tree.proposeBatch();
    tree.leader.onLeadershipLost();
    tree.electLeader(1);
    tree.runBatches(1);
    tree.simulation.runFor(SECOND_NS);
    committedHash = tree.log.getBatch(10).computeHash();
    tree.log.truncateAfter(9);
    tree.log.appendBatch(uncommittedBatch);
    tree.killNode("relay-1");
    tree.startRelay("relay-1");
  }

  @Test
  void deliversNoUncommittedLastBatch() {
    RecordingParticipant participant =
        tree.addParticipant(
            tree.addFirm(), ParticipantSettings.createDefault().withStartSequence(1));

    tree.simulation.runFor(2 * SECOND_NS);

    assertNothingIsDelivered(participant);
  }

  @Test
  void deliversNeitherOfTwoUncommittedBatches() {
    tree.log.appendBatch(tree.proposeBatch());
    tree.leader.onLeadershipLost();
    tree.leader.setCommittedHash(11, committedHash + 1);
    tree.leader.onLeadershipGained(3, 11);
    tree.simulation.runFor(SECOND_NS);
    RecordingParticipant participant =
        tree.addParticipant(
            tree.addFirm(), ParticipantSettings.createDefault().withStartSequence(1));

    tree.simulation.runFor(2 * SECOND_NS);

    assertNothingIsDelivered(participant);
  }

  @Test
  void deliversNoBatchThatItsSuccessorContradicts() {
    byte[] successor = tree.proposeBatch();
    BatchWriter.writeHistoryFields(new UnsafeBuffer(successor), 0, tree.epoch, committedHash);
    tree.commitBatch(successor);
    tree.simulation.runFor(SECOND_NS);
    RecordingParticipant participant =
        tree.addParticipant(
            tree.addFirm(), ParticipantSettings.createDefault().withStartSequence(1));

    tree.simulation.runFor(2 * SECOND_NS);

    assertEquals(9, participant.getLastBatchNumber());
  }

  /** No log shows where its wrong batches start. {@link WrongLogSuffixTest} has a correct one. */
  private static void assertNothingIsDelivered(RecordingParticipant participant) {
    assertEquals(0, participant.getLastBatchNumber());
    assertNull(participant.error);
  }
}
