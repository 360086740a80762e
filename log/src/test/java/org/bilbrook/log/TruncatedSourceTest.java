package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SEGMENT_LENGTH;
import static org.bilbrook.log.SimulatedLogCluster.SETTINGS;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.RecordView;
import org.bilbrook.log.storage.StoredRange;
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.Test;

/** Logs and exports that have lost whole records or segments at either end. */
class TruncatedSourceTest {
  private SimulatedLogCluster cluster;

  @Test
  void refusesLogTruncatedAtIdlePointUntilReplicaHasCaughtUp() {
    cluster = SimulatedLogCluster.startCluster(3, SETTINGS);
    cluster.setProposalIntervalMs(0);
    SimulatedReplica replica = cluster.listFollowers().getFirst();
    long idlePosition;
    do {
      idlePosition = commitEntry();
    } while (commitEntry() / SEGMENT_LENGTH != (idlePosition - 1) / SEGMENT_LENGTH);
    replica.crash();

    truncateSegment(
        replica.getDisk(), idlePosition / SEGMENT_LENGTH, (int) (idlePosition % SEGMENT_LENGTH));

    assertRefused(replica.getDisk(), "lacks committed records");
    cluster.startReplica(replica);
    assertRefused(replica.getDisk(), "has not caught up");
    cluster.setProposalIntervalMs(4);
    cluster.verifyCompleteHistory();
    StoredRange.load(replica.getDisk(), SEGMENT_LENGTH).checkComplete();
  }

  @Test
  void writerCreatesSegmentsAtFullLength() {
    cluster = SimulatedLogCluster.startCluster(3, SETTINGS);
    SimulatedReplica replica = cluster.findLeader();
    MemoryDisk disk = replica.getDisk();
    replica.setHungAgentName("segment-allocator");
    disk.setWriteHook(
        () -> {
          for (long number : listSegmentNumbers(disk)) {
            assertEquals(SEGMENT_LENGTH, disk.getFileLength(LogFiles.getSegmentName(number)));
          }
        });
    int initialCount = listSegmentNumbers(disk).length;

    cluster.runUntil(() -> listSegmentNumbers(disk).length > initialCount + 1);
  }

  @Test
  void refusesExportWithoutFirstOrLastSegment() {
    MemoryDisk export = createExport();

    for (long number : new long[] {0, listSegmentNumbers(export).length - 1}) {
      MemoryDisk copy = export.createCopy();
      copy.deleteFile(LogFiles.getSegmentName(number));
      assertRefused(copy, "lacks the exported files " + LogFiles.getSegmentName(number));
    }
  }

  @Test
  void refusesExportTruncatedAfterRecord() {
    MemoryDisk export = createExport();
    int lastNumber = listSegmentNumbers(export).length - 1;
    byte[] content = export.readAll(LogFiles.getSegmentName(lastNumber));

    truncateSegment(export, lastNumber, new RecordView(ByteBuffer.wrap(content)).getLength());

    assertRefused(export, "is truncated");
  }

  @Test
  void refusesDamagedManifest() {
    MemoryDisk export = createExport();

    export.flipBit("replica-1.manifest", 10);

    assertRefused(export, "replica-1.manifest");
  }

  @Test
  void newManifestCoversSegmentsThatRemainAfterPruning() {
    MemoryDisk export = createExport();
    export.deleteFile(LogFiles.getSegmentName(0));
    cluster.replicas.forEach(replica -> export.deleteFile(replica.getName() + ".manifest"));
    assertTrue(StoredRange.load(export, SEGMENT_LENGTH).lacksManifest());

    cluster.awaitCommits(100);

    assertFalse(StoredRange.load(export, SEGMENT_LENGTH).lacksManifest());
    export.deleteFile(LogFiles.getSegmentName(1));
    assertRefused(export, "lacks the exported files " + LogFiles.getSegmentName(1));
  }

