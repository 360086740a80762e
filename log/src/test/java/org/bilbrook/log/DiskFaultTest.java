package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SEGMENT_LENGTH;
import static org.bilbrook.log.SimulatedLogCluster.SETTINGS;
import static org.bilbrook.log.SimulatedLogCluster.startCluster;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.UncheckedIOException;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.LogLoader;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.LogWriter;
import org.bilbrook.log.storage.Metadata;
import org.bilbrook.log.storage.RecordView;
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that hang, fail, fill up and corrupt data. All durations are virtual. */
class DiskFaultTest {
  private static final int RESERVED_BYTES = 8 * SEGMENT_LENGTH;

  private final SimulatedLogCluster cluster =
      startCluster(3, new LogSettings(200, 1000, RESERVED_BYTES, 0, 0, "", 1 << 20));
  private final SimulatedReplica leader = cluster.findLeader();
  private final SimulatedReplica first = cluster.listFollowers().get(0);
  private final SimulatedReplica second = cluster.listFollowers().get(1);

  @ParameterizedTest
  @ValueSource(ints = {4, 200})
  void leaderWithHungDiskResignsWithoutOutage(int proposalIntervalMs) {
    cluster.setProposalIntervalMs(proposalIntervalMs);
    leader.setDiskHung(true);
    cluster.runUntil(() -> !cluster.getApplication(leader).isLeader());
    cluster.setProposalIntervalMs(4);

    assertTrue(cluster.awaitCommits(3) < SETTINGS.electionTimeoutMs() / 2);
    assertNotEquals(leader, cluster.findLeader());
    leader.setDiskHung(false);
    cluster.verifyCompleteHistory();
  }

  @Test
  void nothingCommitsWhileMajorityOfDisksHangs() {
    first.setDiskHung(true);
    second.setDiskHung(true);
    cluster.runForMs(20);
    int commitCount = cluster.history.getCommitCount();

    cluster.runForMs(3000);
    assertEquals(commitCount, cluster.history.getCommitCount());
    first.setDiskHung(false);
    second.setDiskHung(false);
    cluster.verifyCompleteHistory();
  }

  @Test
  void failedSyncStopsReplica() {
    leader.getDisk().setFailing(true);
    cluster.awaitCommits(50);
    assertInstanceOf(UncheckedIOException.class, leader.getFailure());

    leader.getDisk().setFailing(false);
    cluster.startReplica(leader);
    cluster.verifyCompleteHistory();
  }

  @Test
  void tornLastWriteIsDropped() {
    for (int round = 0; round < 10; round++) {
      first.getDisk().schedulePowerLoss(1);
      cluster.runUntil(() -> !first.isRunning());
      cluster.startReplica(first);
      assertTrue(cluster.getStatus(first).intact());
      cluster.awaitCommits(20);
    }
    cluster.verifyCompleteHistory();
  }

  @Test
  void reportsExhaustedSpaceBeforeAnyWriteFails() {
    setFreeBytes(first, 2 * RESERVED_BYTES);
    setFreeBytes(second, 3 * RESERVED_BYTES / 2);
    cluster.runUntil(() -> leader.getLog().isSpaceExhausted());
    cluster.runForMs(1000);
    assertTrue(cluster.getApplication(leader).proposeEntry(100), "the halt itself must fit");
    assertNull(first.getFailure());
    assertNull(second.getFailure());

    setFreeBytes(first, 1 << 30);
    setFreeBytes(second, 1 << 30);
    cluster.verifyCompleteHistory();
  }

