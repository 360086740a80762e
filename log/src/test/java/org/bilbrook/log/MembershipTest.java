package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SETTINGS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.bilbrook.log.DemotionTest.DiskState;
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An operator's changes to the replicas. All durations are virtual. */
class MembershipTest {
  private static final long FIRST_SEED = Long.getLong("log.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("log.seedCount", 120);

  private SimulatedLogCluster cluster;

  enum Change {
    REPLACE,
    GROW,
    SHRINK
  }

  @Test
  void keepsOneHistoryUnderRandomChangesAndFaults() {
    long fencedRunCount =
        LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
            .parallel()
            .filter(
                seed -> {
                  try {
                    return new RandomMembershipRun(seed).runFaults().fenceNumber() > 0;
                  } catch (AssertionError | RuntimeException e) {
                    throw new AssertionError("seed " + seed, e);
                  }
                })
            .count();

    assertTrue(fencedRunCount > SEED_COUNT / 2, "runs that changed the core: " + fencedRunCount);
  }

  @Test
  void growsToFiveAndShrinksToOtherThreeWithoutPause() {
    startCluster(3);
    SimulatedReplica fourth = cluster.addLearner();
    assertEquals(List.of(fourth.getName()), getConfiguration().listLearnerNames());
    cluster.addLearner();
    cluster.runUntil(() -> getConfiguration().newVoters().names().size() == 5);
    assertEquals(3, getConfiguration().newVoters().quorumSize());

    SimulatedReplica firstLeader = cluster.findLeader();
    cluster.removeReplica(cluster.listFollowers().getFirst(), "");
    assertEquals(3, getConfiguration().newVoters().quorumSize());
    cluster.removeReplica(firstLeader, "");

    assertEquals(new VoterSet(cluster.listNames(), 2), getConfiguration().oldVoters());
    assertTrue(cluster.getMaxCommitGapMs() < 100, "gap of " + cluster.getMaxCommitGapMs() + " ms");
    cluster.verifyCompleteHistory();
  }

  /** The heartbeat interval is 20 ms, and the election timeout 200 ms. */
  @ParameterizedTest
  @CsvSource({"30, 5", "250, 3"})
  void growsToFiveOnlyIfLearnersLagByLessThanElectionTimeout(long delayMs, int expectedCount) {
    startCluster(3);
    String distantName = cluster.addLearner().getName();
    for (String name : cluster.listNames()) {
      cluster.simulation.setDelay(distantName, name, SimulatedLogCluster.toNanos(delayMs), 0);
    }
    cluster.runForMs(1000);
    cluster.addLearner();

    cluster.runForMs(2000);

    assertEquals(expectedCount, getConfiguration().newVoters().names().size());
    assertTrue(cluster.getMaxCommitGapMs() < 100, "gap of " + cluster.getMaxCommitGapMs() + " ms");
  }

  @Test
  void replacesEveryReplicaAndRestartsWithoutTheFirstOnes() {
    startCluster(3);
    for (SimulatedReplica old : List.copyOf(cluster.replicas)) {
      cluster.removeReplica(old, cluster.addLearner().getName());
      old.crash();
    }
    assertTrue(cluster.getMaxCommitGapMs() < 100, "gap of " + cluster.getMaxCommitGapMs() + " ms");

    cluster.replicas.forEach(cluster::restartReplica);

    cluster.verifyCompleteHistory();
    assertEquals(List.of("replica-3", "replica-4", "replica-5"), getConfiguration().coreNames());
  }

  @Test
  void spareReplacesVoterWithHungDisk() {
    startCluster(3);
    SimulatedReplica hung = cluster.listFollowers().getFirst();
    hung.setDiskHung(true);
    cluster.runForMs(6000);
    assertEquals(cluster.listNames(), getConfiguration().newVoters().names());

    cluster.addLearner();
    cluster.runForMs(1000);

    assertEquals(List.of(hung.getName()), getConfiguration().listLearnerNames());
    cluster.findLeader().crash();
    assertTrue(cluster.awaitCommits(30) < 1000);
  }

  @Test
  void spareReplacesDeadVoterSoThatAnotherMayFail() {
    startCluster(3);
    SimulatedReplica dead = cluster.listFollowers().getFirst();
    SimulatedReplica spare = cluster.addLearner();
    dead.crash();
    cluster.runForMs(3000);
    assertEquals(List.of(dead.getName()), getConfiguration().listLearnerNames());

    SimulatedReplica leader = cluster.findLeader();
    leader.crash();

    assertTrue(cluster.awaitCommits(30) < 1000);
    List.of(dead, leader).forEach(cluster::startReplica);
    cluster.verifyCompleteHistory();
    assertTrue(getConfiguration().isCandidate(spare.getName()));
  }

  @Test
  void laggingReplicaLearnsOfLeaderThatItsFileAndLogLack() {
    startCluster(3);
    SimulatedReplica lagging = cluster.listFollowers().getFirst();
    lagging.crash();
    SimulatedReplica added = cluster.addLearner();
    cluster.runForMs(3000);
    cluster.findLeader().getLog().getConsensus().transferLeadership(added.getName());
    cluster.runUntil(() -> added.equals(cluster.findLeader()));

    cluster.startReplica(lagging);

    cluster.verifyCompleteHistory();
  }

  @Test
  void refusesUnsafeRequests() {
    startCluster(3);
    List<SimulatedReplica> followers = cluster.listFollowers();
    String name = followers.getFirst().getName();
    assertRefusal("add its successor first", new MemberRequest.Remove(name, ""));
    assertRefusal("is not a replica", new MemberRequest.Remove("absent", ""));

    SimulatedReplica learner = cluster.addLearner();
    learner.crash();
    cluster.runForMs(100);
    assertEquals(
        "the learner replica-3 has not caught up",
        cluster
            .findLeader()
            .getLog()
            .getConsensus()
            .pollRequest(new MemberRequest.Remove(name, "")));
    cluster.removeReplica(learner, "");
    assertRefusal("use a new name", new MemberRequest.Add(learner.getMember()));

    startCluster(5);
    followers = cluster.listFollowers();
    followers.subList(0, 2).forEach(SimulatedReplica::crash);
    cluster.runForMs(3000);
    assertRefusal("would vote", new MemberRequest.Remove(followers.getLast().getName(), ""));
  }

  @Test
  void forcedRecoveryWaitsWhileAbsentVotersCouldCommit() {
    startCluster(3);
    SimulatedReplica dead = cluster.listFollowers().getFirst();
    SimulatedReplica spare = cluster.addLearner();
    dead.crash();
    cluster.runForMs(3000);
    cluster.startReplica(dead);
    cluster.verifyCompleteHistory();
    SimulatedReplica leader = cluster.findLeader();
    List.of(leader, spare).forEach(SimulatedReplica::crash);
    cluster.assertNoLeader();

    // The two that run are a majority of the cluster file with which they have started.
    var error =
        assertThrows(
            IllegalArgumentException.class, () -> dead.getLog().getConsensus().forceRecovery(77));

    assertTrue(error.getMessage().contains("could still commit"), error.getMessage());
  }

  @Test
  void restoreStartsWithClusterFileDespiteFence() {
    cluster = SimulatedLogCluster.startCluster(3, SETTINGS);
    MemoryDisk backup = cluster.createBackup(cluster.findLeader());
    SimulatedReplica old = cluster.listFollowers().getFirst();
    cluster.removeReplica(old, cluster.addLearner().getName());
    old.crash();
    cluster.replicas.forEach(replica -> replica.setReplicaNames(cluster.listNames()));

    cluster.restoreCluster(backup);

    cluster.verifyCompleteHistory();
    assertEquals(cluster.listNames(), getConfiguration().coreNames());
  }

  @Test
  void requestWaitsForFenceOfEveryVoter() {
    startCluster(3);
    List<SimulatedReplica> followers = cluster.listFollowers();
    followers.getLast().setHungAgentName("fence-writer");
    var request =
        new MemberRequest.Remove(followers.getFirst().getName(), cluster.addLearner().getName());

    cluster.runUntil(
        () ->
            cluster
                .pollRequest(request)
                .startsWith("[" + followers.getLast().getName() + "] have"));
    cluster.runForMs(1000);
    assertFalse(cluster.pollRequest(request).isEmpty());

    followers.getLast().setHungAgentName("");
    cluster.runUntil(() -> cluster.pollRequest(request).isEmpty());
  }

  /** Every replica loses power {@code delayMs} into the change, and one common voter its disk. */
  @ParameterizedTest
  @CsvSource({
    "REPLACE, EMPTY",
    "REPLACE, OLD",
    "GROW, EMPTY",
    "GROW, OLD",
    "SHRINK, EMPTY",
    "SHRINK, OLD"
  })
  void keepsCommitsAtEveryStepOfChange(Change change, DiskState diskState) {
    Set<Long> coveredNumbers = new HashSet<>();
    for (int delayMs = 0; delayMs <= 240; delayMs += 8) {
      startCluster(change == Change.SHRINK ? 5 : 3);
      SimulatedReplica leader = cluster.findLeader();
      List<SimulatedReplica> followers = new ArrayList<>(cluster.listFollowers());
      if (change == Change.SHRINK) {
        cluster.removeReplica(followers.removeLast(), "");
      } else {
        cluster.addLearner();
      }
      MemberRequest request = new MemberRequest.Remove(followers.getLast().getName(), "");
      if (change == Change.GROW) {
        cluster.addLearner();
        request = null;
      }
      Map<SimulatedReplica, MemoryDisk> oldDisks = new HashMap<>();
      cluster.replicas.forEach(it -> oldDisks.put(it, it.getDisk().createCopy()));
      cluster.simulation.setDelay(
          leader.getName(), followers.getFirst().getName(), SimulatedLogCluster.toNanos(15), 0);
      if (request != null) {
        cluster.pollRequest(request);
      }
      cluster.runForMs(delayMs);
      coveredNumbers.add(getConfiguration().number());

      cluster.replicas.forEach(SimulatedReplica::crash);
      leader.setDisk(diskState == DiskState.OLD ? oldDisks.get(leader) : leader.createEmptyDisk());
      cluster.replicas.forEach(cluster::startReplica);

      if (request != null) {
        cluster.removeReplica(followers.getLast(), "");
      }
      cluster.verifyCompleteHistory();
    }
    assertEquals(3, coveredNumbers.size(), "the states before, between and after two records");
  }

  private void startCluster(int replicaCount) {
    cluster = SimulatedLogCluster.startCluster(replicaCount, SETTINGS);
    cluster.enableInvariantChecks();
  }

  private Configuration getConfiguration() {
    return cluster.findLeader().getProbe().getConfiguration();
  }

  private void assertRefusal(String expectedText, MemberRequest request) {
    String message =
        assertThrows(IllegalArgumentException.class, () -> cluster.pollRequest(request))
            .getMessage();
    assertTrue(message.contains(expectedText), message);
  }
}
