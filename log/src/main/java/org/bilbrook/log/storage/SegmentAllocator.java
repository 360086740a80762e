package org.bilbrook.log.storage;

import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.transport.Disk;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares segment files before the writer needs them, and measures the free disk space.
 *
 * <p>The first write to a block also commits file system metadata, so a spare file is filled with
 * zeros beforehand, in small paced steps that delay no commit for long. When the log grows faster
 * than that pace, files are only allocated, and the disk's bandwidth goes to the log. If even that
 * falls behind, the writer creates a sparse file. See journal/segment-writes.md.
 */
public final class SegmentAllocator implements Agent {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentAllocator.class);
  private static final String SPARE_NAME = "spare" + LogFiles.TEMPORARY_SUFFIX;
  private static final String RECYCLED_NAME = "recycled" + LogFiles.TEMPORARY_SUFFIX;
  private static final int SPARE_SEGMENT_COUNT = 2;
  private static final int MAX_FILL_LENGTH = 256 << 10;
  private static final long MIN_FILL_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(1500);
  private static final long MAX_FILL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(4);

  /** Filling takes this share of the time in which the log wrote its last segment. */
  private static final double FILL_DURATION_SHARE = 0.85;

  private static final long SPACE_CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(5);

  private final Disk disk;
  private final LogTail tail;
  private final NanoClock clock;
  private final int segmentLength;
  private final int fillLength;
  private volatile long freeBytes;
  private long nextSpaceCheckNs;
  private long nextStepNs;
  private long nextSegmentNumber;
  private long currentNumber;
  private long currentStartNs;
  private long fillIntervalNs = MIN_FILL_INTERVAL_NS;
  private boolean isLogFast;

  /** The part of the spare file that is filled; -1 if there is no spare file. */
  private int filledLength = -1;

  public SegmentAllocator(Disk disk, LogTail tail, NanoClock clock) {
    this.disk = disk;
    this.tail = tail;
    this.clock = clock;
    segmentLength = tail.getSegmentLength();
    fillLength = Math.min(MAX_FILL_LENGTH, segmentLength / 2);
    freeBytes = disk.getFreeBytes();
    nextSpaceCheckNs = clock.nanoTime();
    nextStepNs = nextSpaceCheckNs;
    currentStartNs = nextSpaceCheckNs;
    currentNumber = getWritePosition() / segmentLength;
    deleteSpares();
  }

  /** Creates the first segment of a new log, which no running allocator could fill in time. */
  public static void createFirstSegment(Disk disk, int segmentLength) {
    String name = LogFiles.getSegmentName(0);
    disk.allocateFile(name, segmentLength);
    disk.writeZeros(name, 0, segmentLength);
    disk.allocateFile(name, segmentLength);
  }

  /**
   * Removes an expired segment, and keeps its file for reuse if none is waiting. A file with other
   * links or in {@link PinnedSegments} is not reused, because its content is still needed.
   */
  public static void recycleSegment(Disk disk, long segmentNumber) {
    String name = LogFiles.getSegmentName(segmentNumber);
    if (disk.hasFile(name)
        && (disk.hasOtherLinks(name)
            || disk.isLocked(name)
            || !disk.renameIfAbsent(name, RECYCLED_NAME))) {
      disk.deleteFile(name);
    }
  }

  /** Thread-safe. */
  public long getFreeBytes() {
    return freeBytes;
  }

  @Override
  public int doWork() {
    long nowNs = clock.nanoTime();
    if (nowNs - nextSpaceCheckNs >= 0) {
      nextSpaceCheckNs = nowNs + SPACE_CHECK_INTERVAL_NS;
      freeBytes = disk.getFreeBytes();
    }
    long position = getWritePosition();
    if (position / segmentLength > currentNumber) {
      long stepDurationNs = (nowNs - currentStartNs) / (segmentLength / fillLength);
      isLogFast = stepDurationNs < MIN_FILL_INTERVAL_NS;
      fillIntervalNs =
          Math.clamp(
              (long) (FILL_DURATION_SHARE * stepDurationNs),
              MIN_FILL_INTERVAL_NS,
              MAX_FILL_INTERVAL_NS);
      currentNumber = position / segmentLength;
      currentStartNs = nowNs;
    }
    nextSegmentNumber = Math.max(nextSegmentNumber, currentNumber);
    if (nextSegmentNumber > currentNumber + SPARE_SEGMENT_COUNT || nowNs - nextStepNs < 0) {
      return 0;
    }
    try {
      boolean isNeededSoon = nextSegmentNumber * segmentLength - position < segmentLength / 2;
      prepareSegment(nowNs, isLogFast || isNeededSoon);
    } catch (UncheckedIOException e) {
      LOGGER.warn("Segment {} is not allocated in advance: {}", nextSegmentNumber, e.getMessage());
      nextStepNs = nowNs + RETRY_DELAY_NS;
      deleteSpares();
    }
    return 1;
  }

  @Override
  public String roleName() {
    return "segment-allocator";
  }

  private void prepareSegment(long nowNs, boolean isUrgent) {
    String name = LogFiles.getSegmentName(nextSegmentNumber);
    if (filledLength < 0) {
      if (disk.hasFile(name) || (disk.hasFile(RECYCLED_NAME) && publishFile(RECYCLED_NAME, name))) {
        nextSegmentNumber++;
      } else {
        disk.allocateFile(SPARE_NAME, segmentLength);
        filledLength = 0;
      }
    } else if (filledLength < segmentLength && !isUrgent) {
      disk.writeZeros(SPARE_NAME, filledLength, fillLength);
      filledLength += fillLength;
      nextStepNs = Math.max(nextStepNs, nowNs - fillIntervalNs) + fillIntervalNs;
    } else {
      filledLength = publishFile(SPARE_NAME, name) ? -1 : filledLength;
      nextSegmentNumber++;
    }
  }

  /** Returns false if the segment was created or became obsolete meanwhile. */
  private boolean publishFile(String spareName, String name) {
    disk.allocateFile(spareName, segmentLength);
    // An installed snapshot may have passed the segment, and an empty file must not appear in the
    // history after the stale ones were deleted, which holds the same lock.
    synchronized (disk) {
      return nextSegmentNumber >= tail.getSnapshot().getSegmentNumber()
          && disk.renameIfAbsent(spareName, name);
    }
  }

  private long getWritePosition() {
    return Math.max(tail.getEndPosition(), tail.getSnapshot().getSegmentNumber() * segmentLength);
  }

  /** After a crash or a failure, either name may still be a second link to a live segment. */
  private void deleteSpares() {
    filledLength = -1;
    disk.deleteFile(SPARE_NAME);
    disk.deleteFile(RECYCLED_NAME);
  }
}