  @Test
  void oneFullDiskStopsOnlyItsReplica() {
    setFreeBytes(first, 0);

    cluster.awaitCommits(300);
    assertTrue(first.getFailure().getMessage().contains("No space left"));
    assertFalse(leader.getLog().isSpaceExhausted());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 17, 41, RecordView.HEADER_LENGTH})
  void flippedBitIsNeverServedAndIsRepaired(int recordOffset) {
    long index = cluster.history.getCommit(30).index();
    flipBit(first, index + recordOffset);

    try (LogReader reader = first.getLog().openReader()) {
      assertThrows(CorruptLogException.class, () -> reader.readEntry(index));
      assertFalse(cluster.getStatus(first).restored());
      cluster.runUntil(() -> cluster.getStatus(first).restored());
      assertTrue(reader.readEntry(index));
      assertEquals(cluster.history.getCommit(30), CommitHistory.getLoadedCommit(reader));
    }
  }

  @Test
  void repairsCurrentSegmentOfIdleLog() {
    cluster.awaitConvergence();
    cluster.setProposalIntervalMs(0);
    long index = cluster.history.getCommit(cluster.history.getCommitCount() - 1).index();
    flipBit(first, index + RecordView.HEADER_LENGTH);
    try (LogReader reader = first.getLog().openReader()) {
      assertThrows(CorruptLogException.class, () -> reader.readEntry(index));
    }

    cluster.runUntil(() -> cluster.getStatus(first).restored());
    cluster.setProposalIntervalMs(4);
    cluster.verifyCompleteHistory();
  }

  @Test
  void scrubRepairsFromThePeerWhoseCopyIsUndamaged() {
    String name = LogFiles.getSegmentName(1);
    byte[] expected = leader.getDisk().readAll(name);
    flipBit(first, SEGMENT_LENGTH + 100);
    flipBit(first, 2 * SEGMENT_LENGTH + 1);
    flipBit(second, 2 * SEGMENT_LENGTH - 1);
    second.getDisk().deleteFile(LogFiles.getSegmentName(0));

    cluster.replicas.forEach(replica -> replica.getLog().getHistoryAgent().requestScrub());
    cluster.runUntil(
        () -> cluster.replicas.stream().noneMatch(r -> cluster.getStatus(r).scrubbing()));

    cluster.verifyCompleteHistory();
    assertArrayEquals(expected, first.getDisk().readAll(name));
    assertArrayEquals(expected, second.getDisk().readAll(name));
  }

  @Test
  void startsWithDamagedSnapshotOrMetadata() {
    for (String name : new String[] {"even.snapshot", "odd.snapshot", LogFiles.METADATA_NAME}) {
      first.crash();
      first.getDisk().flipBit(name, 10);
      cluster.startReplica(first);
      assertFalse(cluster.getStatus(first).intact());
      cluster.awaitCommits(100);
      cluster.verifyCompleteHistory();
    }
  }

  @Test
  void deletedSegmentFilesStopCommitsAndAutomaticRecovery() {
    for (SimulatedReplica replica : cluster.replicas) {
      replica.getDisk().setWriteHook(() -> {});
      for (long number : LogFiles.listSegmentNumbers(replica.getDisk(), 0, Long.MAX_VALUE)) {
        replica.getDisk().deleteFile(LogFiles.getSegmentName(number));
      }
    }
    cluster.runForMs(10);
    int expectedCount = cluster.history.getCommitCount();
    cluster.assertNoLeader();
    assertEquals(expectedCount, cluster.history.getCommitCount());

    cluster.replicas.forEach(cluster::restartReplica);
    cluster.assertNoLeader();
  }

  @Test
  void deletedOldSegmentIsRepairedWithoutScrub() {
    first.getDisk().deleteFile(LogFiles.getSegmentName(1));

    cluster.runUntil(() -> first.getDisk().hasFile(LogFiles.getSegmentName(1)));
    cluster.verifyCompleteHistory();
  }

  @Test
  void recordsOfFailedSyncAreDurableOnceLoaded() {
    MemoryDisk disk = first.createNewLogDisk();
    var failed = new LogTail(SEGMENT_LENGTH, () -> 1);
    failed.setWritableTerm(1);
    failed.appendMarker(false);
    disk.setSyncFailing(true);
    assertThrows(
        UncheckedIOException.class,
        new LogWriter(disk, failed, Metadata.CREATED, () -> {})::doWork);
    disk.setSyncFailing(false);
    var restarted = new LogTail(SEGMENT_LENGTH, () -> 1);
    LogLoader.recoverLog(disk, restarted);
    assertEquals(failed.getEndPosition(), restarted.getDurablePosition());

    disk.cutPower();

    var afterPowerLoss = new LogTail(SEGMENT_LENGTH, () -> 1);
    LogLoader.loadLog(disk, afterPowerLoss);
    assertEquals(restarted.getDurablePosition(), afterPowerLoss.getEndPosition());
  }

  @Test
  void corruptLastEntryOnAllReplicasStopsAutomaticRecovery() {
    cluster.awaitConvergence();
    long index = cluster.history.getCommit(cluster.history.getCommitCount() - 1).index();
    for (SimulatedReplica replica : cluster.replicas) {
      replica.crash();
      flipBit(replica, index + RecordView.HEADER_LENGTH);
    }
    cluster.replicas.forEach(cluster::startReplica);

    cluster.assertNoLeader();
    assertTrue(cluster.getStatus(first).detail().contains("has seen a commit"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void followerWithHungDiskIsNotReady(int proposalIntervalMs) {
    cluster.setProposalIntervalMs(proposalIntervalMs);
    cluster.runForMs(100);
    first.setDiskHung(true);
    cluster.runForMs(2100);

    assertFalse(cluster.getStatus(first).restored());
    assertTrue(cluster.getStatus(second).restored());
    first.setDiskHung(false);
    cluster.runUntil(() -> cluster.getStatus(first).restored());
  }

  @Test
  void followerRestartsWhileDiskOfOtherFollowerHangs() {
    first.setDiskHung(true);
    cluster.awaitCommits(5);
    cluster.restartReplica(second);

    assertTrue(cluster.awaitCommits(50) < 2000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void leaderWithHungDiskResignsWhileFollowerIsDown(int proposalIntervalMs) {
    cluster.setProposalIntervalMs(proposalIntervalMs);
    first.crash();
    cluster.runForMs(100);
    leader.setDiskHung(true);
    cluster.assertNoLeader();

    cluster.setProposalIntervalMs(4);
    cluster.startReplica(first);
    assertTrue(cluster.awaitCommits(50) < 2000);
  }

  @Test
  void followerRestartsWhileDiskOfLeaderHangs() {
    first.crash();
    cluster.runForMs(100);
    leader.setDiskHung(true);
    cluster.runForMs(100);
    cluster.startReplica(first);

    assertTrue(cluster.awaitCommits(50) < 2000);
  }

  @Test
  void leaderThatStoresNoSnapshotResigns() {
    leader.setHungAgentName("snapshot-writer");

    cluster.awaitCommits(500);

    // The snapshots that the new leader installs do not end the stall.
    for (int count = 0; count < 100; count++) {
      assertFalse(cluster.getStatus(leader).restored());
      cluster.awaitCommits(5);
    }
    leader.setHungAgentName("");
    cluster.runUntil(() -> cluster.getStatus(leader).restored());
  }

  @Test
  void leaderThatAloneLacksSpaceTransfersLeadership() {
    setFreeBytes(leader, RESERVED_BYTES - 1);

    assertTrue(cluster.awaitCommits(30) < 300);
    assertNotEquals(leader, cluster.findLeader());
    assertNull(leader.getFailure());
  }

  private static void flipBit(SimulatedReplica replica, long position) {
    replica
        .getDisk()
        .flipBit(
            LogFiles.getSegmentName(position / SEGMENT_LENGTH), (int) (position % SEGMENT_LENGTH));
  }

  private static void setFreeBytes(SimulatedReplica replica, long freeBytes) {
    MemoryDisk disk = replica.getDisk();
    disk.setCapacityBytes(0);
    disk.setCapacityBytes(freeBytes - disk.getFreeBytes());
  }
}
