package org.bilbrook.core.clock;

import java.util.Arrays;

/** The scale and shape of a clock's reading-to-reading noise. */
final class JitterModel {
  /** Normal jitter practically never exceeds this many standard deviations. */
  static final double EXTENT_SCORE = 4.2;

  private static final double MIN_VARIANCE = 50 * 50;
  private static final double INITIAL_VARIANCE = 5_000 * 5_000;
  private static final int MAX_STABLE_SAMPLE_COUNT = 8192;

  /** The histogram spans this many standard deviations on each side. */
  private static final double RANGE = 6;

  /** The running median moves by this many standard deviations for each reading. */
  private static final double MEDIAN_STEP = 1.0 / 256;

  /** The share of an extreme score that is kept for each reading; extremes recur only rarely. */
  private static final double EXTREME_RETENTION = 1 - 1.0 / 16_384;

  /** With fewer readings, the scale is too uncertain to measure an extreme by. */
  private static final int MIN_EXTREME_SAMPLE_COUNT = 64;

  /** A difference is quiet below this share of the variance at the start of its run. */
  private static final double QUIET_VARIANCE_SHARE = 1.0 / 16;

  /** A run of quiet differences that has this many, and lasts this long, replaces the scale. */
  private static final int MIN_QUIET_COUNT = 48;

  private static final double MIN_QUIET_DURATION_NS = 500e6;

  private static final int BIN_COUNT = 192;
  private static final double BIN_WIDTH = 2 * RANGE / BIN_COUNT;
  private static final int MAX_HISTOGRAM_WEIGHT = 16_384;

  /** Jitter that has grown by this factor has another source, and so another shape. */
  private static final double MAX_SHAPE_GROWTH_FACTOR = 4;

  private static final int PRIOR_WEIGHT = 16;
  private static final int RESTORED_WEIGHT = 256;
  private static final int INTERVAL_COUNT = ClockSummary.KNOT_COUNT - 1;

  private final float[] binWeights = new float[BIN_COUNT];
  private double histogramWeight;
  private double recentVariance = INITIAL_VARIANCE;
  private double stableVariance = INITIAL_VARIANCE;
  private double deviationNs = Math.sqrt(INITIAL_VARIANCE);

  /** The lowest deviation since the histogram was reset. */
  private double histogramDeviationNs;

  private long sampleCount;
  private double stableSampleCount;
  private double peakNs;
  private int quietCount;
  private double quietDurationNs;
  private double quietVarianceSum;
  private double quietLimit;

  // In standard deviations, so that they follow a change of scale at once.
  private double medianScore;
  private double maxScore;
  private double minScore;

  JitterModel() {
    resetHistogram();
  }

  private void resetHistogram() {
    Arrays.fill(binWeights, 0);
    histogramWeight = 0;
    histogramDeviationNs = deviationNs;
    for (int bin = 0; bin < BIN_COUNT; bin++) {
      double density =
          Math.exp(-Numbers.square((bin + 0.5) * BIN_WIDTH - RANGE) / 2) / Math.sqrt(2 * Math.PI);
      addWeight(bin, PRIOR_WEIGHT * BIN_WIDTH * density);
    }
  }

  /**
   * Updates the scale from the difference of two consecutive readings, which an offset that moves
   * or is tracked badly does not inflate.
   */
  void addDifference(double differenceNs, double elapsedNs) {
    sampleCount++;
    double gain = Math.max(1.0 / sampleCount, Numbers.clamp(elapsedNs / 1e9, 1.0 / 256, 1.0 / 48));
    // The cap limits what one step adds, while a noisier clock still raises the scale
    // geometrically.
    double cap = sampleCount <= 8 ? Math.max(36 * recentVariance, 1e10) : 36 * recentVariance;
    double variance = Numbers.clamp(differenceNs * differenceNs / 2, MIN_VARIANCE, cap);
    recentVariance += gain * (variance - recentVariance);
    detectDecrease(variance, elapsedNs);

    stableSampleCount = Math.min(stableSampleCount + 1, MAX_STABLE_SAMPLE_COUNT);
    stableVariance += (variance - stableVariance) / stableSampleCount;
    double maxRatio = 1 + 7 * Math.sqrt(gain);
    if (recentVariance > maxRatio * stableVariance || stableVariance > maxRatio * recentVariance) {
      stableVariance = recentVariance;
      stableSampleCount = 1 / gain;
    }
    deviationNs = Math.sqrt(stableVariance);
    peakNs -= peakNs * gain / 4;
    histogramDeviationNs = Math.min(histogramDeviationNs, deviationNs);
    if (deviationNs > MAX_SHAPE_GROWTH_FACTOR * histogramDeviationNs) {
      resetHistogram();
    }
  }

  /** Updates the shape from a prediction error and its ratio to the expected standard deviation. */
  void addResidual(double residualNs, double standardScore) {
    peakNs = Math.max(peakNs, Math.min(Math.abs(residualNs), RANGE * deviationNs));
    if (sampleCount >= MIN_EXTREME_SAMPLE_COUNT) {
      double score = Numbers.clampMagnitude(standardScore, RANGE);
      medianScore += Math.copySign(MEDIAN_STEP, score - medianScore);
      maxScore = Math.max(EXTREME_RETENTION * maxScore, score);
      minScore = Math.min(EXTREME_RETENTION * minScore, score);
    }
    addWeight(toBin(standardScore), 1);
    if (histogramWeight > MAX_HISTOGRAM_WEIGHT) {
      histogramWeight /= 2;
      for (int bin = 0; bin < BIN_COUNT; bin++) {
        binWeights[bin] /= 2;
      }
    }
  }

