package org.bilbrook.log;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.bilbrook.log.SuspensionTest.DiskState;
import org.bilbrook.log.storage.Suspensions;
import org.bilbrook.transport.ExpectedFailure;
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Suspensions that begin during a halt. All durations are virtual. */
class ProvisionalSuspensionTest {
  private static final long FIRST_SEED = Long.getLong("log.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("log.seedCount", 120);

  private SimulatedLogCluster cluster;
  private SimulatedReplica leader;
  private List<SimulatedReplica> followers;

  @Test
  void fiveReplicasKeepCommitsAfterDeclarationDuringSuspension() {
    startHaltedReplicas(5);
    SimulatedReplica suspended = followers.get(0);
    SimulatedReplica voter = followers.get(1);
    SimulatedReplica lost = followers.get(3);
    List<SimulatedReplica> wiped = List.of(leader, followers.get(2));
    suspended.setPaused(true);
    cluster.runForMs(3000);
    voter.setPaused(true);
    cluster.setHalted(false); // No second suspension begins during a halt.
    lost.setWriteLatencyNs(SimulatedLogCluster.toNanos(40));
    cluster.runUntil(() -> Suspensions.isChanging(SuspensionSafetyTest.readSuspensions(leader)));
    lost.crash();
    suspended.setPaused(false);
    cluster.runForMs(2000);
    wiped.forEach(replica -> replica.getLog().getConsensus().declareLost(lost.getName()));
    cluster.runForMs(2000);

    suspended.crash();
    wiped.forEach(cluster::wipeDisk);
    wiped.forEach(cluster::startReplica);
    cluster.startReplica(lost);
    voter.setPaused(false);
    cluster.runForMs(3000);

    cluster.startReplica(suspended);
    cluster.verifyCompleteHistory();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void fiveReplicasRestartWithoutAnyOneAfterPlannedStop(int lostIndex) {
    stopOneAtATime(5);
    List<SimulatedReplica> remaining = new ArrayList<>(cluster.replicas);
    SimulatedReplica lost = remaining.remove(lostIndex);

    remaining.forEach(cluster::startReplica);
    remaining.forEach(replica -> replica.getLog().getConsensus().declareLost(lost.getName()));

    assertTrue(cluster.awaitCommits(30) < 2000);
    cluster.startReplica(lost);
    cluster.verifyCompleteHistory();
  }

  @Test
  void threeOfFiveRestartDuringHaltOnceOthersAreDeclaredLost() {
    stopOneAtATime(5);

    restartWithoutOthers(List.of(leader, followers.get(2), followers.get(3)));
  }

  /**
   * Among five, such a quorum can omit a voter; see journal/bugs/declare-lost-beside-suspension.md.
   */
  @Test
  void suspendedReplicaOfFiveDoesNotSubstituteForLostOne() {
    stopOneAtATime(5);
    List<SimulatedReplica> remaining = List.of(followers.get(0), followers.get(3), leader);

    remaining.forEach(cluster::startReplica);
    for (SimulatedReplica lost : followers.subList(1, 3)) {
      remaining.forEach(replica -> replica.getLog().getConsensus().declareLost(lost.getName()));
    }

    cluster.assertNoLeader();
  }

  @Test
  void secondOfFiveIsSuspendedOnceTradingResumes() {
    startHaltedReplicas(5);
    followers.subList(0, 2).forEach(this::stopForThreeSeconds);
    cluster.setHalted(false);
    cluster.runForMs(200);

    List.of(leader, followers.get(2), followers.get(3)).forEach(cluster::restartReplica);

    assertTrue(cluster.awaitCommits(30) < 1000);
  }

  @Test
  @ExpectedFailure("journal/bugs/declare-lost-beside-suspension.md")
  void majorityRestartsWithoutOperatorDuringHalt() {
    stopOneAtATime(3);

    cluster.startReplica(leader);
    cluster.startReplica(followers.getLast());

    assertTrue(cluster.awaitCommits(30) < 1000);
  }

  @Test
  void restartsWithoutReplicaThatStoppedLast() {
    stopOneAtATime(3);

    restartWithoutOthers(followers);

    cluster.replicas.stream().filter(r -> !r.isRunning()).forEach(cluster::startReplica);
    cluster.verifyCompleteHistory();
  }

  @Test
  void restartsWithoutReplicaThatStoppedFirst() {
    stopOneAtATime(3);

    restartWithoutOthers(List.of(leader, followers.getLast()));
  }

  @ParameterizedTest
  @CsvSource({"3, EMPTY", "3, OLD", "5, EMPTY", "5, OLD"})
  void lostReplicaReturnsBesideDamagedDisks(int replicaCount, DiskState diskState) {
    stopOneAtATime(replicaCount);
    Map<SimulatedReplica, MemoryDisk> oldDisks =
        followers.stream().collect(Collectors.toMap(r -> r, r -> r.getDisk().createCopy()));
    restartWithoutOthers(followers);
    followers.forEach(SimulatedReplica::crash);

    for (SimulatedReplica damaged : followers.subList(replicaCount / 2, followers.size())) {
      damaged.setDisk(
          diskState == DiskState.OLD ? oldDisks.get(damaged) : damaged.createEmptyDisk());
      cluster.startReplica(damaged);
    }
    cluster.startReplica(leader);

    cluster.assertNoLeader();
    followers.subList(0, replicaCount / 2).forEach(cluster::startReplica);
    cluster.verifyCompleteHistory();
  }

  @Test
  void substituteVotesDespiteUncommittedRecordOfLaterTerm() {
    startHaltedReplicas(3);
    SimulatedReplica suspended = followers.getFirst();
    cluster.setProposalIntervalMs(0);
    stopForThreeSeconds(suspended);
    leader.crash();
    cluster.startReplica(suspended);
    cluster.startReplica(leader);
    long previousTerm = cluster.getStatus(leader).lastTerm();
    // The slow writes let the vote reach a disk, but not the first record of the term.
    List<SimulatedReplica> voters = List.of(leader, followers.getLast());
    voters.forEach(replica -> replica.setWriteLatencyNs(SimulatedLogCluster.toNanos(40)));
    cluster.runUntil(() -> cluster.getStatus(suspended).lastTerm() > previousTerm);
    cluster.runForMs(10);
    SimulatedReplica survivor = followers.getLast();
    cluster.replicas.forEach(SimulatedReplica::crash);
    cluster.startReplica(suspended);
    cluster.startReplica(survivor);
    assertTrue(cluster.getStatus(suspended).lastTerm() > cluster.getStatus(survivor).lastTerm());

    restartWithoutOthers(List.of(suspended, survivor));
  }

  @Test
  void otherReplicasRestartOneAtATimeWithoutOperator() {
    startHaltedReplicas(3);
    stopForThreeSeconds(followers.getFirst());

    for (SimulatedReplica replica : List.of(leader, followers.getLast())) {
      cluster.restartReplica(replica);
      assertTrue(cluster.awaitCommits(30) < 1000);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void majorityRestartsWithoutReplicaThatWasDownWhileTrading(boolean isInitiallyHalted) {
    startHaltedReplicas(3);
    cluster.setHalted(isInitiallyHalted);
    stopForThreeSeconds(followers.getFirst());
    cluster.setHalted(!isInitiallyHalted);
    cluster.runForMs(100);

    cluster.restartReplica(leader);
    cluster.restartReplica(followers.getLast());

    assertTrue(cluster.awaitCommits(30) < 1000);
  }

  @Test
  void emptyReplacementElectsBesideReplicaSuspendedWhileTrading() {
    startHaltedReplicas(3);
    cluster.setHalted(false);
    followers.forEach(this::stopForThreeSeconds);
    cluster.wipeDisk(leader);

    cluster.replicas.forEach(cluster::startReplica);

    cluster.verifyCompleteHistory();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void keepsOneHistoryUnderRandomDeclarations(int replicaCount) {
    LongStream.range(FIRST_SEED, FIRST_SEED + SEED_COUNT)
        .parallel()
        .forEach(
            seed -> {
              try {
                new RandomDeclarationRun(seed, replicaCount).runFaults();
              } catch (AssertionError | RuntimeException e) {
                throw new AssertionError("seed " + seed + ", " + replicaCount + " replicas", e);
              }
            });
  }

  /** One disk is wiped while another replica has never left term 0. */
  @Test
  void keepsOneHistoryBesideReplicaThatNeverJoined() {
    new RandomDeclarationRun(1050, 3).runFaults();
  }

  private void restartWithoutOthers(List<SimulatedReplica> remaining) {
    remaining.forEach(cluster::restartReplica);
    cluster.assertNoLeader();
    for (SimulatedReplica lost : cluster.replicas) {
      if (!lost.isRunning()) {
        remaining.forEach(replica -> replica.getLog().getConsensus().declareLost(lost.getName()));
      }
    }
    cluster.setProposalIntervalMs(4);
    assertTrue(cluster.awaitCommits(30) < 2000);
  }

  private void stopOneAtATime(int replicaCount) {
    startHaltedReplicas(replicaCount);
    followers.forEach(this::stopForThreeSeconds);
    leader.crash();
  }

  private void startHaltedReplicas(int replicaCount) {
    cluster = SimulatedLogCluster.startCluster(replicaCount, SimulatedLogCluster.SETTINGS);
    cluster.setHalted(true);
    leader = cluster.findLeader();
    followers = cluster.listFollowers();
  }

  private void stopForThreeSeconds(SimulatedReplica replica) {
    replica.crash();
    cluster.runForMs(3000);
  }
}
