package org.bilbrook.core.clock;

/**
 * The largest error at the baseline that a clock's reports allow, and so the largest shift that can
 * be a repair. A report can narrow before transits show the slew that it follows, so it counts only
 * after one to two periods, with the largest shift of those.
 */
final class RepairLimit {
  private static final double PERIOD_NS = 1e9;

  private double limitNs = Double.POSITIVE_INFINITY;
  private double periodEndNs;
  private double minBoundNs = Double.POSITIVE_INFINITY;
  private double previousMinBoundNs = Double.POSITIVE_INFINITY;
  private double maxShiftNs;
  private double previousMaxShiftNs;

  /** Adds the report and the estimated shift at the gateway's time {@code timeNs}. */
  void addReport(double boundNs, double shiftNs, double timeNs) {
    if (periodEndNs == 0) {
      limitNs = boundNs;
    }
    minBoundNs = Math.min(minBoundNs, boundNs);
    maxShiftNs = Math.max(maxShiftNs, Math.abs(shiftNs));
    if (timeNs >= periodEndNs) {
      periodEndNs = timeNs + PERIOD_NS;
      limitNs = Math.min(limitNs, previousMinBoundNs + Math.max(previousMaxShiftNs, maxShiftNs));
      previousMinBoundNs = minBoundNs;
      previousMaxShiftNs = maxShiftNs;
      minBoundNs = Double.POSITIVE_INFINITY;
      maxShiftNs = 0;
    }
  }

  /** Counts {@code repairNs} as repaired. The error at the new baseline is within the rest. */
  void subtractRepair(double repairNs, double boundNs) {
    limitNs = Math.max(boundNs, limitNs - Math.abs(repairNs));
    minBoundNs = Double.POSITIVE_INFINITY;
    previousMinBoundNs = Double.POSITIVE_INFINITY;
  }

  double getLimitNs() {
    return limitNs;
  }
}
