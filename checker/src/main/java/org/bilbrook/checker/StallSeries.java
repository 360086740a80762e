package org.bilbrook.checker;

import java.util.Arrays;
import org.agrona.collections.LongArrayList;

/** The stalls of one host or thread, in time order. Thread-safe. */
final class StallSeries {
  /** An ingress sheds no load while its backlog is younger. */
  static final long MIN_BACKLOG_DELAY_NS = 30_000_000;

  /** A backlog drains within this multiple of its stall at a utilization of 80%. */
  private static final int DRAIN_DURATION_PER_DELAY = 4;

  private final Intervals stalls = new Intervals();
  private final Intervals backlogs = new Intervals();

  synchronized void addStall(Stall stall) {
    stalls.addInterval(stall.startNs(), stall.endNs(), stall.delayNs());
    if (stall.delayNs() >= MIN_BACKLOG_DELAY_NS) {
      backlogs.addInterval(
          stall.startNs(),
          stall.endNs() + DRAIN_DURATION_PER_DELAY * stall.delayNs(),
          stall.delayNs());
    }
  }

  /** Returns the total delay of the stalls that overlap {@code [fromNs, toNs]}. */
  synchronized long sumDelayNs(long fromNs, long toNs) {
    return stalls.sumDelayNs(fromNs, toNs);
  }

  /** Returns whether a long stall, or the backlog from it, overlaps {@code [fromNs, toNs]}. */
  synchronized boolean hasBacklog(long fromNs, long toNs) {
    return backlogs.sumDelayNs(fromNs, toNs) > 0;
  }

  /** Both bounds are raised to those of the previous interval, so that they can be searched. */
  private static final class Intervals {
    private final LongArrayList startsNs = new LongArrayList();
    private final LongArrayList endsNs = new LongArrayList();

    /** Element i is the total delay of the first i intervals. */
    private long[] totalDelaysNs = new long[16];

    void addInterval(long startNs, long endNs, long delayNs) {
      int count = startsNs.size();
      startsNs.addLong(count == 0 ? startNs : Math.max(startNs, startsNs.getLong(count - 1)));
      endsNs.addLong(count == 0 ? endNs : Math.max(endNs, endsNs.getLong(count - 1)));
      if (count + 1 == totalDelaysNs.length) {
        totalDelaysNs = Arrays.copyOf(totalDelaysNs, 2 * totalDelaysNs.length);
      }
      totalDelaysNs[count + 1] = totalDelaysNs[count] + delayNs;
    }

    long sumDelayNs(long fromNs, long toNs) {
      return Math.max(
          0,
          totalDelaysNs[countAtMost(startsNs, toNs)]
              - totalDelaysNs[countAtMost(endsNs, fromNs - 1)]);
    }

    private static int countAtMost(LongArrayList timesNs, long limitNs) {
      int low = 0;
      int high = timesNs.size();
      while (low < high) {
        int middle = (low + high) >>> 1;
        if (timesNs.getLong(middle) <= limitNs) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      return low;
    }
  }
}
