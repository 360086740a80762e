package org.bilbrook.log.storage;

import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.storage.Snapshot.LastRecord;
import org.bilbrook.transport.Disk;

/**
 * Copies the committed records of a log directory, which may be in use, and verifies everything
 * that it copies. The copy is a log directory that starts a new epoch when replicas run on it.
 * Copying to an earlier copy adds only what is new, and never removes a committed record.
 *
 * <p>A copy ends where its metadata or its snapshot says. Both are stored after the segments, so an
 * interruption leaves the earlier copy, or a directory that is marked as incomplete.
 */
public final class LogCopier {
  private static final String TEMPORARY_NAME = "copied" + LogFiles.TEMPORARY_SUFFIX;

  /**
   * What the copy holds.
   *
   * @param firstPosition the start of the history that is complete up to the end
   * @param hasOmittedEntries see {@link StoredRange#hasEntriesInDoubt}
   */
  public record Result(
      long firstPosition, LogVersion version, int copiedSegmentCount, boolean hasOmittedEntries) {}

  /** The end position and the checksum of the last record to copy from a segment. */
  private record SegmentEnd(long position, int checksum) {}

  private final Disk source;
  private final Disk target;
  private final int segmentLength;
  private final SegmentBuffer buffer;
  private int copiedSegmentCount;

  public LogCopier(Disk source, Disk target, int segmentLength) {
    this.source = source;
    this.target = target;
    this.segmentLength = segmentLength;
    buffer = new SegmentBuffer(segmentLength);
  }

  /**
   * Makes or extends the copy.
   *
   * @throws IllegalArgumentException if the target holds records that the source does not continue.
   *     The target is then unchanged
   * @throws CorruptLogException if the source or the target is damaged
   */
  public Result copyLog() {
    return copyLog(StoredRange.load(source, segmentLength));
  }

  /** Like {@link #copyLog()}, for a {@code range} that was loaded from the source. */
  public Result copyLog(StoredRange range) {
    range.checkComplete();
    CommitScanner.Result scan = range.getScan();
    LastRecord last = scan.lastRestorable();
    boolean hasOmittedEntries = range.hasEntriesInDoubt() && last.equals(scan.lastCommitted());
    Snapshot copiedSnapshot = Snapshot.INITIAL;
    long firstNumber;
    if (target.hasFile(LogFiles.METADATA_NAME)) {
      target.syncAllFiles(); // Another program may have copied the earlier backup here.
      CommitScanner.Result copied = CommitScanner.scanLog(target, segmentLength);
      copiedSnapshot = copied.snapshot();
      // A backup of format version 1 may end in records that are still in doubt in the source. It
      // then lacks nothing, and an end position would either drop them or mark them as committed.
      LastRecord restorable = copied.lastRestorable();
      if (restorable.endPosition() > last.endPosition()
          && !copied.metadata().isBackup()
          && source.hasFile(LogFiles.getSegmentName(restorable.position() / segmentLength))
          && isInSource(restorable)) {
        checkTargetIdentity(copied, last);
        firstNumber = LogFiles.loadFirstRetainedNumber(target);
        verifyTarget(firstNumber, restorable);
        return new Result(
            firstNumber * segmentLength,
            new LogVersion(restorable.term(), restorable.endPosition()),
            copiedSegmentCount,
            hasOmittedEntries);
      }
      firstNumber = extendHistory(copied, last);
    } else {
      firstNumber = copyHistory(scan.snapshot(), last);
    }
    long snapshotNumber = scan.snapshot().getSegmentNumber();
    finishSegments(last, Math.max(snapshotNumber, copiedSnapshot.getSegmentNumber()));
    if (snapshotNumber > copiedSnapshot.getSegmentNumber()) {
      scan.snapshot().withFirstStaleSegmentNumber(snapshotNumber).storeAsOwn(target);
    }
    LogFiles.storeFirstRetainedNumber(target, firstNumber);
    storeMetadata(scan.metadata(), last);
    target.deleteFile(LogFiles.INCOMPLETE_NAME);
    return new Result(
        firstNumber * segmentLength,
        new LogVersion(last.term(), last.endPosition()),
        copiedSegmentCount,
        hasOmittedEntries);
  }

  private void storeMetadata(Metadata sourceMetadata, LastRecord last) {
    long term = Math.max(1, Math.max(sourceMetadata.term(), last.term()));
    new Metadata(term, true, new Epoch(0, term, false), "", last.endPosition()).store(target);
  }

  /** Deletes what an interrupted copy left beyond the end, and creates the snapshot's segment. */
  private void finishSegments(LastRecord last, long snapshotNumber) {
    long endNumber = Math.ceilDiv(last.endPosition(), segmentLength);
    if (endNumber == snapshotNumber) {
      buffer.clearFrom(0);
      storeSegment(endNumber++);
    }
    deleteSegmentsFrom(endNumber);
  }

  private void deleteSegmentsFrom(long firstNumber) {
    for (long number : LogFiles.listSegmentNumbers(target, firstNumber, Long.MAX_VALUE)) {
      target.deleteFile(LogFiles.getSegmentName(number));
    }
  }

