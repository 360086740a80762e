package org.bilbrook.server.node.time;

import java.util.concurrent.TimeUnit;

/**
 * Market time for a thread that polls it and must not act early. A gap between two readings is a
 * stall of the thread or a jump of the host's clock, and only another host can tell which. Until
 * one has, this clock omits the gap. Not thread-safe. See journal/bugs/leader-clock-jump.md.
 */
public final class VerifiedClock {
  /** Twice the sleep of an idle event loop. A shorter jump is not omitted. */
  public static final long MAX_GAP_NS = TimeUnit.MILLISECONDS.toNanos(2);

  private final MarketClock marketClock;
  private long lastReadingNs;
  private long gapEndNs;
  private long omittedNs;

  public VerifiedClock(MarketClock marketClock) {
    this.marketClock = marketClock;
  }

  /** Returns market time less the unverified gaps. Must be called in every duty cycle. */
  public long pollTimeNs() {
    long readingNs = marketClock.getTimeNs();
    return readingNs - updateOmittedNs(readingNs, 0);
  }

  /**
   * Replaces {@link #pollTimeNs} for a thread that reads market time itself, and returns the part
   * of {@code readingNs} that may be a jump.
   *
   * @param remoteTimeNs the latest market time in a message from another node, or 0
   */
  public long updateOmittedNs(long readingNs, long remoteTimeNs) {
    long gapNs = readingNs - lastReadingNs;
    lastReadingNs = readingNs;
    // The first synchronization can also step market time back.
    if (Math.abs(gapNs) > MAX_GAP_NS) {
      gapEndNs = readingNs;
      omittedNs += Math.max(0, gapNs);
    }
    if (omittedNs > 0) {
      long verifiedTimeNs = marketClock.getVerifiedTimeNs();
      omittedNs =
          verifiedTimeNs >= gapEndNs || readingNs - remoteTimeNs <= MAX_GAP_NS
              ? 0
              : Math.min(omittedNs, readingNs - Math.max(verifiedTimeNs, remoteTimeNs));
    }
    return omittedNs;
  }
}
