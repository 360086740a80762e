package org.bilbrook.core.clock;

/**
 * Splits one path's apparent offset into clock error and path asymmetry.
 *
 * <p>The split is the posterior median given the prior and the reported bound, evaluated at a
 * baseline: the long-run mean of the apparent offset. The baseline ignores a shift that neither the
 * round trip nor noise explains, so such a shift is attributed entirely to the clock, whatever is
 * reported. Apparent offsets here are net of the prior's centre.
 */
final class AsymmetryEstimator {
  /** Movement of a healthy clock around its baseline. */
  private static final double WANDER_NS = 20_000;

  /** During these first blocks the baseline follows the offset. */
  private static final int SETTLING_BLOCK_COUNT = 20;

  /** Below this, less noise no longer gives a block more weight in the baseline. */
  private static final double MIN_NOISE_NS = 2_000;

  private static final int PATH_CHANGE_BLOCK_COUNT = 10;
  private static final double MIN_PATH_CHANGE_NS = 8_000;
  private static final int BISECTION_COUNT = 14;

  /** How likely a refuted report was already false at the baseline, and by how much. */
  private static final double FALSE_REPORT_PROBABILITY = 0.03;

  private static final double FALSE_REPORT_RANGE_NS = 200_000;

  private int blockCount;
  private int changedBlockCount;
  private double weightSum;
  private double baselineOffsetNs;
  private double baselineHalfRoundTripNs;
  private double baselineNoiseNs;
  private double baselineBoundNs;
  private double baselineExtentNs;
  private boolean isInherited;

  // The posterior, and the baseline for which it was computed.
  private double splitOffsetNs;
  private double splitHalfRoundTripNs;
  private double splitNoiseNs;
  private double limitNs;
  private double falseReportWeight;
  private double asymmetryNs;
  private double deviationNs;

  /** Discards the baseline. */
  void reset() {
    blockCount = 0;
    isInherited = false;
  }

  /**
   * Keeps an earlier session's split, so that reconnecting does not turn an error into asymmetry.
   */
  void inheritPath(PathEvidence path) {
    isInherited = true;
    asymmetryNs = (double) path.asymmetryNs();
    splitOffsetNs = asymmetryNs;
    splitHalfRoundTripNs = (double) path.halfRoundTripNs();
    splitNoiseNs = 0;
  }

  /**
   * Updates the baseline. Call it once per block.
   *
   * @param noiseNs standard deviation of the error of {@code offsetNs}
   * @param boundNs the reported bound, or infinity
   * @param extentNs the part of the bound that jitter certainly takes up
   * @return whether the baseline was largely replaced, which outdates the split
   */
  boolean addBlock(
      double offsetNs, double halfRoundTripNs, double noiseNs, double boundNs, double extentNs) {
    if (isInherited) {
      // The inherited split has served its purpose once the clock is back within its bound.
      isInherited =
          Math.abs(offsetNs - asymmetryNs) + 3 * noiseNs
                  > boundNs + getPathChangeNs(halfRoundTripNs)
              || noiseNs > WANDER_NS;
      return false;
    }
    if (blockCount < SETTLING_BLOCK_COUNT) {
      blockCount++;
      weightSum = 0;
      baselineBoundNs = boundNs;
      baselineExtentNs = extentNs;
    } else {
      double shiftNs = Math.abs(offsetNs - baselineOffsetNs);
      double pathChangeNs = Math.abs(halfRoundTripNs - baselineHalfRoundTripNs);
      baselineBoundNs = Math.min(baselineBoundNs, boundNs + Math.max(0, shiftNs - WANDER_NS));
      baselineExtentNs = Math.min(baselineExtentNs, extentNs);
      if (shiftNs > WANDER_NS + pathChangeNs + 4 * baselineNoiseNs) {
        return false;
      }
      boolean isPathChanged = pathChangeNs > MIN_PATH_CHANGE_NS + 3 * noiseNs;
      changedBlockCount = isPathChanged ? changedBlockCount + 1 : 0;
      if (changedBlockCount >= PATH_CHANGE_BLOCK_COUNT) {
        changedBlockCount = 0;
        weightSum = 0;
      } else if (isPathChanged && noiseNs > baselineNoiseNs / 2) {
        return false;
      }
    }
    // Steeper than inverse variance, because the errors of successive blocks are not independent.
    double weight = Numbers.square(1 / Numbers.square(Math.max(MIN_NOISE_NS, noiseNs)));
    weightSum += weight;
    double gain = weight / weightSum;
    baselineOffsetNs += gain * (offsetNs - baselineOffsetNs);
    baselineHalfRoundTripNs += gain * (halfRoundTripNs - baselineHalfRoundTripNs);
    baselineNoiseNs += gain * (noiseNs - baselineNoiseNs);
    return gain > 0.2;
  }

