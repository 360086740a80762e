package org.bilbrook.core.clock;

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
    return new AsymmetryPrior(
        true,
        Math.round(offsetNs),
        Math.round(uncertaintyNs),
        Math.round(centreNs),
        fitWeights(paths, centreNs));
  }

  private static boolean isUsable(PathEvidence path) {
    return path.offsetLimitNs() >= 0
        && Math.abs((double) path.apparentOffsetNs()) < AsymmetryPrior.MAX_MARKET_OFFSET_NS;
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
        double variance =
            4
                * (Numbers.square(Math.max(minScaleNs, getLimitNs(path)))
                    + Numbers.square(2.0 * path.noiseNs()));
        double residualNs = path.apparentOffsetNs() - centreNs;
        double weight = variance / Numbers.square(variance + residualNs * residualNs);
        weightSum += weight;
        shiftSum += weight * residualNs;
      }
      centreNs += shiftSum / weightSum;
    }
    return centreNs;
  }

  /** Expectation-maximization, with each true offset uniform within its limit. */
  private static double[] fitWeights(List<PathEvidence> paths, double centreNs) {
    int componentCount = AsymmetryPrior.COMPONENT_COUNT;
    double[][] likelihoods = new double[paths.size()][componentCount];
    for (int index = 0; index < likelihoods.length; index++) {
      PathEvidence path = paths.get(index);
      // The lower tail of the symmetric distribution does not lose precision to cancellation.
      double offsetNs = -Math.abs(path.apparentOffsetNs() - centreNs);
      double halfRoundTripNs = (double) path.halfRoundTripNs();
      double noiseNs = (double) path.noiseNs();
      if (-offsetNs <= getRadiusNs(path)) {
        Arrays.setAll(
            likelihoods[index],
            component ->
                AsymmetryPrior.computeComponentCumulative(
                        component, offsetNs + getLimitNs(path), halfRoundTripNs, noiseNs)
                    - AsymmetryPrior.computeComponentCumulative(
                        component, offsetNs - getLimitNs(path), halfRoundTripNs, noiseNs));
      }
    }
    double[] weights = new double[componentCount];
    Arrays.setAll(weights, AsymmetryPrior.INITIAL::getWeight);
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
      weights = updateWeights(weights, likelihoods);
    }
    return weights;
  }

  private static double[] updateWeights(double[] weights, double[][] likelihoods) {
    double[] counts = new double[weights.length];
    Arrays.setAll(
        counts, component -> PRIOR_GATEWAY_COUNT * AsymmetryPrior.INITIAL.getWeight(component));
    for (double[] likelihood : likelihoods) {
      double total = 0;
      for (int component = 0; component < weights.length; component++) {
        total += weights[component] * likelihood[component];
      }
      for (int component = 0; total > 0 && component < weights.length; component++) {
        counts[component] += weights[component] * likelihood[component] / total;
      }
    }
    double totalCount = StatUtils.sum(counts);
    return Arrays.stream(counts).map(count -> count / totalCount).toArray();
  }
}
