package org.bilbrook.log.storage;

import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import org.agrona.CloseHelper;
import org.bilbrook.log.ExpiredSegmentException;
import org.bilbrook.log.LogReader;
import org.bilbrook.transport.Disk;

/**
 * Keeps the oldest segments of a range readable after a running replica's retention has deleted
 * them. An open descriptor keeps the file, and its shared lock prevents recycling. Both end with
 * the process, and need no write permission.
 */
public final class PinnedSegments implements AutoCloseable {
  /** Half of the usual limit of 1,024 file descriptors. */
  private static final int MAX_SEGMENT_COUNT = 512;

  /** Deleted segments take at most this part of the free space, however long a reader blocks. */
  private static final int FREE_BYTES_DIVISOR = 4;

  private final FileDisk disk;
  private final StoredRange range;
  private final Map<String, Disk.File> filesByName = new HashMap<>();

  /**
   * Pins nothing in a backup or an export, which have no retention.
   *
   * @throws ExpiredSegmentException if retention has deleted a segment since {@code range} was
   *     loaded
   */
  public PinnedSegments(FileDisk disk, StoredRange range) {
    this.disk = disk;
    this.range = range;
    if (range.isReplicaLog()) {
      try {
        pinSegments();
      } catch (RuntimeException e) {
        close();
        throw e;
      }
    }
  }

  /** Opens a reader of the whole range, which is valid until {@link #close}. */
  public LogReader openReader() {
    return new SegmentReader(disk, LogFiles.SEGMENT_LENGTH, range, filesByName);
  }

  @Override
  public void close() {
    CloseHelper.quietCloseAll(filesByName.values());
  }

  private void pinSegments() {
    long firstNumber = range.getFirstPosition() / LogFiles.SEGMENT_LENGTH;
    long maxCount =
        Math.min(
            MAX_SEGMENT_COUNT, disk.getFreeBytes() / FREE_BYTES_DIVISOR / LogFiles.SEGMENT_LENGTH);
    long endNumber =
        Math.min(firstNumber + maxCount, range.getLastPosition() / LogFiles.SEGMENT_LENGTH + 1);
    for (long number = firstNumber; number < endNumber; number++) {
      try {
        filesByName.computeIfAbsent(LogFiles.getSegmentName(number), disk::openWithSharedLock);
      } catch (UncheckedIOException e) {
        // An unreadable segment fails only a reader that needs it.
      }
    }
    // Retention stores its first segment before it tests for a lock, so it sees every lock that
    // precedes this check.
    range.checkRetained(firstNumber);
  }
}
