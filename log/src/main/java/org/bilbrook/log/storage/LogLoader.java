package org.bilbrook.log.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.BitUtil;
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

  /**
   * What a replica's directory holds beside its records.
   *
   * @param observedPosition the highest commit position in the headers beyond the end of the log
   */
  public record Result(Metadata metadata, long observedPosition) {}

  private final Disk disk;
  private final Metadata stored;
  private final LogTail tail;
  private final RecordView view;
  private final int segmentLength;
  private final List<String> damagedSnapshotNames = new ArrayList<>();
  private long commitPosition;
  private long observedPosition;
  private boolean hasLostRecords;

  private LogLoader(Disk disk, LogTail tail) {
    this.disk = disk;
    this.tail = tail;
    stored = Metadata.load(disk);
    view = tail.createView();
    segmentLength = tail.getSegmentLength();
  }

  /** Loads a replica's directory for writing. */
  public static Result recoverLog(Disk disk, LogTail tail) {
    if (disk.hasFile(LogFiles.INCOMPLETE_NAME) && !disk.hasFile(LogFiles.METADATA_NAME)) {
      throw new IllegalArgumentException(
          disk + " holds an interrupted restore; repeat 'bilbrook log restore', or move it aside");
    }
    disk.syncAllFiles(); // The directory may be a copy that exists only in the page cache.
    var loader = new LogLoader(disk, tail);
    boolean isComplete = loader.loadLog();
    tail.getSnapshot().deleteStaleSegments(disk, () -> {});
    if (isComplete) {
      // The metadata's format version implies full lengths, which earlier versions did not keep.
      SegmentLengths.extendShortSegments(disk, tail.getSnapshot(), loader.segmentLength);
    } else {
      LOGGER.warn("{} is damaged; the usable log ends at {}", disk, tail.getVersion());
    }
    Metadata metadata = loader.deriveMetadata();
    // Stored even if unchanged, since the last process may have failed to sync it.
    if (!metadata.equals(Metadata.WIPED)) {
      metadata.store(disk);
    }
    if (!isComplete) {
      // The evidence of a truncation may go only after the metadata has recorded the damage.
      SegmentLengths.extendShortSegments(disk, tail.getSnapshot(), loader.segmentLength);
    }
    loader.repeatLastWrite();
    loader.damagedSnapshotNames.forEach(disk::deleteFile);
    return new Result(metadata, loader.observedPosition);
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

  private Metadata deriveMetadata() {
    Epoch epoch = stored.epoch();
    if (epoch.equals(Epoch.NONE) && stored.isIntact() && tail.getCommitPosition() > 0) {
      epoch = Epoch.deriveFromLogId(tail.getLogId());
    }
    return new Metadata(
        Math.max(stored.term(), tail.getVersion().lastTerm()),
        stored.isIntact() && !hasLostRecords,
        epoch,
        stored.clusterIdentity(),
        Math.min(stored.commitPosition(), tail.getEndPosition()));
  }

  /**
   * A write that failed, or whose process was killed, can be readable without being durable. Every
   * earlier write was synced before that one began.
   */
  private void repeatLastWrite() {
    long endPosition = tail.getEndPosition();
    if (endPosition == tail.getSnapshot().getEndPosition()) {
      return;
    }
    long segmentStart = (endPosition - 1) & -segmentLength;
    int endOffset = BitUtil.align((int) (endPosition - segmentStart), disk.getBlockLength());
    int offset = Math.max(0, endOffset - LogWriter.MAX_WRITE_LENGTH);
    try (Disk.File file =
        disk.openForWriting(LogFiles.getSegmentName(segmentStart / segmentLength))) {
      file.write(offset, tail.sliceSegment(segmentStart).slice(offset, endOffset - offset));
    }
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
    // This file is created before the snapshot, or the first metadata, is stored.
    hasLostRecords |=
        stored.isIntact() && !disk.hasFile(LogFiles.getSegmentName(segmentStart / segmentLength));
    boolean isContinuous = true;
    for (; segmentStart < tail.getLimit(); segmentStart += segmentLength) {
      ByteBuffer segment = readSegment(segmentStart, isContinuous);
      int offset = isContinuous && segment.hasRemaining() ? acceptRecords(segmentStart) : 0;
      isContinuous = offset > 0 && isZero(new UnsafeBuffer(segment), offset);
      if (!isContinuous) {
        scanHeadersBeyondEnd(segment, segmentStart);
      }
    }
    hasLostRecords |=
        stored.commitPosition() > tail.getEndPosition()
            || SegmentLengths.isTruncatedAt(disk, tail.getEndPosition(), segmentLength);
    tail.advanceCommit(commitPosition);
    tail.advanceCommit(Math.min(stored.commitPosition(), tail.getEndPosition()));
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

  /**
   * Finds headers that prove a commit beyond the end of the log. Some replica must then hold it,
   * and this disk is damaged unless a torn write can have left the header.
   */
  private void scanHeadersBeyondEnd(ByteBuffer segment, long segmentStart) {
    long endPosition = tail.getEndPosition();
    long tornEndPosition = endPosition + Math.min(MAX_TORN_LENGTH, 2 * segmentLength);
    var scanner = new RecordView(segment);
    for (int offset = Math.clamp(endPosition - segmentStart, 0, segmentLength);
        offset < segment.capacity();
        offset += RecordView.HEADER_LENGTH) {
      if (scanner
          .moveTo(offset)
          .provesCommitBeyond(
              segmentStart + offset, endPosition, tail.getLogId(), stored.epoch())) {
        observedPosition = Math.max(observedPosition, scanner.getCommitPosition());
        hasLostRecords |= segmentStart + offset >= tornEndPosition;
      }
    }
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
