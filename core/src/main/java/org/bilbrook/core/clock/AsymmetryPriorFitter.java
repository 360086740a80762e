package org.bilbrook.core.clock;

import static org.bilbrook.core.clock.AsymmetryPrior.COMPONENT_COUNT;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.apache.commons.math3.stat.StatUtils;

/** Fits an {@link AsymmetryPrior} to all gateways' evidence. */
final class AsymmetryPriorFitter {
  /** With fewer gateways, one firm could decide the market-wide offset. */
  private static final int MIN_GATEWAY_COUNT = 5;

  private static final int ITERATION_COUNT = 60;

  /** Weight of the initial prior, in gateways. It keeps every component possible. */
  private static final double PRIOR_GATEWAY_COUNT = 3;

  /** Below this, a clock just beyond the usual share of its limit would lose its correction. */
  private static final double MIN_TIGHT_PROBABILITY = 0.3;

  private static final double MIN_LIMIT_NS = 3_000;

  private AsymmetryPriorFitter() {}

  static AsymmetryPrior fitPrior(AsymmetryPrior previous, Collection<ClockSummary> summaries) {
    List<PathEvidence> paths =
        summaries.stream().map(ClockSummary::path).filter(AsymmetryPriorFitter::isUsable).toList();
    if (paths.size() < MIN_GATEWAY_COUNT) {
      return previous;
    }
    double centreNs = fitCentre(paths);

    // A truthful gateway confines the market-wide offset to within its radius of its own.
    ToDoubleFunction<PathEvidence> lowEnd = path -> path.apparentOffsetNs() - getRadiusNs(path);
    ToDoubleFunction<PathEvidence> highEnd = path -> path.apparentOffsetNs() + getRadiusNs(path);
    double offsetNs = (double) previous.getMarketOffsetNs();
    if (offsetNs < computePercentile(paths, lowEnd, 50)
        || offsetNs > computePercentile(paths, highEnd, 50)) {
      offsetNs = centreNs;
    }
    double uncertaintyNs =
        Math.max(
            Math.abs(computePercentile(paths, lowEnd, 75) - offsetNs),
            Math.abs(computePercentile(paths, highEnd, 25) - offsetNs));

    List<double[]> likelihoods =
        paths.stream().map(path -> computeLikelihoods(path, centreNs)).toList();
    double[] weights = new double[COMPONENT_COUNT];
    Arrays.setAll(weights, AsymmetryPrior.INITIAL::getWeight);
    double tightProbability = AsymmetryPrior.INITIAL.getTightProbability();
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      tightProbability = updateWeights(weights, tightProbability, likelihoods);
    }
    return new AsymmetryPrior(
        true,
        Math.round(offsetNs),
        Math.round(uncertaintyNs),
        Math.round(centreNs),
        0,
        tightProbability,
        weights);
  }

  static boolean isUsable(PathEvidence path) {
    return path.offsetLimitNs() >= 0
        && Math.abs((double) path.apparentOffsetNs()) < AsymmetryPrior.MAX_MARKET_OFFSET_NS;
  }

  /**
   * Returns a gateway's weight in the centre's estimate, from which it is {@code residualNs} away.
   */
  static double computeCentreWeight(PathEvidence path, double residualNs, double minLimitNs) {
    double variance =
        4
            * (Numbers.square(Math.max(minLimitNs, getLimitNs(path)))
                + Numbers.square(2.0 * path.noiseNs()));
    return variance / Numbers.square(variance + residualNs * residualNs);
  }

  private static double getLimitNs(PathEvidence path) {
    return Math.max(MIN_LIMIT_NS, (double) path.offsetLimitNs());
  }

  private static double getRadiusNs(PathEvidence path) {
    return path.halfRoundTripNs() + getLimitNs(path) + 3.0 * path.noiseNs();
  }

  private static double computePercentile(
      List<PathEvidence> paths, ToDoubleFunction<PathEvidence> getValue, double percent) {
    return StatUtils.percentile(paths.stream().mapToDouble(getValue).toArray(), percent);
  }

  /**
   * Refines the median with a redescending M-estimator, in which tight clocks count most and very
   * asymmetric paths not at all. No gateway counts as tighter than the lower quartile, so that
   * understating a bound buys no influence.
   */
  private static double fitCentre(List<PathEvidence> paths) {
    double centreNs = computePercentile(paths, PathEvidence::apparentOffsetNs, 50);
    double minScaleNs = computePercentile(paths, AsymmetryPriorFitter::getLimitNs, 25);
    for (int iteration = 0; iteration < 10; iteration++) {
      double weightSum = 0;
      double shiftSum = 0;
      for (PathEvidence path : paths) {

        double residualNs = path.apparentOffsetNs() - centreNs;
        double weight = computeCentreWeight(path, residualNs, minScaleNs);
        weightSum += weight;
        shiftSum += weight * residualNs;
      }
      centreNs += shiftSum / weightSum;
    }
    return centreNs;
  }

  /**
   * Returns a gateway's likelihood under each component, first as a tight clock and then as usual.
   */
  private static double[] computeLikelihoods(PathEvidence path, double centreNs) {
    double[] likelihoods = new double[2 * COMPONENT_COUNT];
    double offsetNs = -Math.abs(path.apparentOffsetNs() - centreNs);
    if (-offsetNs <= getRadiusNs(path)) {
      Arrays.setAll(
          likelihoods,
          index ->
              AsymmetryPrior.computeComponentMass(
                  Double.POSITIVE_INFINITY,
                  offsetNs,
                  getLimitNs(path),
                  index < COMPONENT_COUNT ? 1 : AsymmetryPrior.USUAL_LIMIT_SHARE,
                  AsymmetryPrior.getScaleNs(
                      index % COMPONENT_COUNT,
                      (double) path.halfRoundTripNs(),
                      (double) path.noiseNs())));
    }
    return likelihoods;
  }

  /**
   * One step of expectation-maximization. Updates {@code weights}, and returns the new tight
   * probability.
   */
  private static double updateWeights(
      double[] weights, double tightProbability, List<double[]> likelihoods) {
    double[] counts = new double[COMPONENT_COUNT];
    Arrays.setAll(
        counts, component -> PRIOR_GATEWAY_COUNT * AsymmetryPrior.INITIAL.getWeight(component));
    double tightCount = PRIOR_GATEWAY_COUNT * AsymmetryPrior.INITIAL.getTightProbability();
    double[] masses = new double[2 * COMPONENT_COUNT];
    for (double[] likelihood : likelihoods) {
      double totalMass = 0;
      for (int index = 0; index < masses.length; index++) {
        double probability = index < COMPONENT_COUNT ? tightProbability : 1 - tightProbability;
        masses[index] = probability * weights[index % COMPONENT_COUNT] * likelihood[index];
        totalMass += masses[index];
      }
      for (int component = 0; totalMass > 0 && component < COMPONENT_COUNT; component++) {
        counts[component] += (masses[component] + masses[COMPONENT_COUNT + component]) / totalMass;
        tightCount += masses[component] / totalMass;
      }
    }
    double totalCount = StatUtils.sum(counts);
    Arrays.setAll(weights, component -> counts[component] / totalCount);
    return Math.max(MIN_TIGHT_PROBABILITY, tightCount / totalCount);
  }
}
