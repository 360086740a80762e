package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.toNanos;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.bilbrook.log.consensus.ConsensusLimits;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Elections beside replicas that cannot lead. All durations are virtual. */
class ElectionLivenessTest {
  private SimulatedLogCluster cluster;
  private SimulatedReplica leader;
  private List<SimulatedReplica> followers;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void restartedReplicasElectBesideHungDiskWithUnwrittenRecords(int replicaCount) {
    startReplicas(replicaCount);
    SimulatedReplica hung = followers.getLast();
    cluster.replicas.forEach(replica -> replica.setDiskHung(true));
    cluster.runForMs(30);
    assertTrue(cluster.getStatus(hung).lastIndex() > cluster.getStatus(leader).durableIndex());

    cluster.replicas.stream().filter(r -> !r.equals(hung)).forEach(cluster::restartReplica);

    assertTrue(cluster.awaitCommits(30) < 2000);
    hung.setDiskHung(false);
    cluster.verifyCompleteHistory();
  }

  @Test
  void followersElectWhenOnlyDemotedReplicaCouldStoreItsDemotion() {
    startReplicas(3);
    // The demotion must begin before the partitioned connection times out.
    cluster.replicas.forEach(r -> r.setLimits(new ConsensusLimits(2, 512, toNanos(100))));
    cluster.replicas.forEach(cluster::restartReplica);
    cluster.verifyCompleteHistory();
    leader = cluster.findLeader();
    followers = cluster.listFollowers();
    SimulatedReplica demoted = followers.getLast();
    stopLoad();
    cluster.simulation.partitionOneWay(demoted.getName(), leader.getName());
    long idleCommitIndex = cluster.getStatus(leader).commitIndex();
    cluster.runUntil(() -> cluster.getStatus(leader).commitIndex() > idleCommitIndex);
    cluster.simulation.partitionHosts(leader.getName(), followers.getFirst().getName());
    cluster.runUntil(() -> leader.getProbe().getConfiguration().isJoint());
    cluster.runForMs(20);
    assertFalse(DemotionSafetyTest.readConfiguration(followers.getFirst()).isJoint());

    leader.crash();

    cluster.setProposalIntervalMs(4);
    assertTrue(cluster.awaitCommits(30) < 2000);
  }

  @Test
  void replacesStalledFlowToOnlyRunningFollower() {
    startReplicas(3);
    stopForThreeSeconds(followers.getLast());

    leader.blockLastFlow(followers.getFirst());

    assertTrue(cluster.awaitCommits(30) < 2000);
  }

  @Test
  void replacesStalledFlowWithoutElection() {
    startReplicas(3);

    leader.blockLastFlow(followers.getFirst());

    cluster.verifyCompleteHistory();
    assertEquals(1, cluster.history.getLeadershipCount());
  }

  @Test
  void electsOnlyReplicaThatReachesMajorityDespiteItsName() {
    startReplicas(5);
    stopLoad();
    cluster.simulation.partitionHosts(followers.get(0).getName(), followers.get(1).getName());

    followers.getLast().crash();
    leader.crash();

    cluster.runForMs(1000);
    assertEquals(followers.get(2), cluster.findLeader());
  }

  @Test
  void transfersToFollowerWhoseRoundTripExceedsElectionTimeout() {
    startReplicas(3);
    stopLoad();
    SimulatedReplica target = followers.getFirst();
    long delayNs = toNanos(SimulatedLogCluster.SETTINGS.electionTimeoutMs()) * 6 / 10;
    for (int step = 1; step <= 10; step++) {
      cluster.simulation.setDelay(leader.getName(), target.getName(), delayNs * step / 10, 0);
      cluster.simulation.setDelay(target.getName(), leader.getName(), delayNs * step / 10, 0);
      cluster.runForMs(500);
    }

    leader.getLog().getConsensus().transferLeadership(target.getName());

    cluster.runForMs(1000);
    assertEquals(target, cluster.findLeader());
  }

  @ParameterizedTest
  @ValueSource(ints = {250, 1000, 3000})
  void pausedTargetOfExpiredTransferDeposesNobody(int pauseMs) {
    startReplicas(3);
    stopLoad();
    SimulatedReplica target = followers.getFirst();
    long expectedTerm = cluster.getStatus(leader).term();
    target.setPaused(true);
    leader.getLog().getConsensus().transferLeadership(target.getName());
    cluster.runForMs(pauseMs);

    target.setPaused(false);

    cluster.runForMs(1000);
    assertEquals(expectedTerm, cluster.getStatus(leader).term());
  }

  @Test
  void partitionedTargetOfExpiredTransferDeposesNobody() {
    startReplicas(3);
    stopLoad();
    SimulatedReplica target = followers.getFirst();
    long expectedTerm = cluster.getStatus(leader).term();
    cluster.simulation.partitionHosts(leader.getName(), target.getName());
    leader.getLog().getConsensus().transferLeadership(target.getName());
    cluster.runForMs(1000);

    cluster.simulation.healPartitions();

    cluster.runForMs(1000);
    assertEquals(expectedTerm, cluster.getStatus(leader).term());
  }

  @Test
  void transfersToFollowerThatPausesForLessThanElectionTimeout() {
    startReplicas(3);
    stopLoad();
    SimulatedReplica target = followers.getFirst();
    target.setPaused(true);
    cluster.runForMs(500);
    leader.getLog().getConsensus().transferLeadership(target.getName());
    cluster.runForMs(50);

    target.setPaused(false);

    cluster.runForMs(1000);
    assertEquals(target, cluster.findLeader());
  }

  @Test
  void replicaRestoredFromBackupDeposesNobody() {
    startReplicas(3);
    cluster.restoreDisk(followers.getFirst(), cluster.createBackup(leader));
    cluster.startReplica(followers.getFirst());

    cluster.runForMs(2000);

    assertEquals(1, cluster.history.getLeadershipCount());
    cluster.verifyCompleteHistory();
  }

  @Test
  void followerReportsPeerThatItCannotReach() {
    startReplicas(3);
    String peerName = followers.getLast().getName();

    cluster.simulation.partitionHosts(followers.getFirst().getName(), peerName);

    cluster.runForMs(5000);
    assertEquals(
        List.of(peerName),
        followers.getFirst().getLog().getConsensus().getSummary().unreachableNames());
    assertEquals(List.of(), leader.getLog().getConsensus().getSummary().unreachableNames());
  }

  private void stopLoad() {
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(500);
  }

  private void startReplicas(int replicaCount) {
    cluster = SimulatedLogCluster.startCluster(replicaCount, SimulatedLogCluster.SETTINGS);
    leader = cluster.findLeader();
    followers = cluster.listFollowers();
  }

  private void stopForThreeSeconds(SimulatedReplica replica) {
    replica.crash();
    cluster.runForMs(3000);
  }
}
