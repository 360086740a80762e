package org.bilbrook.log.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.transport.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the latest snapshot and the records after it into a {@link LogTail}.
 *
 * <p>The log ends at the first record that is damaged or does not follow its predecessor. Whether
 * that is a torn write or corruption does not matter for safety, because the recovery gate assumes
 * that every starting replica has lost records.
 */
public final class LogLoader {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogLoader.class);

  /** The furthest that one torn write reaches beyond the last record: a gap, a record, a write. */
  private static final int MAX_TORN_LENGTH =
      2 * RecordView.MAX_RECORD_LENGTH + LogWriter.MAX_WRITE_LENGTH;

  private final Disk disk;
  private final LogTail tail;
  private final RecordView view;
  private final int segmentLength;
  private final List<String> damagedSnapshotNames = new ArrayList<>();
  private long commitPosition;
  private boolean hasLostRecords;

  private LogLoader(Disk disk, LogTail tail) {
    this.disk = disk;
    this.tail = tail;
    view = tail.createView();
    segmentLength = tail.getSegmentLength();
  }

  /** Loads a replica's directory for writing, and returns its metadata. */
  public static Metadata recoverLog(Disk disk, LogTail tail) {
    Metadata stored = Metadata.load(disk);
    var loader = new LogLoader(disk, tail);
    boolean isComplete = loader.loadLog();
    tail.getSnapshot().deleteStaleSegments(disk, () -> {});
    if (!isComplete) {
      LOGGER.warn("{} is damaged; the usable log ends at {}", disk, tail.getVersion());
    }
    var metadata =
        new Metadata(
            Math.max(stored.term(), tail.getVersion().lastTerm()), stored.isIntact() && isComplete);
    if (!metadata.equals(stored)) {
      metadata.store(disk);
    }
    loader.damagedSnapshotNames.forEach(disk::deleteFile);
    return metadata;
  }

  /** Loads without modifying the disk, and returns false if committed records are missing. */
  public static boolean loadLog(Disk disk, LogTail tail) {
    return new LogLoader(disk, tail).loadLog();
  }

  private boolean loadLog() {
    loadSnapshot();
    loadRecords();
    return !hasLostRecords;
  }

  private void loadSnapshot() {
    for (String name : LogFiles.SNAPSHOT_NAMES) {
      byte[] content = disk.readAll(name);
      Snapshot snapshot = content == null ? Snapshot.INITIAL : Snapshot.decode(content);
      if (snapshot == null) {
        damagedSnapshotNames.add(name);
      } else if (snapshot.getSegmentNumber() > tail.getSnapshot().getSegmentNumber()) {
        tail.reset(snapshot);
      }
    }
    // The damaged one may have been the latest, and the log may go on beyond the tail's capacity.
    hasLostRecords = !damagedSnapshotNames.isEmpty();
    if (hasLostRecords && tail.getEndPosition() == 0 && !disk.hasFile(LogFiles.getSegmentName(0))) {
      throw new CorruptLogException(
          "every snapshot in " + disk + " is damaged; move the directory aside to refill it");
    }
  }

  private void loadRecords() {
    long segmentStart = tail.getSnapshot().getSegmentNumber() * segmentLength;
    long provenCommitPosition = 0;
    boolean isContinuous = true;
    for (; segmentStart < tail.getLimit(); segmentStart += segmentLength) {
      ByteBuffer segment = readSegment(segmentStart, isContinuous);
      int offset = isContinuous && segment.hasRemaining() ? acceptRecords(segmentStart) : 0;
      isContinuous = offset > 0 && isZero(new UnsafeBuffer(segment), offset);
      if (!isContinuous) {
        provenCommitPosition =
            Math.max(provenCommitPosition, findCommitPosition(segment, segmentStart));
      }
    }
    hasLostRecords |= provenCommitPosition > tail.getEndPosition();
    tail.advanceCommit(commitPosition);
    tail.advanceDurable(tail.getGeneration(), tail.getEndPosition());
  }

  /** Reads into the tail: all of a segment that is needed and in use, else its first block. */
  private ByteBuffer readSegment(long segmentStart, boolean isNeeded) {
    ByteBuffer segment = tail.sliceSegment(segmentStart);
    try (Disk.File file =
        disk.openForReading(LogFiles.getSegmentName(segmentStart / segmentLength))) {
      if (file == null) {
        return segment.slice(0, 0);
      }
      int blockLength = disk.getBlockLength();
      file.read(0, segment.slice(0, blockLength));
      if (!isNeeded || new RecordView(segment).getPosition() != segmentStart) {
        return segment.slice(0, blockLength);
      }
      file.read(blockLength, segment.slice(blockLength, segmentLength - blockLength));
      return segment;
    }
  }

  /** Returns the offset after the last accepted record. */
  private int acceptRecords(long segmentStart) {
    int offset = 0;
    while (offset < segmentLength) {
      long boundary = tail.getEndPosition();
      if (!tail.acceptRecordAt(segmentStart + offset)) {
        break;
      }
      commitPosition =
          Math.max(commitPosition, tail.moveToRecordAfter(boundary, view).getCommitPosition());
      offset += view.getLength();
    }
    return offset;
  }

  /** Returns the highest commit position in the headers that a torn write cannot have left. */
  private long findCommitPosition(ByteBuffer segment, long segmentStart) {
    long tornEndPosition = tail.getEndPosition() + Math.min(MAX_TORN_LENGTH, 2 * segmentLength);
    int startOffset = Math.clamp(tornEndPosition - segmentStart, 0, segmentLength);
    var scanner = new RecordView(segment);
    long position = 0;
    for (int offset = startOffset;
        offset < segment.capacity();
        offset += RecordView.HEADER_LENGTH) {
      if (scanner.moveTo(offset).hasValidHeader(segmentStart + offset)
          && (tail.getEndPosition() == 0 || scanner.getLogId() == tail.getLogId())) {
        position = Math.max(position, scanner.getCommitPosition());
      }
    }
    return position;
  }

  /** Returns whether {@code segment} holds only zeros from {@code startOffset} on. */
  static boolean isZero(UnsafeBuffer segment, int startOffset) {
    for (int offset = startOffset; offset < segment.capacity(); offset += Long.BYTES) {
      if (segment.getLong(offset) != 0) {
        return false;
      }
    }
    return true;
  }
}
