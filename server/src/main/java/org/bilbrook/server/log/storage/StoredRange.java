package org.bilbrook.server.log.storage;

import org.bilbrook.server.log.CorruptLogException;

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
   */
  public static StoredRange load(Disk disk, int segmentLength) {
    long[] numbers = LogFiles.selectSegmentNumbers(disk.listNames());
    if (!disk.hasFile(LogFiles.METADATA_NAME)
        && LogFiles.SNAPSHOT_NAMES.stream().noneMatch(disk::hasFile)) {
      return loadExport(disk, segmentLength, numbers);
    }
    var tail = new LogTail(segmentLength, () -> 0);
    LogLoader.loadLog(disk, tail);
    Snapshot snapshot = tail.getSnapshot();
    long firstNumber =
        snapshot.getFirstStaleSegmentNumber() < snapshot.getSegmentNumber()
            ? snapshot.getSegmentNumber()
            : LogFiles.findRunStart(numbers, snapshot.getSegmentNumber());
    return new StoredRange(
        tail.getLogId(), firstNumber * segmentLength, tail.getLastReadablePosition());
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
  public void reportDamage(long segmentNumber) {
    // Without a running replica there is no repair; the reader's exception is the report.
  }

  private static StoredRange loadExport(Disk disk, int segmentLength, long[] numbers) {
    if (numbers.length == 0) {
      throw new IllegalArgumentException(disk + " holds no log");
    }
    long lastNumber = numbers[numbers.length - 1];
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
        last.getLogId(),
        LogFiles.findRunStart(numbers, lastNumber) * segmentLength,
        last.getPosition());
  }
}
