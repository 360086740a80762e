package org.bilbrook.core.clock;

/**
 * Labels a clock that has left its reported bound or become too noisy, for the firm and the
 * operator. No correction, bound or penalty depends on the label, except under
 * strict_reported_bounds.
 */
final class DegradationDetector {
  /** An estimated error below this many times max_clock_deviation is not flagged. */
  private static final double HARMLESS_DEVIATION_COUNT = 1.5;

  /** Allowance for the estimate's own error before a reading counts as outside the bound. */
  private static final double MIN_SLACK_NS = 10_000;

  /** Readings outside the bound that refute it. One can be a stall between two clock reads. */
  private static final double REFUTATION_COUNT = 3;

  private static final int MIN_JITTER_SAMPLE_COUNT = 64;

  /** Earlier residuals measure the error of the first reading, from which the filter starts. */
  private static final int MIN_DEVIATION_SAMPLE_COUNT = 32;

  private static final double REFUTATION_DECAY_NS = 2e9;
  private static final long RECOVERY_NS = 1_000_000_000;

  /** Threshold of the cumulative-sum test on squared residuals, in units of the squared limit. */
  private static final double DEVIATION_THRESHOLD = 40;

  private static final double MAX_DEVIATION_INCREMENT = 8;
  private static final double RECOVERY_DEVIATION_SHARE = 0.85;

  private final double maxDeviationNs;
  private double refutationScore;
  private double deviationScore;
  private double previousJitterNs;
  private long previousTimeNs;
  private long lastExcessTimeNs;
  private long lastNoisyTimeNs;
  private boolean isRefuted;
  private boolean isNoisy;

  DegradationDetector(double maxDeviationNs) {
    this.maxDeviationNs = maxDeviationNs;
  }

  /** Judges the probe that {@code estimator} has just received. */
  void addProbe(OffsetEstimator estimator, long nowNs, boolean isMarketOffsetKnown) {
    if (previousTimeNs == 0) {
      lastExcessTimeNs = nowNs;
      lastNoisyTimeNs = nowNs;
    }
    refutationScore =
        Math.max(0, refutationScore - Math.max(0, nowNs - previousTimeNs) / REFUTATION_DECAY_NS);
    previousTimeNs = nowNs;
    if (isMarketOffsetKnown && isOutsideBound(estimator)) {
      refutationScore = Math.min(REFUTATION_COUNT, refutationScore + 1);
      if (isRefuted || refutationScore > REFUTATION_COUNT - 0.5) {
        isRefuted = true;
        lastExcessTimeNs = nowNs;
      }
    } else if (isMarketOffsetKnown) {
      isRefuted &= nowNs - lastExcessTimeNs < RECOVERY_NS;
    }
    previousJitterNs = estimator.getReadingJitterNs();
    if (estimator.jitter.getSampleCount() >= MIN_DEVIATION_SAMPLE_COUNT) {
      testDeviation(estimator, nowNs);
    }
  }

  /** Resumes from an earlier session. The recovery time of a flag starts at the next probe. */
  void restoreState(ClockHistory history) {
    isRefuted = history.isRefuted();
    isNoisy = history.isNoisy();
    previousTimeNs = 0;
  }

  boolean isRefuted() {
    return isRefuted;
  }

  boolean isNoisy() {
    return isNoisy;
  }

  private boolean isOutsideBound(OffsetEstimator estimator) {
    double boundNs = estimator.getReportedBoundNs();
    double jitterNs = estimator.getReadingJitterNs();
    if (estimator.isMarketTimeComparable()
        && (estimator.getMinErrorNs() + jitterNs > boundNs
            || estimator.getMaxErrorNs() + jitterNs < -boundNs)) {
      return true;
    }
    // The mean of skewed jitter can be anywhere in the report, so only the range refutes it.
    if (Math.abs(jitterNs - previousJitterNs) > 2 * (boundNs + MIN_SLACK_NS)
        && estimator.jitter.getSampleCount() >= MIN_JITTER_SAMPLE_COUNT
        && estimator.jitter.getRecentDeviationNs() > maxDeviationNs / 2) {
      return true;
    }
    // The estimated error is an inference. It is corrected for whether or not it is flagged, so an
    // error that is harmless by the market's standard is not worth the risk of a false flag.
    double harmlessNs = HARMLESS_DEVIATION_COUNT * maxDeviationNs;
    boolean hasReport = Double.isFinite(boundNs);
    double excessNs =
        Math.abs(estimator.clampToBracket(estimator.getErrorNs(), Double.POSITIVE_INFINITY))
            - Math.max(harmlessNs, hasReport ? boundNs + MIN_SLACK_NS : 0);
    if (excessNs <= 0 || isRefuted) {
      return excessNs > 0;
    }
    // A steady error can be the path's, so only a clock that has also moved is flagged.
    return estimator.jitter.getSampleCount() >= MIN_DEVIATION_SAMPLE_COUNT
        && (estimator.isMarketTimeComparable() || estimator.hasPeers())
        && Math.min(excessNs, Math.abs(estimator.getShiftNs()) - harmlessNs / 2)
            > 2 * estimator.getSlewDeviationNs();
  }

  private void testDeviation(OffsetEstimator estimator, long nowNs) {
    double ratio = Numbers.square(estimator.readings.getResidualNs() / maxDeviationNs);
    deviationScore =
        Numbers.clamp(
            deviationScore + Math.min(ratio, MAX_DEVIATION_INCREMENT) - 1, 0, DEVIATION_THRESHOLD);
    double deviationNs = estimator.jitter.getRecentDeviationNs();
    double outlierDeviationNs = estimator.readings.outliers.getDeviationNs();
    if (Math.max(deviationNs, outlierDeviationNs) > RECOVERY_DEVIATION_SHARE * maxDeviationNs) {
      lastNoisyTimeNs = nowNs;
      isNoisy |= deviationScore == DEVIATION_THRESHOLD && deviationNs > maxDeviationNs;
      isNoisy |= outlierDeviationNs > maxDeviationNs;
    } else {
      isNoisy &= nowNs - lastNoisyTimeNs < RECOVERY_NS;
    }
  }
}
