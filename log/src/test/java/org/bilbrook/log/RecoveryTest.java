package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SEGMENT_LENGTH;
import static org.bilbrook.log.SimulatedLogCluster.SETTINGS;
import static org.bilbrook.log.SimulatedLogCluster.startCluster;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.bilbrook.log.storage.LogCopier;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.Metadata;
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.Test;

/** Restarts on old, empty and restored disks. */
class RecoveryTest {
  private final SimulatedLogCluster cluster = startCluster(3, SETTINGS);
  private final SimulatedReplica leader = cluster.findLeader();
  private final SimulatedReplica first = cluster.listFollowers().get(0);
  private final SimulatedReplica second = cluster.listFollowers().get(1);

  @Test
  void wipedReplicaCatchesUpAndBackfillsUnderLoad() {
    cluster.awaitCommits(500);
    cluster.wipeDisk(first);
    cluster.startReplica(first);
    assertFalse(cluster.getStatus(first).restored());

    cluster.verifyCompleteHistory();
    assertEquals(1, cluster.getApplication(first).getRestoreCount());
    assertEquals(1, cluster.history.getLeadershipCount());
  }

  @Test
  void replicaOnOldDiskDoesNotHelpLaggingReplicaToLead() {
    MemoryDisk oldDisk = first.getDisk().createCopy();
    cluster.simulation.isolateHost(second.getName());
    cluster.awaitCommits(20);
    leader.crash();
    first.crash();
    first.setDisk(oldDisk);
    cluster.startReplica(first);
    cluster.simulation.healPartitions();

    cluster.runForMs(5000);
    assertNull(cluster.findLeader());
    assertEquals(
        "waiting for a leader, or for [" + leader.getName() + "]",
        cluster.getStatus(first).detail());

    cluster.startReplica(leader);
    cluster.verifyCompleteHistory();
  }

  @Test
  void deposedLeaderCannotAdmitRestoredReplica() {
    MemoryDisk oldDisk = first.getDisk().createCopy();
    leader.setPaused(true);
    cluster.awaitCommits(20);
    first.crash();
    first.setDisk(oldDisk);
    cluster.simulation.isolateHost(second.getName());
    cluster.startReplica(first);
    leader.setPaused(false);

    cluster.runForMs(3000);
    assertEquals(LogStatus.Role.RECOVERING, cluster.getStatus(first).role());

    cluster.simulation.healPartitions();
    cluster.verifyCompleteHistory();
  }

  @Test
  void survivesPowerLossOnAllReplicasInMidWrite() {
    for (int round = 0; round < 10; round++) {
      cluster.replicas.forEach(replica -> replica.getDisk().schedulePowerLoss(1));
      cluster.runUntil(() -> cluster.replicas.stream().filter(r -> !r.isRunning()).count() >= 2);
      cluster.replicas.forEach(cluster::restartReplica);
      cluster.awaitCommits(30);
    }
    cluster.verifyCompleteHistory();
  }

  @Test
  void fiveReplicasSurviveTwoWipedDisksIncludingLeader() {
    SimulatedLogCluster five = startCluster(5, SETTINGS);
    SimulatedReplica follower = five.listFollowers().getFirst();
    SimulatedReplica oldLeader = five.findLeader();
    five.wipeDisk(follower);
    five.wipeDisk(oldLeader);
    five.awaitCommits(100);

    five.startReplica(follower);
    five.startReplica(oldLeader);
    five.verifyCompleteHistory();
  }

  @Test
  void startReadsOnlyTheTailWhateverTheLogLength() {
    cluster.awaitCommits(2000);
    first.crash();
    long readByteCount = first.getDisk().getReadByteCount();

    cluster.startReplica(first);

    assertTrue(
        first.getDisk().getReadByteCount() - readByteCount
            <= LogTail.SEGMENT_COUNT * SEGMENT_LENGTH);
    cluster.verifyCompleteHistory();
  }

  @Test
  void installedSnapshotReplacesStaleTail() {
    cluster.setProposalIntervalMs(1);
    cluster.simulation.isolateHost(leader.getName());
    cluster.runForMs(150);
    LogStatus stale = cluster.getStatus(leader);
    assertTrue(stale.lastIndex() > stale.commitIndex());
    cluster.setProposalIntervalMs(4);
    cluster.awaitCommits(300);

    cluster.simulation.healPartitions();
    cluster.runUntil(() -> cluster.getApplication(leader).getRestoreCount() == 1);
    cluster.restartReplica(leader);

    cluster.verifyCompleteHistory();
  }

