package org.bilbrook.client.clock;

/**
 * A synchronization daemon's statement about the real-time clock. Times are monotonic.
 *
 * @param boundNs the bound at {@code asOfNs}, or {@link ClockSource#NO_BOUND}
 * @param driftRate how fast the bound grows afterwards, in nanoseconds per nanosecond
 * @param expiryNs when the statement becomes void
 */
record BoundReport(long boundNs, double driftRate, long asOfNs, long expiryNs) {
  static final BoundReport UNSYNCHRONIZED = new BoundReport(ClockSource.NO_BOUND, 0, 0, 0);

  long getBoundNs(long nowNs) {
    if (boundNs < 0 || nowNs - expiryNs >= 0) {
      return ClockSource.NO_BOUND;
    }
    // The conversion saturates, so a damaged report cannot overflow to a negative bound.
    return (long) ((double) boundNs + Math.ceil(driftRate * Math.max(0, nowNs - asOfNs)));
  }
}
