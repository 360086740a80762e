package org.bilbrook.server.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Where the batches of participants that are behind come from, and what that costs the others. */
class CatchUpTest {
  private SimulatedTree tree;

  @BeforeEach
  void startTree(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(2, 2));
    tree.payloadLength = 800;
    tree.addLiveParticipants(8);
    tree.runBatches(10);
  }

  @Test
  void bringsEveryoneBackFromTheSpool() {
    tree.participants.forEach(it -> it.network.setPaused(true));
    tree.runBatches(2000);
    tree.participants.forEach(it -> it.network.setPaused(false));

    tree.runBatches(400);

    tree.assertPromisesHold();
    tree.participants.forEach(it -> assertEquals(0, it.countLateAfter(2300)));
    assertEquals(0, countLogReads());
  }

  @Test
  void fillsGapFromSiblingWhileNoLogHasIt() {
    tree.logCopies.forEach(copy -> copy.maxIndex = 10);
    tree.simulation.partitionHosts("replica-1", "relay-1");
    tree.runBatches(300);
    tree.simulation.resetConnections("replica-1", "relay-1");
    tree.simulation.healPartitions();

    tree.runBatches(100);

    tree.assertPromisesHold();
    assertEquals("relay-1", tree.participants.getFirst().client.getRelayName());
  }

  @Test
  void servesOldHistoryFromFollowersWhileOthersStayOnTime() {
    tree.payloadLength = 20_000;
    tree.runBatches(400);
    for (int count = 0; count < 4; count++) {
      tree.addParticipant(tree.addFirm(), ParticipantSettings.createDefault().withStartSequence(1));
    }
    tree.payloadLength = 32;

    tree.runBatches(400);

    tree.assertPromisesHold();
    assertEquals(810, tree.participants.getLast().deliveries.size());
    assertTrue(countLogReads() > 400);
    assertEquals(0, tree.logCopies.getFirst().readCount);
    tree.participants.subList(0, 8).forEach(it -> assertEquals(0, it.countLateAfter(0)));
  }

  @Test
  void bringsBackReaderWhosePositionWasEvicted() {
    RecordingParticipant paused = tree.participants.getFirst();
    tree.payloadLength = 20_000;
    paused.network.setPaused(true);
    tree.runBatches(400);
    paused.network.setPaused(false);

    tree.runBatches(400);

    tree.assertPromisesHold();
    assertTrue(countLogReads() > 100);
    assertEquals(0, paused.countLateAfter(750));
  }

  @Test
  void movesToRelayThatItsCredentialsDoNotList() {
    Credentials firm = tree.addFirm();
    RecordingParticipant participant =
        tree.addParticipant(
            new Credentials(
                firm.firm(),
                firm.token(),
                firm.caCertificate(),
                List.of(),
                List.of(),
                firm.relays().subList(0, 1)),
            ParticipantSettings.createDefault());
    tree.awaitLive();
    tree.killNode("relay-1");

    tree.runBatches(50);

    tree.assertPromisesHold();
    assertEquals(50, participant.deliveries.size());
  }

  private int countLogReads() {
    return tree.logCopies.stream().mapToInt(copy -> copy.readCount).sum();
  }
}
