package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SEGMENT_LENGTH;
import static org.bilbrook.log.SimulatedLogCluster.SETTINGS;
import static org.bilbrook.log.SimulatedLogCluster.startCluster;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts on old, empty and restored disks. */
class RecoveryTest {
  private static final long NEW_EPOCH = 77;
  private static final List<String> FIVE_NAMES =
      List.of("replica-0", "replica-1", "replica-2", "replica-3", "replica-4");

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
  void everyReplicaRefusesForcedRecoveryWhileOneLeads() {
    for (SimulatedReplica replica : cluster.replicas) {
      var consensus = replica.getLog().getConsensus();

      var error =
          assertThrows(IllegalArgumentException.class, () -> consensus.forceRecovery(NEW_EPOCH));

      assertEquals("the cluster has a leader, so recovery is not needed", error.getMessage());
    }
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
    assertThrows(
        IllegalArgumentException.class,
        () -> first.getLog().getConsensus().forceRecovery(NEW_EPOCH));
    cluster.startReplica(leader);
    cluster.startReplica(second);
    cluster.runForMs(5000);
    assertNull(cluster.findLeader());
    assertTrue(cluster.getStatus(first).detail().contains("only 1 disks are intact"));

    cluster.history.discardFromIndex(cluster.getStatus(first).lastIndex());
    cluster.replicas.forEach(replica -> replica.getLog().getConsensus().forceRecovery(NEW_EPOCH));

    cluster.verifyCompleteHistory();
    assertTrue(cluster.history.getCommitCount() > 100);
  }

  @ParameterizedTest
  @CsvSource({"10, 1", "100, 400"})
  void replicaFromBeforeForcedRecoveryIsRefusedAndServesNothing(int lostCount, int newCount) {
    forceRecoveryWithoutLeader(lostCount);
    cluster.awaitCommits(newCount);

    assertRefused(leader);

    cluster.wipeDisk(leader);
    cluster.startReplica(leader);
    cluster.verifyCompleteHistory();
  }

  @Test
  void diskFromEarlierRestoreOfSameBackupConfirmsNothing() {
    MemoryDisk backup = cluster.createBackup(leader);
    cluster.restoreCluster(backup);
    cluster.awaitCommits(500);
    MemoryDisk earlierDisk = cluster.findLeader().getDisk().createCopy();
    cluster.restoreCluster(backup);
    cluster.awaitCommits(10);
    List<SimulatedReplica> followers = cluster.listFollowers();
    followers.get(0).crash();
    followers.get(0).setDisk(earlierDisk);
    assertRefused(followers.get(0));

    followers.get(1).crash();
    cluster.runForMs(50);
    int expectedCount = cluster.history.getCommitCount();
    cluster.assertNoLeader();
    assertEquals(expectedCount, cluster.history.getCommitCount());
  }

