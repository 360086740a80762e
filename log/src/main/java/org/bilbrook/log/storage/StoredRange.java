package org.bilbrook.log.storage;

import java.util.Comparator;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Optional;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.storage.Snapshot.LastRecord;
import org.bilbrook.transport.Disk;

/** The committed part of a log directory, determined once and without modifying it. */
public final class StoredRange implements SegmentReader.Range {
  private final long logId;
  private final long firstPosition;
  private final long lastPosition;

  private StoredRange(long logId, long firstPosition, long lastPosition) {
    this.logId = logId;
    this.firstPosition = firstPosition;
    this.lastPosition = lastPosition;
  }

  /**
   * Inspects a directory. One with neither metadata nor a snapshot is an export directory, all of
   * whose segments are complete.
   *
   * @throws CorruptLogException if a segment is missing between two others, or from a backup
   */
  public static StoredRange load(Disk disk, int segmentLength) {
    if (!disk.hasFile(LogFiles.METADATA_NAME)
        && LogFiles.SNAPSHOT_NAMES.stream().noneMatch(disk::hasFile)) {
      return loadExport(disk, segmentLength);
    }
    Snapshot snapshot = loadLatestSnapshot(disk);
    LastRecord last = CommitScanner.findLastCommittedRecord(disk, segmentLength, snapshot);
    long firstNumber =
        snapshot.getFirstStaleSegmentNumber() < snapshot.getSegmentNumber()
            ? snapshot.getSegmentNumber()
            : findFirstNumber(disk, snapshot.getSegmentNumber());
    return new StoredRange(
        last.logId(), firstNumber * segmentLength, last.endPosition() == 0 ? -1 : last.position());
  }

  @Override
  public long getLogId() {
    return logId;
  }

  @Override
  public long getFirstPosition() {
    return firstPosition;
  }

  @Override
  public long getLastPosition() {
    return lastPosition;
  }

  @Override
  public boolean isBackfilling() {
    return false;
  }

  @Override
  public void reportDamage(long segmentNumber) {
    // Without a running replica there is no repair; the reader's exception is the report.
  }

  private static long findFirstNumber(Disk disk, long endNumber) {
    long firstNumber = LogFiles.findRunStart(disk, endNumber);
    LongSummaryStatistics olderNumbers = LogFiles.summarizeSegmentNumbers(disk, firstNumber - 1);
    if (olderNumbers.getCount() > 0) {
      throw new CorruptLogException(
          ("%s has a gap from %s to %s. A running replica fills it by itself. Otherwise copy those"
               + " files from another replica's log or export, or move the segments before the gap"
               + " to their own directory")
              .formatted(
                  disk,
                  LogFiles.getSegmentName(olderNumbers.getMax() + 1),
                  LogFiles.getSegmentName(firstNumber - 1)));
    }
    boolean isBackup = Metadata.load(disk).commitPosition() > 0;
    if (isBackup && firstNumber > LogFiles.loadFirstRetainedNumber(disk)) {
      throw new CorruptLogException(
          LogFiles.getSegmentName(firstNumber - 1) + " is missing from the backup in " + disk);
    }
    return firstNumber;
  }

  static Snapshot loadLatestSnapshot(Disk disk) {
    Optional<Snapshot> latest =
        LogFiles.SNAPSHOT_NAMES.stream()
            .map(disk::readAll)
            .filter(Objects::nonNull)
            .map(Snapshot::decode)
            .filter(Objects::nonNull)
            .max(Comparator.comparingLong(Snapshot::getSegmentNumber));
    if (latest.isEmpty()
        && LogFiles.SNAPSHOT_NAMES.stream().anyMatch(disk::hasFile)
        && !disk.hasFile(LogFiles.getSegmentName(0))) {
      throw new CorruptLogException("every snapshot in " + disk + " is damaged");
    }
    return latest.orElse(Snapshot.INITIAL);
  }

  private static StoredRange loadExport(Disk disk, int segmentLength) {
    LongSummaryStatistics numbers = LogFiles.summarizeSegmentNumbers(disk, Long.MAX_VALUE);
    if (numbers.getCount() == 0) {
      throw new IllegalArgumentException(disk + " holds no log");
    }
    long lastNumber = numbers.getMax();
    var buffer = new SegmentBuffer(segmentLength);
    RecordView last =
        buffer.readSegment(disk, lastNumber, 0, segmentLength)
            ? buffer.findLastRecord(lastNumber)
            : null;
    if (last == null) {
      throw new CorruptLogException(
          LogFiles.getSegmentName(lastNumber) + " in " + disk + " is damaged or incomplete");
    }
    return new StoredRange(
        last.getLogId(), findFirstNumber(disk, lastNumber) * segmentLength, last.getPosition());
  }
}
