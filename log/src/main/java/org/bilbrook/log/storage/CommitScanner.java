package org.bilbrook.log.storage;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.OptionalInt;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.storage.Snapshot.LastRecord;
import org.bilbrook.transport.Disk;

/**
 * Finds the end of a replica's log or a backup for every command that reads one, in the memory of
 * one segment. The directory may be in use. Unlike {@link LogLoader}, whose replica is refilled by
 * its peers, it does not take a damaged record for the end of the log.
 */
final class CommitScanner {
  /**
   * The end of a log.
   *
   * @param lastCommitted has end position 0 if no record is known to be committed
   * @param lastEntryPosition of the last entry after the snapshot, committed or not; -1 if none
   * @param hasPartialRecord whether the valid records are followed by one that is damaged, torn or
   *     being written
   * @param lastRestorable where a copy ends: at {@code lastCommitted}, except that a backup of
   *     format version 1 stores no end, and its own release restores all of its records
   */
  record Result(
      Metadata metadata,
      Snapshot snapshot,
      LastRecord lastCommitted,
      long lastEntryPosition,
      boolean hasPartialRecord,
      LastRecord lastRestorable) {
    Result withoutUncommittedRecords() {
      return new Result(metadata, snapshot, lastCommitted, -1, false, lastCommitted);
    }
  }

  private final Disk disk;
  private final int segmentLength;
  private final SegmentBuffer buffer;
  private final Metadata metadata;
  private final Snapshot snapshot;
  private final ArrayDeque<LastRecord> uncommittedRecords = new ArrayDeque<>();
  private LastRecord lastRecord;
  private LastRecord lastCommittedRecord;
  private long lastEntryPosition = -1;
  private boolean hasPartialRecord;

  /** The position that the log must reach, by the evidence of its other files and headers. */
  private long requiredPosition;

  private CommitScanner(Disk disk, int segmentLength, SegmentBuffer buffer) {
    this.disk = disk;
    this.segmentLength = segmentLength;
    this.buffer = buffer;
    metadata = Metadata.load(disk);
    if (metadata.equals(Metadata.WIPED)) {
      throw new CorruptLogException(
          "the metadata file in " + disk + " is damaged or missing, as after an interrupted copy");
    }
    if (!metadata.isIntact()) {
      throw new CorruptLogException(disk + " has lost records, and its replica has not caught up");
    }
    snapshot = loadLatestSnapshot(disk);
    lastRecord = snapshot.getLastRecord();
    lastCommittedRecord = lastRecord;
    requiredPosition = metadata.commitPosition();
    // A snapshot is taken when the next record is committed, and an epoch with its first record.
    if (metadata.epoch().isCommitted()) {
      requiredPosition = snapshot.getEndPosition() + 1;
    }
  }

  /**
   * Scans the records after the latest snapshot.
   *
   * @throws CorruptLogException if the directory shows that it lacks a committed record
   */
  static Result scanLog(Disk disk, int segmentLength) {
    var buffer = new SegmentBuffer(segmentLength);
    long previousEndPosition = -1;
    long previousRequiredPosition = Long.MAX_VALUE;
    // A writer that overtakes the scan looks like damage, but the next scan finds its records.
    while (true) {
      var scanner = new CommitScanner(disk, segmentLength, buffer);
      scanner.scanSegments();
      long endPosition = scanner.lastRecord.endPosition();
      if (endPosition >= scanner.requiredPosition
          || scanner.lastCommittedRecord.endPosition() >= previousRequiredPosition) {
        return scanner.createResult();
      }
      if (endPosition <= previousEndPosition) {
        throw scanner.createDamageError();
      }
      previousEndPosition = endPosition;
      previousRequiredPosition = Math.min(previousRequiredPosition, scanner.requiredPosition);
    }
  }

  private static Snapshot loadLatestSnapshot(Disk disk) {
    return LogFiles.SNAPSHOT_NAMES.stream()
        .map(name -> loadSnapshot(disk, name))
        .max(Comparator.comparingLong(Snapshot::getSegmentNumber))
        .orElseThrow();
  }

  private static Snapshot loadSnapshot(Disk disk, String name) {
    byte[] content = disk.readAll(name);
    Snapshot stored = content == null ? Snapshot.INITIAL : Snapshot.decode(content);
    if (stored == null) {
      throw new CorruptLogException(
          name + " in " + disk + " is damaged. Move it aside; the log may be whole without it");
    }
    return stored;
  }

