package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.bilbrook.server.relay.SimulatedTree.ORDERS_PER_BATCH;
import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.io.IOException;
import java.nio.file.Path;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A participant reaches only relay-1, whose release position is stale. */
class BeyondEndTest {
  private SimulatedTree tree;

  @BeforeEach
  void startTree(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault());
    tree.simulation.partitionHosts("relay-2", "participant-0");
    tree.runBatches(50);
    tree.simulation.runFor(100 * MILLISECOND_NS);
  }

  /** The release thread of replica-1 never learns that the term has ended. */
  @Test
  void acceptsReleasedSequenceAtRelayThatFollowsDeposedLeader() {
    tree.simulation.partitionHosts("relay-1", "replica-2");
    tree.electLeader(1);
    tree.runBatches(20);

    RecordingParticipant participant = startAtBatch(70);
    tree.simulation.runFor(2 * SECOND_NS);
    tree.simulation.healPartitions();

    assertReceivesBatch(participant, 70);
  }

  private RecordingParticipant startAtBatch(long batchNumber) {
    long sequence = (batchNumber - 1) * ORDERS_PER_BATCH + 1;
    return tree.addParticipant(
        tree.addFirm(), ParticipantSettings.createDefault().withStartSequence(sequence));
  }

  private void assertReceivesBatch(RecordingParticipant participant, long batchNumber) {
    tree.awaitLive();
    assertNull(participant.error);
    assertEquals(batchNumber, participant.getLastBatchNumber());
  }
}