  /** Copies downwards, away from retention, and returns the lowest segment that it reaches. */
  private long copyHistory(Snapshot snapshot, LastRecord last) {
    if (!target.hasFile(LogFiles.INCOMPLETE_NAME)
        && LogFiles.summarizeSegmentNumbers(target, Long.MAX_VALUE).getCount() > 0) {
      throw refuseTarget("holds segments but no metadata, like an export");
    }
    target.replaceFile(LogFiles.INCOMPLETE_NAME, new byte[0]);
    LogFiles.SNAPSHOT_NAMES.forEach(target::deleteFile);
    deleteSegmentsFrom(0);
    for (SegmentEnd end = getEnd(last); end.position() > 0; end = getPreviousEnd()) {
      long number = getSegmentNumber(end);
      if (!readVerifiedSegment(source, end)) {
        if (number
            >= Math.min(snapshot.getSegmentNumber(), LogFiles.loadFirstRetainedNumber(source))) {
          throw createDamageError(source, number);
        }
        return number + 1;
      }
      storeSegment(number);
    }
    return 0;
  }

  /**
   * Copies upwards from the end of the earlier copy, ahead of retention, and returns that copy's
   * lowest segment.
   */
  private long extendHistory(CommitScanner.Result earlier, LastRecord last) {
    LastRecord copied = earlier.lastCommitted();
    checkTargetIdentity(earlier, last);
    if (earlier.lastRestorable().endPosition() > last.endPosition()) {
      throw refuseTarget("holds a longer log than " + source);
    }
    checkSourceContinues(copied);
    if (!earlier.metadata().isBackup()) {
      // Format version 1 has no end position. Its last records stay unless a leader discarded them.
      copied = isInSource(earlier.lastRestorable()) ? earlier.lastRestorable() : copied;
      storeMetadata(earlier.metadata(), copied);
    }
    long endNumber = Math.ceilDiv(last.endPosition(), segmentLength);
    for (long number = copied.position() / segmentLength; number < endNumber; number++) {
      SegmentEnd end = number + 1 == endNumber ? getEnd(last) : readSourceEnd(number);
      if (!readVerifiedSegment(source, end)) {
        throw createDamageError(source, number);
      }
      storeSegment(number);
    }
    long firstNumber = LogFiles.loadFirstRetainedNumber(target);
    verifyTarget(firstNumber, last);
    return firstNumber;
  }

  private void checkTargetIdentity(CommitScanner.Result earlier, LastRecord last) {
    LastRecord copied = earlier.lastCommitted();
    if (copied.endPosition() > 0 && copied.logId() != last.logId()) {
      throw refuseTarget("holds another cluster's log");
    }
    if (!earlier.metadata().clusterIdentity().isEmpty()) {
      throw refuseTarget("holds a replica's log, not a backup");
    }
  }

  /** Follows the checksums through the whole copy, and replaces damaged segments. */
  private void verifyTarget(long firstNumber, LastRecord last) {
    for (SegmentEnd end = getEnd(last);
        end.position() > firstNumber * segmentLength;
        end = getPreviousEnd()) {
      if (!readVerifiedSegment(target, end)) {
        if (!readVerifiedSegment(source, end)) {
          throw createDamageError(target, getSegmentNumber(end));
        }
        storeSegment(getSegmentNumber(end));
      }
    }
  }

  private void checkSourceContinues(LastRecord copied) {
    long number = copied.position() / segmentLength;
    if (number < LogFiles.loadFirstRetainedNumber(source)) {
      throw refuseTarget(
          "ends in %s, which retention has deleted from %s"
              .formatted(LogFiles.getSegmentName(number), source));
    }
    if (!isInSource(copied)) {
      throw refuseTarget("holds records that a restore or forced recovery removed from " + source);
    }
  }

  private boolean isInSource(LastRecord copied) {
    long number = copied.position() / segmentLength;
    if (!buffer.loadSegment(source, number, 0, segmentLength)) {
      throw createDamageError(source, number);
    }
    RecordView record = buffer.moveToRecord((int) (copied.position() % segmentLength));
    return copied.endPosition() == 0 || record.getChecksum() == copied.checksum();
  }

  /** Reads the end of a complete segment from the first header of its successor. */
  private SegmentEnd readSourceEnd(long number) {
    if (buffer.readPreviousChecksum(source, number + 1, segmentLength).isEmpty()) {
      throw createDamageError(source, number + 1);
    }
    return getPreviousEnd();
  }

  /** Returns the end of the segment before the one in the buffer. */
  private SegmentEnd getPreviousEnd() {
    RecordView first = buffer.moveToRecord(0);
    return new SegmentEnd(first.getPreviousEndPosition(), first.getPreviousChecksum());
  }

  private static SegmentEnd getEnd(LastRecord last) {
    return new SegmentEnd(last.endPosition(), last.checksum());
  }

  private long getSegmentNumber(SegmentEnd end) {
    return (end.position() - 1) / segmentLength;
  }

  /** Leaves a segment's records up to {@code end} in the buffer; false if any is damaged. */
  private boolean readVerifiedSegment(Disk disk, SegmentEnd end) {
    long number = getSegmentNumber(end);
    if (!buffer.loadSegment(disk, number, 0, segmentLength)) {
      return false;
    }
    buffer.clearFrom((int) (end.position() - number * segmentLength));
    return buffer.verifySegment(number, end.checksum());
  }

  private void storeSegment(long number) {
    buffer.storeSegment(target, TEMPORARY_NAME, number);
    if (!buffer.moveToRecord(0).isGap()) {
      copiedSegmentCount++;
    }
  }

  private IllegalArgumentException refuseTarget(String problem) {
    return new IllegalArgumentException(
        target + " " + problem + ". It is unchanged; use a new directory");
  }

  private static CorruptLogException createDamageError(Disk disk, long number) {
    return new CorruptLogException(
        LogFiles.getSegmentName(number) + " in " + disk + " is damaged or missing");
  }
}