  private void scanSegments() {
    long endNumber = snapshot.getSegmentNumber() + LogTail.SEGMENT_COUNT;
    for (long number = snapshot.getSegmentNumber();
        number < endNumber && !isAtEndOfBackup();
        number++) {
      if (buffer.loadSegment(disk, number, 0, segmentLength)) {
        long startPosition = number * segmentLength;
        scanHeadersBeyondEnd(startPosition, acceptRecords(startPosition));
      } else if (number == snapshot.getSegmentNumber()) {
        // This file is created before the snapshot, or the first metadata, is stored.
        requiredPosition = Long.MAX_VALUE;
      }
    }
    if (!isAtEndOfBackup()
        && buffer
            .readPreviousChecksum(disk, endNumber, segmentLength)
            .equals(OptionalInt.of(lastRecord.checksum()))
        && loadLatestSnapshot(disk).getSegmentNumber() == snapshot.getSegmentNumber()) {
      throw new CorruptLogException("the latest snapshot file is missing from " + disk);
    }
    if (!isAtEndOfBackup()
        && SegmentLengths.isTruncatedAt(disk, lastRecord.endPosition(), segmentLength)) {
      requiredPosition = Long.MAX_VALUE;
    }
  }

  /** Later records are left from an interrupted extension, and may lack their snapshot. */
  private boolean isAtEndOfBackup() {
    return metadata.isBackup() && lastRecord.endPosition() >= metadata.commitPosition();
  }

  /** Returns the offset after the last accepted record. */
  private int acceptRecords(long startPosition) {
    int offset = 0;
    while (offset < segmentLength && !isAtEndOfBackup()) {
      RecordView view = buffer.moveToRecord(offset);
      long position = startPosition + offset;
      if (!view.isValidSuccessor(position, lastRecord.endPosition(), lastRecord.checksum())) {
        hasPartialRecord |= isPartialSuccessor(view, position);
        break;
      }
      lastRecord =
          new LastRecord(
              view.getLogId(),
              view.getTerm(),
              position,
              view.getEndPosition(),
              view.getChecksum(),
              view.isConfiguration() ? view.readConfiguration() : lastRecord.configuration());
      if (view.isEntry()) {
        lastEntryPosition = position;
      }
      uncommittedRecords.addLast(lastRecord);
      long commitPosition = Math.max(metadata.commitPosition(), view.getCommitPosition());
      while (!uncommittedRecords.isEmpty()
          && uncommittedRecords.getFirst().endPosition() <= commitPosition) {
        lastCommittedRecord = uncommittedRecords.removeFirst();
      }
      offset += view.getLength();
    }
    return offset;
  }

  /** Tells an invalid successor from zeros, a truncated record and a recycled file's content. */
  private boolean isPartialSuccessor(RecordView view, long position) {
    if (lastRecord.endPosition() == 0) {
      return position == 0 && !view.isGap();
    }
    boolean isLinked = view.getPreviousChecksum() == lastRecord.checksum();
    return view.getPosition() == position
        ? isLinked
            || (!view.hasValidHeader(position)
                && view.getPreviousEndPosition() == lastRecord.endPosition())
        : isLinked && view.getLogId() == lastRecord.logId();
  }

  private void scanHeadersBeyondEnd(long startPosition, int startOffset) {
    for (int offset = startOffset;
        offset < segmentLength && !isAtEndOfBackup();
        offset += RecordView.HEADER_LENGTH) {
      RecordView view = buffer.moveToRecord(offset);
      if (view.provesCommitBeyond(
          startPosition + offset, lastRecord.endPosition(), lastRecord.logId(), metadata.epoch())) {
        requiredPosition = Math.max(requiredPosition, view.getCommitPosition());
      }
    }
  }

  private Result createResult() {
    // A backup of format version 1 also holds what was being replicated while it was taken. Unlike
    // a replica's log, it has no spare segment.
    boolean isFirstFormatBackup =
        metadata.clusterIdentity().isEmpty()
            && !disk.hasFile(LogFiles.getSegmentName(getLastSegmentNumber() + 1));
    return new Result(
        metadata,
        snapshot,
        lastCommittedRecord,
        lastEntryPosition,
        hasPartialRecord,
        isFirstFormatBackup ? lastRecord : lastCommittedRecord);
  }

  private long getLastSegmentNumber() {
    return Math.max(snapshot.getSegmentNumber(), lastRecord.position() / segmentLength);
  }

  private CorruptLogException createDamageError() {
    return new CorruptLogException(
        disk
            + " lacks committed records after log position "
            + lastRecord.endPosition()
            + ": "
            + LogFiles.getSegmentName(getLastSegmentNumber())
            + ", the next segment or the latest snapshot file is damaged or missing");
  }
}
