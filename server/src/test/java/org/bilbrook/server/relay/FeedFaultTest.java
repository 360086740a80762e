package org.bilbrook.server.relay;

import static org.bilbrook.server.relay.SimulatedTree.MILLISECOND_NS;
import static org.bilbrook.server.relay.SimulatedTree.SECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.bilbrook.client.participant.FeedState;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.release.BatchDistributor;
import org.bilbrook.server.relay.RecordingParticipant.Received;
import org.bilbrook.server.setup.LocalTopology;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults on leaders, relays and participants. Every test also checks all feed promises. */
class FeedFaultTest {
  @TempDir Path directory;
  private SimulatedTree tree;

  private void startTree(long seed, LocalTopology topology, int participantCount)
      throws IOException {
    tree = new SimulatedTree(seed, directory, topology);
    tree.addLiveParticipants(participantCount);
    tree.runBatches(200);
  }

  private void startDefaultTree() throws IOException {
    startTree(1, LocalTopology.createDefault(), 4);
  }

  @Test
  void deliversEveryBatchOnTimeWithoutFaults() throws IOException {
    startDefaultTree();

    tree.assertPromisesHold();
    for (RecordingParticipant participant : tree.participants) {
      assertEquals(200, participant.deliveries.size());
      assertEquals(0, participant.countLateAfter(0));
    }
  }

  @Test
  void releasesOneBatchPerDutyCycleWithoutFallingBehind() throws IOException {
    startDefaultTree();

    for (int i = 0; i < 2000; i++) {
      tree.commitBatch(tree.proposeBatch());
      tree.simulation.runStep();
    }

    long lagCount = tree.log.getLastBatchNumber() - tree.leader.getReleasedBatchNumber();
    assertTrue(lagCount < 500, lagCount + " batches are not released");
    tree.assertPromisesHold();
  }

  /** At one subscriber for each duty cycle, a round of 20 would outlast the spread target. */
  @Test
  void finishesCiphertextRoundOfDueKeyInOneDutyCycle() throws IOException {
    startTree(1, LocalTopology.createDefault(), 40);
    tree.simulation.setTickNs(1);

    for (int cycle = 0; cycle < 4000; cycle++) {
      if (cycle % 20 == 0 && cycle < 3900) {
        tree.commitBatch(tree.proposeBatch());
      }
      tree.simulation.runStep();
      tree.simulation.advanceTime(200_000);
    }

    tree.simulation.setTickNs(100_000);
    tree.assertPromisesHold();
    long settledBatchNumber = tree.log.getLastBatchNumber() - 100;
    tree.participants.forEach(it -> assertEquals(0, it.countLateAfter(settledBatchNumber)));
  }

  @Test
  void replaysBatchThatDeadLeaderLeftWithoutKey() throws IOException {
    startDefaultTree();
    byte[] batch = tree.proposeBatch();
    tree.simulation.runFor(MILLISECOND_NS);
    tree.killNode("replica-1");
    tree.log.appendBatch(batch);

    tree.electLeader(1);

    tree.assertPromisesHold();
    tree.runBatches(100);
    tree.assertPromisesHold();
    for (RecordingParticipant participant : tree.participants) {
      assertTrue(participant.getDelivery(201).isLate());
      assertEquals(0, participant.countLateAfter(201));
    }
  }

  @Test
  void replaysBatchOfPausedLeaderWithoutAwaitingTheFetchTimeout() throws IOException {
    startDefaultTree();
    byte[] batch = tree.proposeBatch();
    tree.simulation.runFor(MILLISECOND_NS);
    tree.setPaused("replica-1", true);
    tree.log.appendBatch(batch);

    tree.electLeader(1);
    tree.runBatches(200);

    tree.participants.forEach(participant -> assertTrue(participant.getLastBatchNumber() > 201));
    tree.assertPromisesHold();
  }

  @Test
  void deliversSecondProposalOfSameBatchNumber() throws IOException {
    startDefaultTree();
    tree.proposeBatch();
    tree.simulation.runFor(MILLISECOND_NS);
    tree.leader.onLeadershipLost();

    tree.electLeader(1);
    tree.runBatches(100);

    tree.assertPromisesHold();
    assertEquals(300, tree.participants.getFirst().getLastBatchNumber());
  }

