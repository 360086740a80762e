package org.bilbrook.log.storage;

import java.util.ArrayDeque;
import java.util.OptionalInt;
import org.bilbrook.log.storage.Snapshot.LastRecord;
import org.bilbrook.transport.Disk;

/**
 * Finds the last record that a log directory shows to be committed, in the memory of one segment.
 * The directory may be in use. As in {@link LogLoader}, the log ends at the first record that is
 * damaged or does not follow its predecessor.
 */
final class CommitScanner {
  private final Disk disk;
  private final int segmentLength;
  private final long storedCommitPosition;
  private final SegmentBuffer buffer;
  private final ArrayDeque<LastRecord> uncommittedRecords = new ArrayDeque<>();
  private LastRecord lastRecord;
  private LastRecord lastCommittedRecord;

  private CommitScanner(Disk disk, int segmentLength, Snapshot snapshot) {
    this.disk = disk;
    this.segmentLength = segmentLength;
    storedCommitPosition = Metadata.load(disk).commitPosition();
    buffer = new SegmentBuffer(segmentLength);
    lastRecord = snapshot.getLastRecord();
    lastCommittedRecord = lastRecord;
  }

  /** Returns a record with end position 0 if none is known to be committed. */
  static LastRecord findLastCommittedRecord(Disk disk, int segmentLength, Snapshot snapshot) {
    var scanner = new CommitScanner(disk, segmentLength, snapshot);
    long segmentNumber = snapshot.getSegmentNumber();
    while (scanner.readSuccessorSegment(segmentNumber)) {
      scanner.acceptRecords(segmentNumber++);
    }
    return scanner.lastCommittedRecord;
  }

  /** Reads only the first block of a segment that does not continue the log. */
  private boolean readSuccessorSegment(long segmentNumber) {
    return buffer
            .readPreviousChecksum(disk, segmentNumber, segmentLength)
            .equals(OptionalInt.of(lastRecord.checksum()))
        && buffer.readSegment(disk, segmentNumber, 0, segmentLength);
  }

  private void acceptRecords(long segmentNumber) {
    for (int offset = 0; offset < segmentLength; ) {
      RecordView view = buffer.moveToRecord(offset);
      if (!view.isValidSuccessor(
          segmentNumber * segmentLength + offset,
          lastRecord.endPosition(),
          lastRecord.checksum())) {
        return;
      }
      lastRecord =
          new LastRecord(
              view.getLogId(),
              view.getTerm(),
              view.getPosition(),
              view.getEndPosition(),
              view.getChecksum(),
              view.getSuspensions());
      uncommittedRecords.addLast(lastRecord);
      long commitPosition = Math.max(storedCommitPosition, view.getCommitPosition());
      while (!uncommittedRecords.isEmpty()
          && uncommittedRecords.getFirst().endPosition() <= commitPosition) {
        lastCommittedRecord = uncommittedRecords.removeFirst();
      }
      offset += view.getLength();
    }
  }
}
