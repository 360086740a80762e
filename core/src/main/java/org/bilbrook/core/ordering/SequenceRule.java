package org.bilbrook.core.ordering;

/**
 * How {@link IsotonicTimes} gives one gateway's orders ascending times. See
 * journal/dense-traffic.md.
 *
 * <p>A sparse gateway's time is raised to that of its previous order, so a burst advances nothing.
 * In dense traffic that running maximum would delay every order, so stamps that are out of sequence
 * are averaged instead.
 *
 * @param maxLoweringNs how far later stamps can lower an order's time
 * @param resolutionNs if not 0, times are rounded to a multiple of this. Averaging narrows the
 *     error, but the penalty must cover an order after a pause. Without the rounding error, a wide
 *     clock's other orders would therefore win no close race
 */
public record SequenceRule(int maxLoweringNs, int resolutionNs) {
  /** The rule of a gateway whose stamps are not averaged. */
  public static final SequenceRule RUNNING_MAXIMUM = new SequenceRule(0, 0);

  /** The previous time of a gateway's first order. */
  public static final long NO_TIME_NS = Long.MIN_VALUE / 4;

  // The limit on lowering grows between these densities, in orders per deviation of the jitter. It
  // removes most of the running maximum's delay, and a higher limit would only reward bursts.
  private static final double MIN_DENSITY = 0.3;
  private static final double FULL_DENSITY = 8.5;
  private static final double MAX_LOWERING_DEVIATION_COUNT = 5;

  // Jitter below this deviation is averaged from a lower density, since a burst gains only 2 us.
  private static final double MAX_NARROW_DEVIATION_NS = 8_000;
  private static final double MIN_NARROW_DENSITY = 0.02;
  private static final double FULL_NARROW_DENSITY = 0.05;

  // Rounding starts and is complete at these deviations. Narrower jitter has hardly any penalty.
  private static final double MIN_ROUNDED_DEVIATION_NS = 30_000;
  private static final double FULLY_ROUNDED_DEVIATION_NS = 45_000;
  private static final double FULLY_ROUNDED_DENSITY = 1;

  /** A rounding error with one deviation spans 3.46 of them. The rest is a margin. */
  private static final double RESOLUTION_DEVIATION_COUNT = 4;

  /** Returns the rule for jitter of {@code deviationNs} and a steady {@code ordersPerSecond}. */
  static SequenceRule selectRule(double deviationNs, double ordersPerSecond) {
    double density = deviationNs * ordersPerSecond / 1e9;
    double narrowLoweringNs =
        2
            * Math.min(deviationNs, MAX_NARROW_DEVIATION_NS - deviationNs)
            * computeFraction(density, MIN_NARROW_DENSITY, FULL_NARROW_DENSITY);
    double loweringNs =
        Math.max(
            narrowLoweringNs,
            MAX_LOWERING_DEVIATION_COUNT
                * deviationNs
                * computeFraction(density, MIN_DENSITY, FULL_DENSITY));
    double removedVarianceShare =
        computeFraction(density, MIN_DENSITY, FULLY_ROUNDED_DENSITY)
            * (1 - Math.pow(ResidualQuantiles.estimateIsotonicScale(density), 2));
    double resolutionNs =
        RESOLUTION_DEVIATION_COUNT
            * deviationNs
            * Math.sqrt(removedVarianceShare)
            * computeFraction(deviationNs, MIN_ROUNDED_DEVIATION_NS, FULLY_ROUNDED_DEVIATION_NS);
    return new SequenceRule(
        (int) loweringNs, (int) Math.min(resolutionNs, 2 * BoundLimits.MAX_ROUNDING_NS));
  }

  /** Returns whether later stamps can lower a time. If not, the rule is a running maximum. */
  public boolean isAveraging() {
    return maxLoweringNs > 0;
  }

  /** Returns how far {@link #roundTimeNs} can move a time, which a declared bound must include. */
  public int getMaxRoundingNs() {
    return resolutionNs / 2;
  }

  long roundTimeNs(long timeNs) {
    return resolutionNs == 0
        ? timeNs
        : Math.floorDiv(timeNs + resolutionNs / 2, resolutionNs) * resolutionNs;
  }

  /** Returns 0 up to {@code low}, 1 from {@code high}, and is linear between them. */
  private static double computeFraction(double value, double low, double high) {
    return Math.max(0, Math.min(1, (value - low) / (high - low)));
  }
}
