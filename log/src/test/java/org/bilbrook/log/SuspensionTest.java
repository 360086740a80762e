package org.bilbrook.log;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts while a replica is down. All durations are virtual. */
class SuspensionTest {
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
  void suspendedReplicaCountsOnlyAfterItsResumption() {
    startReplicas(3);
    followers.get(0).setPaused(true);
    cluster.runForMs(3000);
    leader.crash();
    followers.get(0).setPaused(false);
    cluster.assertNoLeader();
    assertTrue(cluster.getStatus(followers.get(1)).detail().endsWith("which is suspended"));

    cluster.startReplica(leader);
    cluster.verifyCompleteHistory();
    leader.crash();
    cluster.awaitCommits(30);
  }

  @Test
  void forcedRecoveryEndsSuspension() {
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
  void replicasRestartWithoutHostThatIsDeclaredLost() {
    startReplicas(3);
    assertThrows(IllegalArgumentException.class, this::declareLeaderLost);
    leader.crash();
    followers.forEach(cluster::restartReplica);
    cluster.assertNoLeader();

    declareLeaderLost();

    cluster.awaitCommits(30);
    cluster.startReplica(leader);
    cluster.verifyCompleteHistory();
  }

  @Test
  void lostHostAndWipedDiskNeedForcedRecovery() {
    startReplicas(3);
    leader.crash();
    cluster.wipeDisk(followers.get(0));
    followers.forEach(cluster::restartReplica);

    declareLeaderLost();

    cluster.assertNoLeader();
    assertTrue(cluster.getStatus(followers.get(1)).detail().contains("only 1 disks are intact"));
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

  private void declareLeaderLost() {
    followers.forEach(replica -> replica.getLog().getConsensus().declareLost(leader.getName()));
  }
}
