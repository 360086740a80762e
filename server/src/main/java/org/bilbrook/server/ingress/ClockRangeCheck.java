package org.bilbrook.server.ingress;

import org.bilbrook.server.node.time.MarketClock;

/**
 * Decides when a session's clock may be called out of range. A jump of this host's clock gives the
 * same probes as a jump of the gateway's, so that needs market time to be verified after the first
 * such probe.
 */
final class ClockRangeCheck {
  private static final long IN_RANGE = Long.MIN_VALUE;

  private long minVerifiedTimeNs = IN_RANGE;

  /** Records whether the probe received at {@code marketTimeNs} is beyond {@code max_window}. */
  void recordProbe(boolean isOutOfRange, long marketTimeNs, MarketClock marketClock) {
    if (!isOutOfRange && !isPending(marketClock)) {
      minVerifiedTimeNs = IN_RANGE;
    } else if (minVerifiedTimeNs == IN_RANGE) {
      // After a backward jump, the last verified time can be later than marketTimeNs.
      long verifiedTimeNs = Math.min(marketClock.getVerifiedTimeNs(), Long.MAX_VALUE - 1);
      minVerifiedTimeNs = Math.max(marketTimeNs, verifiedTimeNs + 1);
    }
  }

  /** Returns whether a probe was out of range, and this host's clock may still be the cause. */
  boolean isPending(MarketClock marketClock) {
    return minVerifiedTimeNs != IN_RANGE && marketClock.getVerifiedTimeNs() < minVerifiedTimeNs;
  }
}
