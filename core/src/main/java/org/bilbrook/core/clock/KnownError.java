package org.bilbrook.core.clock;

/**
 * How far a clock has moved from its first baseline, with the path on which that was measured. A
 * new session sees only the sum of error and asymmetry, so without this record a logon would turn
 * the movement into asymmetry.
 *
 * @param baselineNs the offset, net of the market offset, that the unmoved clock has on that path
 * @param halfRoundTripNs 0 if nothing is known
 */
public record KnownError(double shiftNs, double baselineNs, double halfRoundTripNs) {
  static final KnownError NONE = new KnownError(0, 0, 0);

  /** How far the asymmetries of two connections with equal round trips can plausibly differ. */
  private static final double MAX_FLOW_DIFFERENCE_NS = 50_000;

  /** A synchronized clock rarely wanders further from its baseline. */
  private static final double MAX_WANDER_NS = 12_000;

  /** Half round trips that differ by less are of one path, and their difference is noise. */
  private static final double MAX_DELAY_NOISE_NS = 4_000;

  /** How far a clock that drifts by 100 ppm moves between one baseline and the next. */
  private static final double MAX_LOGON_DRIFT_NS = 25_000;

  /**
   * Returns the shift at a new baseline. The clock may have been set in between, and the asymmetry
   * is taken to have changed by no more than the half round trip.
   *
   * @param offsetNs the new baseline, net of the market offset
   * @param currentOffsetNs the same, net of the latest market offset
   * @param toleranceNs how far two baselines of one clock on one connection can differ
   * @param isDrifting whether the clock has slewed since the logon, while its baseline formed
   */
  double inferShiftNs(
      double offsetNs,
      double currentOffsetNs,
      double newHalfRoundTripNs,
      double toleranceNs,
      boolean isDrifting) {
    if (halfRoundTripNs == 0) {
      return 0;
    }
    double pathChangeNs = Math.abs(newHalfRoundTripNs - halfRoundTripNs);
    double measuredNs = offsetNs - baselineNs;
    double changeNs = Numbers.subtractMagnitude(measuredNs - shiftNs, pathChangeNs);
    double distanceFromRepairNs = Math.abs(Numbers.subtractMagnitude(measuredNs, pathChangeNs));
    boolean hasMoved = isDrifting || Math.abs(shiftNs) > MAX_WANDER_NS;
    boolean hasMovedFurther = hasMoved && Math.abs(measuredNs) > Math.abs(shiftNs);
    // Correcting a fast clock moves its orders earlier, so there a symmetric path decides a doubt.
    boolean isRepairLikelier =
        (Math.abs(changeNs) > Math.abs(shiftNs) / 2 && !hasMovedFurther)
            || (shiftNs > 0 && distanceFromRepairNs == 0 && measuredNs < shiftNs / 2);
    if (isRepairLikelier && distanceFromRepairNs <= toleranceNs + MAX_FLOW_DIFFERENCE_NS) {
      return 0;
    }
    // A clock that has moved can still be drifting, so a small change is not taken for the path's.
    if (hasMoved && pathChangeNs < MAX_DELAY_NOISE_NS && Math.abs(changeNs) <= MAX_LOGON_DRIFT_NS) {
      return measuredNs;
    }
    if (Math.abs(changeNs) <= toleranceNs + (hasMoved ? 0 : MAX_FLOW_DIFFERENCE_NS)) {
      return shiftNs;
    }
    // The market offset of either baseline can have been wrong. A first logon would pass as right.
    boolean isApparentlyRight =
        Math.abs(currentOffsetNs) < Math.abs(currentOffsetNs - shiftNs - changeNs);
    return isApparentlyRight ? 0 : shiftNs + changeNs;
  }
}
