package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SEGMENT_LENGTH;
import static org.bilbrook.log.SimulatedLogCluster.toNanos;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.bilbrook.log.SuspensionTest.DiskState;
import org.bilbrook.log.storage.LogLoader;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.Suspensions;
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Loses a minority of the disks while suspensions change. All durations are virtual. */
class SuspensionSafetyTest {
  private static final int SLOW_WRITE_MS = 80;
  private static final int POWER_LOSS_INTERVAL_MS = 10;

  private final Map<SimulatedReplica, MemoryDisk> oldDisks = new HashMap<>();
  private SimulatedLogCluster cluster;
  private SimulatedReplica leader;
  private List<SimulatedReplica> followers;

  @ParameterizedTest
  @CsvSource({"3, EMPTY", "3, OLD", "5, EMPTY", "5, OLD"})
  void keepsCommitsAtEveryStepOfSuspension(int replicaCount, DiskState diskState) {
    var coveredSuspensions = new HashSet<Integer>();
    for (int delayMs = 2500; delayMs <= 2750; delayMs += POWER_LOSS_INTERVAL_MS) {
      startReplicas(replicaCount);
      copyDisks();
      delayReplicationToIntactDisks();
      followers.getLast().setPaused(true);
      cluster.runForMs(delayMs);
      coveredSuspensions.add(readSuspensions(leader));

      verifyRecoveryFromPowerLoss(diskState);
    }
    assertEquals(3, coveredSuspensions.size(), "the states before, between and after two records");
  }

  @ParameterizedTest
  @CsvSource({"3, EMPTY", "3, OLD", "5, EMPTY", "5, OLD"})
  void keepsCommitsAtEveryStepOfResumption(int replicaCount, DiskState diskState) {
    var coveredSuspensions = new HashSet<Integer>();
    for (int delayMs = 0; delayMs <= 200; delayMs += POWER_LOSS_INTERVAL_MS) {
      startReplicas(replicaCount);
      SimulatedReplica resumed = followers.getLast();
      resumed.setPaused(true);
      awaitSuspended(resumed);
      copyDisks();
      delayReplicationToIntactDisks();
      resumed.setPaused(false);
      cluster.runForMs(delayMs);
      coveredSuspensions.add(readSuspensions(leader));

      verifyRecoveryFromPowerLoss(diskState);
    }
    assertEquals(3, coveredSuspensions.size(), "the states before, between and after two records");
  }

  @ParameterizedTest
  @EnumSource(names = {"EMPTY", "OLD"})
  void fiveReplicasWaitForReplicaThatOnlyStaleLogsSuspend(DiskState diskState) {
    startReplicas(5);
    SimulatedReplica stale = followers.get(1);
    SimulatedReplica suspended = followers.get(2);
    SimulatedReplica resumed = followers.get(3);
    resumed.crash();
    awaitSuspended(resumed);
    copyDisks();
    stale.crash();
    cluster.startReplica(resumed);
    awaitSuspended(stale);
    suspended.crash();
    awaitSuspended(stale, suspended);

    verifyWaitForResumedReplica(suspended, resumed, diskState);
  }

  @Test
  void threeReplicasWaitForReplicaThatOnlyRolledBackLogSuspends() {
    startReplicas(3);
    SimulatedReplica suspended = followers.get(0);
    SimulatedReplica resumed = followers.get(1);
    resumed.crash();
    awaitSuspended(resumed);
    copyDisks();
    cluster.startReplica(resumed);
    awaitSuspended();
    suspended.crash();
    awaitSuspended(suspended);

    verifyWaitForResumedReplica(suspended, resumed, DiskState.OLD);
  }

  @Test
  void refusesRecoveryIfOnlySuspendedReplicaHoldsCommits() {
    startReplicas(3);
    SimulatedReplica suspended = followers.getLast();
    copyDisks();
    suspended.crash();
    awaitSuspended(suspended);
    replicateOwnSuspension(suspended, followers.getFirst());
    cutPowerAndDamageMinority(DiskState.OLD);
    followers.getFirst().setDisk(oldDisks.get(followers.getFirst()));

    cluster.replicas.forEach(cluster::startReplica);

    cluster.assertNoLeader();
    assertTrue(cluster.getStatus(leader).detail().contains("only a suspended replica holds"));
  }

  /** Fails if a declaration lets the others end a suspension that the declared log still shows. */
  @ParameterizedTest
  @EnumSource(names = {"EMPTY", "OLD"})
  void keepsCommitsWhenLostReplicaReturns(DiskState diskState) {
    startReplicas(3);
    SimulatedReplica damaged = followers.getFirst();
    SimulatedReplica resumed = followers.getLast();
    resumed.crash();
    awaitSuspended(resumed);
    leader.crash();
    copyDisks();
    cluster.startReplica(resumed);
    cluster.assertNoLeader();
    followers.forEach(replica -> replica.getLog().getConsensus().declareLost(leader.getName()));
    cluster.runForMs(2000);
    followers.forEach(SimulatedReplica::crash);
    damaged.setDisk(diskState == DiskState.OLD ? oldDisks.get(damaged) : damaged.createEmptyDisk());

    cluster.startReplica(leader);
    cluster.startReplica(damaged);

    cluster.runForMs(2000);
    cluster.startReplica(resumed);
    cluster.verifyCompleteHistory();
  }

  /** Only the log of {@code suspended}, which suspends its own replica, shows the resumption. */
  private void verifyWaitForResumedReplica(
      SimulatedReplica suspended, SimulatedReplica resumed, DiskState diskState) {
    replicateOwnSuspension(suspended, resumed);
    cutPowerAndDamageMinority(diskState);

    cluster.replicas.stream().filter(r -> !r.equals(resumed)).forEach(cluster::startReplica);

    cluster.assertNoLeader();
    assertEquals(LogStatus.Role.RECOVERING, cluster.getStatus(leader).role());
    cluster.startReplica(resumed);
    cluster.verifyCompleteHistory();
  }

  private void replicateOwnSuspension(SimulatedReplica suspended, SimulatedReplica slowFollower) {
    cluster.awaitCommits(30);
    slowFollower.setWriteLatencyNs(toNanos(SLOW_WRITE_MS));
    cluster.startReplica(suspended);
    cluster.runUntil(
        () -> (Suspensions.getExcludedSet(readSuspensions(suspended)) & getBit(suspended)) != 0);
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
  private void awaitSuspended(SimulatedReplica... replicas) {
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(3000);
    cluster.setProposalIntervalMs(4);
    int expectedSet = Stream.of(replicas).mapToInt(this::getBit).sum();
    assertEquals(Suspensions.completeChange(expectedSet), readSuspensions(leader));
  }

  private int getBit(SimulatedReplica replica) {
    return 1 << cluster.replicas.indexOf(replica);
  }

  /** Returns the suspensions of the last record on the disk of {@code replica}. */
  static int readSuspensions(SimulatedReplica replica) {
    var tail = new LogTail(SEGMENT_LENGTH, () -> 0);
    LogLoader.loadLog(replica.getDisk(), tail);
    return tail.getSuspensions();
  }
}
