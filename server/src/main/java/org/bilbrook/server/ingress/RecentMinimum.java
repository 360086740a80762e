package org.bilbrook.server.ingress;

/** The minimum of the last 2 or 3 values. */
final class RecentMinimum {
  private static final int VALUES_PER_BUCKET = 2;

  private long previousMinimum;
  private long currentMinimum = Long.MAX_VALUE;
  private int valueCount;

  /** Adds {@code value}, and returns the minimum. */
  long addValue(long value) {
    currentMinimum = Math.min(currentMinimum, value);
    if (++valueCount == VALUES_PER_BUCKET) {
      previousMinimum = currentMinimum;
      currentMinimum = Long.MAX_VALUE;
      valueCount = 0;
    }
    return Math.min(previousMinimum, currentMinimum);
  }
}
