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

  /** The last class is that of clocks whose errors are as large as their reports allow. */
  static final int CLASS_COUNT = CLASS_DEVIATIONS_NS.length + 1;

  /**
   * A report that allows a larger deviation is a worst case, which says nothing about the error.
   */
  private static final double MAX_TIGHT_DEVIATION_NS = 48_000;

  /** The part of a report that covers wander and the jitter's tail, and not a steady error. */
  private static final double REPORT_ALLOWANCE_NS = 7_000;

  // Clocks far outside every class, and those that are not synchronized at all.
  static final double OUTLIER_PROBABILITY = 0.01;
  private static final double OUTLIER_DEVIATION_NS = 200_000;
  private static final double UNSYNCHRONIZED_PROBABILITY = 1e-5;

  // The error of an outlier whose report is wide because of that error.
  private static final double REPORTED_ERROR_SHARE = 0.75;
  private static final double MAX_REPORTED_DEVIATION_NS = 300_000;

  /** The probability that a clock's shift has repaired it, rather than broken it. */
  private static final double REPAIR_PROBABILITY = 0.02;

  /** The probability that a path is far more uneven than its group, at a large excess delay. */
  private static final double UNEVEN_PROBABILITY = 0.1;

  private static final double MIN_UNEVEN_DEVIATION_NS = 100_000;

  /** Deviations of the classes of asymmetry that leave the round trip unchanged. */
  private static final double[] HIDDEN_SKEW_DEVIATIONS_NS = {20_000, 100_000};

  static final int HIDDEN_SKEW_COUNT = HIDDEN_SKEW_DEVIATIONS_NS.length;

  /** Under a report that is wider than this many deviations, a skew passes for clock error. */
  private static final double MAX_REVEALING_LIMIT_RATIO = 1.5;

  /** Keeps a positive weight for forged evidence that no component can explain. */
  private static final double MAX_EXCESS_SCORE = 12;

  // Each clock has a component for an even path, an uneven one and each class of hidden skew.
  private static final int FIRST_SKEW_INDEX = 2;
  private static final int PATH_COUNT = FIRST_SKEW_INDEX + HIDDEN_SKEW_COUNT;
  private static final int MAX_COMPONENT_COUNT = PATH_COUNT * (CLASS_COUNT + 4);
  private static final int BISECTION_COUNT = 50;

  private final PathEvidence path;
  private final double unevenProbability;
  private final double unevenVariance;
  private final double[] weights = new double[MAX_COMPONENT_COUNT];
  private final double[] meansNs = new double[MAX_COMPONENT_COUNT];
  private final double[] deviationsNs = new double[MAX_COMPONENT_COUNT];
  private final double[] offsetVariances = new double[MAX_COMPONENT_COUNT];
  private final double[] skewShares = new double[HIDDEN_SKEW_COUNT];
  private double outlierProbability = OUTLIER_PROBABILITY;
  private int componentCount;
  private double offsetNs;
  private double groupSkewNs;
  private double pathVariance;
  private double weightSum;
  private double precisionSum;

  /** All of {@code excessDelayNs}, the half round trip beyond the shortest, may be asymmetry. */
  ErrorModel(ClockSummary summary, double excessDelayNs) {
    path = summary.path();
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
      double newOffsetNs,
      double newGroupSkewNs,
      double newPathVariance,
      double[] classShares,
      double[] newSkewShares) {
    System.arraycopy(newSkewShares, 0, skewShares, 0, HIDDEN_SKEW_COUNT);
    offsetNs = newOffsetNs;
    groupSkewNs = newGroupSkewNs;
    pathVariance = Math.max(newPathVariance, Numbers.square(path.baselineNoiseNs()));
    componentCount = 0;
    weightSum = 0;
    precisionSum = 0;
    double maxDeviationNs =
        Math.max(CLASS_DEVIATIONS_NS[0], estimateDeviationNs(path.errorLimitNs()));
    for (int index = 0; index < CLASS_COUNT - 1; index++) {
      addClock(classShares[index], 0, Math.min(maxDeviationNs, CLASS_DEVIATIONS_NS[index]));
    }
    addClock(
        isReportTight() ? classShares[CLASS_COUNT - 1] : 0,
        0,
        Math.min(maxDeviationNs, MAX_TIGHT_DEVIATION_NS));
    // A report that a shift has exceeded may never have been true.
    double outlierNs = Math.max(maxDeviationNs, Math.abs(path.shiftNs()) - path.errorLimitNs());
    addClock(outlierProbability, 0, widenToReport(Math.min(outlierNs, OUTLIER_DEVIATION_NS)));
    addClock(UNSYNCHRONIZED_PROBABILITY, 0, OUTLIER_DEVIATION_NS + Math.abs(offsetNs));
    if (Math.abs(path.shiftNs()) > CLASS_DEVIATIONS_NS[1]) {
      addClock(REPAIR_PROBABILITY, -path.shiftNs(), Math.min(maxDeviationNs, TYPICAL_ERROR_NS));
    }
  }

  /** The more of the wide reports have wide errors, the closer an error is to its report. */
  private double widenToReport(double deviationNs) {
    double reportedNs =
        Math.min(REPORTED_ERROR_SHARE * path.errorLimitNs(), MAX_REPORTED_DEVIATION_NS);
    return deviationNs + outlierProbability * Math.max(0, reportedNs - deviationNs);
  }

  /** Returns the deviation of a steady error that is uniform within what {@code limitNs} leaves. */
  static double estimateDeviationNs(double limitNs) {
    return Math.max(limitNs / 6, (limitNs - REPORT_ALLOWANCE_NS) / Math.sqrt(3));
  }

  boolean isReportTight() {
    return estimateDeviationNs(path.errorLimitNs()) < MAX_TIGHT_DEVIATION_NS;
  }

  /** Sets the prior probability of a clock far outside every class, for later posteriors. */
  void setOutlierProbability(double probability) {
    outlierProbability = probability;
  }

  /** Returns the density of the offset under the priors, up to a constant factor. */
  double getDensity() {
    return weightSum;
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
    return path.errorLimitNs() < MAX_REVEALING_LIMIT_RATIO * deviationNs
        && pathVariance < Numbers.square(deviationNs);
  }

  /** Returns the offset's weight in a mean: the expected inverse of its variance. */
  double getPrecision() {
    return precisionSum / weightSum;
  }

  /**
   * Returns the geometric mean of the offset's variance less {@code excludedVariance}, a part of
   * the path's variance, which no rare component dominates.
   */
  double computeOffsetVariance(double excludedVariance) {
    double logSum = 0;
    for (int index = 0; index < componentCount; index++) {
      logSum += weights[index] * Math.log(Math.max(1, offsetVariances[index] - excludedVariance));
    }
    return Math.exp(logSum / weightSum);
  }

  double findQuantileNs(double probability) {
    double highNs = 2 * (Math.abs(offsetNs) + Math.abs(path.shiftNs())) + 1e6;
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

  private void addClock(double probability, double meanNs, double deviationNs) {
    double variance = deviationNs * deviationNs;
    double evenProbability = (1 - unevenProbability) * (1 - StatUtils.sum(skewShares));
    addComponent(probability * evenProbability, meanNs, variance, pathVariance);
    addComponent(probability * unevenProbability, meanNs, variance, pathVariance + unevenVariance);
    for (int index = 0; index < HIDDEN_SKEW_COUNT; index++) {
      double skewVariance = Numbers.square(HIDDEN_SKEW_DEVIATIONS_NS[index]);
      addComponent(probability * skewShares[index], meanNs, variance, pathVariance + skewVariance);
    }
  }

  private void addComponent(
      double probability, double meanNs, double clockVariance, double asymmetryVariance) {
    double variance = clockVariance + asymmetryVariance;
    double errorNs = meanNs + clockVariance / variance * (offsetNs - meanNs);
    // No path is more asymmetric than its half round trip. The centre or market time can be wrong.
    double asymmetryNs =
        Math.min(
            Math.abs(offsetNs + groupSkewNs - errorNs),
            Math.abs(path.baselineNs() + path.commonOffsetNs() - path.marketOffsetNs() - errorNs));
    double excessNs = Math.max(0, asymmetryNs - Math.max(0, path.halfRoundTripNs()));
    double squaredScore =
        Numbers.square(offsetNs - meanNs) / variance
            + Numbers.square(
                Math.min(
                    MAX_EXCESS_SCORE,
                    excessNs / Math.max(TYPICAL_ERROR_NS, path.baselineNoiseNs())));
    double weight = probability * Math.exp(-squaredScore / 2) / Math.sqrt(variance);
    weights[componentCount] = weight;
    meansNs[componentCount] = errorNs;
    offsetVariances[componentCount] = variance;
    deviationsNs[componentCount++] = Math.sqrt(clockVariance / variance * asymmetryVariance);
    weightSum += weight;
    precisionSum += meanNs == 0 ? weight / variance : 0;
  }
}
