package org.bilbrook.server.replica.release;

import java.util.concurrent.TimeUnit;
import org.bilbrook.server.node.time.MarketClock;

/**
 * Market time for a thread that polls it and must not act early. A gap between two readings is a
 * stall of the thread or a jump of the host's clock, and only another host can tell which. Until
 * one has, this clock shows the last verified time.
 */
final class VerifiedClock {
  /** Twice the sleep of an idle event loop. */
  private static final long MAX_GAP_NS = TimeUnit.MILLISECONDS.toNanos(2);

  private final MarketClock marketClock;
  private long lastReadingNs;
  private long gapEndNs;

  VerifiedClock(MarketClock marketClock) {
    this.marketClock = marketClock;
  }

  /** Must be called in every duty cycle. */
  long pollTimeNs() {
    long readingNs = marketClock.getTimeNs();
    // The first synchronization can also step market time back.
    if (Math.abs(readingNs - lastReadingNs) > MAX_GAP_NS) {
      gapEndNs = readingNs;
    }
    lastReadingNs = readingNs;
    long verifiedTimeNs = marketClock.getVerifiedTimeNs();
    return verifiedTimeNs >= gapEndNs ? readingNs : verifiedTimeNs;
  }
}