  @Test
  void returningReplicaCreatesNoGapInPrunedExport() {
    MemoryDisk export = createExport();
    SimulatedReplica follower = cluster.listFollowers().getFirst();
    follower.crash();
    long[] heldNumbers = listSegmentNumbers(follower.getDisk());
    cluster.awaitCommits(1000);
    String heldName = LogFiles.getSegmentName(heldNumbers[1]);
    byte[] expectedContent = export.readAll(heldName);
    long firstNumber = heldNumbers[heldNumbers.length - 1] + 2;
    pruneExport(export, firstNumber);

    cluster.startReplica(follower);
    cluster.runUntil(() -> cluster.getStatus(follower).restored());
    cluster.awaitCommits(300);

    assertEquals(
        firstNumber * SEGMENT_LENGTH, StoredRange.load(export, SEGMENT_LENGTH).getFirstPosition());
    assertFalse(follower.getDisk().hasFile(heldName));
    assertArrayEquals(expectedContent, export.readAll(heldName + ".detached"));
  }

  @Test
  void detachedSegmentsJoinExportOnceGapIsClosed() {
    MemoryDisk export = createExport();
    SimulatedReplica follower = cluster.listFollowers().getFirst();
    follower.crash();
    long heldNumber = listSegmentNumbers(follower.getDisk())[0];
    cluster.awaitCommits(1000);
    pruneExport(export, heldNumber + 4);

    cluster.startReplica(follower);
    cluster.runUntil(
        () ->
            StoredRange.load(export, SEGMENT_LENGTH).getFirstPosition()
                == heldNumber * SEGMENT_LENGTH);

    export.visitNames(name -> assertFalse(name.endsWith(".detached"), name));
    export.deleteFile(LogFiles.getSegmentName(heldNumber));
    assertRefused(export, "lacks the exported files " + LogFiles.getSegmentName(heldNumber));
  }

  @Test
  void restoresBackupWithExpiredSegmentsBelowGap() {
    MemoryDisk export = createExport();
    MemoryDisk backup = cluster.createBackup(cluster.findLeader());
    backup.replaceFile(LogFiles.getSegmentName(0), export.readAll(LogFiles.getSegmentName(0)));
    long expectedPosition = StoredRange.load(backup, SEGMENT_LENGTH).getLastPosition();

    assertTrue(cluster.restoreDisk(cluster.findLeader(), backup) > expectedPosition);
  }

  private void pruneExport(MemoryDisk export, long firstNumber) {
    for (long number = 0; number < firstNumber; number++) {
      export.deleteFile(LogFiles.getSegmentName(number));
    }
    cluster.replicas.forEach(replica -> export.deleteFile(replica.getName() + ".manifest"));
  }

  private MemoryDisk createExport() {
    cluster =
        new SimulatedLogCluster(
            1, 3, new LogSettings(200, 1000, 0, 0, 10 * SEGMENT_LENGTH, "", 1 << 20));
    MemoryDisk export = cluster.replicas.getFirst().createEmptyDisk();
    cluster.replicas.forEach(replica -> replica.setExportDisk(export));
    cluster.replicas.forEach(cluster::startReplica);
    cluster.awaitCommits(300);
    cluster.awaitConvergence();
    assertFalse(StoredRange.load(export, SEGMENT_LENGTH).lacksManifest());
    return export;
  }

  /** Returns the end of the log once it is idle again. */
  private long commitEntry() {
    assertTrue(cluster.getApplication(cluster.findLeader()).proposeEntry(10));
    cluster.runForMs(200);
    return cluster.getStatus(cluster.findLeader()).lastIndex();
  }

  private static long[] listSegmentNumbers(MemoryDisk disk) {
    return LogFiles.listSegmentNumbers(disk, 0, Long.MAX_VALUE);
  }

  private static void truncateSegment(MemoryDisk disk, long number, int length) {
    String name = LogFiles.getSegmentName(number);
    disk.replaceFile(name, Arrays.copyOf(disk.readAll(name), length));
  }

  private static void assertRefused(MemoryDisk disk, String expectedText) {
    var error =
        assertThrows(CorruptLogException.class, () -> StoredRange.load(disk, SEGMENT_LENGTH));
    assertTrue(error.getMessage().contains(expectedText), error.getMessage());
  }
}
