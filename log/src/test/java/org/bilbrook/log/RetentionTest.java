package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SEGMENT_LENGTH;
import static org.bilbrook.log.SimulatedLogCluster.startCluster;
import static org.bilbrook.log.SimulatedLogCluster.toNanos;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import java.util.concurrent.TimeUnit;
import org.bilbrook.log.storage.LogCopier;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.LogLoader;
import org.bilbrook.log.storage.LogTail;
import org.bilbrook.log.storage.SegmentReader;
import org.bilbrook.log.storage.StoredRange;
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Deletion of old segments, export and backup. */
class RetentionTest {
  private static final int RETAINED_COUNT = 10;
  private static final LogSettings SIZE_LIMIT =
      new LogSettings(200, 1000, 0, 0, RETAINED_COUNT * SEGMENT_LENGTH, "", 1 << 20);

  @Test
  void deletesBySizeAndBackfillsOnlyWhatIsRetained() {
    SimulatedLogCluster cluster = startCluster(3, SIZE_LIMIT);
    cluster.awaitCommits(1000);
    SimulatedReplica wiped = cluster.listFollowers().getFirst();
    cluster.wipeDisk(wiped);
    cluster.startReplica(wiped);
    cluster.runUntil(() -> cluster.getStatus(wiped).restored());
    cluster.awaitConvergence();

    for (SimulatedReplica replica : cluster.replicas) {
      LogStatus status = cluster.getStatus(replica);
      assertEquals(
          RETAINED_COUNT,
          (status.lastIndex() - 1) / SEGMENT_LENGTH + 1 - status.firstIndex() / SEGMENT_LENGTH);
      assertEquals(status.firstIndex() / SEGMENT_LENGTH, listSegments(replica.getDisk())[0]);
      assertTrue(cluster.history.verifyReader(replica.getLog().openReader()) > 0);
    }
  }

  @Test
  void deletesByAge() {
    SimulatedLogCluster cluster = startCluster(3, createAgeLimit(toNanos(10_000)));
    SimulatedReplica leader = cluster.findLeader();
    cluster.runForMs(3000);
    long youngPosition = cluster.getStatus(leader).lastIndex();
    assertEquals(0, cluster.getStatus(leader).firstIndex());

    cluster.runForMs(9900);

    long firstIndex = cluster.getStatus(leader).firstIndex();
    assertTrue(firstIndex > youngPosition / 2 && firstIndex <= youngPosition);
  }

  @Test
  void recycledSegmentsSurviveRandomCrashes() {
    SimulatedLogCluster cluster = startCluster(3, SIZE_LIMIT);
    for (int round = 0; round < 100; round++) {
      SimulatedReplica replica = cluster.replicas.get(round % 3);
      replica.getDisk().schedulePowerLoss(1 + cluster.simulation.getRandom().nextInt(40));
      cluster.runUntil(() -> !replica.isRunning());
      cluster.startReplica(replica);
      cluster.runUntil(() -> cluster.getStatus(replica).restored());
      assertTrue(cluster.history.verifyReader(replica.getLog().openReader()) > 0);
    }
  }

