package org.bilbrook.core.clock;

/** The size and rate of isolated outliers among a clock's readings, which its jitter omits. */
final class OutlierModel {
  /** The causal bracket's own margin covers smaller outliers. */
  private static final double MIN_OUTLIER_NS = 20_000;

  private static final int WINDOW_SIZE = 32;
  private static final int MIN_RECURRING_COUNT = 2;

  /** Fewer outliers can be stalls between two clock reads, and give no deviation. */
  private static final int MIN_DEVIATION_COUNT = 8;

  /** The quantile of a normal variable's magnitude that is about its deviation. */
  private static final double DEVIATION_QUANTILE = 0.7;

  /** Outliers have ended after this many times their mean interval without one. */
  private static final double EXPIRY_INTERVAL_COUNT = 16;

  private static final double MAX_FIRST_INTERVAL_READING_COUNT = 256;

  private final SampleWindow sizesNs = new SampleWindow(WINDOW_SIZE);
  private double readingsPerOutlier;
  private double readingCountSinceOutlier;
  private double maxSizeNs;
  private double deviationNs;

  /**
   * Adds a reading that is no outlier; {@code precedingOutlierNs} is 0 unless it follows one.
   * Outliers within {@code jitterExtentNs} were the start of a wider jitter, and are dropped.
   */
  void addReading(double precedingOutlierNs, double jitterExtentNs) {
    readingCountSinceOutlier++;
    if (precedingOutlierNs >= MIN_OUTLIER_NS) {
      addOutlier(
          precedingOutlierNs,
          maxSizeNs == 0
              ? Math.min(readingCountSinceOutlier, MAX_FIRST_INTERVAL_READING_COUNT)
              : readingCountSinceOutlier);
    } else if (maxSizeNs > 0
        && (maxSizeNs < jitterExtentNs
            || readingCountSinceOutlier > EXPIRY_INTERVAL_COUNT * readingsPerOutlier)) {
      sizesNs.clear();
      readingsPerOutlier = 0;
      maxSizeNs = 0;
      deviationNs = 0;
    }
  }

  void restoreState(ClockHistory history) {
    int count = history.isNoisy() ? MIN_DEVIATION_COUNT : MIN_RECURRING_COUNT;
    for (int index = 0; index < count && history.outlierNs() > 0; index++) {
      addOutlier(history.outlierNs(), history.readingsPerOutlier());
    }
  }

  /** Returns the size of the largest recent outlier, or 0. */
  double getMaxSizeNs() {
    return maxSizeNs;
  }

  /** Frequent outliers inflate the jitter's scale, so a known size needs a lower score. */
  boolean isRecurrence(double sizeNs, double jitterExtentNs) {
    return maxSizeNs > 0 && sizeNs > Math.max(maxSizeNs / 2, jitterExtentNs);
  }

  boolean hasRecurringOutliers() {
    return sizesNs.getSize() >= MIN_RECURRING_COUNT;
  }

  double getReadingsPerOutlier() {
    return readingsPerOutlier;
  }

  /** Returns the standard deviation that the outliers alone give the readings. */
  double getDeviationNs() {
    return deviationNs;
  }

  private void addOutlier(double sizeNs, double readingCount) {
    sizesNs.addValue(sizeNs);
    readingCountSinceOutlier = 0;
    readingsPerOutlier += (readingCount - readingsPerOutlier) / sizesNs.getSize();
    maxSizeNs = sizesNs.getMax();
    deviationNs =
        sizesNs.getSize() < MIN_DEVIATION_COUNT
            ? 0
            : sizesNs.getQuantile(DEVIATION_QUANTILE) / Math.sqrt(readingsPerOutlier);
  }
}
