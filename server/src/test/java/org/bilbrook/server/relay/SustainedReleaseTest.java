package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.participant.ParticipantSettings;
import org.bilbrook.server.relay.RecordingParticipant.Received;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One relay that the leader feeds directly, in a market that never pauses. */
class SustainedReleaseTest {
  private static final long DISTANT_DELAY_NS = 900_000;
  private static final long NEAR_DELAY_NS = 25_000;
  private static final long TICK_NS = 25_000;

  private SimulatedTree tree;

  @BeforeEach
  void createTree(@TempDir Path directory) throws IOException {
    tree = new SimulatedTree(1, directory, LocalTopology.createDefault().withRelays(1, 1), "64MiB");
  }

  @Test
  void replaysWhileBatchIntervalIsBelowPathCompensation() {
    addNearAndDistantParticipants();
    runFrequentBatches(100);

    RecordingParticipant reader =
        tree.addParticipant(
            tree.addFirm(), ParticipantSettings.createDefault().withStartSequence(1));
    runFrequentBatches(900);

    assertTrue(reader.getLastBatchNumber() > 990, "last batch " + reader.getLastBatchNumber());
    tree.assertPromisesHold();
  }

  @ParameterizedTest
  @ValueSource(ints = {32, 4096})
  void compensatesPathThatExceedsBatchInterval(int payloadLength) {
    tree.payloadLength = payloadLength;
    addNearAndDistantParticipants();
    runFrequentBatches(100);
    tree.awaitLive();

    LongStream.rangeClosed(1, 100).forEach(this::assertDeliveredTogether);
    tree.assertPromisesHold();
  }

  /** A delay near the largest {@code max_path_compensation} spans 80 batches. */
  @ParameterizedTest
  @ValueSource(ints = {32, 4096})
  void compensatesPathThatSpansManyBatches(int payloadLength, @TempDir Path directory)
      throws IOException {
    long delayNs = 40 * MILLISECOND_NS;
    LocalTopology topology =
        LocalTopology.createDefault()
            .withRelays(1, 1)
            .withSetting("release.spread_target", "\"100ms\"")
            .withSetting("release.max_path_compensation", "\"50ms\"");
    tree = new SimulatedTree(1, directory, topology, "64MiB");
    tree.payloadLength = payloadLength;
    tree.simulation.setSocketBufferLength(8 << 20);
    delayFirstParticipant(delayNs);
    tree.addLiveParticipants(2);
    tree.updateFirm(0, delayNs, false);
    tree.simulation.runFor(600 * MILLISECOND_NS);
    runFrequentBatches(300);
    tree.simulation.runFor(200 * MILLISECOND_NS);

    LongStream.rangeClosed(1, 300).forEach(this::assertDeliveredTogether);
    tree.assertPromisesHold();
  }

  @Test
  @ExpectedFailure("journal/bugs/distant-firms-are-later.md")
  void firmBeyondMedianDelayIsNotLaterWithoutPin() {
    delayFirstParticipant(DISTANT_DELAY_NS);
    tree.addLiveParticipants(3);
    tree.runBatches(100);
    tree.awaitLive();

    assertDeliveredTogether(100);
  }

  /** A limit in principle: a near firm that delays its packets looks the same. */
  @Test
  void firmBeyondMedianDelayIsLaterByAtMostItsExcessUntilItIsPinned() {
    delayFirstParticipant(DISTANT_DELAY_NS);
    tree.addLiveParticipants(3);
    tree.runBatches(500);
    tree.awaitLive();
    for (long batchNumber = 1; batchNumber <= 500; batchNumber++) {
      long lagNs = measureDistantLagNs(batchNumber);
      assertTrue(lagNs <= DISTANT_DELAY_NS - NEAR_DELAY_NS + 2 * TICK_NS, "lagNs " + lagNs);
    }

    tree.updateFirm(0, DISTANT_DELAY_NS, false);
    tree.simulation.runFor(600 * MILLISECOND_NS);
    tree.runBatches(100);
    tree.awaitLive();
    LongStream.rangeClosed(501, 600).forEach(this::assertDeliveredTogether);
    tree.assertPromisesHold();
  }

