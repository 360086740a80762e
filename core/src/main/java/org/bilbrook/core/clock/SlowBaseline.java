package org.bilbrook.core.clock;

/**
 * Retains the causal proof that a clock was slower than its report at its baseline. Only a narrow
 * bracket gives that proof, and the fit can attribute the same offset to path asymmetry. See
 * journal/bug-slow-baseline-wins-races.md.
 */
final class SlowBaseline {
  private final double harmlessErrorNs;

  /** The most by which the error can exceed {@link #symmetricErrorNs}; infinite without a proof. */
  private double marginNs = Double.POSITIVE_INFINITY;

  private double symmetricErrorNs;
  private boolean isStillSlow;
  private boolean isEstimateRefuted;

  SlowBaseline(double harmlessErrorNs) {
    this.harmlessErrorNs = harmlessErrorNs;
  }

  /** Evaluates the probe that {@code estimator} has just received from a refuted clock. */
  void addProbe(OffsetEstimator estimator, boolean isMarketOffsetKnown) {
    double boundNs = estimator.getReportedBoundNs();
    double maxErrorNs = estimator.getMaxErrorNs();
    double shiftNs = estimator.getSignificantShiftNs();
    symmetricErrorNs = Math.min(estimator.getSymmetricErrorNs(), maxErrorNs);
    if (symmetricErrorNs < estimator.getMinErrorNs()) {
      // The clock has advanced by more than shiftNs, so the proof is stale.
      clearProof();
    } else if (isMarketOffsetKnown
        && Math.max(maxErrorNs, maxErrorNs - shiftNs) < -boundNs
        && symmetricErrorNs < maxErrorNs) {
      // Asymmetry can be as large as the least half round trip.
      double minMarginNs = estimator.shift.isSettled() ? estimator.shift.proven.getMinDelayNs() : 0;
      marginNs = Math.min(marginNs, Math.max(minMarginNs, maxErrorNs - symmetricErrorNs));
    }
    // Noise in symmetricErrorNs must not count as a repair, which is a positive shiftNs.
    double toleranceNs = shiftNs > 0 ? 0 : Math.min(marginNs / 2, harmlessErrorNs);
    double provenErrorNs = symmetricErrorNs + marginNs - toleranceNs;
    isStillSlow = provenErrorNs < -boundNs && symmetricErrorNs < -harmlessErrorNs;
    isEstimateRefuted = isStillSlow && estimator.getErrorNs() > provenErrorNs;
  }

  void clearProof() {
    marginNs = Double.POSITIVE_INFINITY;
    isStillSlow = false;
    isEstimateRefuted = false;
  }

  /** Returns whether the offset has changed too little since the proof to satisfy the report. */
  boolean isStillSlow() {
    return isStillSlow;
  }

  /** Returns {@code estimateNs}, or the error on a symmetric path if the proof excludes it. */
  double selectErrorNs(double estimateNs) {
    return isEstimateRefuted ? Math.min(estimateNs, symmetricErrorNs) : estimateNs;
  }

  /** Returns the standard deviation of {@link #selectErrorNs}, given that of the estimate. */
  double selectDeviationNs(double deviationNs) {
    return isEstimateRefuted ? Math.max(deviationNs, marginNs / 2) : deviationNs;
  }
}
