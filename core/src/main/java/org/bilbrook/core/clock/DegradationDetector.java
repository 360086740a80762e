package org.bilbrook.core.clock;

/**
 * Decides whether a clock has left its reported bound or become too noisy, and when it recovers.
 */
final class DegradationDetector {
  /** An estimated error below this many times max_clock_deviation is not flagged. */
  static final double HARMLESS_DEVIATION_COUNT = 1.5;

  /** Allowance for the estimate's own error before a reading counts as outside the bound. */
  private static final double MIN_SLACK_NS = 10_000;

  /** Readings outside the bound that refute it. One can be a stall between two clock reads. */
  private static final double REFUTATION_COUNT = 3;

  private static final int MIN_JITTER_SAMPLE_COUNT = 64;

  /** Earlier residuals measure the error of the first reading, from which the filter starts. */
  private static final int MIN_DEVIATION_SAMPLE_COUNT = 32;

  private static final double REFUTATION_DECAY_NS = 2e9;
  private static final long RECOVERY_NS = 1_000_000_000;

  /** How long after a refutation declared bounds still allow for a false report. */
  private static final long WIDE_BOUND_DURATION_NS = 60_000_000_000L;

  /** Threshold of the cumulative-sum test on squared residuals, in units of the squared limit. */
  private static final double DEVIATION_THRESHOLD = 40;

  private static final double MAX_DEVIATION_INCREMENT = 8;
  private static final double RECOVERY_DEVIATION_SHARE = 0.85;

  final SlowBaseline slowBaseline;

  private final double maxDeviationNs;
  private double refutationScore;
  private double deviationScore;
  private double previousJitterNs;
  private long previousTimeNs;
  private long lastExcessTimeNs;
  private long lastNoisyTimeNs;
  private boolean isRefuted;
  private boolean hasRecentRefutation;
  private boolean isNoisy;

  DegradationDetector(double maxDeviationNs) {
    this.maxDeviationNs = maxDeviationNs;
    slowBaseline = new SlowBaseline(HARMLESS_DEVIATION_COUNT * maxDeviationNs);
  }

  /** Judges the probe that {@code estimator} has just received. */
  void addProbe(OffsetEstimator estimator, long nowNs, boolean isMarketOffsetKnown) {
    if (previousTimeNs == 0) {
      lastExcessTimeNs = isRefuted ? nowNs : lastExcessTimeNs;
      lastNoisyTimeNs = nowNs;
    }
    refutationScore =
        Math.max(0, refutationScore - Math.max(0, nowNs - previousTimeNs) / REFUTATION_DECAY_NS);
    previousTimeNs = nowNs;
    if (isRefuted) {
      slowBaseline.addProbe(estimator, isMarketOffsetKnown);
    }
    if (isMarketOffsetKnown && isOutsideBound(estimator)) {
      refutationScore = Math.min(REFUTATION_COUNT, refutationScore + 1);
      if (isRefuted || refutationScore > REFUTATION_COUNT - 0.5) {
        // A clock that has kept market time while its peers moved gets only the wider bound.
        isRefuted |= !estimator.shift.havePeersMoved();
        hasRecentRefutation = true;
        lastExcessTimeNs = nowNs;
      }
    } else if (isMarketOffsetKnown) {
      isRefuted &= nowNs - lastExcessTimeNs < RECOVERY_NS;
      hasRecentRefutation &= nowNs - lastExcessTimeNs < WIDE_BOUND_DURATION_NS;
    }
    if (!isRefuted) {
      slowBaseline.clearProof();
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
    lastExcessTimeNs = history.refutationTimeNs();
    hasRecentRefutation = isRefuted || lastExcessTimeNs != 0;
    previousTimeNs = 0;
  }

  /** Returns {@link ClockHistory#refutationTimeNs()}. */
  long getRefutationTimeNs() {
    return hasRecentRefutation ? lastExcessTimeNs : 0;
  }

  boolean isRefuted() {
    return isRefuted;
  }

  boolean isNoisy() {
    return isNoisy;
  }

  /** Returns whether declared bounds must hold even if the reported bound is false. */
  boolean isReportUntrusted() {
    return hasRecentRefutation || isNoisy;
  }

  private boolean isOutsideBound(OffsetEstimator estimator) {
    if (isRefuted && (estimator.hasUncorrectedError() || slowBaseline.isStillSlow())) {
      return true;
    }
    double boundNs = estimator.getReportedBoundNs();
    double jitterNs = estimator.getReadingJitterNs();
    boolean isMarketTimeUsed = isRefuted || estimator.isMarketTimeComparable();
    if (isMarketTimeUsed
        && (estimator.getMinErrorNs() + jitterNs > boundNs
            || estimator.getMaxErrorNs() + jitterNs < -boundNs)) {
      return true;
    }
    if (estimator.jitter.getSampleCount() >= MIN_JITTER_SAMPLE_COUNT
        && Math.abs(jitterNs) > boundNs
        && estimator.jitter.getRecentDeviationNs() > Math.max(boundNs, maxDeviationNs / 2)) {
      return true;
    }
    // The estimated error is an inference. It is corrected for whether or not it is flagged, so an
    // error that is harmless by the market's standard is not worth the risk of a false flag.
    double harmlessNs = HARMLESS_DEVIATION_COUNT * maxDeviationNs;
    double errorNs = estimator.getErrorNs();
    boolean isShifted =
        estimator.shift.getDeferredStepNs() != 0
            || (estimator.shift.isShiftConfirmed() && (isMarketTimeUsed || estimator.hasPeers()));
    if (Double.isInfinite(boundNs)) {
      // A clock that reports no bound is held to its own baseline.
      isShifted &= Math.abs(estimator.shift.getClockShiftNs()) > harmlessNs;
      return (isRefuted || isShifted) && Math.abs(errorNs) > harmlessNs;
    }
    if (isNoisy || estimator.jitter.getRecentDeviationNs() > maxDeviationNs) {
      // The mean of skewed jitter can be anywhere in the report, so only the range refutes it.
      return Math.abs(jitterNs - previousJitterNs) > 2 * (boundNs + MIN_SLACK_NS)
          || ((isRefuted || isShifted)
              && Math.abs(errorNs)
                  > Math.max(boundNs + 2 * estimator.getDeviationNs(), harmlessNs));
    }
    if (isRefuted || isShifted) {
      return Math.abs(errorNs + jitterNs) > Math.max(boundNs + MIN_SLACK_NS, harmlessNs);
    }
    double readingErrorNs = Math.abs(Numbers.clampMagnitude(errorNs, boundNs / 2) + jitterNs);
    return estimator.shift.isSettled()
        && readingErrorNs > harmlessNs
        && readingErrorNs > boundNs + MIN_SLACK_NS + 2 * estimator.getDeviationNs();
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
