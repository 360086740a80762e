package org.bilbrook.server.node.time;

import java.util.Arrays;

/** Statistics that a minority of wrong values cannot move. Each method may sort its argument. */
final class RobustStatistics {
  /** A value counts as at most this many median absolute deviations from the median. */
  private static final double MAX_DEVIATION_RATIO = 2.5;

  private RobustStatistics() {}

  static double computeMedian(double[] values) {
    Arrays.sort(values);
    return (values[(values.length - 1) / 2] + values[values.length / 2]) / 2;
  }

  static double computeWinsorizedMean(double[] values) {
    double median = computeMedian(values);
    double limit =
        MAX_DEVIATION_RATIO
            * computeMedian(Arrays.stream(values).map(it -> Math.abs(it - median)).toArray());
    return Arrays.stream(values).map(it -> Math.clamp(it, median - limit, median + limit)).sum()
        / values.length;
  }

  /**
   * Returns the value nearest to {@code value} that the median of {@code totalCount} values can
   * have, if only {@code knownValues} are known.
   */
  static double clampToMedian(double value, double[] knownValues, int totalCount) {
    if (knownValues.length <= totalCount / 2) {
      return value;
    }
    Arrays.sort(knownValues);
    return Math.clamp(
        value, knownValues[knownValues.length - 1 - totalCount / 2], knownValues[totalCount / 2]);
  }
}
