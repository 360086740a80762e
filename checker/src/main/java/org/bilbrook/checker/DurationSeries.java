package org.bilbrook.checker;

import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.bilbrook.checker.report.Report;
import org.jspecify.annotations.Nullable;

/**
 * The distribution of one duration over the measurement period outside fault windows, and for each
 * second. Percentiles are rounded up: by at most 0.1% overall and 1% for one second.
 */
final class DurationSeries {
  /** The duration of something that never completed; about 73 minutes. */
  static final long INFINITE_NS = 1L << 42;

  private final RunPeriods periods;
  private final Histogram total = createHistogram(3);
  private final @Nullable Histogram[] includedBySecond;
  private final @Nullable Histogram[] faultedBySecond;

  DurationSeries(RunPeriods periods, boolean hasSeconds) {
    this.periods = periods;
    includedBySecond = new Histogram[hasSeconds ? periods.getSecondCount() : 0];
    faultedBySecond = new Histogram[includedBySecond.length];
  }

  static Histogram createHistogram(int significantDigits) {
    return new Histogram(2 * INFINITE_NS, significantDigits);
  }

  static long clampDuration(long durationNs) {
    return Math.clamp(durationNs, 0, INFINITE_NS);
  }

  static Report.Percentiles summarizeDurations(Histogram histogram) {
    return new Report.Percentiles(
        getPercentileUs(histogram, 50),
        getPercentileUs(histogram, 99),
        getPercentileUs(histogram, 99.9),
        getPercentileUs(histogram, 100));
  }

  /**
   * Records a duration, which is infinite if {@code endNs} is NEVER. One that starts in a fault
   * window is left out of the total. One that starts before a window counts with its part outside.
   */
  void recordDuration(long startNs, long endNs) {
    if (!periods.isMeasured(startNs)) {
      return;
    }
    long outsideNs = periods.measureOutsideFaultWindows(startNs, endNs);
    boolean isIncluded = outsideNs != RunPeriods.IN_FAULT_WINDOW;
    long valueNs = clampDuration(isIncluded ? outsideNs : endNs - startNs);
    if (isIncluded) {
      total.recordValue(valueNs);
    }
    if (includedBySecond.length > 0) {
      getOrCreate(isIncluded ? includedBySecond : faultedBySecond, periods.getSecondIndex(startNs))
          .recordValue(valueNs);
    }
  }

  void addSeries(DurationSeries other) {
    total.add(other.total);
    addSeconds(includedBySecond, other.includedBySecond);
    addSeconds(faultedBySecond, other.faultedBySecond);
  }

  Report.Percentiles summarizeDurations() {
    return summarizeDurations(total);
  }

  @Nullable Double getWorstSecondP99Us() {
    Double worstUs = null;
    for (Histogram histogram : includedBySecond) {
      Double p99Us = histogram == null ? null : getPercentileUs(histogram, 99);
      if (p99Us != null && (worstUs == null || p99Us > worstUs)) {
        worstUs = p99Us;
      }
    }
    return worstUs;
  }

  /** Returns each second's percentiles, with the fault windows included. */
  List<Report.Percentiles> summarizeSeconds() {
    List<Report.Percentiles> seconds = new ArrayList<>();
    for (int i = 0; i < includedBySecond.length; i++) {
      Histogram merged = createHistogram(2);
      merged.add(getOrCreate(includedBySecond, i));
      if (faultedBySecond[i] != null) {
        merged.add(faultedBySecond[i]);
      }
      seconds.add(summarizeDurations(merged));
    }
    return seconds;
  }

  private static void addSeconds(@Nullable Histogram[] targets, @Nullable Histogram[] sources) {
    for (int i = 0; i < sources.length; i++) {
      Histogram source = sources[i];
      if (source != null) {
        getOrCreate(targets, i).add(source);
      }
    }
  }

  private static Histogram getOrCreate(@Nullable Histogram[] histograms, int index) {
    Histogram histogram = histograms[index];
    if (histogram == null) {
      histogram = createHistogram(2);
      histograms[index] = histogram;
    }
    return histogram;
  }

  private static @Nullable Double getPercentileUs(Histogram histogram, double percentile) {
    if (histogram.getTotalCount() == 0) {
      return null;
    }
    long valueNs = histogram.getValueAtPercentile(percentile);
    return valueNs >= INFINITE_NS ? Report.INFINITE_US : Math.round(valueNs / 100.0) / 10.0;
  }
}
