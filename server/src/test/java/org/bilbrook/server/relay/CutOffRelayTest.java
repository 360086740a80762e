package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.bilbrook.client.Endpoint;
import org.bilbrook.client.participant.FeedException;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.server.node.admin.TestRegistries;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients whose preferred relay, relay-1, is reachable but has no leader. */
class CutOffRelayTest {
  private static final ParticipantSettings FROM_START =
      ParticipantSettings.createDefault().withStartSequence(1);

  private SimulatedTree tree;

  @BeforeEach
  void startTree(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault());
    tree.runBatches(50);
    tree.simulation.runFor(500 * MILLISECOND_NS);
  }

  /** The relay sets {@code relayDegraded} only after 1,000 ms. */
  @ParameterizedTest
  @ValueSource(ints = {100, 1500})
  void becomesLiveOnlyAtLiveEnd(int partitionAgeMs) {
    tree.simulation.partitionHosts("relay-1", "replica-1");
    tree.runBatches(20);
    tree.simulation.runFor(partitionAgeMs * MILLISECOND_NS);

    RecordingParticipant participant = tree.addParticipant(tree.addFirm(), FROM_START);
    tree.simulation.runUntil(() -> participant.client.getState() == FeedState.LIVE, 10 * SECOND_NS);

    assertEquals(70, participant.getLastBatchNumber());
  }

  @Test
  void acceptsNewTokenAtAnotherRelay() {
    tree.freezeRegistry("relay-1");
    tree.simulation.partitionHosts("relay-1", "replica-1");
    tree.simulation.runFor(500 * MILLISECOND_NS);

    RecordingParticipant participant = tree.addParticipant(tree.addFirm(), FROM_START);

    tree.assertPromisesHold();
    assertEquals(50, participant.getLastBatchNumber());
  }

  /** As for a relay that follows the leader through its parents, but reaches no replica itself. */
  @Test
  void acceptsNewTokenAtAnotherRelayIfRegistryIsStale() {
    tree.frozenRegistriesByRelay.put("relay-1", TestRegistries.STALE_AND_EMPTY);

    RecordingParticipant participant = tree.addParticipant(tree.addFirm(), FROM_START);

    tree.assertPromisesHold();
    assertEquals(50, participant.getLastBatchNumber());
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 1500})
  void startsAtLiveEndOfLeader(int partitionAgeMs) {
    tree.simulation.partitionHosts("relay-1", "replica-1");
    tree.runBatches(20);
    tree.simulation.runFor(partitionAgeMs * MILLISECOND_NS);

    RecordingParticipant participant =
        tree.addParticipant(tree.addFirm(), ParticipantSettings.createDefault());
    tree.simulation.runFor(3 * SECOND_NS);

    assertEquals(0, participant.deliveries.size());
    tree.runBatches(1);
    tree.simulation.runFor(10 * MILLISECOND_NS);
    assertEquals(71, participant.getLastBatchNumber());
  }

  @Test
  void skipsNoBatchWhileLiveEndIsUnconfirmed() {
    tree.simulation.setDelay("replica-1", "relay-1", 100 * MILLISECOND_NS, 0);
    tree.runBatches(20);
    tree.simulation.runFor(10 * MILLISECOND_NS);
    RecordingParticipant participant =
        tree.addParticipant(tree.addFirm(), ParticipantSettings.createDefault());
    tree.simulation.runFor(10 * MILLISECOND_NS);

    tree.runBatches(200);

    assertEquals(71, participant.deliveries.getFirst().batchNumber());
  }

  @Test
  void keepsFeedIfPreferredRelayRejectsReturn() {
    tree.freezeRegistry("relay-1");
    tree.killNode("relay-1");
    tree.addLiveParticipants(1);
    tree.startRelay("relay-1");

    tree.simulation.setTickNs(MILLISECOND_NS);
    tree.simulation.runFor(21 * SECOND_NS);

    assertEquals(FeedState.LIVE, tree.participants.getFirst().client.getState());
  }

  @Test
  void staysOnHealthyRelayAfterOwnPause() {
    tree.addLiveParticipants(1);
    RecordingParticipant participant = tree.participants.getFirst();
    tree.simulation.partitionHosts("relay-1", "replica-1");
    tree.runBatches(2500);
    assertEquals("relay-2", participant.client.getRelayName());

    tree.payloadLength = 1000;
    tree.simulation.setDelay("relay-2", participant.host, 10 * MILLISECOND_NS, 0);
    participant.network.setPaused(true);
    tree.runBatches(1500);
    participant.network.setPaused(false);
    tree.runBatches(1000);

    assertEquals("relay-2", participant.client.getRelayName());
    assertTrue(participant.getLastBatchNumber() > tree.log.getLastBatchNumber() - 50);
    tree.assertPromisesHold();
  }

  /** The leader excludes relay-2 as slow. The firm cannot reach the healthy relay-3. */
  @Test
  void movesToSlowRelayThatStillDelivers(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(3, 1));
    tree.simulation.partitionHosts("relay-3", "participant-0");
    tree.addLiveParticipants(1);
    RecordingParticipant participant = tree.participants.getFirst();
    tree.simulation.setDelay("replica-1", "relay-2", 50 * MILLISECOND_NS, 0);
    tree.simulation.setDelay("relay-2", "replica-1", 50 * MILLISECOND_NS, 0);
    tree.runBatches(6000);
    long batchNumberAtPartition = tree.log.getLastBatchNumber();

    tree.simulation.partitionHosts("relay-1", "replica-1");
    tree.runBatches(8000);

    assertEquals("relay-2", participant.client.getRelayName());
    assertTrue(participant.getLastBatchNumber() > batchNumberAtPartition);
  }

  @ParameterizedTest
  @CsvSource({"400, false", "1500, false", "50, true", "1500, true"})
  void staysOnSlowRelayUntilPartitionEnds(int delayMs, boolean isIdle, @TempDir Path directory)
      throws IOException {
    RecordingParticipant participant = startTreeWithSlowBackup(directory, delayMs);

    tree.simulation.partitionHosts("relay-1", "replica-1");
    if (isIdle) {
      tree.simulation.runFor(6 * SECOND_NS);
    } else {
      tree.runBatches(6000);
    }

    long batchNumber = tree.log.getLastBatchNumber();
    for (int count = 0; count < 120; count++) {
      assertEquals("relay-2", participant.client.getRelayName());
      tree.runBatches(100);
    }
    assertTrue(participant.getLastBatchNumber() > batchNumber);
    tree.simulation.healPartitions();
    tree.simulation.runUntil(
        () -> participant.client.getRelayName().equals("relay-1"), 30 * SECOND_NS);
  }

  /** relay-2 reports a leader for {@code delayMs} longer than relay-1. */
  @ParameterizedTest
  @ValueSource(ints = {50, 1500})
  void keepsRelayDuringLeaderOutage(int delayMs, @TempDir Path directory) throws IOException {
    RecordingParticipant participant = startTreeWithSlowBackup(directory, delayMs);

    tree.leader.onLeadershipLost();

    for (int count = 0; count < 60; count++) {
      tree.simulation.runFor(100 * MILLISECOND_NS);
      assertEquals("relay-1", participant.client.getRelayName());
    }
  }

  @Test
  void timesOutIfNoRelayCanConfirmLiveEnd() {
    tree.leader.onLeadershipLost();
    tree.simulation.runFor(100 * MILLISECOND_NS);

    RecordingParticipant participant =
        tree.addParticipant(tree.addFirm(), FROM_START.withConnectTimeout(Duration.ofSeconds(2)));
    tree.simulation.runFor(3 * SECOND_NS);

    assertEquals(FeedState.CLOSED, participant.client.getState());
    assertEquals(FeedException.Reason.TIMEOUT, participant.error.getReason());
    assertTrue(
        participant.error.getMessage().contains("has no leader"), participant.error::getMessage);
  }

  @Test
  void liveFeedTimesOutOnCutOffRelay() {
    tree.simulation.partitionHosts("relay-2", "participant-0");
    RecordingParticipant participant = addParticipantWithTimeout(2);
    tree.simulation.runFor(5 * SECOND_NS);
    assertEquals(FeedState.LIVE, participant.client.getState());

    tree.simulation.partitionHosts("relay-1", "replica-1");
    tree.runBatches(20);
    tree.simulation.runFor(3500 * MILLISECOND_NS);

    assertEquals(FeedState.CLOSED, participant.client.getState());
    assertEquals(FeedException.Reason.TIMEOUT, participant.error.getReason());
    assertTrue(
        participant.error.getMessage().contains("has no leader"), participant.error::getMessage);
  }

  @Test
  void idleFeedSurvivesOutagesShorterThanTimeout() {
    RecordingParticipant participant = addParticipantWithTimeout(3);
    tree.simulation.runFor(SECOND_NS);

    for (int count = 0; count < 3; count++) {
      tree.simulation.partitionHosts("relay-1", "replica-1");
      tree.simulation.partitionHosts("relay-2", "replica-1");
      tree.simulation.runFor(2 * SECOND_NS);
      tree.simulation.healPartitions();
      tree.simulation.runFor(5 * SECOND_NS);
      assertEquals(FeedState.LIVE, participant.client.getState());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 5})
  void reachesBackupWithinShortTimeoutIfPreferredHostIsSilent(int timeoutS) {
    tree.simulation.isolateHost("relay-1");

    RecordingParticipant participant = addParticipantWithTimeout(timeoutS);
    tree.simulation.runFor((timeoutS + 1) * SECOND_NS);

    assertEquals(FeedState.LIVE, participant.client.getState());
  }

  @Test
  void completesLogonThatTakesMostOfShortTimeout() {
    tree.simulation.isolateHost("relay-2");
    tree.setPaused("relay-1", true);

    RecordingParticipant participant = addParticipantWithTimeout(4);
    tree.simulation.runFor(3 * SECOND_NS);
    tree.setPaused("relay-1", false);
    tree.simulation.runFor(2 * SECOND_NS);

    assertEquals(FeedState.LIVE, participant.client.getState());
  }

  @ParameterizedTest
  @ValueSource(strings = {"relay-2", "relay-3"})
  void movesWithinShortTimeoutIfOneBackupIsSilent(String silentHost, @TempDir Path directory)
      throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(3, 1));
    tree.runBatches(50);
    RecordingParticipant participant = addParticipantWithTimeout(4);
    tree.simulation.runFor(3 * SECOND_NS);
    assertEquals("relay-1", participant.client.getRelayName());

    tree.simulation.isolateHost(silentHost);
    tree.simulation.partitionHosts("relay-1", "replica-1");
    tree.runBatches(20);
    tree.simulation.runFor(7 * SECOND_NS);

    assertEquals(FeedState.LIVE, participant.client.getState());
    assertEquals(70, participant.getLastBatchNumber());
  }

  @Test
  void movesToHealthyRelayBehindFullBackup(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(3, 8));
    tree.runBatches(50);
    var firm = new RawParticipant(tree, tree.simulation.createAnonymousNetwork("raw"));
    RecordingParticipant participant = tree.addParticipant(firm.credentials, FROM_START);
    tree.runBatches(50);
    List<String> nodes = firm.credentials.relays().stream().map(Endpoint::node).distinct().toList();
    for (int workerIndex = 0; workerIndex < 8; workerIndex++) {
      int port = tree.cluster.getNode(nodes.get(1)).ports().getFirmPort(workerIndex);
      for (int count = 0; count < 20; count++) {
        firm.connect(port).logOn();
        tree.simulation.runFor(MILLISECOND_NS);
      }
    }
    assertEquals(nodes.getFirst(), participant.client.getRelayName());

    tree.simulation.partitionHosts(nodes.getFirst(), "replica-1");
    tree.simulation.runFor(4 * SECOND_NS);

    assertEquals(nodes.getLast(), participant.client.getRelayName());
  }

  /** The new history ends before the client's position, or has other batches up to it. */
  @ParameterizedTest
  @ValueSource(ints = {5, 20, 40})
  void reportsChangedHistoryWhileOwnRelayIsCutOff(int newBatchCount) {
    RecordingParticipant participant = tree.addParticipant(tree.addFirm(), FROM_START);
    tree.awaitLive();
    tree.simulation.partitionHosts("relay-1", "replica-1");
    tree.simulation.partitionHosts("relay-1", "relay-2");

    tree.restoreLog(30);
    tree.runBatches(newBatchCount);
    tree.simulation.runFor(10 * SECOND_NS);

    assertEquals(FeedState.CLOSED, participant.client.getState());
    assertEquals(FeedException.Reason.HISTORY_CHANGED, participant.error.getReason());
  }

  @Test
  void startsAtLiveEndOnRelayThatTrailsLeader() {
    tree.simulation.partitionHosts("relay-2", "participant-0");
    tree.simulation.setDelay("replica-1", "relay-1", 1500 * MILLISECOND_NS, 0);
    tree.runBatches(6000);
    RecordingParticipant participant =
        tree.addParticipant(tree.addFirm(), ParticipantSettings.createDefault());

    tree.runBatches(10_000);

    assertFalse(participant.deliveries.isEmpty());
  }

  /** relay-1 falls behind the leader by 0.5 s a second, and relay-2 trails by only 50 ms. */
  @Test
  void leavesSlowRelayThatFallsBehind(@TempDir Path directory) throws IOException {
    RecordingParticipant participant = startTreeWithSlowBackup(directory, 50);

    for (int delayMs = 500; delayMs <= 5000; delayMs += 500) {
      tree.simulation.setDelay("replica-1", "relay-1", delayMs * MILLISECOND_NS, 0);
      tree.runBatches(1000);
    }

    long backlogCount = tree.log.getLastBatchNumber() - participant.getLastBatchNumber();
    assertTrue(backlogCount < 2000, "backlogCount is " + backlogCount);
  }

  /** relay-2 trails the leader by 4 s, and relay-3 is healthy. */
  @Test
  void movesToHealthyRelayWhileSlowOneLacksBatch(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(3, 1));
    tree.addLiveParticipants(1);
    for (int delayMs = 500; delayMs <= 4000; delayMs += 500) {
      tree.simulation.setDelay("replica-1", "relay-2", delayMs * MILLISECOND_NS, 0);
      tree.runBatches(1000);
    }
    long batchNumberAtPartition = tree.log.getLastBatchNumber();

    tree.simulation.partitionHosts("relay-1", "replica-1");
    tree.runBatches(3000);

    long batchNumber = tree.participants.getFirst().getLastBatchNumber();
    assertTrue(batchNumber > batchNumberAtPartition, "batchNumber is " + batchNumber);
  }

  private RecordingParticipant addParticipantWithTimeout(int timeoutS) {
    return tree.addParticipant(
        tree.addFirm(), FROM_START.withConnectTimeout(Duration.ofSeconds(timeoutS)));
  }

  /** Returns a participant on relay-1 that can reach only the excluded relay-2 besides. */
  private RecordingParticipant startTreeWithSlowBackup(Path directory, int delayMs)
      throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(3, 1));
    tree.simulation.partitionHosts("relay-3", "participant-0");
    tree.addLiveParticipants(1);
    tree.simulation.setDelay("replica-1", "relay-2", delayMs * MILLISECOND_NS, 0);
    tree.runBatches(6000);
    return tree.participants.getFirst();
  }
}
