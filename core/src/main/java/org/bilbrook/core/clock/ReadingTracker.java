package org.bilbrook.core.clock;

/**
 * Tracks the stamping clock's offset from the same host's monotonic clock. That difference has no
 * network noise in it, so it isolates reading jitter and reveals a step in the first probe after
 * it.
 *
 * <p>A Kalman filter over offset and rate follows wander. A cumulative-sum test on its innovations
 * detects the start and the end of a ramp, and reopens the filter.
 */
final class ReadingTracker {
  /** Offset diffusion in ns² per ns: 2 µs of wander in a second. */
  private static final double OFFSET_DIFFUSION = 4e-3;

  /** Rate diffusion per ns: 0.3 ppm in a second. */
  private static final double RATE_DIFFUSION = 1e-22;

  private static final double INITIAL_RATE_VARIANCE = Numbers.square(100e-6);
  private static final double MAX_RATE_VARIANCE = Numbers.square(1e-3);
  private static final double OUTLIER_SCORE = 7;
  private static final double MIN_STEP_NS = 20_000;
  private static final double OUTLIER_DECAY = 0.98;
  private static final double CHANGE_ALLOWANCE = 0.6;
  private static final double CHANGE_THRESHOLD = 14;

  final OutlierModel outliers = new OutlierModel();

  private final JitterModel jitter;
  private boolean hasReading;
  private double timeNs;
  private double offsetNs;
  private double rate;
  private double offsetVariance;
  private double covariance;
  private double rateVariance;
  private double residualNs;
  private double previousDifferenceNs;
  private boolean wasOutlier;
  private double outlierNs;
  private double riseScore;
  private double fallScore;
  private double riseStartNs;
  private double fallStartNs;

  ReadingTracker(JitterModel jitter) {
    this.jitter = jitter;
  }

  /** Makes the next reading the offset, as after a signalled step. The jitter model is kept. */
  void reset() {
    hasReading = false;
    outlierNs = 0;
  }

  /**
   * Adds a reading.
   *
   * @param monotonicNs the host's monotonic time
   * @param differenceNs the reading minus that time
   * @param isStepExpected whether an outlier is a step without a second reading that confirms it
   */
  void addReading(double monotonicNs, double differenceNs, boolean isStepExpected) {
    double elapsedNs = Math.max(0, monotonicNs - timeNs);
    timeNs = monotonicNs;
    double changeNs = differenceNs - previousDifferenceNs - rate * elapsedNs;
    previousDifferenceNs = differenceNs;
    if (!hasReading) {
      hasReading = true;
      rate = 0;
      rateVariance = INITIAL_RATE_VARIANCE;
      restartAt(differenceNs);
      return;
    }
    predictState(elapsedNs);
    double jitterExtentNs = JitterModel.EXTENT_SCORE * jitter.getDeviationNs();
    double previousSizeNs = Math.abs(residualNs);
    double previousOutlierNs =
        wasOutlier || outliers.isRecurrence(previousSizeNs, jitterExtentNs) ? previousSizeNs : 0;
    residualNs = differenceNs - offsetNs;
    double residualVariance = offsetVariance + Numbers.square(jitter.getDeviationNs());
    double score = residualNs / Math.sqrt(residualVariance);
    boolean isOutlier = Math.abs(score) > OUTLIER_SCORE;
    outlierNs = Math.max(OUTLIER_DECAY * outlierNs, isOutlier ? Math.abs(residualNs) : 0);
    // Two outliers that agree are a step, or a ramp too steep for the filter.
    boolean isConfirmed = wasOutlier && Math.abs(changeNs) < Math.abs(residualNs) / 2;
    if (isOutlier && (isStepExpected || isConfirmed)) {
      rateVariance = Math.max(rateVariance, INITIAL_RATE_VARIANCE);
      restartAt(differenceNs);
      return;
    }
    wasOutlier = isOutlier;
    jitter.addDifference(changeNs, elapsedNs);
    if (!isOutlier) {
      outliers.addReading(previousOutlierNs, jitterExtentNs);
      jitter.addResidual(residualNs, score);
      correctState(residualVariance);
      detectChange(Numbers.clampMagnitude(score, 3), residualVariance);
    }
  }

  /** Returns the offset without jitter. An outlier counts as a step, unless outliers recur. */
  double getOffsetNs() {
    boolean isStep =
        wasOutlier && outliers.getMaxSizeNs() == 0 && Math.abs(residualNs) > MIN_STEP_NS;
    return isStep ? previousDifferenceNs : offsetNs;
  }

  /** Returns the variance of the offset's error. */
  double getOffsetVariance() {
    return offsetVariance;
  }

  /** Returns the latest reading's deviation from the prediction. */
  double getResidualNs() {
    return residualNs;
  }

  /** Returns the size of recent outliers, which show a noisier clock before its model does. */
  double getOutlierNs() {
    return outlierNs;
  }

  private void restartAt(double differenceNs) {
    offsetNs = differenceNs;
    offsetVariance =
        Numbers.square(jitter.getDeviationNs()) * (jitter.getSampleCount() == 0 ? 100 : 1);
    covariance = 0;
    residualNs = 0;
    wasOutlier = false;
    riseScore = 0;
    fallScore = 0;
  }

  private void predictState(double elapsedNs) {
    offsetNs += rate * elapsedNs;
    offsetVariance += elapsedNs * (2 * covariance + elapsedNs * rateVariance + OFFSET_DIFFUSION);
    covariance += elapsedNs * rateVariance;
    rateVariance += elapsedNs * RATE_DIFFUSION;
  }

  private void correctState(double residualVariance) {
    double offsetGain = offsetVariance / residualVariance;
    double rateGain = covariance / residualVariance;
    offsetNs += offsetGain * residualNs;
    rate = Numbers.clampMagnitude(rate + rateGain * residualNs, 0.1);
    rateVariance = Math.max(0, rateVariance - rateGain * covariance);
    covariance *= 1 - offsetGain;
    offsetVariance *= 1 - offsetGain;
  }

  private void detectChange(double score, double residualVariance) {
    riseStartNs = riseScore == 0 ? timeNs : riseStartNs;
    fallStartNs = fallScore == 0 ? timeNs : fallStartNs;
    riseScore = Math.max(0, riseScore + score - CHANGE_ALLOWANCE);
    fallScore = Math.max(0, fallScore - score - CHANGE_ALLOWANCE);
    if (riseScore > CHANGE_THRESHOLD || fallScore > CHANGE_THRESHOLD) {
      double durationNs =
          Math.max(1e6, timeNs - (riseScore > fallScore ? riseStartNs : fallStartNs));
      offsetVariance += residualVariance;
      rateVariance =
          Math.min(
              MAX_RATE_VARIANCE, rateVariance + 4 * residualVariance / Numbers.square(durationNs));
      riseScore = 0;
      fallScore = 0;
    }
  }
}
