package org.bilbrook.client.participant;

/**
 * Bounds market time on the participant's monotonic clock, by causality alone: a relay's timestamp
 * precedes its receipt, and a probe's departure precedes its arrival. No stall or queue can make a
 * bound wrong, which is what the late mark needs; it only widens until a faster exchange.
 */
final class MarketTimeBracket {
  /** Each bound widens by elapsed time over 2^11, which allows for 488 ppm of relative drift. */
  private static final int DRIFT_SHIFT = 11;

  private boolean hasLowerBound;
  private boolean hasUpperBound;
  private long lowerOffsetNs;
  private long upperOffsetNs;
  private long updateTimeNs;

  /** Records a relay timestamp that was received at {@code receiveTimeNs}. */
  void addRelayTime(long marketTimeNs, long receiveTimeNs) {
    widenTo(receiveTimeNs);
    long offsetNs = marketTimeNs - receiveTimeNs;
    lowerOffsetNs = hasLowerBound ? Math.max(lowerOffsetNs, offsetNs) : offsetNs;
    hasLowerBound = true;
    // Market time has stepped forward, as after a full restart, so the upper bound is void.
    if (hasUpperBound && lowerOffsetNs > upperOffsetNs) {
      hasUpperBound = false;
    }
  }

  /** Records that the probe sent at {@code sendTimeNs} reached the relay at a market time. */
  void addProbeArrival(long sendTimeNs, long marketTimeNs) {
    long offsetNs = marketTimeNs - sendTimeNs + ((updateTimeNs - sendTimeNs) >> DRIFT_SHIFT);
    if (offsetNs >= lowerOffsetNs) {
      upperOffsetNs = hasUpperBound ? Math.min(upperOffsetNs, offsetNs) : offsetNs;
      hasUpperBound = true;
    }
  }

  /** Returns whether both bounds are known, as the upper bound and the estimate require. */
  boolean isKnown() {
    return hasLowerBound && hasUpperBound;
  }

  /** Returns the lower bound, which is known from the first relay timestamp on. */
  long getLowerBoundNs(long nowNs) {
    return nowNs + lowerOffsetNs - ((nowNs - updateTimeNs) >> DRIFT_SHIFT);
  }

  long getUpperBoundNs(long nowNs) {
    return nowNs + upperOffsetNs + ((nowNs - updateTimeNs) >> DRIFT_SHIFT);
  }

  /** Returns the middle of the bracket, which is exact on a symmetric path. */
  long getEstimateNs(long nowNs) {
    return nowNs + lowerOffsetNs + (upperOffsetNs - lowerOffsetNs) / 2;
  }

  private void widenTo(long nowNs) {
    long driftNs = (nowNs - updateTimeNs) >> DRIFT_SHIFT;
    lowerOffsetNs -= driftNs;
    upperOffsetNs += driftNs;
    updateTimeNs = nowNs;
  }
}
