package org.bilbrook.transport;

import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/**
 * Converts a recent event's timestamp from a source clock that can be stepped and slewed to a
 * monotonic target clock. The result is never earlier than the event, provided that the offset
 * between the clocks moves in one direction between two samples. Not thread-safe.
 *
 * <p>The current offset would not do: after a forward step of the source clock it dates the event
 * too early by that step. This uses the largest offset from the last sample before the event on.
 */
public final class TimestampConverter {
  private static final int PERIOD_COUNT = 256;
  private static final long MIN_PERIOD_NS = TimeUnit.MICROSECONDS.toNanos(250);

  private final NanoClock sourceClock;
  private final NanoClock targetClock;

  // A ring of periods: the target time of each one's first sample, and its largest offset.
  private final long[] startTimesNs = new long[PERIOD_COUNT];
  private final long[] maxOffsetsNs = new long[PERIOD_COUNT];
  private long periodCount;

  public TimestampConverter(NanoClock sourceClock, NanoClock targetClock) {
    this.sourceClock = sourceClock;
    this.targetClock = targetClock;
  }

  /** Samples the offset between the clocks, and returns the time on the target clock. */
  public long sampleClocks() {
    // In this order, a stall between the reads only makes converted times later.
    long sourceNs = sourceClock.nanoTime();
    long targetNs = targetClock.nanoTime();
    int index = toIndex(periodCount - 1);
    if (periodCount > 0 && Math.abs(targetNs - startTimesNs[index]) < MIN_PERIOD_NS) {
      maxOffsetsNs[index] = Math.max(maxOffsetsNs[index], targetNs - sourceNs);
    } else {
      index = toIndex(periodCount++);
      startTimesNs[index] = targetNs;
      maxOffsetsNs[index] = targetNs - sourceNs;
    }
    return targetNs;
  }

  /**
   * Returns the latest target time at which the source clock can have read {@code timestampNs}.
   *
   * @param nowNs the result of a call of {@link #sampleClocks} after the event
   */
  public long convertTimestamp(long timestampNs, long nowNs) {
    long maxOffsetNs = Long.MIN_VALUE;
    long startTimeNs = nowNs;
    for (long age = 1; age <= Math.min(periodCount, PERIOD_COUNT); age++) {
      int index = toIndex(periodCount - age);
      maxOffsetNs = Math.max(maxOffsetNs, maxOffsetsNs[index]);
      startTimeNs = startTimesNs[index];
      if (timestampNs + maxOffsetNs >= startTimeNs) {
        return Math.min(nowNs, timestampNs + maxOffsetNs);
      }
    }
    // The event precedes every sample, so the offset at that time is unknown.
    return Math.min(nowNs, startTimeNs);
  }

  private static int toIndex(long periodNumber) {
    return Math.floorMod(periodNumber, PERIOD_COUNT);
  }
}
