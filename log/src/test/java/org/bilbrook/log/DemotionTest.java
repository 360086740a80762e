package org.bilbrook.log;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts while a replica is down. All durations are virtual. */
class DemotionTest {
  private SimulatedLogCluster cluster;
  private SimulatedReplica leader;
  private List<SimulatedReplica> followers;

  enum DiskState {
    CURRENT,
    OLD,
    EMPTY
  }

  @ParameterizedTest
  @CsvSource({
    "true, CURRENT",
    "true, OLD",
    "true, EMPTY",
    "false, CURRENT",
    "false, OLD",
    "false, EMPTY"
  })
  void replicaRestartsWhileThirdIsDown(boolean isLeader, DiskState diskState) {
    startReplicas(3);
    SimulatedReplica restarted = isLeader ? leader : followers.get(1);
    MemoryDisk oldDisk = restarted.getDisk().createCopy();
    stopForThreeSeconds(followers.get(0));

    restarted.crash();
    restarted.setDisk(
        switch (diskState) {
          case CURRENT -> restarted.getDisk();
          case OLD -> oldDisk;
          case EMPTY -> restarted.createEmptyDisk();
        });
    cluster.startReplica(restarted);

    assertTrue(cluster.awaitCommits(30) < 1000);
    cluster.startReplica(followers.get(0));
    cluster.verifyCompleteHistory();
  }

  @Test
  void twoOfFiveRestartWhileOneIsDown() {
    startReplicas(5);
    stopForThreeSeconds(followers.get(0));

    cluster.restartReplica(followers.get(1));
    cluster.restartReplica(followers.get(2));

    assertTrue(cluster.awaitCommits(30) < 1000);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void majorityRestartsAfterMinorityWithLeaderWasLost(int replicaCount) {
    startReplicas(replicaCount);
    followers.stream().limit(replicaCount / 2 - 1).forEach(SimulatedReplica::crash);
    stopForThreeSeconds(leader);

    followers.stream().filter(SimulatedReplica::isRunning).forEach(cluster::restartReplica);

    assertTrue(cluster.awaitCommits(30) < 1000);
  }

  @Test
  void demotedReplicaCountsOnlyAfterItsPromotion() {
    startReplicas(3);
    followers.get(0).setPaused(true);
    cluster.runForMs(3000);
    leader.crash();
    followers.get(0).setPaused(false);
    cluster.assertNoLeader();
    assertTrue(cluster.getStatus(followers.get(1)).detail().endsWith("which is demoted"));

    cluster.startReplica(leader);
    cluster.verifyCompleteHistory();
    leader.crash();
    cluster.awaitCommits(30);
  }

  @Test
  void forcedRecoveryEndsDemotion() {
    startReplicas(3);
    stopForThreeSeconds(followers.get(0));
    leader.crash();
    cluster.startReplica(followers.get(0));
    cluster.assertNoLeader();

    cluster.history.discardFromIndex(Long.MAX_VALUE);
    followers.forEach(replica -> replica.getLog().getConsensus().forceRecovery(77));

    cluster.awaitCommits(30);
  }

  @Test
  void replicasRestartOnceLostHostStartsWithEmptyDisk() {
    startReplicas(3);
    cluster.wipeDisk(leader);
    followers.forEach(cluster::restartReplica);
    cluster.assertNoLeader();

    cluster.startReplica(leader);

    cluster.verifyCompleteHistory();
  }

  @Test
  void lostHostAndWipedDiskNeedForcedRecovery() {
    startReplicas(3);
    cluster.wipeDisk(leader);
    cluster.wipeDisk(followers.get(0));

    cluster.replicas.forEach(cluster::restartReplica);

    cluster.assertNoLeader();
    assertTrue(cluster.getStatus(followers.get(1)).detail().contains("only 1 disks are intact"));
  }

  /** The replicas stop one after another, so the first ones are demoted. */
  @ParameterizedTest
  @CsvSource({"3, 0", "3, 1", "3, 2", "5, 0", "5, 1", "5, 2", "5, 3", "5, 4"})
  void restartsAfterPlannedStopWithAnyOneEmptyDisk(int replicaCount, int lostIndex) {
    startReplicas(replicaCount);
    followers.forEach(this::stopForThreeSeconds);
    leader.crash();
    cluster.wipeDisk(cluster.replicas.get(lostIndex));

    cluster.replicas.forEach(cluster::startReplica);

    assertTrue(cluster.awaitCommits(30) < 2000);
    cluster.verifyCompleteHistory();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void lastMajorityRestartsAfterPlannedStop(int replicaCount) {
    startReplicas(replicaCount);
    followers.forEach(this::stopForThreeSeconds);

    cluster.restartReplica(leader);
    followers.stream().skip(replicaCount / 2).forEach(cluster::startReplica);

    assertTrue(cluster.awaitCommits(30) < 1000);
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
