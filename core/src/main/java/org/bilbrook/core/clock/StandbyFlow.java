package org.bilbrook.core.clock;

/**
 * Checks a shift of a gateway's offset against the downlink of its standby connection. A clock's
 * shift moves both flows' transit times. A route change that leaves the round trip as it was moves
 * only one.
 */
final class StandbyFlow {
  /** A flow that has been silent for this long is no evidence either way. */
  private static final long TIMEOUT_NS = 7 * GatewayClockEstimator.STANDBY_INTERVAL_NS / 2;

  private static final int MIN_SAMPLE_COUNT = 2;

  // Transit times net of the shift, which are constant if the shift is the clock's.
  private final SampleWindow transitsBeforeShiftNs = new SampleWindow(16);
  private final SampleWindow transitsSinceShiftNs = new SampleWindow(6);
  private long lastSampleTimeNs;

  void reset() {
    transitsBeforeShiftNs.clear();
    transitsSinceShiftNs.clear();
  }

  void addTransit(long nowNs, double netTransitNs, boolean isShifted) {
    if (nowNs - lastSampleTimeNs > TIMEOUT_NS) {
      reset();
    }
    lastSampleTimeNs = nowNs;
    if (isShifted) {
      transitsSinceShiftNs.addValue(netTransitNs);
    } else {
      transitsBeforeShiftNs.addValue(netTransitNs);
      transitsSinceShiftNs.clear();
    }
  }

  /** Returns whether the flow can judge the current shift soon, but not yet. */
  boolean isPending(long nowNs, double shiftNs) {
    return canResolveShift(nowNs, shiftNs) && transitsSinceShiftNs.getSize() < MIN_SAMPLE_COUNT;
  }

  /** Returns whether the flow's transit time has moved by under a quarter of {@code shiftNs}. */
  boolean contradictsShift(long nowNs, double shiftNs) {
    if (!canResolveShift(nowNs, shiftNs) || isPending(nowNs, shiftNs)) {
      return false;
    }
    double changeNs =
        transitsSinceShiftNs.getQuantile(0) - transitsBeforeShiftNs.getQuantile(0.25) + shiftNs;
    return Math.abs(changeNs) < Math.abs(shiftNs) / 4;
  }

  /** Returns whether more samples would not improve {@link #contradictsShift}. */
  boolean isConclusive() {
    return transitsSinceShiftNs.isFull();
  }

  /** A flow whose queueing is near the size of the shift would contradict it by chance. */
  private boolean canResolveShift(long nowNs, double shiftNs) {
    double queueingNs = transitsBeforeShiftNs.getMedian() - transitsBeforeShiftNs.getQuantile(0);
    return transitsBeforeShiftNs.isFull()
        && nowNs - lastSampleTimeNs <= TIMEOUT_NS
        && Math.abs(shiftNs) > 3 * queueingNs;
  }
}
