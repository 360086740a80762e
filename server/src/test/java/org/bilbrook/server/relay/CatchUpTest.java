package org.bilbrook.server.relay;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where the batches of participants that are behind come from, and what that costs the others. */
class CatchUpTest {
  @TempDir private Path directory;
  private SimulatedTree tree;

  /** The backlog spans two chunks of 8 MiB, and a spool keeps a third one spare. */
  @Test
  void bringsEveryoneBackFromTheSpool() throws IOException {
    startTree("24MiB");
    tree.participants.forEach(it -> it.network.setPaused(true));
    tree.runBatches(2000);
    tree.participants.forEach(it -> it.network.setPaused(false));

    tree.runBatches(400);

    tree.assertPromisesHold();
    tree.participants.forEach(it -> assertEquals(0, it.countLateAfter(2300)));
    assertEquals(0, countLogReads());
  }

  @Test
  void fillsGapFromSiblingWhileNoLogHasIt() throws IOException {
    startTree("16MiB");
    tree.logCopies.forEach(copy -> copy.maxIndex = 10);
    createGapAtFirstRelay();

    tree.runBatches(100);

    tree.assertPromisesHold();
    assertEquals("relay-1", tree.participants.getFirst().client.getRelayName());
  }

  @Test
  void fetchesGapOnceForAllReadersAndNotFromTheLeader() throws IOException {
    startTree("16MiB");
    createGapAtFirstRelay();
    tree.runBatches(100);

    tree.assertPromisesHold();
    assertEquals("relay-1", tree.participants.getFirst().client.getRelayName());
    assertEquals(0, tree.logCopies.getFirst().readCount);
    assertTrue(countLogReads() < 300, countLogReads() + " reads");
  }

  @Test
  void servesOldHistoryWhileOtherFirmsCatchUpWithoutPause() throws IOException {
    startTree("16MiB");
    tree.payloadLength = 20_000;
    tree.runBatches(110);
    tree.payloadLength = 32;
    tree.runBatches(1000);
    tree.simulation.runFor(300 * SimulatedTree.MILLISECOND_NS);
    List<RecordingParticipant> others = new ArrayList<>();
    for (int count = 0; count < 12; count++) {
      others.add(startReader(201 + 50 * count));
    }

    RecordingParticipant reader = startReader(1);
    for (int step = 0; step < 3000 && reader.getLastBatchNumber() < 100; step++) {
      tree.simulation.runStep();
      for (int index = 0; index < others.size(); index++) {
        if (others.get(index).getLastBatchNumber() == tree.log.getLastBatchNumber()) {
          others.get(index).client.close();
          others.set(index, startReader(201));
        }
      }
    }

    assertTrue(reader.getLastBatchNumber() >= 100, "at batch " + reader.getLastBatchNumber());
  }

