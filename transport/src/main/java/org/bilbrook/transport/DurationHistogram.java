package org.bilbrook.transport;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.LongStream;

/**
 * Counts durations in fixed buckets from 10 microseconds to 7 seconds, for a node's metrics. One
 * thread records, without allocation or locks, and any thread reads.
 */
public final class DurationHistogram {
  private static final long[] UPPER_BOUNDS_NS =
      LongStream.iterate(10_000, decadeNs -> decadeNs <= 1_000_000_000, decadeNs -> 10 * decadeNs)
          .flatMap(decadeNs -> LongStream.of(1, 2, 3, 5, 7).map(factor -> factor * decadeNs))
          .toArray();

  /** The number of buckets, of which the last has no upper bound. */
  public static final int BUCKET_COUNT = UPPER_BOUNDS_NS.length + 1;

  private final AtomicLongArray counts = new AtomicLongArray(BUCKET_COUNT);
  private final AtomicLong sumNs = new AtomicLong();

  /** Returns the largest duration of the bucket at {@code index}, in seconds. */
  public static double getUpperBoundSeconds(int index) {
    return index < UPPER_BOUNDS_NS.length ? UPPER_BOUNDS_NS[index] / 1e9 : Double.POSITIVE_INFINITY;
  }

  /** Records {@code durationNs}; a negative value counts as 0. */
  public void recordDuration(long durationNs) {
    int position = Arrays.binarySearch(UPPER_BOUNDS_NS, durationNs);
    int index = position >= 0 ? position : -position - 1;
    counts.setRelease(index, counts.getPlain(index) + 1);
    sumNs.setRelease(sumNs.getPlain() + Math.max(0, durationNs));
  }

  /** Returns the number of durations in the bucket at {@code index} alone. */
  public long getBucketCount(int index) {
    return counts.get(index);
  }

  public long getSumNs() {
    return sumNs.get();
  }
}
