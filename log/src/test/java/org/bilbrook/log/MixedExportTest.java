package org.bilbrook.log;

import static org.bilbrook.log.SimulatedLogCluster.SEGMENT_LENGTH;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.SegmentReader;
import org.bilbrook.log.storage.StoredRange;
import org.bilbrook.transport.MemoryDisk;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An export that holds segments which a restore has removed from the log. */
class MixedExportTest {
  private final SimulatedLogCluster cluster =
      new SimulatedLogCluster(
          1, 1, new LogSettings(200, 1000, 0, 0, 10 * SEGMENT_LENGTH, "", 1 << 20));
  private final SimulatedReplica replica = cluster.replicas.getFirst();
  private final MemoryDisk export = replica.createEmptyDisk();

  /** The first segment that differs between the two histories. */
  private String divergedName;

  @BeforeEach
  void restoreExportedSegment() {
    replica.setExportDisk(export);
    cluster.startReplica(replica);
    cluster.awaitCommits(40);
    MemoryDisk backup = cluster.createBackup(replica);
    cluster.awaitCommits(400);
    cluster.restoreCluster(backup);
    cluster.awaitCommits(400);
    divergedName =
        LogFiles.getSegmentName(cluster.getStatus(replica).firstIndex() / SEGMENT_LENGTH);
  }

  @Test
  void exportsNoSegmentBeforeOneOfAnotherHistory() {
    export.deleteFile(divergedName);
    cluster.setProposalIntervalMs(0);

    cluster.runForMs(12_000);

    assertFalse(export.hasFile(divergedName));
  }

  /** In one of the two combinations the positions show no gap, so only the checksums differ. */
  @Test
  void readerRefusesSegmentOfAnotherHistory() {
    String messages =
        readMixedSegments(export, replica.getDisk()) + readMixedSegments(replica.getDisk(), export);

    assertTrue(messages.contains("another history"), messages);
  }

  /** Reads the diverged segment and its successor from two disks, and returns the error message. */
  private String readMixedSegments(MemoryDisk firstSource, MemoryDisk secondSource) {
    String nextName = LogFiles.getSegmentName(LogFiles.parseSegmentNumber(divergedName) + 1);
    MemoryDisk mixed = replica.createEmptyDisk();
    mixed.replaceFile(divergedName, firstSource.readAll(divergedName));
    mixed.replaceFile(nextName, secondSource.readAll(nextName));
    var reader = new SegmentReader(mixed, SEGMENT_LENGTH, StoredRange.load(mixed, SEGMENT_LENGTH));
    return assertThrows(
            CorruptLogException.class,
            () -> {
              for (long index = 0; reader.readEntry(index); ) {
                index = reader.getEntryIndex() + 1;
              }
            })
        .getMessage();
  }
}