  @Test
  void servesOldHistoryFromFollowersWhileOthersStayOnTime() throws IOException {
    startTree("16MiB");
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

  /** The link delivers data several times in each idle timeout, but needs 40 s for one reply. */
  @Test
  void servesOldHistoryFromAnotherReplicaWhileOneLinkIsSlow() throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 1));
    tree.payloadLength = 20_000;
    tree.runBatches(400);
    tree.simulation.setSocketBufferLength(8 << 10);
    tree.simulation.impairLinks("replica-2", List.of("relay-1"), 0, 50_000);

    RecordingParticipant reader = startReader(1);
    tree.awaitLive();

    assertEquals(400, reader.deliveries.size());
    tree.assertPromisesHold();
  }

  /** At this rate a reply takes 2 s, so both followers' links count as stalled after 1 s. */
  @Test
  void fillsLiveGapDuringSlowReplayOfOldHistory() throws IOException {
    LocalTopology topology =
        LocalTopology.createDefault()
            .withRelays(1, 1)
            .withSetting("release.history_rate_bytes", "\"1MiB\"");
    tree = new SimulatedTree(1, directory, topology);
    tree.addLiveParticipants(1);
    tree.payloadLength = 20_000;
    tree.runBatches(400);
    tree.payloadLength = 32;
    startReader(1);
    startReader(31);
    tree.runBatches(1200);
    tree.leader.onLeadershipLost();
    for (int count = 0; count < 10; count++) {
      tree.log.appendBatch(tree.proposeBatch());
    }
    tree.electLeader(0);

    tree.runBatches(300);

    long lag = tree.log.getLastBatchNumber() - tree.participants.getFirst().getLastBatchNumber();
    assertTrue(lag <= 2, "the live reader lags by " + lag + " batches");
  }

  /** The link carries 1.125 or 2 times the feed, so the lag must fall by the surplus. */
  @ParameterizedTest
  @ValueSource(doubles = {0.125, 1})
  void catchesUpTogetherWithAllSpareCapacity(double spareShare) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 1), "64MiB");
    tree.payloadLength = 1000;
    tree.addLiveParticipants(32);
    tree.simulation.setSocketBufferLength(32 << 10);
    tree.participants.forEach(it -> it.network.setPaused(true));
    tree.runBatches(1400);
    // A batch's key and framing take about 200 bytes.
    long feedBytesPerSecond = 1000L * (tree.log.getBatch(2).getLength() + 200);
    for (RecordingParticipant participant : tree.participants) {
      tree.simulation.impairLinks(
          "relay-1", List.of(participant.host), 0, (long) ((1 + spareShare) * feedBytesPerSecond));
      participant.network.setPaused(false);
    }
    tree.runBatches(100);
    List<Long> startNumbers =
        tree.participants.stream().map(RecordingParticipant::getLastBatchNumber).toList();
    long startNs = tree.simulation.getTimeNs();

    tree.runBatches(800);

    double elapsedMs = (tree.simulation.getTimeNs() - startNs) / 1e6;
    for (int index = 0; index < startNumbers.size(); index++) {
      long batchCount = tree.participants.get(index).getLastBatchNumber() - startNumbers.get(index);
      assertEquals(1 + spareShare, batchCount / elapsedMs, 0.05);
    }
  }

  @Test
  void bringsBackReaderWhosePositionWasEvicted() throws IOException {
    startTree("16MiB");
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
  void movesToRelayThatItsCredentialsDoNotList() throws IOException {
    startTree("16MiB");
    RecordingParticipant participant =
        tree.addParticipant(addFirmOfFirstWorker(), ParticipantSettings.createDefault());
    tree.awaitLive();
    tree.killNode("relay-1");

    tree.runBatches(50);

    tree.assertPromisesHold();
    assertEquals(50, participant.deliveries.size());
  }

  private void startTree(String spoolSize) throws IOException {
    tree =
        new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(2, 2), spoolSize);
    tree.payloadLength = 1000;
    tree.addLiveParticipants(8);
    tree.runBatches(10);
  }

  /** Starts a participant on the first worker of relay-1. */
  private RecordingParticipant startReader(long batchNumber) {
    long sequence = (batchNumber - 1) * SimulatedTree.ORDERS_PER_BATCH + 1;
    return tree.addParticipant(
        addFirmOfFirstWorker(), ParticipantSettings.createDefault().withStartSequence(sequence));
  }

  private Credentials addFirmOfFirstWorker() {
    Credentials firm = tree.addFirm();
    return new Credentials(
        firm.firm(),
        firm.token(),
        firm.caCertificate(),
        List.of(),
        List.of(),
        tree.cluster.getRelayEndpoints(0).subList(0, 1));
  }

  private int countLogReads() {
    return tree.logCopies.stream().mapToInt(copy -> copy.readCount).sum();
  }

  private void createGapAtFirstRelay() {
    tree.simulation.partitionHosts("replica-1", "relay-1");
    tree.runBatches(300);
    tree.simulation.resetConnections("replica-1", "relay-1");
    tree.simulation.healPartitions();
  }
}
