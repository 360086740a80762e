package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.ExpectedFailure;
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
  @ExpectedFailure("journal/bug-wrong-last-batch.md")
  void deliversNoUncommittedLastBatch() {
    RecordingParticipant participant =
        tree.addParticipant(
            tree.addFirm(), ParticipantSettings.createDefault().withStartSequence(1));

    tree.simulation.runFor(2 * SECOND_NS);

    assertTrue(
        participant.getLastBatchNumber() < 10 || participant.position.hash() == committedHash,
        "an uncommitted batch 10 was delivered");
  }
}