  /** Replaces the model with the distribution that {@code knotsNs} describes. */
  void restoreState(int[] knotsNs) {
    double variance = 0;
    for (int index = 0; index < INTERVAL_COUNT; index++) {
      double lowNs = knotsNs[index];
      double highNs = knotsNs[index + 1];
      variance += (lowNs * lowNs + lowNs * highNs + highNs * highNs) / 3 / INTERVAL_COUNT;
    }
    recentVariance = Math.max(MIN_VARIANCE, variance);
    stableVariance = recentVariance;
    deviationNs = Math.sqrt(stableVariance);
    histogramDeviationNs = deviationNs;
    sampleCount = RESTORED_WEIGHT;
    stableSampleCount = RESTORED_WEIGHT;
    Arrays.fill(binWeights, 0);
    histogramWeight = 0;
    for (int sample = 0; sample < RESTORED_WEIGHT; sample++) {
      double position = (sample + 0.5) * INTERVAL_COUNT / RESTORED_WEIGHT;
      int index = (int) position;
      double valueNs =
          knotsNs[index] + (position - index) * ((double) knotsNs[index + 1] - knotsNs[index]);
      addWeight(toBin(valueNs / deviationNs), 1);
    }
  }

  long getSampleCount() {
    return sampleCount;
  }

  double getDeviationNs() {
    return deviationNs;
  }

  /** Returns the standard deviation over the last quarter to one second. */
  double getRecentDeviationNs() {
    return Math.sqrt(recentVariance);
  }

  /** Returns a magnitude that the noise practically never exceeds. */
  double getExtentNs() {
    return Math.max(EXTENT_SCORE * deviationNs, peakNs);
  }

  /** Returns how far after the median the latest readings fall. */
  double getLateTailNs() {
    return (maxScore - medianScore) * deviationNs;
  }

  /** Returns how far before the median the earliest readings fall. */
  double getEarlyTailNs() {
    return (medianScore - minScore) * deviationNs;
  }

  /**
   * Returns the knots of the piecewise-uniform approximation. Each outer knot gives its interval
   * the mean of that tail, since the extreme values would overstate the tail's spread.
   */
  int[] createKnots() {
    double[] scores = new double[ClockSummary.KNOT_COUNT];
    double lowTailMean = 0;
    double highTailMean = 0;
    double mean = 0;
    double variance = 0;
    double cumulative = 0;
    int knotIndex = 1;
    for (int bin = 0; bin < BIN_COUNT; bin++) {
      double share = binWeights[bin] * INTERVAL_COUNT / histogramWeight;
      double lowScore = bin * BIN_WIDTH - RANGE;
      double next = cumulative + share;
      mean += share / INTERVAL_COUNT * (lowScore + BIN_WIDTH / 2);
      variance += share / INTERVAL_COUNT * Numbers.square(lowScore + BIN_WIDTH / 2);
      lowTailMean += Math.max(0, Math.min(next, 1) - cumulative) * (lowScore + BIN_WIDTH / 2);
      highTailMean +=
          Math.max(0, next - Math.max(cumulative, INTERVAL_COUNT - 1)) * (lowScore + BIN_WIDTH / 2);
      for (; knotIndex < INTERVAL_COUNT && knotIndex < next; knotIndex++) {
        scores[knotIndex] = lowScore + BIN_WIDTH * (knotIndex - cumulative) / share;
      }
      cumulative = next;
    }
    scores[0] = Math.min(scores[1], 2 * lowTailMean - scores[1]);
    scores[INTERVAL_COUNT] = 2 * highTailMean - scores[INTERVAL_COUNT - 1];

    // Scores are too large while the scale lags behind a growing jitter, so they give only the
    // shape. Their mean is the lag of the tracked offset, and no property of the jitter.
    double scaleNs = Math.min(deviationNs / Math.sqrt(variance), 1e7);
    int[] knotsNs = new int[ClockSummary.KNOT_COUNT];
    for (int index = 0; index < knotsNs.length; index++) {
      int knotNs = (int) Math.round((scores[index] - mean) * scaleNs);
      knotsNs[index] = index == 0 ? knotNs : Math.max(knotNs, knotsNs[index - 1] + 1);
    }
    return knotsNs;
  }

  /** The moving average alone needs five time constants to forget a tenfold deviation. */
  private void detectDecrease(double variance, double elapsedNs) {
    quietCount++;
    quietDurationNs += elapsedNs;
    quietVarianceSum += variance;
    if (quietCount == 1) {
      quietLimit = QUIET_VARIANCE_SHARE * recentVariance;
    }
    if (variance < quietLimit) {
      if (quietCount < MIN_QUIET_COUNT || quietDurationNs < MIN_QUIET_DURATION_NS) {
        return;
      }
      recentVariance = quietVarianceSum / quietCount;
    }
    quietCount = 0;
    quietDurationNs = 0;
    quietVarianceSum = 0;
  }

  private static int toBin(double standardScore) {
    return (int) Numbers.clamp((standardScore + RANGE) / BIN_WIDTH, 0, BIN_COUNT - 1);
  }

  private void addWeight(int bin, double weight) {
    binWeights[bin] += (float) weight;
    histogramWeight += weight;
  }
}
