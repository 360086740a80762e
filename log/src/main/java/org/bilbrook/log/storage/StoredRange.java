package org.bilbrook.log.storage;

import java.util.List;
import java.util.LongSummaryStatistics;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.ExpiredSegmentException;
import org.bilbrook.log.storage.Snapshot.LastRecord;
import org.bilbrook.transport.Disk;
import org.jspecify.annotations.Nullable;

/** The committed part of a log directory, determined once and without modifying it. */
public final class StoredRange implements SegmentReader.Range {
  private final Disk disk;
  private final long logId;
  private final long firstPosition;
  private final long lastPosition;

  /** The highest retained segment that a replica lacks below the first position, or -1. */
  private final long missingNumber;

  /** Null for an export directory. */
  private final CommitScanner.@Nullable Result scan;

  private StoredRange(
      Disk disk,
      long logId,
      long firstPosition,
      long lastPosition,
      long missingNumber,
      CommitScanner.@Nullable Result scan) {
    this.disk = disk;
    this.logId = logId;
    this.firstPosition = firstPosition;
    this.lastPosition = lastPosition;
    this.missingNumber = missingNumber;
    this.scan = scan;
  }

  /**
   * Inspects a directory. One with nothing but segments and manifests is an export directory, all
   * of whose segments are complete.
   *
   * @throws CorruptLogException if a segment is missing between two others or from a backup or
   *     export, or committed records are missing at the end
   */
  public static StoredRange load(Disk disk, int segmentLength) {
    if (LogFiles.isExport(disk)) {
      return loadExport(disk, segmentLength);
    }
    CommitScanner.Result scan = CommitScanner.scanLog(disk, segmentLength);
    Snapshot snapshot = scan.snapshot();
    LastRecord last = scan.lastCommitted();
    long firstNumber =
        snapshot.getFirstStaleSegmentNumber() < snapshot.getSegmentNumber()
            ? snapshot.getSegmentNumber()
            : findFirstNumber(disk, snapshot.getSegmentNumber());
    long missingNumber =
        firstNumber > LogFiles.loadFirstRetainedNumber(disk) ? firstNumber - 1 : -1;
    if (missingNumber >= 0 && scan.metadata().isBackup()) {
      throw new CorruptLogException(
          LogFiles.getSegmentName(missingNumber) + " is missing from the backup in " + disk);
    }
    return new StoredRange(
        disk,
        last.logId(),
        firstNumber * segmentLength,
        last.endPosition() == 0 ? -1 : last.position(),
        missingNumber,
        scan);
  }

  /** Returns whether this is an export without a manifest, whose ends cannot be checked. */
  public boolean lacksManifest() {
    return scan == null && ExportManifest.loadManifests(disk).isEmpty();
  }

  /** Returns whether the last record is damaged, torn or being written. */
  public boolean hasPartialRecord() {
    return scan != null && scan.hasPartialRecord();
  }

  /**
   * Returns whether entries follow the range. They are in doubt: only a later header shows a
   * commit, so they may have been acknowledged, or a later leader may have discarded them.
   */
  public boolean hasEntriesInDoubt() {
    return scan != null && scan.lastEntryPosition() > lastPosition;
  }

  /** Returns this range extended by the entries that are in doubt. */
  public StoredRange withEntriesInDoubt() {
    long position = scan == null ? lastPosition : Math.max(lastPosition, scan.lastEntryPosition());
    return new StoredRange(disk, logId, firstPosition, position, missingNumber, scan);
  }

  /** Returns this range of a log that is committing, whose later records are still in flight. */
  public StoredRange withoutUncommittedRecords() {
    return scan == null
        ? this
        : new StoredRange(
            disk,
            logId,
            firstPosition,
            lastPosition,
            missingNumber,
            scan.withoutUncommittedRecords());
  }

  /**
   * Checks for the defects that a running replica removes by itself.
   *
   * @throws CorruptLogException if the oldest retained segment or the last record is incomplete
   */
  public void checkComplete() {
    if (missingNumber >= 0) {
      throw new CorruptLogException(
          LogFiles.getSegmentName(missingNumber)
              + " is missing from "
              + disk
              + ". A running replica fetches it by itself");
    }
    if (hasPartialRecord()) {
      throw new CorruptLogException(
          "the last record in "
              + disk
              + " is damaged or torn. Restart its replica, or use another replica's log");
    }
  }

  CommitScanner.Result getScan() {
    if (scan == null) {
      throw new CorruptLogException(disk + " holds segments but no metadata, like an export");
    }
    return scan;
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
    // There is no repair here, so for real damage the reader's exception is the report.
    checkRetained(segmentNumber);
  }

  boolean isReplicaLog() {
    return scan != null && !scan.metadata().isBackup();
  }

  /** Retention stores its first segment before it deletes or recycles an older one. */
  void checkRetained(long segmentNumber) {
    if (isReplicaLog() && segmentNumber < LogFiles.loadFirstRetainedNumber(disk)) {
      throw new ExpiredSegmentException(
          "retention deleted %s from %s while it was being read"
              .formatted(LogFiles.getSegmentName(segmentNumber), disk));
    }
  }

  private static long findFirstNumber(Disk disk, long endNumber) {
    long firstNumber = LogFiles.findRunStart(disk, endNumber);
    LongSummaryStatistics olderNumbers = LogFiles.summarizeSegmentNumbers(disk, firstNumber - 1);
    // Version 0.1.0 left the expired segments in a backup that it extended across a gap.
    if (olderNumbers.getMax() >= LogFiles.loadFirstRetainedNumber(disk)) {
      throw new CorruptLogException(
          ("%s has a gap from %s to %s. A running replica fills it by itself. Otherwise copy those"
               + " files from another replica's log or export, or copy the complete segments on one"
               + " side of the gap to their own directory")
              .formatted(
                  disk,
                  LogFiles.getSegmentName(olderNumbers.getMax() + 1),
                  LogFiles.getSegmentName(firstNumber - 1)));
    }
    return firstNumber;
  }

  private static StoredRange loadExport(Disk disk, int segmentLength) {
    // An exporter stores a segment before its manifest, so they are read in the opposite order.
    List<ExportManifest> manifests = ExportManifest.loadManifests(disk);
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
    var actual =
        new ExportManifest(findFirstNumber(disk, lastNumber), lastNumber, last.getChecksum());
    manifests.forEach(manifest -> manifest.checkCoveredBy(actual, disk));
    return new StoredRange(
        disk, last.getLogId(), actual.firstNumber() * segmentLength, last.getPosition(), -1, null);
  }
}
