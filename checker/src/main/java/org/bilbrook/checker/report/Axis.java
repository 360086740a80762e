package org.bilbrook.checker.report;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;

/** A chart axis whose ends and ticks are round numbers. */
record Axis(double min, double max, boolean isLogarithmic, List<Double> ticks) {
  private static final int MAX_INTERVAL_COUNT = 6;
  private static final int[] ROUND_FACTORS = {1, 2, 5, 10};
  private static final double ROUNDING_TOLERANCE = 1e-9;

  static Axis createLinear(DoubleSummaryStatistics range) {
    double span = range.getMax() > range.getMin() ? range.getMax() - range.getMin() : 1;
    double step = roundUp(span / MAX_INTERVAL_COUNT);
    long firstIndex = (long) Math.floor(range.getMin() / step + ROUNDING_TOLERANCE);
    long lastIndex = (long) Math.ceil(range.getMax() / step - ROUNDING_TOLERANCE);
    List<Double> ticks = new ArrayList<>();
    for (long i = firstIndex; i <= Math.max(lastIndex, firstIndex + 1); i++) {
      ticks.add(i * step);
    }
    return new Axis(ticks.getFirst(), ticks.getLast(), false, ticks);
  }

  /** Requires a positive range. */
  static Axis createLogarithmic(DoubleSummaryStatistics range) {
    List<Double> ticks = new ArrayList<>();
    ticks.add(Math.pow(10, Math.floor(Math.log10(range.getMin()))));
    do {
      ticks.add(10 * ticks.getLast());
    } while (ticks.getLast() < range.getMax());
    return new Axis(ticks.getFirst(), ticks.getLast(), true, ticks);
  }

  static String formatValue(double value) {
    return BigDecimal.valueOf(value).round(new MathContext(4)).stripTrailingZeros().toPlainString();
  }

  /** Maps the axis to [0, 1], and values beyond it to its ends. */
  double toFraction(double value) {
    double clamped = Math.clamp(value, min, max);
    return isLogarithmic
        ? Math.log(clamped / min) / Math.log(max / min)
        : (clamped - min) / (max - min);
  }

  private static double roundUp(double value) {
    double magnitude = Math.pow(10, Math.floor(Math.log10(value)));
    for (int factor : ROUND_FACTORS) {
      if (factor * magnitude >= value) {
        return factor * magnitude;
      }
    }
    return value;
  }
}
