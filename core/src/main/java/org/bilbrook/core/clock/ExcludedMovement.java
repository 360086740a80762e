package org.bilbrook.core.clock;

/**
 * The part of the peers' movement that must not cancel a deferred step. A movement of market time
 * also shows in this clock's transits, and a new consensus in the market offset. The remainder is
 * the peers' repair of a common error. See journal/bug-step-lost-in-new-baseline.md.
 */
final class ExcludedMovement {
  // One sum for each sign, so that the clock's slew does not hide a jump of market time.
  private double ownForwardNs;
  private double ownBackwardNs;

  // These are sums too, because the evidence of one movement arrives in different blocks.
  private double commonMovementNs;
  private double marketOffsetChangeNs;

  /** What {@link #updateExclusion} has added to the deferred step. */
  private double excludedNs;

  /** Adds the movements of this clock and of its peers, both against market time. */
  void addMovements(double ownNs, double commonNs) {
    ownForwardNs += Math.max(0, ownNs);
    ownBackwardNs += Math.min(0, ownNs);
    commonMovementNs += commonNs;
  }

  void addMarketOffsetChange(double changeNs) {
    marketOffsetChangeNs += changeNs;
  }

  /** Returns the amount to add to {@code deferredStepNs}, which includes the earlier results. */
  double updateExclusion(double deferredStepNs) {
    double previousNs = excludedNs;
    excludedNs = commonMovementNs - Numbers.clamp(commonMovementNs, ownBackwardNs, ownForwardNs);
    excludedNs -= Numbers.clampToward(excludedNs, marketOffsetChangeNs, 0);
    double relativeStepNs = deferredStepNs - previousNs;
    // A slew during an opposite movement of market time gives the same sums. Keep the larger step.
    if (Math.abs(relativeStepNs + excludedNs) < Math.abs(relativeStepNs)) {
      excludedNs = 0;
    }
    return excludedNs - previousNs;
  }

  void clearSums() {
    ownForwardNs = 0;
    ownBackwardNs = 0;
    commonMovementNs = 0;
    marketOffsetChangeNs = 0;
    excludedNs = 0;
  }
}
