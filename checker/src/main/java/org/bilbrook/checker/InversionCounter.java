package org.bilbrook.checker;

/**
 * Counts the pairs of a sequence of intervals in which the earlier-placed interval lies entirely
 * after the later-placed one.
 *
 * <p>Detection is exact over the whole sequence, at one comparison with a running maximum. The
 * count is exact for pairs within {@link #WINDOW_LENGTH} positions; beyond that, each late interval
 * counts at least once.
 */
public final class InversionCounter {
  private static final int WINDOW_LENGTH = 1 << 13;

  private final long[] starts = new long[WINDOW_LENGTH];
  private final long[] runningMaxStarts = new long[WINDOW_LENGTH];
  private long maxStart = Long.MIN_VALUE;
  private long size;
  private long pairCount;

  public long getPairCount() {
    return pairCount;
  }

  /** Returns whether {@code start} would be the latest start so far. */
  boolean isLatestStart(long start) {
    return start > maxStart;
  }

  /** Appends an interval, and returns the number of inverted pairs that it completes. */
  public int addInterval(long start, long end) {
    int count = maxStart > end ? Math.max(1, countStartsAfter(end)) : 0;
    pairCount += count;
    maxStart = Math.max(maxStart, start);
    int index = (int) size++ & (WINDOW_LENGTH - 1);
    starts[index] = start;
    runningMaxStarts[index] = maxStart;
    return count;
  }

  private int countStartsAfter(long end) {
    int count = 0;
    for (long i = size - 1; i >= Math.max(0, size - WINDOW_LENGTH); i--) {
      int index = (int) i & (WINDOW_LENGTH - 1);
      if (runningMaxStarts[index] <= end) {
        break;
      }
      count += starts[index] > end ? 1 : 0;
    }
    return count;
  }
}