  /**
   * Recomputes the split. It takes a few microseconds.
   *
   * @param toleranceNs how far the asymmetry can exceed the half round trip, through errors of the
   *     market time and of the prior's centre
   * @param isReportRefuted whether the clock has since left its bound, so that it may have been
   *     outside it at the baseline too
   */
  void updatePosterior(AsymmetryPrior prior, double toleranceNs, boolean isReportRefuted) {
    if (isInherited || blockCount == 0) {
      return;
    }
    splitOffsetNs = baselineOffsetNs;
    splitHalfRoundTripNs = baselineHalfRoundTripNs;
    splitNoiseNs = baselineNoiseNs;
    // Mirrored into the lower tail, which does not lose precision to cancellation.
    double offsetNs = -Math.abs(splitOffsetNs);
    limitNs = getOffsetLimitNs(baselineBoundNs, baselineExtentNs);
    double maxAsymmetryNs = splitHalfRoundTripNs + toleranceNs + 3 * splitNoiseNs;
    double lowNs = Math.max(-maxAsymmetryNs, offsetNs - limitNs);
    double highNs = Math.min(maxAsymmetryNs, offsetNs + limitNs);
    falseReportWeight =
        isReportRefuted && !Double.isInfinite(limitNs)
            ? FALSE_REPORT_PROBABILITY * limitNs / FALSE_REPORT_RANGE_NS
            : 0;
    if (lowNs > highNs) {
      // The baseline itself refutes the report, so only the prior is left.
      limitNs = Double.POSITIVE_INFINITY;
    }
    if (lowNs > highNs || falseReportWeight > 0) {
      lowNs = -maxAsymmetryNs;
      highNs = maxAsymmetryNs;
    }
    double medianNs = findQuantileNs(prior, lowNs, highNs, 0.5);
    asymmetryNs = splitOffsetNs > 0 ? -medianNs : medianNs;
    deviationNs =
        (findQuantileNs(prior, lowNs, highNs, 0.9) - findQuantileNs(prior, lowNs, highNs, 0.1))
            / 2.56;
  }

  /** Returns the largest error without jitter that a reported bound admits. */
  static double getOffsetLimitNs(double boundNs, double extentNs) {
    return Math.max(boundNs / 4, boundNs - extentNs);
  }

  /** Returns the apparent offset that was split. */
  double getBaselineNs() {
    return splitOffsetNs;
  }

  /** Returns the standard deviation of the baseline's own error. */
  double getBaselineNoiseNs() {
    return splitNoiseNs;
  }

  /** Returns the part of the baseline that is due to the path. */
  double getAsymmetryNs() {
    return asymmetryNs;
  }

  /** Returns the posterior's standard deviation, which includes the baseline's noise. */
  double getDeviationNs() {
    return deviationNs;
  }

  /** Returns whether there is a baseline from which a shift can be judged. */
  boolean isSettled() {
    return isInherited || blockCount >= SETTLING_BLOCK_COUNT;
  }

  /** Returns how much of a shift a change in the round trip since the baseline can explain. */
  double getPathChangeNs(double halfRoundTripNs) {
    return Math.abs(halfRoundTripNs - splitHalfRoundTripNs);
  }

  private double findQuantileNs(
      AsymmetryPrior prior, double minNs, double maxNs, double probability) {
    double target =
        (1 - probability) * computeCumulative(prior, minNs)
            + probability * computeCumulative(prior, maxNs);
    double lowNs = minNs;
    double highNs = maxNs;
    for (int step = 0; step < BISECTION_COUNT; step++) {
      double middleNs = (lowNs + highNs) / 2;
      if (computeCumulative(prior, middleNs) < target) {
        lowNs = middleNs;
      } else {
        highNs = middleNs;
      }
    }
    return (lowNs + highNs) / 2;
  }

  private double computeCumulative(AsymmetryPrior prior, double valueNs) {
    double mass =
        prior.computeMass(
            valueNs, -Math.abs(splitOffsetNs), limitNs, splitHalfRoundTripNs, splitNoiseNs);
    if (falseReportWeight > 0) {
      mass +=
          falseReportWeight
              * prior.computeMass(
                  valueNs, 0, Double.POSITIVE_INFINITY, splitHalfRoundTripNs, splitNoiseNs);
    }
    return mass;
  }
}