  @Test
  void emptyDirectoriesNeverFormCluster() {
    cluster.replicas.forEach(cluster::wipeDisk);
    cluster.replicas.forEach(cluster::startReplica);

    cluster.runForMs(5000);
    assertNull(cluster.findLeader());
  }

  @Test
  void destroyedMajorityNeedsForcedRecovery() {
    cluster.simulation.isolateHost(first.getName());
    cluster.runForMs(100);
    cluster.wipeDisk(leader);
    cluster.wipeDisk(second);
    cluster.simulation.healPartitions();
    cluster.restartReplica(first);
    cluster.runForMs(100);
    assertThrows(IllegalArgumentException.class, first.getLog().getConsensus()::forceRecovery);
    cluster.startReplica(leader);
    cluster.startReplica(second);
    cluster.runForMs(5000);
    assertNull(cluster.findLeader());
    assertTrue(cluster.getStatus(first).detail().contains("only 1 disks are intact"));

    cluster.history.discardFromIndex(cluster.getStatus(first).lastIndex());
    cluster.replicas.forEach(replica -> replica.getLog().getConsensus().forceRecovery());

    cluster.verifyCompleteHistory();
    assertTrue(cluster.history.getCommitCount() > 100);
  }

  @Test
  void replicaFromBeforeForcedRecoveryStopsInsteadOfServingLostEntries() {
    forceRecoveryWithoutLeader(10);
    cluster.setProposalIntervalMs(0);

    cluster.startReplica(leader);
    cluster.setApplicationStalled(leader, true);

    var error = assertThrows(AssertionError.class, () -> cluster.runForMs(1000));
    assertTrue(error.getCause().getMessage().contains("from before a forced recovery"));
  }

  @Test
  void replicaFromLongBeforeForcedRecoveryReplacesItsLostSegments() {
    forceRecoveryWithoutLeader(100);
    cluster.awaitCommits(400);

    cluster.startReplica(leader);
    cluster.setApplicationStalled(leader, true);
    cluster.runUntil(() -> cluster.getStatus(leader).restored());
    cluster.setApplicationStalled(leader, false);

    cluster.verifyCompleteHistory();
  }

  @Test
  void restoredBackupStartsUnlessAnotherNodeSawLaterCommit() {
    MemoryDisk backup = leader.createEmptyDisk();
    var backupCopier = new LogCopier(first.getDisk(), backup, SEGMENT_LENGTH);
    backupCopier.copyLog(0);
    cluster.awaitCommits(100);
    long endPosition = backupCopier.copyLog(0).version().endPosition();
    cluster.awaitCommits(100);
    long observedIndex = cluster.history.getCommit(cluster.history.getCommitCount() - 1).index();
    for (SimulatedReplica replica : cluster.replicas) {
      cluster.wipeDisk(replica);
      new LogCopier(backup, replica.getDisk(), SEGMENT_LENGTH)
          .copyLog(Metadata.RECOVERY_TERM_INCREMENT);
    }
    cluster.history.discardFromIndex(endPosition);

    cluster.replicas.forEach(cluster::startReplica);
    second.getLog().reportObservedCommit(observedIndex);
    cluster.runForMs(5000);
    assertNull(cluster.findLeader());
    assertTrue(cluster.getStatus(first).detail().contains("has seen a commit"));

    cluster.restartReplica(second);
    cluster.verifyCompleteHistory();
  }

  /** Loses the commits that only the stopped leader and a wiped replica had. */
  private void forceRecoveryWithoutLeader(int lostCommitCount) {
    cluster.simulation.isolateHost(first.getName());
    cluster.awaitCommits(lostCommitCount);
    cluster.simulation.resetConnections(first.getName());
    cluster.wipeDisk(second);
    leader.crash();
    cluster.simulation.healPartitions();
    cluster.startReplica(second);
    cluster.runForMs(3000);
    cluster.history.discardFromIndex(cluster.getStatus(first).lastIndex());
    second.getLog().getConsensus().forceRecovery();
    cluster.awaitCommits(1);
  }
}
