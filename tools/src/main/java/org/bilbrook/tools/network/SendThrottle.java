package org.bilbrook.tools.network;

import java.util.concurrent.atomic.AtomicLong;

/** The capacity that all throttled connections of one process share. Thread-safe. */
public final class SendThrottle {
  /** Capacity that a late timer has left unused for up to this long is not lost. */
  private static final long BURST_NS = 2_000_000;

  private final AtomicLong busyUntilNs = new AtomicLong(Long.MIN_VALUE);

  /** Reserves the link for {@code byteCount} bytes, and returns when the last of them has left. */
  long reserveBytes(int byteCount, double bytesPerSecond, long nowNs) {
    long durationNs = Math.round(byteCount * 1e9 / bytesPerSecond);
    busyUntilNs.accumulateAndGet(nowNs - BURST_NS, Math::max);
    return busyUntilNs.addAndGet(durationNs);
  }
}
