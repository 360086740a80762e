package org.bilbrook.log.storage;

import java.nio.ByteBuffer;
import java.util.OptionalInt;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.transport.Disk;

/**
 * Copies a log directory, which may be in use, and verifies everything that it copies. The copy is
 * a log directory itself. Copying to an earlier copy adds only what is new, and an interrupted copy
 * is completed by the next one.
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
   * Makes the copy, with its term raised by {@code termIncrement}.
   *
   * @throws IllegalArgumentException if the target holds another log, or a later state of this one
   * @throws CorruptLogException if the source is damaged
   */
  public Result copyLog(long termIncrement) {
    Metadata metadata = Metadata.load(source);
    LogTail tail = new LogTail(segmentLength, () -> 0);
    if (!LogLoader.loadLog(source, tail) || !metadata.isIntact()) {
      throw new CorruptLogException(source + " holds no log, or is damaged or catching up");
    }
    LogTail previous = new LogTail(segmentLength, () -> 0);
    LogLoader.loadLog(target, previous);
    if (previous.getCommitPosition() > 0
        && (previous.getLogId() != tail.getLogId()
            || previous.getCommitPosition() > tail.getCommitPosition())) {
      throw new IllegalArgumentException(
          target + " holds another cluster's log, or one that is longer than that in " + source);
    }
    Snapshot snapshot = tail.getSnapshot();
    copyTail(tail);
    long firstNumber = copyHistory(snapshot, previous.getSnapshot().getSegmentNumber());
    if (snapshot.getSegmentNumber() > 0) {
      snapshot.withFirstStaleSegmentNumber(snapshot.getSegmentNumber()).storeAsOwn(target);
    }
    LogFiles.storeFirstRetainedNumber(target, firstNumber);
    long term = Math.max(metadata.term(), tail.getVersion().lastTerm());
    new Metadata(term + termIncrement, true).store(target);
    return new Result(firstNumber * segmentLength, tail.getVersion(), copiedSegmentCount);
  }

  private void copyTail(LogTail tail) {
    long position = tail.getSnapshot().getSegmentNumber() * segmentLength;
    for (; position < tail.getEndPosition(); position += segmentLength) {
      ByteBuffer segment = tail.sliceSegment(position);
      int length = (int) Math.min(segmentLength, tail.getEndPosition() - position);
      var content = new UnsafeBuffer(segment);
      content.setMemory(length, segmentLength - length, (byte) 0);
      buffer.putBytes(0, content, 0, segmentLength);
      storeSegment(position / segmentLength);
    }
  }

  /** Follows the checksum chain downwards, and returns the lowest segment that it reaches. */
  private long copyHistory(Snapshot snapshot, long completeEndNumber) {
    int lastChecksum = snapshot.getLastRecord().checksum();
    long number = snapshot.getSegmentNumber() - 1;
    for (; number >= 0; number--) {
      String name = LogFiles.getSegmentName(number);
      if (number >= completeEndNumber || !target.hasFile(name)) {
        if (!buffer.readSegment(source, number, 0, segmentLength)
            || !buffer.verifySegment(number, lastChecksum)) {
          if (number >= LogFiles.loadFirstRetainedNumber(source)) {
            throw new CorruptLogException(name + " in " + source + " is damaged or missing");
          }
          deleteIncompleteSegments(completeEndNumber, number);
          break;
        }
        storeSegment(number);
      } else if (number == completeEndNumber - 1
          && !(buffer.readSegment(target, number, 0, segmentLength)
              && buffer.verifySegment(number, lastChecksum))) {
        throw new IllegalArgumentException(
            name + " in " + target + " is damaged or from before a recovery; use a new directory");
      }
      OptionalInt previousChecksum = buffer.readPreviousChecksum(target, number);
      if (previousChecksum.isEmpty()) {
        throw new CorruptLogException(name + " in " + target + " is damaged");
      }
      lastChecksum = previousChecksum.getAsInt();
    }
    return number + 1;
  }

  /** Removes the tail of an earlier copy that retention has made impossible to complete. */
  private void deleteIncompleteSegments(long firstNumber, long lastNumber) {
    for (long number : LogFiles.listSegmentNumbers(target, firstNumber, lastNumber + 1)) {
      target.deleteFile(LogFiles.getSegmentName(number));
    }
  }

  private void storeSegment(long number) {
    buffer.storeSegment(target, TEMPORARY_NAME, number);
    copiedSegmentCount++;
  }
}
