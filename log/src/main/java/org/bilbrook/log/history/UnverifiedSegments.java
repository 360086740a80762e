package org.bilbrook.log.history;

import java.util.ArrayList;
import java.util.List;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.log.storage.SegmentBuffer;
import org.bilbrook.log.storage.Snapshot;
import org.bilbrook.transport.Disk;

/**
 * The segments that a snapshot installation removed from the log. They may hold uncommitted
 * records, or the last copy of committed ones, so the backfill tries them before it asks a peer.
 */
final class UnverifiedSegments {
  private final Disk disk;
  private final History history;
  private final int segmentLength;
  private boolean isCleanupDue = true;

  UnverifiedSegments(HistoryContext context) {
    disk = context.disk();
    history = context.history();
    segmentLength = context.segmentLength();
  }

  static List<Long> listSegmentNumbers(Disk disk) {
    var numbers = new ArrayList<Long>();
    disk.visitNames(
        name -> {
          if (name.endsWith(Snapshot.UNVERIFIED_SUFFIX)) {
            numbers.add(LogFiles.parseSegmentNumber(name.replace(Snapshot.UNVERIFIED_SUFFIX, "")));
          }
        });
    return numbers;
  }

  /** Returns the segment to the log if it ends in {@code lastChecksum}, and whether it did. */
  boolean adoptSegment(long segmentNumber, int lastChecksum) {
    String name = LogFiles.getSegmentName(segmentNumber);
    SegmentBuffer buffer = history.getBuffer();
    if (!buffer.readFile(disk, name + Snapshot.UNVERIFIED_SUFFIX, 0, segmentLength)
        || !buffer.verifySegment(segmentNumber, lastChecksum)) {
      history.removeUnverifiedSegment(segmentNumber);
      return false;
    }
    history.checkPredecessor(segmentNumber);
    disk.renameFile(name + Snapshot.UNVERIFIED_SUFFIX, name);
    history.addSegment(segmentNumber);
    history.removeUnverifiedSegment(segmentNumber);
    return true;
  }

  /**
   * Deletes the remaining files after each backfill, except those that a loss made unverifiable.
   */
  void deleteUnusedFiles() {
    if (history.isBackfilling()) {
      isCleanupDue = true;
    } else if (isCleanupDue) {
      List<Long> numbers = listSegmentNumbers(disk);
      // Another installation may have begun during the listing.
      if (!history.isBackfilling()) {
        for (long number : numbers) {
          if (number > history.getLostNumber()) {
            disk.deleteFile(LogFiles.getSegmentName(number) + Snapshot.UNVERIFIED_SUFFIX);
            history.removeUnverifiedSegment(number);
          }
        }
        isCleanupDue = false;
      }
    }
  }
}
