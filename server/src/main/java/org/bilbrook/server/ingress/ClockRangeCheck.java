package org.bilbrook.server.ingress;

import org.bilbrook.core.clock.WorkerClocks;
import org.bilbrook.core.ordering.BoundLimits;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.node.time.MarketClock;

/**
 * Decides when a session's clock may be called out of range. A jump of this host's clock gives the
 * same probes as a jump of the gateway's, so that needs market time to be verified after the first
 * such probe. A probe that this worker reads late widens the bound without a clock error.
 */
final class ClockRangeCheck {
  private static final long IN_RANGE = Long.MIN_VALUE;

  private long minVerifiedTimeNs = IN_RANGE;
  private long readDelayNs;
  private long previousReadDelayNs;

  /** Whether the read delay explains every out-of-range probe of the latest verification. */
  private boolean isCausedByReadDelay;

  /** Records that a new probe waited at most {@code delayNs} for this worker to read it. */
  void recordReadDelay(long delayNs) {
    previousReadDelayNs = readDelayNs;
    readDelayNs = delayNs;
  }

  /**
   * Returns whether {@code boundNs} is within the ingress's limit without this worker's read delay.
   * A bound covers the last two probes, so the larger of their delays applies.
   */
  boolean isWithinLimitWithoutReadDelay(long boundNs) {
    return boundNs - Math.max(readDelayNs, previousReadDelayNs) <= BoundLimits.MAX_INGRESS_BOUND_NS;
  }

  /** Returns the reason for the refusals that were deferred during the latest verification. */
  RefusalReason getRefusalReason() {
    return isCausedByReadDelay ? RefusalReason.OVERLOADED : RefusalReason.CLOCK_OUT_OF_RANGE;
  }

  /**
   * Records whether the probe received at {@code marketTimeNs} is beyond {@code max_window}.
   *
   * @param isDueToReadDelay whether this worker's read delay alone explains {@code isOutOfRange}
   */
  void recordProbe(
      boolean isOutOfRange, boolean isDueToReadDelay, long marketTimeNs, MarketClock marketClock) {
    if (isOutOfRange) {
      isCausedByReadDelay =
          isDueToReadDelay && (isCausedByReadDelay || minVerifiedTimeNs == IN_RANGE);
    }
    if (!isOutOfRange && !isPending(marketClock)) {
      minVerifiedTimeNs = IN_RANGE;
    } else if (minVerifiedTimeNs == IN_RANGE) {
      minVerifiedTimeNs =
          WorkerClocks.computeMinVerifiedTimeNs(marketTimeNs, marketClock.getVerifiedTimeNs());
    }
  }

  /** Returns whether a probe was out of range, and this host's clock may still be the cause. */
  boolean isPending(MarketClock marketClock) {
    return minVerifiedTimeNs != IN_RANGE && marketClock.getVerifiedTimeNs() < minVerifiedTimeNs;
  }
}
