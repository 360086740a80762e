package org.bilbrook.client.participant;

/**
 * Bounds market time on the participant's monotonic clock, by causality alone: a relay's timestamp
 * precedes its receipt, and a probe's departure precedes its arrival. No stall or queue can make a
 * bound wrong, which is what the late mark needs; it only widens until a faster exchange.
 *
 * <p>A time daemon can slew any clock but the raw one by up to 10%, so its bounds always allow for
 * that, and are milliseconds wide between two probes. The raw clock's bounds do so only after a
 * timestamp has contradicted them, as when market time is corrected.
 */
final class MarketTimeBracket {
  /** Each bound widens by elapsed time over 2^11, which allows for 488 ppm of relative drift. */
  private static final int DRIFT_SHIFT = 11;

  /** Allows for 12.5%. */
  private static final int SLEW_SHIFT = 3;

  /** How long a slew is assumed to continue after the last evidence of it. */
  private static final long SLEW_TIMEOUT_NS = 1_000_000_000;

  /** For this long, a step may be that of a relay that has not noticed a pause of its host. */
  private static final long BACKWARD_STEP_TIMEOUT_NS = 5_000_000_000L;

  private final OffsetInterval driftInterval = new OffsetInterval(DRIFT_SHIFT);
  private final OffsetInterval slewInterval = new OffsetInterval(SLEW_SHIFT);
  private final boolean isClockRaw;
  private boolean isSlewing;
  private long slewEndNs;

  /** Whether each probe since that of {@link #firstContradictionNs} was below the lower bound. */
  private boolean isContradicted;

  private long firstContradictionNs;
  private boolean hasSteppedBack;

  MarketTimeBracket(boolean isClockRaw) {
    this.isClockRaw = isClockRaw;
  }

  /** Records a relay timestamp that was received at {@code receiveTimeNs}. */
  void addRelayTime(long marketTimeNs, long receiveTimeNs) {
    if (hasSteppedBack) {
      hasSteppedBack = false;
      isContradicted = false;
      driftInterval.clearBounds();
      slewInterval.clearBounds();
    }
    isSlewing &= receiveTimeNs - slewEndNs < 0;
    driftInterval.raiseLowerBound(marketTimeNs, receiveTimeNs);
    slewInterval.raiseLowerBound(marketTimeNs, receiveTimeNs);
    // Market time has stepped forward, as after a full restart, so the upper bound is void.
    if (slewInterval.isEmpty()) {
      discardUpperBound();
    }
    detectSlew();
  }

  void discardUpperBound() {
    slewInterval.hasUpperBound = false;
    driftInterval.hasUpperBound = false;
  }

  /** Records that the probe sent at {@code sendTimeNs} reached the relay at a market time. */
  void addProbeArrival(long sendTimeNs, long marketTimeNs) {
    if (slewInterval.computeUpperOffsetNs(sendTimeNs, marketTimeNs) >= slewInterval.lowerOffsetNs) {
      slewInterval.lowerUpperBound(sendTimeNs, marketTimeNs);
      driftInterval.lowerUpperBound(sendTimeNs, marketTimeNs);
      detectSlew();
      isContradicted = false;
    } else if (isContradicted) {
      hasSteppedBack = sendTimeNs - firstContradictionNs > BACKWARD_STEP_TIMEOUT_NS;
    } else {
      isContradicted = true;
      firstContradictionNs = sendTimeNs;
    }
  }

  /** Returns whether both bounds are known, as the upper bound and the estimate require. */
  boolean isKnown() {
    return slewInterval.hasLowerBound && slewInterval.hasUpperBound;
  }

  /** Returns the lower bound, which is known from the first relay timestamp on. */
  long getLowerBoundNs(long nowNs) {
    return getInterval().getLowerBoundNs(nowNs);
  }

  long getUpperBoundNs(long nowNs) {
    return getInterval().getUpperBoundNs(nowNs);
  }

  /** Returns the middle of the bracket, which is exact on a symmetric path. */
  long getEstimateNs(long nowNs) {
    long lowerBoundNs = getLowerBoundNs(nowNs);
    return lowerBoundNs + (getUpperBoundNs(nowNs) - lowerBoundNs) / 2;
  }

  private OffsetInterval getInterval() {
    return isClockRaw && !isSlewing ? driftInterval : slewInterval;
  }

  private void detectSlew() {
    if (driftInterval.isEmpty()) {
      isSlewing = true;
      slewEndNs = slewInterval.updateTimeNs + SLEW_TIMEOUT_NS;
      driftInterval.lowerOffsetNs = slewInterval.lowerOffsetNs;
      driftInterval.upperOffsetNs = slewInterval.upperOffsetNs;
    }
  }

  /** Bounds on market time minus monotonic time, which widen by elapsed time over 2^shift. */
  private static final class OffsetInterval {
    private final int shift;
    boolean hasLowerBound;
    boolean hasUpperBound;
    long lowerOffsetNs;
    long upperOffsetNs;
    long updateTimeNs;

    OffsetInterval(int shift) {
      this.shift = shift;
    }

    void clearBounds() {
      hasLowerBound = false;
      hasUpperBound = false;
    }

    void raiseLowerBound(long marketTimeNs, long nowNs) {
      long driftNs = (nowNs - updateTimeNs) >> shift;
      long offsetNs = marketTimeNs - nowNs;
      lowerOffsetNs = hasLowerBound ? Math.max(lowerOffsetNs - driftNs, offsetNs) : offsetNs;
      upperOffsetNs += driftNs;
      updateTimeNs = nowNs;
      hasLowerBound = true;
    }

    void lowerUpperBound(long sendTimeNs, long marketTimeNs) {
      long offsetNs = computeUpperOffsetNs(sendTimeNs, marketTimeNs);
      upperOffsetNs = hasUpperBound ? Math.min(upperOffsetNs, offsetNs) : offsetNs;
      hasUpperBound = true;
    }

    long computeUpperOffsetNs(long sendTimeNs, long marketTimeNs) {
      return marketTimeNs - sendTimeNs + ((updateTimeNs - sendTimeNs) >> shift);
    }

    boolean isEmpty() {
      return hasUpperBound && lowerOffsetNs > upperOffsetNs;
    }

    long getLowerBoundNs(long nowNs) {
      return nowNs + lowerOffsetNs - ((nowNs - updateTimeNs) >> shift);
    }

    long getUpperBoundNs(long nowNs) {
      return nowNs + upperOffsetNs + ((nowNs - updateTimeNs) >> shift);
    }
  }
}
