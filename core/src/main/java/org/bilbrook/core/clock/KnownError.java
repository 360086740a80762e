package org.bilbrook.core.clock;

/**
 * A clock's error, with the path on which it was measured. On a long path a new session sees only
 * the sum of error and asymmetry, so it needs both to tell whether the clock has changed.
 *
 * @param asymmetryNs the offset, net of the market offset, that a right clock has on that path
 */
public record KnownError(double errorNs, double asymmetryNs, double halfRoundTripNs) {
  static final KnownError NONE = new KnownError(0, 0, 0);

  /**
   * Returns the error at a new baseline, or 0 if the clock was repaired. The asymmetry is taken to
   * have changed by no more than the half round trip.
   *
   * @param offsetNs the new baseline, net of the market offset
   * @param toleranceNs how far two baselines of one clock on one path can differ
   */
  double inferErrorNs(double offsetNs, double newHalfRoundTripNs, double toleranceNs) {
    double pathChangeNs = Math.abs(newHalfRoundTripNs - halfRoundTripNs);
    double minErrorNs = offsetNs - asymmetryNs - pathChangeNs;
    double maxErrorNs = offsetNs - asymmetryNs + pathChangeNs;
    double nearestErrorNs = Numbers.clamp(errorNs, minErrorNs, maxErrorNs);
    double limitNs = Math.min(toleranceNs, Math.abs(errorNs) / 2);
    boolean isRepaired =
        Math.abs(nearestErrorNs - errorNs) > limitNs
            && Math.abs(Numbers.clamp(0, minErrorNs, maxErrorNs)) <= toleranceNs
            && Math.abs(nearestErrorNs) < Math.abs(errorNs);
    // Correcting a fast clock moves its orders earlier, which a right clock must never gain.
    boolean isUnconfirmedLead = errorNs > 0 && minErrorNs <= 0 && maxErrorNs >= 0;
    return isRepaired || isUnconfirmedLead ? 0 : nearestErrorNs;
  }

  /**
   * Returns whether the clock was fast, and {@code offsetNs} is nearer to that than to a repair.
   */
  boolean isLikelyStillFast(double offsetNs, double toleranceNs) {
    return errorNs > 0 && offsetNs - asymmetryNs > Math.max(toleranceNs, errorNs / 2);
  }
}