  @Test
  void otherClustersLogWithHigherTermIsNotElectedAfterFullStop() {
    var other = new SimulatedLogCluster(2, 3, SETTINGS);
    for (int round = 0; round < 3; round++) {
      other.replicas.forEach(other::restartReplica);
      other.awaitCommits(200);
    }
    long expectedTerm = cluster.getStatus(leader).term() + 1;
    cluster.replicas.forEach(SimulatedReplica::crash);
    second.setDisk(other.findLeader().getDisk().createCopy());
    cluster.startReplica(leader);
    cluster.startReplica(first);

    assertRefused(second);
    assertEquals(expectedTerm, cluster.getStatus(leader).term());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void logOverridesClusterFileWithOtherReplicaSet(boolean isDiskEmpty) {
    if (isDiskEmpty) {
      cluster.wipeDisk(first);
    }
    first.setReplicaNames(FIVE_NAMES);

    cluster.replicas.forEach(cluster::restartReplica);

    cluster.verifyCompleteHistory();
    assertEquals(cluster.listNames(), first.getProbe().getConfiguration().coreNames());
  }

  @Test
  void newClusterElectsNobodyWhileFilesNameOtherVoters() {
    var cluster = new SimulatedLogCluster(1, 5, SimulatedLogCluster.SETTINGS);
    cluster.replicas.getFirst().setReplicaNames(FIVE_NAMES.subList(0, 3));
    cluster.replicas.forEach(cluster::startReplica);

    cluster.assertNoLeader();
    LogStatus status = cluster.getStatus(cluster.replicas.getFirst());
    assertTrue(
        status.detail().contains("the cluster file of replica-1 has the replicas " + FIVE_NAMES),
        status.detail());
  }

  @Test
  void restoreStartsNewEpochWhateverAnIngressHasSeen() {
    MemoryDisk backup = cluster.createBackup(first);
    cluster.awaitCommits(100);
    long observedIndex = cluster.history.getCommit(cluster.history.getCommitCount() - 1).index();
    long previousEpoch = leader.getLog().getEpoch();

    cluster.restoreCluster(backup);
    cluster.wipeDisk(first);
    cluster.startReplica(first);
    first.getLog().reportObservedCommit(observedIndex);
    second.getLog().reportObservedCommit(observedIndex);

    cluster.verifyCompleteHistory();
    assertEquals(0, cluster.getStatus(first).observedIndex());
    assertNotEquals(previousEpoch, leader.getLog().getEpoch());
  }

  @Test
  void oldDisksDoNotStartIfAnIngressSawLaterCommit() {
    MemoryDisk oldDisk = first.getDisk().createCopy();
    cluster.awaitCommits(100);
    for (SimulatedReplica replica : cluster.replicas) {
      replica.crash();
      replica.setDisk(oldDisk.createCopy());
    }
    cluster.replicas.forEach(cluster::startReplica);
    second
        .getLog()
        .reportObservedCommit(
            cluster.history.getCommit(cluster.history.getCommitCount() - 1).index());

    cluster.assertNoLeader();
    assertTrue(cluster.getStatus(first).detail().contains("has seen a commit"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void restoredOrCreatedMajorityDoesNotContinueEpochOfLaggingReplica(boolean isRestored) {
    MemoryDisk backup = cluster.createBackup(first);
    first.crash();
    cluster.awaitCommits(20);
    for (SimulatedReplica replica : List.of(leader, second)) {
      if (isRestored) {
        cluster.restoreDisk(replica, backup);
      } else {
        replica.crash();
        replica.setDisk(replica.createNewLogDisk());
      }
    }
    cluster.replicas.forEach(cluster::startReplica);

    cluster.assertNoLeader();
  }

  @Test
  void createdLogBesideWipedDiskDoesNotContinueEpochOfLaggingReplica() {
    first.crash();
    cluster.awaitCommits(20);
    leader.crash();
    second.crash();
    leader.setDisk(leader.createEmptyDisk());
    second.setDisk(second.createNewLogDisk());
    cluster.replicas.forEach(cluster::startReplica);

    cluster.assertNoLeader();
    assertTrue(cluster.getStatus(first).detail().contains("only 1 disks are intact"));
  }

  @Test
  void leaderOnOldDisksStopsWhenAnIngressReportsLaterCommit() {
    cluster.awaitConvergence();
    MemoryDisk oldDisk = first.getDisk().createCopy();
    cluster.awaitCommits(100);
    long observedIndex = cluster.history.getCommit(cluster.history.getCommitCount() - 1).index();
    cluster.setProposalIntervalMs(0);
    for (SimulatedReplica replica : cluster.replicas) {
      replica.crash();
      replica.setDisk(oldDisk.createCopy());
    }
    cluster.replicas.forEach(cluster::startReplica);
    cluster.runUntil(() -> cluster.history.getLeadershipCount() == 2);

    for (SimulatedReplica replica : cluster.replicas) {
      replica.getLog().reportObservedCommit(observedIndex);
      assertFalse(cluster.getApplication(replica).proposeEntry(10));
    }

    cluster.assertNoLeader();
    assertTrue(cluster.getStatus(first).detail().contains("bilbrook log recover"));
    assertTrue(cluster.getStatus(first).detail().contains("has seen a commit"));
  }

  @Test
  void laggingFollowerAdvisesNoRecovery() {
    SimulatedReplica follower = cluster.listFollowers().getFirst();
    cluster.simulation.isolateHost(follower.getName());
    cluster.runForMs(1000);

    follower
        .getLog()
        .reportObservedCommit(
            cluster.history.getCommit(cluster.history.getCommitCount() - 1).index());
    cluster.runForMs(1000);

    String detail = cluster.getStatus(follower).detail();
    assertFalse(detail.contains("recover"), detail);
    assertTrue(detail.contains("has not received"), detail);
  }

  @Test
  void lossThatOneReplicaDetectsStopsAllUntilForcedRecovery() {
    first.getLog().reportLostCommit(first.getLog().getEpoch());
    cluster.runForMs(500);
    cluster.restartReplica(first);

    cluster.assertNoLeader();
    for (SimulatedReplica replica : cluster.replicas) {
      assertTrue(cluster.getStatus(replica).detail().contains("has seen a commit"));
    }
    cluster.history.discardFromIndex(Long.MAX_VALUE);
    cluster.replicas.forEach(replica -> replica.getLog().getConsensus().forceRecovery(1));
    cluster.awaitCommits(10);
  }

  @Test
  void replicaRestoredFromBackupJoinsRunningCluster() {
    MemoryDisk backup = cluster.createBackup(leader);
    cluster.awaitCommits(20);
    cluster.restoreDisk(first, backup);
    cluster.startReplica(first);

    cluster.verifyCompleteHistory();
  }

  @Test
  void backupOfIsolatedLeaderHoldsOnlyCommittedRecords() {
    cluster.simulation.isolateHost(leader.getName());
    cluster.awaitCommits(200);
    LogStatus status = cluster.getStatus(leader);
    assertTrue(status.lastIndex() > status.commitIndex());

    cluster.restoreCluster(cluster.createBackup(leader));
    cluster.simulation.healPartitions();

    assertTrue(cluster.getStatus(leader).lastIndex() <= status.commitIndex());
    cluster.verifyCompleteHistory();
  }

  @Test
  void openReaderReturnsOnlyCommittedEntriesAfterSnapshotInstallation() {
    cluster.runUntil(() -> cluster.getStatus(leader).commitIndex() % SEGMENT_LENGTH / 512 == 1);
    LogReader reader = leader.getLog().openReader();
    reader.readEntry(reader.getLastIndex());
    cluster.simulation.isolateHost(leader.getName());
    cluster.runForMs(100);
    int firstNewOrdinal = cluster.history.getCommitCount();
    cluster.simulation.resetConnections(leader.getName());
    cluster.awaitCommits(300);
    cluster.simulation.healPartitions();
    cluster.runUntil(() -> cluster.getApplication(leader).getRestoreCount() == 1);
    cluster.verifyCompleteHistory();

    for (int ordinal = firstNewOrdinal; ordinal < firstNewOrdinal + 10; ordinal++) {
      reader.readEntry(cluster.history.getCommit(ordinal - 1).index() + 1);
      assertEquals(cluster.history.getCommit(ordinal), CommitHistory.getLoadedCommit(reader));
    }
  }

  /** Starts a replica whose log is from another epoch, beside a working majority. */
  private void assertRefused(SimulatedReplica replica) {
    cluster.startReplica(replica);
    cluster.setApplicationStalled(replica, true);
    LogStatus expected = cluster.getStatus(replica);
    cluster.awaitCommits(200);

    LogStatus status = cluster.getStatus(replica);
    assertTrue(
        status.detail().contains("but this one from epoch " + expected.epoch()), status.detail());
    assertEquals(LogStatus.Role.RECOVERING, status.role());
    assertEquals(expected.term(), status.term());
    assertEquals(expected.lastIndex(), status.lastIndex());
    assertFalse(replica.getLog().openReader().readEntry(0));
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
    first.getLog().getConsensus().forceRecovery(NEW_EPOCH);
    second.getLog().getConsensus().forceRecovery(NEW_EPOCH);
    cluster.awaitCommits(1);
  }
}
