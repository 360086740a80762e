package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.participant.BatchDecryptor;
import org.bilbrook.client.participant.FeedException;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.client.participant.ParticipantClient;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.relay.RecordingParticipant.Received;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Start positions, the ends of the log, and who may read. */
class FeedReplayTest {
  private static final int BATCH_COUNT = 250;
  private static final long END_SEQUENCE = BATCH_COUNT * SimulatedTree.ORDERS_PER_BATCH + 1;

  @TempDir Path directory;
  private SimulatedTree tree;

  @BeforeEach
  void fillLog() throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault());
    tree.runBatches(BATCH_COUNT);
    // Empty spools make the relays read the replicas' logs.
    for (String relay : List.of("relay-1", "relay-2")) {
      tree.killNode(relay);
      tree.startRelay(relay);
    }
    tree.simulation.runFor(100 * MILLISECOND_NS);
  }

  private RecordingParticipant startFrom(long sequence) {
    RecordingParticipant participant =
        tree.addParticipant(
            tree.addFirm(), ParticipantSettings.createDefault().withStartSequence(sequence));
    tree.awaitLive();
    return participant;
  }

  @Test
  void replaysWholeLogMarkedLate() {
    RecordingParticipant participant = startFrom(1);

    assertEquals(BATCH_COUNT, participant.countLateAfter(0));
    assertEquals(END_SEQUENCE, participant.client.getNextSequence());
  }

  @Test
  void startsInsideBatchWithModelInForce() {
    Received first = startFrom(149 * SimulatedTree.ORDERS_PER_BATCH + 3).deliveries.getFirst();

    assertEquals(150, first.batchNumber());
    assertEquals(2, first.startIndex());
    assertEquals(SimulatedTree.createModel(101).getThresholdPpm(), first.modelThresholdPpm());
  }

  @ParameterizedTest
  @ValueSource(longs = {ParticipantSettings.LIVE_END, END_SEQUENCE})
  void startsAtEndWithModelInForce(long sequence) {
    RecordingParticipant participant = startFrom(sequence);

    tree.runBatches(10);

    tree.assertPromisesHold();
    Received first = participant.deliveries.getFirst();
    assertEquals(BATCH_COUNT + 1, first.batchNumber());
    assertEquals(SimulatedTree.createModel(201).getThresholdPpm(), first.modelThresholdPpm());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void reportsNextSequenceInIdleMarket(int spooledBatchCount) {
    if (spooledBatchCount > 0) {
      tree.runBatches(spooledBatchCount);
    }
    tree.simulation.runFor(SECOND_NS);

    RecordingParticipant participant = startFrom(ParticipantSettings.LIVE_END);

    assertEquals(List.of(), participant.deliveries);
    assertEquals(
        END_SEQUENCE + (long) spooledBatchCount * SimulatedTree.ORDERS_PER_BATCH,
        participant.client.getNextSequence());
  }

  @Test
  void reportsReplayingWhileBatchesWaitInSocket() {
    var network = tree.simulation.createAnonymousNetwork("firm");
    List<FeedState> states = new ArrayList<>();
    var client = new AtomicReference<ParticipantClient>();
    client.set(
        new ParticipantClient(
            tree.addFirm(),
            ParticipantSettings.createDefault(),
            network,
            new BatchDecryptor(),
            _ -> states.add(client.get().getState())));
    network.addAgent(client.get());
    tree.simulation.runFor(2 * SECOND_NS);
    network.setPaused(true);
    tree.runBatches(10);
    tree.simulation.runFor(600 * MILLISECOND_NS);

    network.setPaused(false);
    tree.simulation.runFor(100 * MILLISECOND_NS);

    assertEquals(FeedState.REPLAYING, states.get(5));
  }

  @Test
  void rejectsSequenceBeyondEnd() {
    FeedException error = startFrom(END_SEQUENCE + 1).error;

    assertEquals(FeedException.Reason.BEYOND_END, error.getReason());
    assertEquals(
        "sequence number 1002 is beyond the next one to be released, 1001", error.getMessage());
  }

  @Test
  void acceptsReleasedSequenceWhileRootRelaysRepeatStaleReleasePosition() throws IOException {
    tree =
        new SimulatedTree(
            1, directory.resolve("two-levels"), LocalTopology.createDefault().withRootRelays(2));
    tree.runBatches(BATCH_COUNT - 10);
    for (String replica : List.of("replica-1", "replica-2", "replica-3")) {
      tree.simulation.partitionHosts(replica, "root-relay-1");
      tree.simulation.partitionHosts(replica, "root-relay-2");
    }
    tree.runBatches(10);
    RecordingParticipant participant =
        tree.addParticipant(
            tree.addFirm(), ParticipantSettings.createDefault().withStartSequence(END_SEQUENCE));

    tree.simulation.runFor(1000 * MILLISECOND_NS);
    tree.simulation.healPartitions();
    tree.awaitLive();

    assertNull(participant.error);
  }

  @Test
  void rejectsSequenceBeforeRetainedLog() {
    tree.logCopies.forEach(copy -> copy.firstIndex = 120);

    FeedException error = startFrom(5).error;

    assertEquals(FeedException.Reason.BEFORE_START, error.getReason());
    assertEquals(
        "sequence number 5 is not retained; the log starts at sequence number 477",
        error.getMessage());
  }

  @Test
  void waitsForRetainedBatchesThatReplicasAreBackfilling() {
    for (CommittedLog.Copy copy : tree.logCopies) {
      copy.firstIndex = 120;
      copy.isBackfilling = true;
    }
    RecordingParticipant participant =
        tree.addParticipant(
            tree.addFirm(), ParticipantSettings.createDefault().withStartSequence(1));
    tree.simulation.runFor(500 * MILLISECOND_NS);

    tree.logCopies.forEach(copy -> copy.firstIndex = 1);

    tree.assertPromisesHold();
    assertEquals(BATCH_COUNT, participant.deliveries.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void findsRetentionEdgeWhileOneReplicaIsBackfilling(int replicaIndex) {
    tree.logCopies.forEach(copy -> copy.firstIndex = 120);
    tree.logCopies.get(replicaIndex).firstIndex = 240;
    tree.logCopies.get(replicaIndex).isBackfilling = true;

    assertEquals(BATCH_COUNT - 119, startFrom(477).deliveries.size());
    assertEquals(FeedException.Reason.BEFORE_START, startFrom(5).error.getReason());
  }

  @Test
  void laggingReplicasReportExpiredSequence() {
    tree.logCopies.forEach(copy -> copy.firstIndex = 120);
    tree.logCopies.stream().skip(1).forEach(copy -> copy.maxIndex = BATCH_COUNT - 1);

    assertEquals(FeedException.Reason.BEFORE_START, startFrom(5).error.getReason());
  }

  @Test
  void deliversWithoutModelThatHasExpired() {
    tree.logCopies.forEach(copy -> copy.firstIndex = 120);

    RecordingParticipant participant = startFrom(477);

    assertEquals(0, participant.getDelivery(200).modelThresholdPpm());
    assertEquals(500_201, participant.getDelivery(201).modelThresholdPpm());
  }

  @Test
  void deliversWithoutModelThatEveryReplicaHasLost() {
    tree.logCopies.forEach(copy -> copy.corruptIndexes.add(101L));

    RecordingParticipant participant = startFrom(477);

    assertEquals(BATCH_COUNT - 119, participant.deliveries.size());
  }

  @Test
  void waitsForModelThatOneReplicaMayHave() {
    tree.logCopies.forEach(copy -> copy.corruptIndexes.add(101L));
    tree.logCopies.getFirst().maxIndex = 50;

    RecordingParticipant participant =
        tree.addParticipant(
            tree.addFirm(), ParticipantSettings.createDefault().withStartSequence(477));
    tree.simulation.runFor(5 * SECOND_NS);

    assertEquals(0, participant.deliveries.size());
  }

  @Test
  void combinesReplicasThatEachLackPartOfTheLog() {
    tree.logCopies.get(0).firstIndex = 100;
    tree.logCopies.get(0).corruptIndexes.add(200L);
    tree.logCopies.get(1).maxIndex = 120;
    tree.logCopies.get(2).firstIndex = 180;

    assertEquals(BATCH_COUNT, startFrom(1).deliveries.size());
  }

  @Test
  void limitsReplayRate() throws IOException {
    tree =
        new SimulatedTree(
            1,
            directory.resolve("limited"),
            LocalTopology.createDefault().withSetting("release.replay_rate_bytes", "\"4MiB\""));
    tree.payloadLength = 1024;
    tree.runBatches(512);

    List<Received> deliveries = startFrom(1).deliveries;

    long durationNs = deliveries.getLast().timeNs() - deliveries.getFirst().timeNs();
    assertEquals(SECOND_NS / 2.0, (double) durationNs, SECOND_NS / 10.0);
  }

  @Test
  void endsFeedWhenBatchDoesNotContinueItsPredecessor() {
    RecordingParticipant participant = startFrom(1);

    tree.firstSequence = 2;
    tree.runBatches(100);

    assertEquals(FeedException.Reason.HISTORY_CHANGED, participant.error.getReason());
    assertEquals(BATCH_COUNT, participant.getLastBatchNumber());
  }

  @Test
  void endsFeedWhenFirstBatchLacksStartSequence() {
    RecordingParticipant participant = startFrom(END_SEQUENCE);

    tree.firstSequence = 2;
    tree.runBatches(100);

    assertEquals(FeedException.Reason.HISTORY_CHANGED, participant.error.getReason());
    assertEquals(0, participant.deliveries.size());
  }

  @Test
  void resumesAtItsSequenceWhileReplicaLogGrowsDuringTheSearch() {
    for (CommittedLog.Copy copy : tree.logCopies) {
      copy.maxIndex = 40;
      copy.growthPerRead = 1;
    }

    RecordingParticipant participant = startFrom(END_SEQUENCE);
    tree.runBatches(10);

    tree.assertPromisesHold();
    assertEquals(BATCH_COUNT + 1, participant.deliveries.getFirst().batchNumber());
  }

  @Test
  void endsFeedOfRevokedFirm() {
    RecordingParticipant participant = startFrom(1);

    tree.updateFirm(0, Firm.MEASURED_DELAY, true);
    tree.runBatches(100);

    assertEquals(FeedException.Reason.UNAUTHORIZED, participant.error.getReason());
    assertTrue(participant.getLastBatchNumber() < BATCH_COUNT + 60);
  }

  @Test
  void rejectsWrongToken() {
    Credentials valid = tree.addFirm();
    var invalid =
        new Credentials(
            valid.firm(), "wrong", valid.caCertificate(), List.of(), List.of(), valid.relays());

    RecordingParticipant participant =
        tree.addParticipant(invalid, ParticipantSettings.createDefault().withStartSequence(1));
    tree.awaitLive();

    assertEquals(FeedException.Reason.UNAUTHORIZED, participant.error.getReason());
    assertEquals(List.of(), participant.deliveries);
  }

  @Test
  void timesOutWithoutRelay() {
    tree.killNode("relay-1");
    tree.killNode("relay-2");

    RecordingParticipant participant =
        tree.addParticipant(
            tree.addFirm(),
            ParticipantSettings.createDefault().withConnectTimeout(Duration.ofMillis(500)));
    tree.awaitLive();

    assertEquals(FeedException.Reason.TIMEOUT, participant.error.getReason());
  }
}
