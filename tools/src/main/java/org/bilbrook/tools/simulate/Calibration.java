package org.bilbrook.tools.simulate;

import java.util.Locale;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Published probabilities against true order, in bins of the likelier order's probability. */
public final class Calibration {
  private static final int BIN_COUNT = 5;
  private static final int MIN_BIN_PAIR_COUNT = 1000;

  private final long[] pairCounts = new long[BIN_COUNT];

  /** Per bin, the sum of published probability minus outcome. */
  private final double[] errorSums = new double[BIN_COUNT];

  /** Adds a pair whose first order was published as the earlier one with {@code probability}. */
  void addPair(double probability, boolean isFirstEarlier) {
    double confidence = Math.max(probability, 1 - probability);
    int bin = Math.min(BIN_COUNT - 1, (int) ((2 * confidence - 1) * BIN_COUNT));
    pairCounts[bin]++;
    errorSums[bin] += confidence - (isFirstEarlier == (probability >= 0.5) ? 1 : 0);
  }

  void addPairs(Calibration other) {
    for (int bin = 0; bin < BIN_COUNT; bin++) {
      pairCounts[bin] += other.pairCounts[bin];
      errorSums[bin] += other.errorSums[bin];
    }
  }

  /** Returns the largest distance between probability and frequency, or NaN without a full bin. */
  public double computeError() {
    return streamErrors().map(Math::abs).max().orElse(Double.NaN);
  }

  /** Like {@link #computeError}, but counts only probabilities above their frequency. */
  public double computeOverconfidence() {
    return streamErrors().map(error -> Math.max(0, error)).max().orElse(Double.NaN);
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT, "%.3f, overconfidence %.3f", computeError(), computeOverconfidence());
  }

  private DoubleStream streamErrors() {
    return IntStream.range(0, BIN_COUNT)
        .filter(bin -> pairCounts[bin] >= MIN_BIN_PAIR_COUNT)
        .mapToDouble(bin -> errorSums[bin] / pairCounts[bin]);
  }
}
