package org.bilbrook.core.clock;

import org.apache.commons.math3.stat.StatUtils;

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

  /** Deviations of the classes of asymmetry that leave the round trip unchanged. */
  private static final double[] HIDDEN_SKEW_DEVIATIONS_NS = {20_000, 100_000};

  static final int HIDDEN_SKEW_COUNT = HIDDEN_SKEW_DEVIATIONS_NS.length;

  /** Under a report that is wider than this many deviations, a skew passes for clock error. */
  private static final double MAX_REVEALING_LIMIT_RATIO = 1.5;

  /** A hidden skew that is at least this probable widens the published tails. */
  private static final double MIN_PLAUSIBLE_SKEW_PROBABILITY = 0.05;

  // Each clock has a component for an even path, an uneven one and each class of hidden skew.
  private static final int FIRST_SKEW_INDEX = 2;
  private static final int PATH_COUNT = FIRST_SKEW_INDEX + HIDDEN_SKEW_COUNT;
  private static final int MAX_COMPONENT_COUNT = PATH_COUNT * (CLASS_COUNT + 4);
  private static final int BISECTION_COUNT = 50;

  private final PathEvidence path;
  private final boolean isRefuted;
  private final boolean isReportBelieved;
  private final double unevenProbability;
  private final double unevenVariance;
  private final double[] weights = new double[MAX_COMPONENT_COUNT];
  private final double[] meansNs = new double[MAX_COMPONENT_COUNT];
  private final double[] deviationsNs = new double[MAX_COMPONENT_COUNT];
  private final double[] skewShares = new double[HIDDEN_SKEW_COUNT];
  private int componentCount;
  private double offsetNs;
  private double pathVariance;
  private double weightSum;
  private double precisionSum;

  /** All of {@code excessDelayNs}, the half round trip beyond the shortest, may be asymmetry. */
  ErrorModel(ClockSummary summary, double excessDelayNs) {
    path = summary.path();
    isRefuted = summary.underlyingStatus() == ClockStatus.BOUND_REFUTED;
    isReportBelieved = !isRefuted && !summary.history().isRefuted();
    double deviationNs = Math.max(MIN_UNEVEN_DEVIATION_NS, excessDelayNs);
    unevenProbability = UNEVEN_PROBABILITY * Math.max(0.01, excessDelayNs / deviationNs);
    unevenVariance = Numbers.square(Math.max(2 * deviationNs, path.halfRoundTripNs() / 2));
  }

  /**
   * Computes the posterior.
   *
   * @param newOffsetNs the baseline net of its worker's centre and its group's skew
   * @param newPathVariance the variance of the asymmetry in the gateway's group
   * @param newSkewShares the share of the market's paths in each class of hidden skew
   */
  void computePosterior(
      double newOffsetNs, double newPathVariance, double[] classShares, double[] newSkewShares) {
    System.arraycopy(newSkewShares, 0, skewShares, 0, HIDDEN_SKEW_COUNT);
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
    double unlimitedNs = OUTLIER_DEVIATION_NS + Math.abs(offsetNs);
    if (isReportBelieved && Math.abs(offsetNs) > OUTLIER_DEVIATION_NS + path.errorLimitNs()) {
      // Causality would refute a clock that is so far out, so queues have distorted the baseline.
      addClockOnPath(
          UNSYNCHRONIZED_PROBABILITY, 0, maxDeviationNs, pathVariance + unlimitedNs * unlimitedNs);
    } else {
      addClock(UNSYNCHRONIZED_PROBABILITY, 0, unlimitedNs);
    }
    if (path.shiftNs() != 0) {
      addClock(REPAIR_PROBABILITY, -path.shiftNs(), Math.min(maxDeviationNs, TYPICAL_ERROR_NS));
    }
    if (path.inheritedErrorNs() != 0) {
      addClock(INHERITED_ERROR_ODDS, path.inheritedErrorNs(), TYPICAL_ERROR_NS);
    }
  }

  double getClassProbability(int classIndex) {
    return StatUtils.sum(weights, PATH_COUNT * classIndex, PATH_COUNT) / weightSum;
  }

  double getHiddenSkewProbability(int skewIndex) {
    double weight = 0;
    for (int index = FIRST_SKEW_INDEX + skewIndex; index < componentCount; index += PATH_COUNT) {
      weight += weights[index];
    }
    return weight / weightSum;
  }

  /** Returns whether the report and the path are precise enough to reveal a skew of this class. */
  boolean canRevealHiddenSkew(int skewIndex) {
    double deviationNs = HIDDEN_SKEW_DEVIATIONS_NS[skewIndex];
    return !isRefuted
        && path.errorLimitNs() < MAX_REVEALING_LIMIT_RATIO * deviationNs
        && pathVariance < Numbers.square(deviationNs);
  }

  /** Returns the offset's weight in a mean: the expected inverse of its variance. */
  double getPrecision() {
    return precisionSum / weightSum;
  }

  /** Returns a third of the largest plausible distance of an outlier from {@code errorNs}. */
  double computeOutlierDeviationNs(double errorNs) {
    int index = PATH_COUNT * CLASS_COUNT;
    double deviationNs = computeDeviationAroundNs(index, errorNs);
    for (int skewIndex = 0; skewIndex < HIDDEN_SKEW_COUNT; skewIndex++) {
      if (getHiddenSkewProbability(skewIndex) > MIN_PLAUSIBLE_SKEW_PROBABILITY) {
        deviationNs =
            Math.max(
                deviationNs,
                computeDeviationAroundNs(index + FIRST_SKEW_INDEX + skewIndex, errorNs));
      }
    }
    return deviationNs;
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
        mass += weights[index] == 0 ? 0 : weights[index] / (1 + Math.exp(-1.702 * score));
      }
      if (mass < probability * weightSum) {
        lowNs = middleNs;
      } else {
        highNs = middleNs;
      }
    }
    return (lowNs + highNs) / 2;
  }

  private double computeDeviationAroundNs(int componentIndex, double errorNs) {
    return deviationsNs[componentIndex] + Math.abs(meansNs[componentIndex] - errorNs) / 3;
  }

  private void addClock(double probability, double meanNs, double deviationNs) {
    addClockOnPath(probability, meanNs, deviationNs, pathVariance);
  }

  private void addClockOnPath(
      double probability, double meanNs, double deviationNs, double evenVariance) {
    double variance = deviationNs * deviationNs;
    double evenProbability = (1 - unevenProbability) * (1 - StatUtils.sum(skewShares));
    addComponent(probability * evenProbability, meanNs, variance, evenVariance);
    addComponent(probability * unevenProbability, meanNs, variance, evenVariance + unevenVariance);
    for (int index = 0; index < HIDDEN_SKEW_COUNT; index++) {
      double skewVariance = Numbers.square(HIDDEN_SKEW_DEVIATIONS_NS[index]);
      addComponent(probability * skewShares[index], meanNs, variance, evenVariance + skewVariance);
    }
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
