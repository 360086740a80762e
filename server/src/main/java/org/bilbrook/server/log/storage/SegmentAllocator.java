package org.bilbrook.server.log.storage;

import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.Agent;
import org.agrona.concurrent.NanoClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Allocates segment files before the writer needs them, and measures the free disk space. If it
 * falls behind, the writer creates a growing file instead, which is slower but equally durable.
 */
public final class SegmentAllocator implements Agent {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentAllocator.class);
  private static final String SPARE_NAME = "spare" + LogFiles.TEMPORARY_SUFFIX;
  private static final String RECYCLED_NAME = "recycled" + LogFiles.TEMPORARY_SUFFIX;
  private static final int SPARE_SEGMENT_COUNT = 2;
  private static final long SPACE_CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long RETRY_DELAY_NS = TimeUnit.SECONDS.toNanos(5);

  private final Disk disk;
  private final LogTail tail;
  private final NanoClock clock;
  private volatile long freeBytes;
  private long nextSegmentNumber;
  private long nextSpaceCheckNs;
  private long nextAttemptNs;

  public SegmentAllocator(Disk disk, LogTail tail, NanoClock clock) {
    this.disk = disk;
    this.tail = tail;
    this.clock = clock;
    freeBytes = disk.getFreeBytes();
    nextSpaceCheckNs = clock.nanoTime();
    nextAttemptNs = nextSpaceCheckNs;
    deleteSpares();
  }

  /** Removes an expired segment, and keeps its file for reuse if none is waiting. */
  public static void recycleSegment(Disk disk, long segmentNumber) {
    String name = LogFiles.getSegmentName(segmentNumber);
    if (disk.exists(name) && !disk.renameIfAbsent(name, RECYCLED_NAME)) {
      disk.delete(name);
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
    long currentNumber =
        Math.max(
            tail.getEndPosition() / tail.getSegmentLength(), tail.getSnapshot().getSegmentNumber());
    nextSegmentNumber = Math.max(nextSegmentNumber, currentNumber);
    if (nextSegmentNumber > currentNumber + SPARE_SEGMENT_COUNT || nowNs - nextAttemptNs < 0) {
      return 0;
    }
    String name = LogFiles.getSegmentName(nextSegmentNumber);
    try {
      if (!disk.exists(name)) {
        // A recycled file is the fastest to write, because its blocks are already initialized.
        String spareName = disk.exists(RECYCLED_NAME) ? RECYCLED_NAME : SPARE_NAME;
        disk.allocate(spareName, tail.getSegmentLength());
        disk.renameIfAbsent(spareName, name);
      }
      nextSegmentNumber++;
    } catch (UncheckedIOException e) {
      LOGGER.warn("Segment {} is not allocated in advance: {}", name, e.getMessage());
      nextAttemptNs = nowNs + RETRY_DELAY_NS;
      deleteSpares();
    }
    return 1;
  }

  @Override
  public String roleName() {
    return "segment-allocator";
  }

  /** After a crash or a failure, either name may still be a second link to a live segment. */
  private void deleteSpares() {
    disk.delete(SPARE_NAME);
    disk.delete(RECYCLED_NAME);
  }
}
