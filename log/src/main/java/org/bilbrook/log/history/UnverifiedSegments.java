package org.bilbrook.log.history;

import java.util.ArrayList;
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

  /** Returns the segment to the log if it ends in {@code lastChecksum}, and whether it did. */
  boolean adoptSegment(long segmentNumber, int lastChecksum) {
    String name = LogFiles.getSegmentName(segmentNumber);
    SegmentBuffer buffer = history.getBuffer();
    if (!buffer.readFile(disk, name + Snapshot.UNVERIFIED_SUFFIX, 0, segmentLength)
        || !buffer.verifySegment(segmentNumber, lastChecksum)) {
      return false;
    }
    history.checkPredecessor(segmentNumber);
    disk.renameFile(name + Snapshot.UNVERIFIED_SUFFIX, name);
    history.addSegment(segmentNumber);
    return true;
  }

  /**
   * Deletes the remaining files after each backfill, except those that a loss made unverifiable.
   */
  void deleteUnusedFiles() {
    if (history.isBackfilling()) {
      isCleanupDue = true;
    } else if (isCleanupDue) {
      var names = new ArrayList<String>();
      disk.visitNames(
          name -> {
            if (name.endsWith(Snapshot.UNVERIFIED_SUFFIX)
                && LogFiles.parseSegmentNumber(name.replace(Snapshot.UNVERIFIED_SUFFIX, ""))
                    > history.getLostNumber()) {
              names.add(name);
            }
          });
      // Another installation may have begun during the listing.
      if (!history.isBackfilling()) {
        names.forEach(disk::deleteFile);
        isCleanupDue = false;
      }
    }
  }
}
