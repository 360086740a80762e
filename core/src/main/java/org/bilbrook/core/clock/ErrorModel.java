package org.bilbrook.core.clock;

/**
 * The posterior of one clock's error, given that its baseline is that error plus path asymmetry.
 * Both priors are mixtures of normal distributions, and so the posterior has one for each pair.
 */
final class ErrorModel {
  /** The deviation of a synchronized clock of which nothing else is known. */
  static final double TYPICAL_ERROR_NS = 25_000;

  /** Deviations of the classes of clock whose shares are fitted to the market. */
  private static final double[] CLASS_DEVIATIONS_NS = {3_000, 9_000, 22_000, 50_000};

  static final int CLASS_COUNT = CLASS_DEVIATIONS_NS.length;

  /** A bound covers the worst case, so no class's deviation exceeds this share of it. */
  private static final double LIMIT_SHARE = 0.45;

  // Clocks far outside every class, and those that are not synchronized at all.
  private static final double OUTLIER_PROBABILITY = 0.01;
  private static final double OUTLIER_DEVIATION_NS = 200_000;
  private static final double UNSYNCHRONIZED_PROBABILITY = 1e-5;

  /** The probability that a clock's shift has repaired it, rather than broken it. */
  private static final double REPAIR_PROBABILITY = 0.02;

  /** The odds that an inherited error still holds, given that its worker has seen no repair. */
  private static final double INHERITED_ERROR_ODDS = 100;

  /** The probability that a path is far more uneven than its group, at a large excess delay. */
  private static final double UNEVEN_PROBABILITY = 0.1;

  private static final double MIN_UNEVEN_DEVIATION_NS = 100_000;
  private static final int MAX_COMPONENT_COUNT = 2 * (CLASS_COUNT + 4);
  private static final int BISECTION_COUNT = 50;

  private final PathEvidence path;
  private final boolean isRefuted;
  private final double unevenProbability;
  private final double unevenVariance;
  private final double[] weights = new double[MAX_COMPONENT_COUNT];
  private final double[] meansNs = new double[MAX_COMPONENT_COUNT];
  private final double[] deviationsNs = new double[MAX_COMPONENT_COUNT];
  private int componentCount;
  private double offsetNs;
  private double pathVariance;
  private double weightSum;
  private double precisionSum;

  /** All of {@code excessDelayNs}, the half round trip beyond the shortest, may be asymmetry. */
  ErrorModel(ClockSummary summary, double excessDelayNs) {
    path = summary.path();
    isRefuted = summary.underlyingStatus() == ClockStatus.BOUND_REFUTED;
    double deviationNs = Math.max(MIN_UNEVEN_DEVIATION_NS, excessDelayNs);
    unevenProbability = UNEVEN_PROBABILITY * Math.max(0.01, excessDelayNs / deviationNs);
    unevenVariance = Numbers.square(Math.max(2 * deviationNs, path.halfRoundTripNs() / 2));
  }

  /**
   * Computes the posterior.
   *
   * @param newOffsetNs the baseline net of its worker's centre and its group's skew
   * @param newPathVariance the variance of the asymmetry in the gateway's group
   */
  void computePosterior(double newOffsetNs, double newPathVariance, double[] classShares) {
    offsetNs = newOffsetNs;
    pathVariance = Math.max(newPathVariance, Numbers.square(path.baselineNoiseNs()));
    componentCount = 0;
    weightSum = 0;
    precisionSum = 0;
    double maxDeviationNs = Math.max(CLASS_DEVIATIONS_NS[0], LIMIT_SHARE * path.errorLimitNs());
    for (int index = 0; index < CLASS_COUNT; index++) {
      addClock(classShares[index], 0, Math.min(maxDeviationNs, CLASS_DEVIATIONS_NS[index]));
    }
    double outlierNs = isRefuted ? OUTLIER_DEVIATION_NS : maxDeviationNs;
    addClock(OUTLIER_PROBABILITY, 0, Math.min(outlierNs, OUTLIER_DEVIATION_NS));
    addClock(UNSYNCHRONIZED_PROBABILITY, 0, OUTLIER_DEVIATION_NS + Math.abs(offsetNs));
    if (path.shiftNs() != 0) {
      addClock(REPAIR_PROBABILITY, -path.shiftNs(), Math.min(maxDeviationNs, TYPICAL_ERROR_NS));
    }
    if (path.inheritedErrorNs() != 0) {
      addClock(INHERITED_ERROR_ODDS, path.inheritedErrorNs(), TYPICAL_ERROR_NS);
    }
  }

  double getClassProbability(int classIndex) {
    return (weights[2 * classIndex] + weights[2 * classIndex + 1]) / weightSum;
  }

  /** Returns the offset's weight in a mean: the expected inverse of its variance. */
  double getPrecision() {
    return precisionSum / weightSum;
  }

  /** Returns a third of the largest plausible distance of an outlier from {@code errorNs}. */
  double computeOutlierDeviationNs(double errorNs) {
    int index = 2 * CLASS_COUNT;
    return deviationsNs[index] + Math.abs(meansNs[index] - errorNs) / 3;
  }

  double findQuantileNs(double probability) {
    double highNs = 2 * (Math.abs(offsetNs) + Math.abs(path.inheritedErrorNs())) + 1e6;
    double lowNs = -highNs;
    for (int step = 0; step < BISECTION_COUNT && highNs - lowNs > 10; step++) {
      double middleNs = (lowNs + highNs) / 2;
      double mass = 0;
      for (int index = 0; index < componentCount; index++) {
        // The logistic approximation of the normal distribution function.
        double score = (middleNs - meansNs[index]) / deviationsNs[index];
        mass += weights[index] / (1 + Math.exp(-1.702 * score));
      }
      if (mass < probability * weightSum) {
        lowNs = middleNs;
      } else {
        highNs = middleNs;
      }
    }
    return (lowNs + highNs) / 2;
  }

  private void addClock(double probability, double meanNs, double deviationNs) {
    double variance = deviationNs * deviationNs;
    addComponent(probability * (1 - unevenProbability), meanNs, variance, pathVariance);
    addComponent(probability * unevenProbability, meanNs, variance, pathVariance + unevenVariance);
  }

  private void addComponent(
      double probability, double meanNs, double clockVariance, double asymmetryVariance) {
    double variance = clockVariance + asymmetryVariance;
    double weight =
        probability
            * Math.exp(-Numbers.square(offsetNs - meanNs) / 2 / variance)
            / Math.sqrt(variance);
    weights[componentCount] = weight;
    meansNs[componentCount] = meanNs + clockVariance / variance * (offsetNs - meanNs);
    deviationsNs[componentCount++] = Math.sqrt(clockVariance / variance * asymmetryVariance);
    weightSum += weight;
    precisionSum += meanNs == 0 ? weight / variance : 0;
  }
}
