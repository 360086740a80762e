package org.bilbrook.core.clock;

import java.util.Collection;

/**
 * Computes how far the market moves every reported bound to the later side, for the limit that
 * keeps a corrected clock's jitter within its report.
 *
 * <p>That limit leaves a slow clock with a long late tail early, so it wins races. Two orders keep
 * the order that their reports imply if both reports move by the same amount. The shift therefore
 * gives such a clock the margin that every clock has on its early side. See
 * journal/bugs/skewed-clocks-win-races.md.
 */
final class TailShift {
  private TailShift() {}

  /** Returns how far a clock without an offset may be delayed: half a deviation of its jitter. */
  static double computeMaxDelayNs(double earlyTailNs) {
    return Math.max(0, earlyTailNs / 8);
  }

  /** Returns the largest shift that a slow clock needs and that every clock allows, or 0. */
  static long computeShiftNs(Collection<ClockSummary> summaries) {
    double neededNs = 0;
    double allowedNs = Double.POSITIVE_INFINITY;
    for (ClockSummary summary : summaries) {
      double reportedNs = summary.path().reportedBoundNs();
      ClockStatus status = summary.status();
      if (!Double.isFinite(reportedNs)
          || (status != ClockStatus.HEALTHY && status != ClockStatus.HIGH_DEVIATION)) {
        continue;
      }
      int[] knotsNs = summary.jitterKnotsNs();
      double medianNs = knotsNs[knotsNs.length / 2];
      double errorNs = summary.path().errorNs();
      double earlyTailNs = medianNs - knotsNs[0];
      // A fast clock also makes room by keeping a part of its error.
      double maxDelayNs = computeMaxDelayNs(earlyTailNs) + Math.max(0, errorNs);
      allowedNs =
          Math.min(allowedNs, reportedNs - summary.offsetDeviationNs() - earlyTailNs + maxDelayNs);
      double excessNs = knotsNs[knotsNs.length - 1] - medianNs - reportedNs;
      neededNs = Math.max(neededNs, Math.min(excessNs, -errorNs));
    }
    return (long) Math.max(0, Math.min(neededNs, allowedNs));
  }
}
