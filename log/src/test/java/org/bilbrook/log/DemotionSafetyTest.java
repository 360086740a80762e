package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SEGMENT_LENGTH;
import static org.bilbrook.log.SimulatedLogCluster.toNanos;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.bilbrook.log.DemotionTest.DiskState;
import org.bilbrook.log.storage.LogLoader;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Loses a minority of the disks while demotions change. All durations are virtual. */
class DemotionSafetyTest {
  private static final int SLOW_WRITE_MS = 80;
  private static final int POWER_LOSS_INTERVAL_MS = 10;

  private final Map<SimulatedReplica, MemoryDisk> oldDisks = new HashMap<>();
  private SimulatedLogCluster cluster;
  private SimulatedReplica leader;
  private List<SimulatedReplica> followers;

  @ParameterizedTest
  @CsvSource({"3, EMPTY", "3, OLD", "5, EMPTY", "5, OLD"})
  void keepsCommitsAtEveryStepOfDemotion(int replicaCount, DiskState diskState) {
    var coveredConfigurations = new HashSet<Configuration>();
    for (int delayMs = 2500; delayMs <= 2750; delayMs += POWER_LOSS_INTERVAL_MS) {
      startReplicas(replicaCount);
      copyDisks();
      delayReplicationToIntactDisks();
      followers.getLast().setPaused(true);
      cluster.runForMs(delayMs);
      coveredConfigurations.add(readConfiguration(leader));

      verifyRecoveryFromPowerLoss(diskState);
    }
    assertEquals(
        3, coveredConfigurations.size(), "the states before, between and after two records");
  }

  @ParameterizedTest
  @CsvSource({"3, EMPTY", "3, OLD", "5, EMPTY", "5, OLD"})
  void keepsCommitsAtEveryStepOfPromotion(int replicaCount, DiskState diskState) {
    var coveredConfigurations = new HashSet<Configuration>();
    for (int delayMs = 0; delayMs <= 200; delayMs += POWER_LOSS_INTERVAL_MS) {
      startReplicas(replicaCount);
      SimulatedReplica promoted = followers.getLast();
      promoted.setPaused(true);
      awaitDemoted(promoted);
      copyDisks();
      delayReplicationToIntactDisks();
      promoted.setPaused(false);
      cluster.runForMs(delayMs);
      coveredConfigurations.add(readConfiguration(leader));

      verifyRecoveryFromPowerLoss(diskState);
    }
    assertEquals(
        3, coveredConfigurations.size(), "the states before, between and after two records");
  }

  @ParameterizedTest
  @EnumSource(names = {"EMPTY", "OLD"})
  void fiveReplicasWaitForReplicaThatOnlyStaleLogsDemote(DiskState diskState) {
    startReplicas(5);
    SimulatedReplica stale = followers.get(1);
    SimulatedReplica demoted = followers.get(2);
    SimulatedReplica promoted = followers.get(3);
    promoted.crash();
    awaitDemoted(promoted);
    copyDisks();
    stale.crash();
    cluster.startReplica(promoted);
    awaitDemoted(stale);
    demoted.crash();
    awaitDemoted(stale, demoted);

    verifyWaitForPromotedReplica(demoted, promoted, diskState);
  }

  @Test
  void threeReplicasWaitForReplicaThatOnlyRolledBackLogDemotes() {
    startReplicas(3);
    SimulatedReplica demoted = followers.get(0);
    SimulatedReplica promoted = followers.get(1);
    promoted.crash();
    awaitDemoted(promoted);
    copyDisks();
    cluster.startReplica(promoted);
    awaitDemoted();
    demoted.crash();
    awaitDemoted(demoted);

    verifyWaitForPromotedReplica(demoted, promoted, DiskState.OLD);
  }