  @Test
  void marksKeyOfPausedLeaderLateOnRelayThatMissedTheElection() throws IOException {
    startDefaultTree();
    tree.simulation.partitionHosts("relay-1", "replica-2");
    BatchDistributor oldLeader = tree.leader;
    tree.log.appendBatch(tree.proposeBatch());
    tree.simulation.runFor(MILLISECOND_NS);
    tree.electLeader(1);
    tree.simulation.runUntil(() -> tree.participants.get(1).getLastBatchNumber() == 201, SECOND_NS);
    tree.simulation.runFor(10 * MILLISECOND_NS);

    oldLeader.onCommitted(201, 201);

    tree.assertPromisesHold();
    Received received = tree.participants.getFirst().getDelivery(201);
    assertNotEquals(0, received.releaseTimeNs(), "the old leader's key was expected to arrive");
    assertTrue(received.isLate());
  }

  @Test
  void releasesNothingInheritedBeforeMaxReleaseDelay() throws IOException {
    startDefaultTree();
    tree.electLeader(1);

    tree.simulation.runFor(tree.settings.maxReleaseDelayNs() - MILLISECOND_NS);
    assertEquals(0, tree.leader.getReleasedBatchNumber());

    tree.simulation.runFor(2 * MILLISECOND_NS);
    assertEquals(200, tree.leader.getReleasedBatchNumber());
  }

