package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SEGMENT_LENGTH;
import static org.bilbrook.log.SimulatedLogCluster.SETTINGS;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.bilbrook.log.storage.Fence;
import org.bilbrook.log.storage.LogCopier;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.SegmentReader;
import org.bilbrook.log.storage.StoredRange;
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Files that the operator has copied without a sync survive a power loss once they are in use. */
class UnsyncedCopyTest {
  private static final String FIRST_NAME = LogFiles.getSegmentName(0);

  private final SimulatedLogCluster cluster = SimulatedLogCluster.startCluster(3, SETTINGS);
  private final SimulatedReplica first = cluster.replicas.getFirst();

  @BeforeEach
  void writeSegments() {
    cluster.runUntil(() -> cluster.getStatus(first).commitIndex() > 8L * SEGMENT_LENGTH);
  }

  @Test
  void copiedLogsKeepCommitsFromBeforeAndAfterCopy() {
    for (SimulatedReplica replica : cluster.replicas) {
      replica.crash();
      replaceWithUnsyncedCopies(replica.getDisk());
    }
    cluster.replicas.forEach(cluster::startReplica);
    cluster.awaitCommits(5);

    cluster.replicas.forEach(SimulatedReplica::crash);
    cluster.replicas.forEach(cluster::startReplica);

    cluster.verifyCompleteHistory();
  }

  @Test
  void segmentThatIsCopiedToRunningReplicaIsDurableOnceItCountsAsRepaired() {
    byte[] expected = first.getDisk().readAll(FIRST_NAME);
    cluster.replicas.forEach(replica -> replica.getDisk().deleteFile(FIRST_NAME));
    cluster.runUntil(() -> !cluster.getStatus(first).restored());
    cluster.replicas.subList(1, 3).forEach(replica -> replica.setHungAgentName("history"));

    first.getDisk().copyUnsyncedFile(FIRST_NAME, expected);
    cluster.runUntil(() -> cluster.getStatus(first).restored());
    first.crash();

    assertArrayEquals(expected, first.getDisk().readAll(FIRST_NAME));
  }

  @Test
  void copiedBackupIsDurableOnceItIsExtended() {
    MemoryDisk backup = cluster.createBackup(first);
    replaceWithUnsyncedCopies(backup);
    cluster.awaitCommits(5);

    new LogCopier(first.getDisk(), backup, SEGMENT_LENGTH).copyLog();
    backup.cutPower();

    StoredRange range = StoredRange.load(backup, SEGMENT_LENGTH);
    assertEquals(0, range.getFirstPosition());
    assertTrue(cluster.history.verifyReader(new SegmentReader(backup, SEGMENT_LENGTH, range)) > 0);
  }

  @Test
  void segmentThatIsCopiedToExportIsDurableBeforeRetentionDeletesIt() {
    byte[] expected = first.getDisk().readAll(FIRST_NAME);
    MemoryDisk export = first.createEmptyDisk();
    export.copyUnsyncedFile(FIRST_NAME, expected);
    first.setExportDisk(export);
    for (SimulatedReplica replica : cluster.replicas) {
      replica.setSettings(new LogSettings(200, 1000, 0, 0, 4 * SEGMENT_LENGTH, "", 1 << 20));
      cluster.restartReplica(replica);
    }

    cluster.runUntil(() -> !first.getDisk().hasFile(FIRST_NAME));
    export.cutPower();

    assertArrayEquals(expected, export.readAll(FIRST_NAME));
  }

  @Test
  void copiedFenceIsDurableOnceItIsLoaded() {
    MemoryDisk disk = first.createEmptyDisk();
    var expected = new Fence(7, 3);
    expected.store(disk, first.getName());
    replaceWithUnsyncedCopies(disk);

    assertEquals(expected, Fence.load(disk, first.getName()));
    disk.cutPower();

    assertEquals(expected, Fence.load(disk, first.getName()));
  }

  private static void replaceWithUnsyncedCopies(MemoryDisk disk) {
    disk.visitNames(name -> disk.copyUnsyncedFile(name, disk.readAll(name)));
  }
}
