package org.bilbrook.log.history;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.EpochClock;
import org.bilbrook.log.storage.LogFiles;

/**
 * Finds the segments that exceed the retention age, by the monotonic clock. The wall clock gives
 * only the age that a segment had when this replica started, so a later step of it makes no segment
 * older.
 */
final class SegmentAges {
  /** A segment is kept too long by at most the retention age divided by this. */
  private static final int MAX_CHECKPOINT_COUNT = 1000;

  /** The segments below {@code endNumber} were complete at the monotonic time {@code timeNs}. */
  private record Checkpoint(long timeNs, long endNumber) {}

  private final HistoryContext context;
  private final EpochClock epochClock;
  private final long maxAgeNs;
  private final Checkpoint start;
  private final long startTimeMs;
  private final ArrayDeque<Checkpoint> checkpoints = new ArrayDeque<>();
  private long expiredEndNumber;

  SegmentAges(HistoryContext context, EpochClock epochClock, long maxAgeNs) {
    this.context = context;
    this.epochClock = epochClock;
    this.maxAgeNs = maxAgeNs;
    start = new Checkpoint(context.clock().nanoTime(), context.history().getEndNumber());
    startTimeMs = epochClock.time();
  }

  void advanceTime() {
    long nowNs = context.clock().nanoTime();
    if (checkpoints.isEmpty()
        || nowNs - checkpoints.getLast().timeNs() >= maxAgeNs / MAX_CHECKPOINT_COUNT) {
      checkpoints.add(new Checkpoint(nowNs, context.history().getEndNumber()));
    }
    while (nowNs - checkpoints.getFirst().timeNs() > maxAgeNs) {
      expiredEndNumber = checkpoints.removeFirst().endNumber();
    }
  }

  boolean isTooOld(long segmentNumber) {
    if (segmentNumber < expiredEndNumber) {
      return true;
    }
    if (segmentNumber >= start.endNumber() || !context.history().isServable(segmentNumber)) {
      return false;
    }
    long uptimeMs = TimeUnit.NANOSECONDS.toMillis(context.clock().nanoTime() - start.timeNs());
    long nowMs = Math.min(epochClock.time(), startTimeMs + uptimeMs);
    long modifiedTimeMs = context.disk().getModifiedTimeMs(LogFiles.getSegmentName(segmentNumber));
    return nowMs - modifiedTimeMs > TimeUnit.NANOSECONDS.toMillis(maxAgeNs);
  }
}