  /** Two of three disks are rolled back, and the third log has the last commits. */
  @Test
  void copiesCommitsThatOnlyDemotedReplicaHolds() {
    startReplicas(3);
    SimulatedReplica demoted = followers.getLast();
    copyDisks();
    demoted.crash();
    awaitDemoted(demoted);
    cluster.awaitCommits(30);
    cluster.setProposalIntervalMs(0);
    replicateOwnDemotion(demoted, followers.getFirst());
    cluster.runForMs(20);
    cutPowerAndDamageMinority(DiskState.OLD);
    followers.getFirst().setDisk(oldDisks.get(followers.getFirst()));

    cluster.replicas.forEach(cluster::startReplica);

    cluster.setProposalIntervalMs(4);
    cluster.awaitConvergence();
  }

  /** Only the log of {@code demoted}, which demotes its own replica, shows the promotion. */
  private void verifyWaitForPromotedReplica(
      SimulatedReplica demoted, SimulatedReplica promoted, DiskState diskState) {
    cluster.awaitCommits(30);
    replicateOwnDemotion(demoted, promoted);
    cutPowerAndDamageMinority(diskState);

    cluster.replicas.stream().filter(r -> !r.equals(promoted)).forEach(cluster::startReplica);

    cluster.assertNoLeader();
    assertEquals(LogStatus.Role.RECOVERING, cluster.getStatus(leader).role());
    cluster.startReplica(promoted);
    cluster.verifyCompleteHistory();
  }

  private void replicateOwnDemotion(SimulatedReplica demoted, SimulatedReplica slowFollower) {
    slowFollower.setWriteLatencyNs(toNanos(SLOW_WRITE_MS));
    cluster.startReplica(demoted);
    cluster.runUntil(() -> !readConfiguration(demoted).isCandidate(demoted.getName()));
  }

  private void verifyRecoveryFromPowerLoss(DiskState diskState) {
    cutPowerAndDamageMinority(diskState);
    cluster.replicas.forEach(cluster::startReplica);
    cluster.verifyCompleteHistory();
  }

  private void startReplicas(int replicaCount) {
    cluster = SimulatedLogCluster.startCluster(replicaCount, SimulatedLogCluster.SETTINGS);
    leader = cluster.findLeader();
    followers = cluster.listFollowers();
  }

  private void copyDisks() {
    cluster.replicas.forEach(replica -> oldDisks.put(replica, replica.getDisk().createCopy()));
  }

  /** Makes the last follower the fastest of those whose disks will not be damaged. */
  private void delayReplicationToIntactDisks() {
    for (SimulatedReplica follower : followers) {
      if (!listDamagedReplicas().contains(follower)) {
        long delayNs = toNanos(follower.equals(followers.getLast()) ? 15 : 45);
        cluster.simulation.setDelay(leader.getName(), follower.getName(), delayNs, 0);
      }
    }
  }

  private List<SimulatedReplica> listDamagedReplicas() {
    return Stream.concat(Stream.of(leader), followers.stream())
        .limit(cluster.replicas.size() / 2)
        .toList();
  }

  private void cutPowerAndDamageMinority(DiskState diskState) {
    for (SimulatedReplica replica : cluster.replicas) {
      replica.crash();
      replica.setWriteLatencyNs(0);
    }
    for (SimulatedReplica replica : listDamagedReplicas()) {
      replica.setDisk(
          diskState == DiskState.OLD ? oldDisks.get(replica) : replica.createEmptyDisk());
    }
  }

  /** Runs without load, so that a returning replica needs no snapshot. */
  private void awaitDemoted(SimulatedReplica... replicas) {
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(3000);
    cluster.setProposalIntervalMs(4);
    assertFalse(readConfiguration(leader).isJoint());
    assertEquals(
        Stream.of(replicas).map(SimulatedReplica::getName).sorted().toList(),
        readConfiguration(leader).listDemotedNames());
  }

  /** Returns the last configuration on the disk of {@code replica}. */
  static Configuration readConfiguration(SimulatedReplica replica) {
    var tail = new LogTail(SEGMENT_LENGTH, () -> 0);
    LogLoader.loadLog(replica.getDisk(), tail);
    return tail.getLastConfiguration().configuration();
  }
}