  @Test
  void movesParticipantsOfDeadRelayAndLeavesOthersOnTime() throws IOException {
    startDefaultTree();

    tree.killNode("relay-1");
    tree.runBatches(300);

    tree.assertPromisesHold();
    assertEquals("relay-2", tree.participants.get(0).client.getRelayName());
    assertEquals(0, tree.participants.get(0).countLateAfter(400));
    assertEquals(0, tree.participants.get(1).countLateAfter(0));
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 1000})
  void returnsToRestartedRelayWithoutLateBatch(int batchIntervalMs) throws IOException {
    startTree(1, LocalTopology.createDefault(), 1);
    RecordingParticipant participant = tree.participants.getFirst();
    tree.killNode("relay-1");
    tree.runBatches(300);
    tree.startRelay("relay-1");
    tree.simulation.setTickNs(250_000);

    for (int i = 0; participant.client.getRelayName().equals("relay-2"); i++) {
      assertTrue(i * batchIntervalMs < 22_000);
      tree.runBatches(1);
      tree.simulation.runFor((batchIntervalMs - 1) * MILLISECOND_NS);
    }
    tree.runBatches(100);

    tree.assertPromisesHold();
    assertEquals(0, participant.countLateAfter(400));
    assertEquals(0, tree.firstWorkerByRelay.get("relay-2").getStatus().participantCount());
  }

  @Test
  void marksBatchesOfPausedRelayLate() throws IOException {
    startDefaultTree();

    tree.setPaused("relay-1", true);
    tree.runBatches(50);
    tree.setPaused("relay-1", false);
    tree.runBatches(100);

    tree.assertPromisesHold();
    assertTrue(tree.participants.get(0).getDelivery(210).isLate());
    assertEquals(0, tree.participants.get(0).countLateAfter(260));
    assertEquals(0, tree.participants.get(1).countLateAfter(0));
  }

  @Test
  void sendsQueuedCiphertextsBeforeTheirOverdueKeys() throws IOException {
    startTree(1, LocalTopology.createDefault().withRelays(1, 1), 3);
    var participant = new RawParticipant(tree, tree.simulation.createNetwork("raw-participant"));
    participant.openFeed(tree.cluster.getRelayEndpoints(0).getFirst().port());
    tree.simulation.setDelay(1_000, 0);
    tree.runBatches(5);

    tree.setPaused("relay-1", true);
    tree.runBatches(20);
    tree.setPaused("relay-1", false);

    tree.assertPromisesHold();
    tree.simulation.runFor(MILLISECOND_NS);
    assertEquals(25, participant.keyTimesNs.size());
    assertEquals(0, participant.prematureKeyCount);
  }

  @Test
  void routesAroundSlowRelayWithoutDelayingTheMarket() throws IOException {
    startTree(1, LocalTopology.createDefault().withRelays(3, 1), 3);

    tree.simulation.setDelay("replica-1", "relay-1", 6 * MILLISECOND_NS, 0);
    tree.runBatches(5600);

    tree.assertPromisesHold();
    RecordingParticipant healthy = tree.participants.get(1);
    for (Received received : healthy.deliveries) {
      long proposeTimeNs = tree.log.getBatch(received.batchNumber()).getBaseTimeNs();
      assertTrue(received.timeNs() - proposeTimeNs < 2 * MILLISECOND_NS, received::toString);
    }
    assertNotEquals("relay-1", tree.participants.get(0).client.getRelayName());
    assertEquals(0, tree.participants.get(0).countLateAfter(5700));
  }

  @Test
  void toleratesALagOfTwoSecondsUnderAWideSpreadTarget() throws IOException {
    startTree(
        1,
        LocalTopology.createDefault()
            .withRelays(3, 1)
            .withSetting("release.spread_target", "\"20ms\""),
        3);

    tree.simulation.setDelay("replica-1", "relay-1", 100 * MILLISECOND_NS, 0);
    tree.runBatches(2000);

    assertEquals("relay-1", tree.participants.get(0).client.getRelayName());
    tree.assertPromisesHold();
  }

  @Test
  void undoesAMoveToARelayWhosePathCannotCarryTheFeed() throws IOException {
    startTree(1, LocalTopology.createDefault().withRelays(3, 1), 3);
    tree.simulation.setDelay("replica-1", "relay-1", 6 * MILLISECOND_NS, 0);
    tree.runBatches(2500);
    RecordingParticipant participant = tree.participants.get(0);
    assertNotEquals("relay-1", participant.client.getRelayName());

    tree.payloadLength = 2000;
    tree.simulation.setDelay("relay-2", "participant-0", 100 * MILLISECOND_NS, 0);
    tree.simulation.setDelay("relay-3", "participant-0", 100 * MILLISECOND_NS, 0);
    tree.runBatches(3000);

    assertEquals("relay-1", participant.client.getRelayName());
    assertEquals(FeedState.LIVE, participant.client.getState());
    tree.assertPromisesHold();
  }

  @Test
  void movesParticipantsOfRelayWhoseDownlinkIsTooSlow() throws IOException {
    startDefaultTree();
    // With 256 KiB in flight, each connection carries a third of the feed.
    tree.payloadLength = 2000;
    tree.simulation.setDelay("relay-1", "participant-0", 100 * MILLISECOND_NS, 0);
    tree.simulation.setDelay("relay-1", "participant-2", 100 * MILLISECOND_NS, 0);

    tree.runBatches(2200);

    tree.participants.forEach(it -> assertEquals("relay-2", it.client.getRelayName()));
    tree.assertPromisesHold();
    tree.participants.forEach(it -> assertEquals(0, it.countLateAfter(2200)));
    assertEquals(0, tree.participants.get(1).countLateAfter(0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesIntermittentRelayUnlessAllAreAlike(boolean areAllSlow) throws IOException {
    startDefaultTree();

    for (int period = 0; period < 70; period++) {
      tree.setPaused("relay-1", period % 2 == 0);
      tree.setPaused("relay-2", period % 2 == 0 && areAllSlow);
      tree.runBatches(20);
    }

    assertEquals(
        areAllSlow ? "relay-1" : "relay-2", tree.participants.get(0).client.getRelayName());
    assertEquals("relay-2", tree.participants.get(1).client.getRelayName());
    tree.assertPromisesHold();
  }

  @Test
  void adaptsReleaseTimeToModeratelyDistantRelay() throws IOException {
    startDefaultTree();

    tree.simulation.setDelay("replica-1", "relay-1", 3 * MILLISECOND_NS / 2, 0);
    tree.runBatches(500);

    tree.assertPromisesHold();
    long nearTimeNs = tree.participants.get(1).getDelivery(690).timeNs();
    long farTimeNs = tree.participants.get(0).getDelivery(690).timeNs();
    assertEquals(0, (double) (farTimeNs - nearTimeNs), 300_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 300, 1500, 6000})
  void isolatesPausedParticipant(int pauseMs) throws IOException {
    startTree(1, LocalTopology.createDefault(), 3);
    tree.payloadLength = 1000;
    RecordingParticipant paused = tree.participants.get(0);

    paused.network.setPaused(true);
    tree.runBatches(pauseMs);
    paused.network.setPaused(false);
    tree.runBatches(500);

    tree.assertPromisesHold();
    assertTrue(paused.getDelivery(201).isLate());
    boolean hasReplayed = paused.deliveries.stream().anyMatch(d -> d.releaseTimeNs() == 0);
    assertEquals(pauseMs > 1000, hasReplayed);
    assertEquals(0, paused.countLateAfter(tree.log.getLastBatchNumber() - 100));
    assertEquals(0, tree.participants.get(2).countLateAfter(0));
  }

  @Test
  void replaysAfterPartitionOfParticipant() throws IOException {
    startDefaultTree();
    RecordingParticipant isolated = tree.participants.get(0);

    tree.simulation.isolateHost(isolated.host);
    tree.runBatches(2000);
    assertEquals(FeedState.CONNECTING, isolated.client.getState());
    tree.simulation.healPartitions();
    tree.runBatches(500);

    tree.assertPromisesHold();
    assertEquals(0, isolated.countLateAfter(2600));
  }

  @Test
  void continuesWithoutGapWhenRedundantParentDies() throws IOException {
    startTree(1, LocalTopology.createDefault().withRootRelays(2).withRelays(2, 2), 4);

    tree.killNode("root-relay-1");
    tree.runBatches(300);

    tree.assertPromisesHold();
    tree.participants.forEach(participant -> assertEquals(0, participant.countLateAfter(0)));
  }

  @Test
  void rebuildsBatchesWithoutAnyOneParent() throws IOException {
    startTree(1, LocalTopology.createDefault().withRootRelays(5), 2);
    for (int number = 1; number <= 5; number++) {
      tree.payloadLength = 601 * number;
      tree.setPaused("root-relay-" + number, true);
      tree.runBatches(250);
      assertEquals(
          List.of("stripes from root-relay-" + number + " are late at relay-1, relay-2"),
          tree.leader.getStatus().bottlenecks());
      tree.setPaused("root-relay-" + number, false);
      tree.runBatches(10);
    }

    tree.assertPromisesHold();
    tree.participants.forEach(participant -> assertEquals(0, participant.countLateAfter(0)));
    tree.logCopies.forEach(copy -> assertEquals(0, copy.readCount));
  }

  /** With 256 KiB in flight, the slow stripes get 13 of 20 MB/s, and each fetch 50 of 80. */
  @Test
  void staysWithinASecondWhileTwoParentsAreTooSlow() throws IOException {
    tree =
        new SimulatedTree(
            1,
            directory,
            LocalTopology.createDefault().withRootRelays(5).withRelays(3, 1),
            "64MiB");
    tree.payloadLength = 20_000;
    for (NodeConfig node : tree.cluster.getNodes()) {
      boolean isSlow = node.name().matches("root-relay-[12]");
      tree.simulation.setDelay(node.name(), "relay-1", (isSlow ? 20 : 5) * MILLISECOND_NS, 0);
    }
    tree.addLiveParticipants(1);
    tree.simulation.partitionHosts("participant-0", "relay-2");
    tree.simulation.partitionHosts("participant-0", "relay-3");

    for (int period = 0; period < 20; period++) {
      tree.runBatches(100);
      long lagCount =
          tree.log.getLastBatchNumber() - tree.participants.getFirst().getLastBatchNumber();
      assertTrue(lagCount < 650, "lagCount " + lagCount);
    }

    tree.assertPromisesHold();
  }

  @Test
  void fetchesBatchesWhileTwoParentsAreDown() throws IOException {
    startTree(1, LocalTopology.createDefault().withRootRelays(5), 2);
    tree.killNode("root-relay-1");
    tree.killNode("root-relay-4");

    tree.runBatches(3000);

    tree.participants.forEach(participant -> assertTrue(participant.getLastBatchNumber() > 2800));
    tree.assertPromisesHold();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void keepsPromisesUnderRandomFaults(long seed) throws IOException {
    startTree(seed, LocalTopology.createDefault().withRootRelays((int) seed % 6), 4);
    Random random = tree.simulation.getRandom();
    List<NodeConfig> nodes = tree.cluster.getNodes();

    for (int i = 0; i < 25; i++) {
      String relay = "relay-" + (1 + random.nextInt(2));
      RecordingParticipant participant = tree.participants.get(random.nextInt(4));
      int batchCount = 1 + random.nextInt(random.nextBoolean() ? 10 : 250);
      switch (random.nextInt(6)) {
        case 0 -> {
          tree.killNode(relay);
          tree.runBatches(batchCount);
          tree.startRelay(relay);
        }
        case 1 -> {
          tree.setPaused(relay, true);
          tree.runBatches(batchCount);
          tree.setPaused(relay, false);
        }
        case 2 -> {
          tree.simulation.isolateHost(nodes.get(random.nextInt(nodes.size())).name());
          tree.runBatches(batchCount);
          tree.simulation.healPartitions();
        }
        case 3 -> tree.simulation.resetConnections(participant.host);
        case 4 -> {
          participant.network.setPaused(true);
          tree.runBatches(batchCount);
          participant.network.setPaused(false);
        }
        default -> {
          byte[] batch = tree.proposeBatch();
          if (random.nextBoolean()) {
            tree.log.appendBatch(batch);
          }
          tree.leader.onLeadershipLost();
          tree.electLeader(random.nextInt(3));
        }
      }
      tree.runBatches(random.nextInt(50));
    }

    tree.assertPromisesHold();
  }
}
