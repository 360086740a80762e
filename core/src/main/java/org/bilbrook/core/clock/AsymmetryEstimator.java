package org.bilbrook.core.clock;

/**
 * Splits one path's apparent offset into clock error and path asymmetry.
 *
 * <p>The split is the posterior median given the prior and the reported bound, evaluated at a
 * baseline: the long-run mean of the apparent offset. The baseline ignores a shift that the round
 * trip does not explain, so such a shift is attributed entirely to the clock, whatever is reported.
 * Apparent offsets here are net of the prior's centre.
 */
final class AsymmetryEstimator {
  /** Movement of a healthy clock around its baseline. */
  private static final double WANDER_NS = 20_000;

  /** During these first blocks the baseline follows the offset, since the envelopes still fall. */
  private static final int SETTLING_BLOCK_COUNT = 20;

  private static final int MAX_WEIGHT_BLOCK_COUNT = 600;
  private static final int PATH_CHANGE_BLOCK_COUNT = 10;
  private static final double MIN_PATH_CHANGE_NS = 8_000;
  private static final int BISECTION_COUNT = 12;

  private int blockCount;
  private int changedBlockCount;
  private double weightSum;
  private double baselineOffsetNs;
  private double baselineHalfRoundTripNs;
  private double baselineBoundNs;
  private double baselineExtentNs;
  private double asymmetryNs;
  private double deviationNs;
  private boolean isInherited;

  /** Discards the baseline. */
  void reset() {
    blockCount = 0;
    isInherited = false;
  }

  /**
   * Keeps an earlier session's split, so that reconnecting does not turn an error into asymmetry.
   */
  void inherit(PathEvidence path) {
    isInherited = true;
    asymmetryNs = (double) path.asymmetryNs();
    baselineHalfRoundTripNs = (double) path.halfRoundTripNs();
  }

  /**
   * Updates the baseline. Call it once per block.
   *
   * @param boundNs the reported bound, or infinity
   * @param extentNs the part of the bound that jitter certainly takes up
   * @return whether the baseline was replaced, which invalidates the split
   */
  boolean addBlock(double offsetNs, double halfRoundTripNs, double boundNs, double extentNs) {
    if (isInherited) {
      // The inherited split has served its purpose once the clock is back within its bound.
      isInherited = Math.abs(offsetNs - asymmetryNs) > boundNs + getPathChangeNs(halfRoundTripNs);
      return false;
    }
    double shiftNs = Math.abs(offsetNs - baselineOffsetNs);
    double pathChangeNs = getPathChangeNs(halfRoundTripNs);
    if (blockCount < SETTLING_BLOCK_COUNT) {
      weightSum = 0;
      baselineBoundNs = boundNs;
      baselineExtentNs = extentNs;
    } else {
      baselineBoundNs = Math.min(baselineBoundNs, boundNs + Math.max(0, shiftNs - WANDER_NS));
      baselineExtentNs = Math.min(baselineExtentNs, extentNs);
      if (shiftNs > WANDER_NS + pathChangeNs) {
        return false;
      }
      changedBlockCount = pathChangeNs > MIN_PATH_CHANGE_NS ? changedBlockCount + 1 : 0;
      if (changedBlockCount >= PATH_CHANGE_BLOCK_COUNT) {
        changedBlockCount = 0;
        blockCount = SETTLING_BLOCK_COUNT;
        weightSum = 0;
      } else if (changedBlockCount > 0) {
        return false;
      }
    }
    // Later blocks weigh more, because their envelopes rest on more probes.
    blockCount = Math.min(blockCount + 1, MAX_WEIGHT_BLOCK_COUNT);
    double weight = Numbers.square(blockCount);
    weightSum += weight;
    baselineOffsetNs += weight / weightSum * (offsetNs - baselineOffsetNs);
    baselineHalfRoundTripNs += weight / weightSum * (halfRoundTripNs - baselineHalfRoundTripNs);
    return weightSum == weight;
  }

  /**
   * Recomputes the split. It takes a few microseconds.
   *
   * @param toleranceNs how far the asymmetry can exceed the half round trip, through errors of the
   *     market time and of the prior's centre
   */
  void updatePosterior(AsymmetryPrior prior, double toleranceNs) {
    if (isInherited || blockCount == 0) {
      return;
    }
    // Mirrored into the lower tail, which does not lose precision to cancellation.
    double offsetNs = -Math.abs(baselineOffsetNs);
    double maxAsymmetryNs = baselineHalfRoundTripNs + toleranceNs;
    double lowNs = Math.max(-maxAsymmetryNs, offsetNs - getOffsetLimitNs());
    double highNs = Math.min(maxAsymmetryNs, offsetNs + getOffsetLimitNs());
    if (lowNs > highNs) {
      // The report is refuted, so only the prior is left.
      lowNs = -maxAsymmetryNs;
      highNs = maxAsymmetryNs;
    }
    double medianNs = findQuantileNs(prior, lowNs, highNs, 0.5);
    asymmetryNs = baselineOffsetNs > 0 ? -medianNs : medianNs;
    deviationNs =
        (findQuantileNs(prior, lowNs, highNs, 0.9) - findQuantileNs(prior, lowNs, highNs, 0.1))
            / 2.56;
  }

  /** Returns the part of the apparent offset that is due to the path. */
  double getAsymmetryNs() {
    return asymmetryNs;
  }

  /** Returns the posterior's standard deviation. */
  double getDeviationNs() {
    return deviationNs;
  }

  /** Returns whether there is a baseline from which a shift can be judged. */
  boolean isSettled() {
    return isInherited || blockCount >= SETTLING_BLOCK_COUNT;
  }

  /** Returns how much of a shift a change in the round trip since the baseline can explain. */
  double getPathChangeNs(double halfRoundTripNs) {
    return Math.abs(halfRoundTripNs - baselineHalfRoundTripNs);
  }

  private double getOffsetLimitNs() {
    return Math.max(baselineBoundNs / 4, baselineBoundNs - baselineExtentNs);
  }

  private double findQuantileNs(
      AsymmetryPrior prior, double minNs, double maxNs, double probability) {
    double target =
        (1 - probability) * prior.computeCumulative(minNs, baselineHalfRoundTripNs)
            + probability * prior.computeCumulative(maxNs, baselineHalfRoundTripNs);
    double lowNs = minNs;
    double highNs = maxNs;
    for (int step = 0; step < BISECTION_COUNT; step++) {
      double middleNs = (lowNs + highNs) / 2;
      if (prior.computeCumulative(middleNs, baselineHalfRoundTripNs) < target) {
        lowNs = middleNs;
      } else {
        highNs = middleNs;
      }
    }
    return (lowNs + highNs) / 2;
  }
}