  @Test
  void marksDeliveryThatIsBeyondSpreadTargetFromFirst() {
    tree.simulation.setTickNs(25_000);
    tree.simulation.setDelay(25_000, 0);
    tree.simulation.setDelay("relay-1", "participant-0", 1_400_000, 0);
    tree.addLiveParticipants(2);
    tree.updateFirm(1, DISTANT_DELAY_NS, false);
    tree.runBatches(500);
    tree.awaitLive();

    Received last = tree.participants.get(0).getDelivery(500);
    long spreadNs = last.timeNs() - tree.participants.get(1).getDelivery(500).timeNs();
    assertTrue(last.isLate() || spreadNs <= tree.settings.spreadTargetNs(), "spreadNs " + spreadNs);
  }

  @Test
  void moreConnectionsGiveNoFurtherDrawForOverdueBatch() {
    tree.simulation.setDelay(25_000, 0);
    tree.addLiveParticipants(1);
    Credentials firm = tree.addFirm();
    for (int index = 0; index < 9; index++) {
      tree.addParticipant(firm, ParticipantSettings.createDefault());
    }
    tree.awaitLive();
    int firstCount = 0;

    for (int batchNumber = 1; batchNumber <= 200; batchNumber++) {
      tree.setPaused("relay-1", true);
      tree.runBatches(1);
      tree.simulation.runFor(40 * MILLISECOND_NS);
      tree.setPaused("relay-1", false);
      tree.simulation.runFor(10 * MILLISECOND_NS);
      long timeNs = tree.participants.getFirst().getDelivery(batchNumber).timeNs();
      firstCount +=
          tree.participants.stream()
                  .skip(1)
                  .allMatch(it -> it.deliveries.getLast().timeNs() > timeNs)
              ? 1
              : 0;
    }

    assertEquals(100, firstCount, 25);
  }

  /** The terms are those at which a ciphertext identifier changes its sign, and wraps around. */
  @ParameterizedTest
  @ValueSource(longs = {1 << 23, 1 << 24})
  void deliversOnTimeInHighTerms(long term) {
    tree.addLiveParticipants(2);
    tree.restoreLog(0);
    for (long nextTerm = term - 1; nextTerm <= term; nextTerm++) {
      tree.leader.onLeadershipGained(nextTerm, tree.log.getLastBatchNumber());
      tree.simulation.runFor(1000 * MILLISECOND_NS);
      tree.runBatches(50);
      tree.assertPromisesHold();
    }

    assertEquals(100, tree.participants.getFirst().deliveries.size());
    assertEquals(0, tree.participants.getFirst().countLateAfter(0));
  }

  @Test
  void leaderDrainsStripeBacklogBetweenBatches() {
    tree.payloadLength = 1024;
    tree.addLiveParticipants(1);
    tree.setPaused("relay-1", true);
    for (int index = 0; index < 3000; index++) {
      tree.commitBatch(tree.proposeBatch());
      tree.simulation.runFor(100_000);
    }
    tree.setPaused("relay-1", false);

    tree.simulation.runFor(200 * MILLISECOND_NS);
    tree.runBatches(10);

    tree.assertPromisesHold();
    assertEquals(0, tree.participants.getFirst().countLateAfter(3000));
  }

  private void addNearAndDistantParticipants() {
    delayFirstParticipant(DISTANT_DELAY_NS);
    tree.addLiveParticipants(2);
    tree.updateFirm(0, DISTANT_DELAY_NS, false);
    tree.simulation.runFor(600 * MILLISECOND_NS);
  }

  private void delayFirstParticipant(long delayNs) {
    tree.simulation.setTickNs(TICK_NS);
    tree.simulation.setDelay(NEAR_DELAY_NS, 0);
    tree.simulation.setDelay("relay-1", "participant-0", delayNs, 0);
    tree.simulation.setDelay("participant-0", "relay-1", delayNs, 0);
  }

  private void runFrequentBatches(int batchCount) {
    for (int index = 0; index < batchCount; index++) {
      tree.commitBatch(tree.proposeBatch());
      tree.simulation.runFor(MILLISECOND_NS / 2);
    }
  }

  private void assertDeliveredTogether(long batchNumber) {
    assertEquals(0, (double) measureDistantLagNs(batchNumber), 150_000, "batch " + batchNumber);
  }

  private long measureDistantLagNs(long batchNumber) {
    return tree.participants.get(0).getDelivery(batchNumber).timeNs()
        - tree.participants.get(1).getDelivery(batchNumber).timeNs();
  }
}
