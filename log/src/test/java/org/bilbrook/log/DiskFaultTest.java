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
