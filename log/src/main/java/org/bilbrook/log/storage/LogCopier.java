package org.bilbrook.log.storage;

import java.util.OptionalInt;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.storage.Snapshot.LastRecord;
import org.bilbrook.transport.Disk;

/**
 * Copies the committed records of a log directory, which may be in use, and verifies everything
 * that it copies. The copy is a log directory that starts a new epoch when replicas run on it.
 * Copying to an earlier copy adds only what is new, and never removes a committed record.
 */
public final class LogCopier {
  private static final String TEMPORARY_NAME = "copied" + LogFiles.TEMPORARY_SUFFIX;

  /**
   * What the copy holds.
   *
   * @param firstPosition the start of the history that is complete up to the end
   */
  public record Result(long firstPosition, LogVersion version, int copiedSegmentCount) {}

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
    Metadata metadata = Metadata.load(source);
    LogTail tail = new LogTail(segmentLength, () -> 0);
    if (!LogLoader.loadLog(source, tail) || !metadata.isIntact()) {
      throw new CorruptLogException(source + " holds no log, or is damaged or catching up");
    }
    tail.truncate(tail.getCommitPosition());
    Snapshot snapshot = tail.getSnapshot();
    long firstNumber =
        target.hasFile(LogFiles.METADATA_NAME) ? extendHistory(tail) : copyHistory(snapshot);
    copyTail(tail);
    if (snapshot.getSegmentNumber() > 0) {
      snapshot.withFirstStaleSegmentNumber(snapshot.getSegmentNumber()).storeAsOwn(target);
    }
    LogFiles.storeFirstRetainedNumber(target, firstNumber);
    long term = Math.max(1, Math.max(metadata.term(), tail.getVersion().lastTerm()));
    new Metadata(term, true, new Epoch(0, term, false), "", tail.getEndPosition()).store(target);
    return new Result(firstNumber * segmentLength, tail.getVersion(), copiedSegmentCount);
  }

  private void copyTail(LogTail tail) {
    long position = tail.getSnapshot().getSegmentNumber() * segmentLength;
    do {
      int length = Math.clamp(tail.getEndPosition() - position, 0, segmentLength);
      var content = new UnsafeBuffer(tail.sliceSegment(position));
      content.setMemory(length, segmentLength - length, (byte) 0);
      buffer.putBytes(0, content, 0, segmentLength);
      storeSegment(position / segmentLength);
      position += segmentLength;
    } while (position < tail.getEndPosition());
  }

  /** Copies downwards, away from retention, and returns the lowest segment that it reaches. */
  private long copyHistory(Snapshot snapshot) {
    if (LogFiles.summarizeSegmentNumbers(target, Long.MAX_VALUE).getCount() > 0) {
      throw refuseTarget("holds segments but no metadata, like an export or an interrupted copy");
    }
    int lastChecksum = snapshot.getLastRecord().checksum();
    for (long number = snapshot.getSegmentNumber() - 1; number >= 0; number--) {
      if (!readSourceSegment(number, lastChecksum)) {
        if (number >= LogFiles.loadFirstRetainedNumber(source)) {
          throw createDamageError(source, number);
        }
        return number + 1;
      }
      storeSegment(number);
      lastChecksum = buffer.getPreviousChecksum();
    }
    return 0;
  }

  /**
   * Copies upwards from the end of the earlier copy, so that an interruption leaves no gap, and
   * returns that copy's lowest segment.
   */
  private long extendHistory(LogTail tail) {
    Snapshot copiedSnapshot = StoredRange.loadLatestSnapshot(target);
    LastRecord copied =
        CommitScanner.findLastCommittedRecord(target, segmentLength, copiedSnapshot);
    if (copied.endPosition() > 0 && copied.logId() != tail.getLogId()) {
      throw refuseTarget("holds another cluster's log");
    }
    if (Math.max(copied.endPosition(), Metadata.load(target).commitPosition())
        > tail.getEndPosition()) {
      throw refuseTarget("holds a longer log than " + source);
    }
    checkSourceContinues(copied);
    long firstNumber = LogFiles.findRunStart(target, copiedSnapshot.getSegmentNumber());
    if (firstNumber > LogFiles.loadFirstRetainedNumber(target)) {
      throw createDamageError(target, firstNumber - 1);
    }
    Snapshot snapshot = tail.getSnapshot();
    for (long number = copied.position() / segmentLength;
        number < snapshot.getSegmentNumber();
        number++) {
      OptionalInt lastChecksum =
          number + 1 == snapshot.getSegmentNumber()
              ? OptionalInt.of(snapshot.getLastRecord().checksum())
              : buffer.readPreviousChecksum(source, number + 1, segmentLength);
      // A stale segment may link to its stale successor, although its records never committed.
      if (number >= snapshot.getFirstStaleSegmentNumber()
          || lastChecksum.isEmpty()
          || !readSourceSegment(number, lastChecksum.getAsInt())) {
        throw createDamageError(source, lastChecksum.isEmpty() ? number + 1 : number);
      }
      storeSegment(number);
    }
    return firstNumber;
  }

  private void checkSourceContinues(LastRecord copied) {
    long number = copied.position() / segmentLength;
    if (number < LogFiles.loadFirstRetainedNumber(source)) {
      throw refuseTarget(
          "ends in %s, which retention has deleted from %s"
              .formatted(LogFiles.getSegmentName(number), source));
    }
    if (!buffer.readSegment(source, number, 0, segmentLength)) {
      throw createDamageError(source, number);
    }
    RecordView record = buffer.moveToRecord((int) (copied.position() % segmentLength));
    if (copied.endPosition() > 0 && record.getChecksum() != copied.checksum()) {
      throw refuseTarget("holds records that a restore or forced recovery removed from " + source);
    }
  }

  private boolean readSourceSegment(long number, int lastChecksum) {
    return buffer.readSegment(source, number, 0, segmentLength)
        && buffer.verifySegment(number, lastChecksum);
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