  @Test
  void deletesNothingThatIsNotExported() {
    var cluster = new SimulatedLogCluster(1, 3, SIZE_LIMIT);
    SimulatedReplica replica = cluster.replicas.getFirst();
    MemoryDisk export = replica.createEmptyDisk();
    export.setFailing(true);
    cluster.replicas.forEach(each -> each.setExportDisk(export));
    cluster.replicas.forEach(cluster::startReplica);
    cluster.awaitCommits(500);
    assertEquals(0, cluster.getStatus(replica).firstIndex());
    cluster.replicas.stream()
        .skip(1)
        .forEach(r -> r.getDisk().flipBit(LogFiles.getSegmentName(2), 70));

    export.setFailing(false);
    cluster.runUntil(() -> cluster.getStatus(replica).firstIndex() > 40 * SEGMENT_LENGTH);

    LogReader reader = openOffline(export);
    assertEquals(0, reader.getFirstIndex());
    assertTrue(reader.getLastIndex() > 39 * SEGMENT_LENGTH);
    assertTrue(cluster.history.verifyReader(reader) > 500);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacementOfEveryReplicaLosesNoUnexportedSegment(boolean isBackfillInterrupted) {
    // The backfill is slow enough for retention to run during it.
    var settings =
        new LogSettings(200, 1000, 0, 0, RETAINED_COUNT * SEGMENT_LENGTH, "", 20 * SEGMENT_LENGTH);
    var cluster = new SimulatedLogCluster(1, 3, settings);
    MemoryDisk failingExport = cluster.replicas.getFirst().createEmptyDisk();
    failingExport.setFailing(true);
    cluster.replicas.forEach(each -> each.setExportDisk(failingExport));
    cluster.replicas.forEach(cluster::startReplica);
    cluster.awaitCommits(1000);
    cluster.setProposalIntervalMs(0);

    MemoryDisk export = cluster.replicas.getFirst().createEmptyDisk();
    for (SimulatedReplica replica : cluster.replicas) {
      cluster.wipeDisk(replica);
      replica.setExportDisk(export);
      cluster.startReplica(replica);
      if (isBackfillInterrupted) {
        cluster.runUntil(() -> listSegments(replica.getDisk()).length > RETAINED_COUNT);
        replica.crash();
        // The outage is so long that the replica installs a second snapshot.
        cluster.setProposalIntervalMs(1);
        cluster.awaitCommits(300);
        cluster.setProposalIntervalMs(0);
        cluster.startReplica(replica);
      }
      cluster.runUntil(() -> cluster.getStatus(replica).restored());
    }
    cluster.runForMs(10_000);

    long[] exportedNumbers = listSegments(export);
    assertEquals(0, exportedNumbers[0]);
    for (SimulatedReplica replica : cluster.replicas) {
      assertEquals(exportedNumbers.length, listSegments(replica.getDisk())[0]);
    }
    assertTrue(cluster.history.verifyReader(openOffline(export)) > 800);
  }

  @Test
  void keepsSegmentWhoseNameAnotherLogHasInExportDirectory() {
    SimulatedLogCluster otherCluster = new SimulatedLogCluster(2, 1, SimulatedLogCluster.SETTINGS);
    otherCluster.startReplica(otherCluster.replicas.getFirst());
    otherCluster.awaitCommits(100);
    MemoryDisk export = otherCluster.replicas.getFirst().getDisk();
    var cluster = new SimulatedLogCluster(1, 3, SIZE_LIMIT);
    cluster.replicas.forEach(each -> each.setExportDisk(export));
    cluster.replicas.forEach(cluster::startReplica);

    cluster.awaitCommits(500);

    cluster.replicas.forEach(each -> assertEquals(0, cluster.getStatus(each).firstIndex()));
    export.visitNames(export::deleteFile);
    cluster.runUntil(() -> cluster.getStatus(cluster.replicas.getFirst()).firstIndex() > 0);
  }

  @Test
  void offlineRangeEndsWhereLoadedTailDoes() {
    SimulatedLogCluster cluster = startCluster(3, SimulatedLogCluster.SETTINGS);
    for (int round = 0; round < 100; round++) {
      SimulatedReplica replica = cluster.replicas.get(round % 3);
      replica.getDisk().schedulePowerLoss(1 + cluster.simulation.getRandom().nextInt(40));
      cluster.runUntil(() -> !replica.isRunning());
      cluster.startReplica(replica);
      var expected = new LogTail(SEGMENT_LENGTH, () -> 0);
      LogLoader.loadLog(replica.getDisk(), expected);

      assertEquals(
          expected.getLastReadablePosition(), openOffline(replica.getDisk()).getLastIndex());
      cluster.runUntil(() -> cluster.getStatus(replica).restored());
    }
  }

  @Test
  void offlineRangeReportsGapInLogOrExport() {
    SimulatedLogCluster cluster = startCluster(3, SimulatedLogCluster.SETTINGS);
    cluster.awaitCommits(500);
    MemoryDisk disk = cluster.findLeader().getDisk();

    disk.deleteFile(LogFiles.getSegmentName(2));

    MemoryDisk export = cluster.findLeader().createEmptyDisk();
    for (long number : new long[] {0, 1, 3, 4}) {
      export.replaceFile(
          LogFiles.getSegmentName(number), disk.readAll(LogFiles.getSegmentName(number)));
    }

    for (MemoryDisk damaged : new MemoryDisk[] {disk, export}) {
      var error = assertThrows(CorruptLogException.class, () -> openOffline(damaged));
      assertTrue(error.getMessage().contains(LogFiles.getSegmentName(2)), error.getMessage());
      damaged.deleteFile(LogFiles.getSegmentName(0));
      damaged.deleteFile(LogFiles.getSegmentName(1));
      assertEquals(3L * SEGMENT_LENGTH, openOffline(damaged).getFirstIndex());
    }
  }

  @Test
  void offlineRangeReportsBackupThatLostItsFirstSegment() {
    SimulatedLogCluster cluster = startCluster(3, SimulatedLogCluster.SETTINGS);
    MemoryDisk backup = cluster.createBackup(cluster.findLeader());

    backup.deleteFile(LogFiles.getSegmentName(0));

    assertThrows(CorruptLogException.class, () -> openOffline(backup));
  }

  @Test
  void backupOfIdleLogHoldsEveryCommittedEntry() {
    SimulatedLogCluster cluster = startCluster(3, SimulatedLogCluster.SETTINGS);
    MemoryDisk source = cluster.findLeader().getDisk();
    MemoryDisk backup = cluster.findLeader().createEmptyDisk();
    cluster.awaitCommits(500);
    int fullCount = new LogCopier(source, backup, SEGMENT_LENGTH).copyLog().copiedSegmentCount();
    cluster.awaitConvergence();

    LogCopier.Result increment = new LogCopier(source, backup, SEGMENT_LENGTH).copyLog();

    assertTrue(increment.copiedSegmentCount() < fullCount / 4);
    assertEquals(
        cluster.history.getCommitCount(), cluster.history.verifyReader(openOffline(backup)));
  }

  @Test
  void backupRefusesDamagedSourceAndOtherLog() {
    SimulatedLogCluster cluster = startCluster(3, SimulatedLogCluster.SETTINGS);
    MemoryDisk source = cluster.findLeader().getDisk();
    var otherCluster = new SimulatedLogCluster(2, 1, SimulatedLogCluster.SETTINGS);
    otherCluster.startReplica(otherCluster.replicas.getFirst());
    otherCluster.awaitCommits(10);
    MemoryDisk other = otherCluster.replicas.getFirst().getDisk();
    assertThrows(
        IllegalArgumentException.class,
        () -> new LogCopier(source, other, SEGMENT_LENGTH).copyLog());

    source.flipBit(LogFiles.getSegmentName(1), 100);
    MemoryDisk backup = cluster.findLeader().createEmptyDisk();
    assertThrows(
        CorruptLogException.class, () -> new LogCopier(source, backup, SEGMENT_LENGTH).copyLog());
  }

  @Test
  void repeatedBackupThatRetentionHasPassedIsRefusedAndChangesNothing() {
    SimulatedLogCluster cluster = startCluster(3, SIZE_LIMIT);
    MemoryDisk backup = cluster.createBackup(cluster.findLeader());
    cluster.awaitCommits(500);

    assertBackupRefused("retention has deleted", cluster, backup);
    assertTrue(cluster.history.verifyReader(openOffline(backup)) > 100);
  }

  @Test
  void backupDoesNotOverwriteRecordsThatRestoreRemoved() {
    SimulatedLogCluster cluster = startCluster(3, SimulatedLogCluster.SETTINGS);
    MemoryDisk earlierBackup = cluster.createBackup(cluster.findLeader());
    cluster.awaitCommits(5);
    MemoryDisk laterBackup = cluster.createBackup(cluster.findLeader());
    cluster.restoreCluster(earlierBackup);
    cluster.awaitCommits(200);

    assertBackupRefused("a restore or forced recovery removed", cluster, laterBackup);
    laterBackup.deleteFile(LogFiles.METADATA_NAME);
    assertBackupRefused("segments but no metadata", cluster, laterBackup);
  }

  @Test
  void frequentBackupKeepsWhatRetentionDeletes() {
    SimulatedLogCluster cluster = startCluster(3, SIZE_LIMIT);
    MemoryDisk backup = cluster.createBackup(cluster.findLeader());
    for (int round = 0; round < 30; round++) {
      cluster.awaitConvergence();
      new LogCopier(cluster.replicas.get(round % 3).getDisk(), backup, SEGMENT_LENGTH).copyLog();
    }

    assertEquals(
        cluster.history.getCommitCount(), cluster.history.verifyReader(openOffline(backup)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retentionResumesAfterOutageLongerThanRetention(boolean isExportShared) {
    SimulatedLogCluster cluster = startExportingCluster(isExportShared);
    SimulatedReplica follower = cluster.listFollowers().getFirst();
    follower.crash();
    follower.getDisk().flipBit(LogFiles.getSegmentName(listSegments(follower.getDisk())[2]), 70);
    cluster.awaitCommits(500);

    cluster.startReplica(follower);

    cluster.runUntil(
        () ->
            cluster.getStatus(follower).restored()
                && listSegments(follower.getDisk()).length < 2 * RETAINED_COUNT);
  }

  @Test
  void damagedSegmentThatPeersHaveDeletedIsSetAside() {
    SimulatedLogCluster cluster = startExportingCluster(false);
    SimulatedReplica follower = cluster.listFollowers().getFirst();
    follower.setHungAgentName("segment-exporter");
    String name = LogFiles.getSegmentName(listSegments(follower.getDisk())[2]);
    follower.getDisk().flipBit(name, 70);
    cluster.awaitCommits(500);

    follower.setHungAgentName("");

    cluster.runUntil(() -> listSegments(follower.getDisk()).length < 2 * RETAINED_COUNT);
    assertTrue(follower.getDisk().hasFile(name + ".rejected"));
  }

  @Test
  void hungExportDoesNotDelayRepair() {
    SimulatedLogCluster cluster = startExportingCluster(true);
    cluster.replicas.forEach(replica -> replica.setHungAgentName("segment-exporter"));
    cluster.awaitCommits(100);
    MemoryDisk disk = cluster.findLeader().getDisk();
    String name = LogFiles.getSegmentName(listSegments(disk)[5]);

    disk.deleteFile(name);

    cluster.runUntil(() -> disk.hasFile(name));
  }

  @Test
  void readerDistinguishesBackfillFromRetention() {
    SimulatedLogCluster cluster = startCluster(3, SIZE_LIMIT);
    cluster.awaitCommits(500);
    SimulatedReplica wiped = cluster.listFollowers().getFirst();
    cluster.wipeDisk(wiped);
    cluster.startReplica(wiped);
    LogReader reader = wiped.getLog().openReader();

    cluster.runUntil(() -> reader.getFirstIndex() > 0);
    assertTrue(reader.isBackfilling());
    cluster.runUntil(() -> !reader.isBackfilling());
    assertTrue(reader.getFirstIndex() > 0);
  }

  /** A clock that was behind leaves old modification times. */
  @ParameterizedTest
  @ValueSource(ints = {60, -60})
  void oneWrongWallClockDeletesNothing(int offsetDays) {
    SimulatedLogCluster cluster = startCluster(3, createAgeLimit(TimeUnit.DAYS.toNanos(30)));
    SimulatedReplica replica = cluster.listFollowers().getFirst();
    replica.setWallClockOffsetMs(TimeUnit.DAYS.toMillis(Math.min(0, offsetDays)));
    cluster.wipeDisk(replica);
    cluster.startReplica(replica);
    cluster.verifyCompleteHistory();

    replica.setWallClockOffsetMs(TimeUnit.DAYS.toMillis(Math.max(0, offsetDays)));
    cluster.awaitCommits(200);

    assertEquals(0, cluster.getStatus(replica).firstIndex());
  }

  @Test
  void stepOfAllWallClocksDeletesNothing() {
    SimulatedLogCluster cluster = startCluster(3, createAgeLimit(TimeUnit.DAYS.toNanos(30)));
    cluster.replicas.forEach(cluster::restartReplica);
    cluster.awaitCommits(100);

    cluster.replicas.forEach(replica -> replica.setWallClockOffsetMs(TimeUnit.DAYS.toMillis(60)));
    cluster.awaitCommits(200);

    cluster.replicas.forEach(replica -> assertEquals(0, cluster.getStatus(replica).firstIndex()));
  }

  /** The second start finds modification times that are 60 days apart. */
  @Test
  void startsWithWrongWallClocksDeleteNothing() {
    SimulatedLogCluster cluster = startCluster(3, createAgeLimit(TimeUnit.DAYS.toNanos(30)));

    for (int offsetDays : new int[] {60, 60, -60, 0}) {
      cluster.replicas.forEach(it -> it.setWallClockOffsetMs(TimeUnit.DAYS.toMillis(offsetDays)));
      cluster.replicas.forEach(cluster::restartReplica);
      cluster.awaitCommits(200);

      cluster.replicas.forEach(replica -> assertEquals(0, cluster.getStatus(replica).firstIndex()));
    }
  }

  @Test
  void agesAccumulateOverRunsShorterThanRetentionAge() {
    SimulatedLogCluster cluster = startCluster(3, createAgeLimit(toNanos(20_000)));
    SimulatedReplica replica = cluster.replicas.getFirst();

    // The first segments are 6 s old.
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      assertEquals(0, cluster.getStatus(replica).firstIndex());
      cluster.replicas.forEach(cluster::restartReplica);
      cluster.runForMs(6000);
    }

    assertTrue(cluster.getStatus(replica).firstIndex() > 0);
  }

  /** Release 0.1.0 wrote no ages, and an upgrade must not double the log's size. */
  @Test
  void logWithoutAgesIsAgedByItsModificationTimes() {
    SimulatedLogCluster cluster = startCluster(3, createAgeLimit(TimeUnit.DAYS.toNanos(30)));
    SimulatedReplica replica = cluster.replicas.getFirst();
    cluster.setProposalIntervalMs(0);
    cluster.runForMs(100);
    long oldSegmentCount = cluster.getStatus(replica).lastIndex() / SEGMENT_LENGTH;
    cluster.replicas.forEach(it -> it.setWallClockOffsetMs(TimeUnit.DAYS.toMillis(31)));
    cluster.setProposalIntervalMs(4);
    cluster.awaitCommits(200);

    for (SimulatedReplica upgraded : cluster.replicas) {
      upgraded.crash();
      upgraded.getDisk().deleteFile("ages");
      upgraded.setWallClockOffsetMs(TimeUnit.DAYS.toMillis(365));
      cluster.startReplica(upgraded);
    }
    cluster.awaitCommits(2000);

    assertEquals(oldSegmentCount * SEGMENT_LENGTH, cluster.getStatus(replica).firstIndex());
  }

  private static LogSettings createAgeLimit(long retentionAgeNs) {
    return new LogSettings(200, 1000, 0, retentionAgeNs, 0, "", 1 << 20);
  }

  private static SimulatedLogCluster startExportingCluster(boolean isExportShared) {
    var cluster = new SimulatedLogCluster(1, 3, SIZE_LIMIT);
    MemoryDisk sharedDisk = cluster.replicas.getFirst().createEmptyDisk();
    cluster.replicas.forEach(
        replica -> replica.setExportDisk(isExportShared ? sharedDisk : replica.createEmptyDisk()));
    cluster.replicas.forEach(cluster::startReplica);
    cluster.awaitCommits(500);
    return cluster;
  }

  private static void assertBackupRefused(
      String expectedReason, SimulatedLogCluster cluster, MemoryDisk backup) {
    backup.setWriteHook(() -> fail("the backup was modified"));
    var copier = new LogCopier(cluster.findLeader().getDisk(), backup, SEGMENT_LENGTH);
    var error = assertThrows(IllegalArgumentException.class, copier::copyLog);
    assertTrue(error.getMessage().contains(expectedReason), error.getMessage());
    backup.setWriteHook(() -> {});
  }

  private static long[] listSegments(MemoryDisk disk) {
    return LogFiles.listSegmentNumbers(disk, 0, Long.MAX_VALUE);
  }

  private static LogReader openOffline(MemoryDisk disk) {
    return new SegmentReader(disk, SEGMENT_LENGTH, StoredRange.load(disk, SEGMENT_LENGTH));
  }
}
