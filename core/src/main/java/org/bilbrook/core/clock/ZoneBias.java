package org.bilbrook.core.clock;

import java.util.List;
import java.util.function.ToDoubleFunction;
import org.apache.commons.math3.stat.StatUtils;
import org.apache.commons.math3.stat.correlation.SpearmansCorrelation;

/**
 * Estimates the error that the clocks of a {@link PathGroup} share, as from one biased time source.
 * Probes cannot distinguish it from a skew of the group's path, so it is 0 without other evidence:
 *
 * <ul>
 *   <li>A reference gateway has the group's path but not its time source.
 *   <li>If reports grow with their clocks' errors, they grow towards both ends of an unbiased
 *       group's offsets, and towards only one end of a biased group's.
 * </ul>
 *
 * See journal/zone-bias.md.
 */
final class ZoneBias {
  /** The prior deviation of a time source's bias. */
  private static final double PRIOR_DEVIATION_NS = 30_000;

  // The rank correlations, in standard errors, between which reports gain their full weight.
  private static final double MIN_TREND_SCORE = 3.3;
  private static final double FULL_TREND_SCORE = 4.3;

  /** The share of a group's reports that its bias may contradict. */
  private static final double CONTRADICTED_PERCENT = 10;

  /**
   * One firm's clock in a group, or one reference gateway's.
   *
   * @param offsetNs the baseline less its worker's centre
   * @param pathVariance the variance of its own asymmetry, the baseline's noise and the centre
   * @param limitNs the largest error that its report allows, or infinity
   */
  record Clock(double offsetNs, double pathVariance, double limitNs, boolean isReference) {}

  /** A bias and the variance of its error. */
  record Estimate(double valueNs, double variance) {
    static final Estimate NONE = new Estimate(0, 0);
  }

  private final List<Clock> firms;
  private final List<Clock> reporters;
  private final List<Clock> references;
  private final double meanNs;
  private final double meanVariance;

  /** From -1 to 1: the direction in which the reports grow, times the weight of that evidence. */
  private final double trend;

  private ZoneBias(List<Clock> clocks) {
    firms = clocks.stream().filter(each -> !each.isReference).toList();
    reporters = firms.stream().filter(each -> Double.isFinite(each.limitNs)).toList();
    references =
        clocks.stream()
            .filter(each -> each.isReference && each.limitNs <= MarketFit.MAX_REFERENCE_BOUND_NS)
            .toList();
    double[] offsetsNs = toValues(firms, Clock::offsetNs);
    double medianNs = StatUtils.percentile(offsetsNs, 50);
    double[] distancesNs =
        toValues(
            firms,
            each ->
                Numbers.clampMagnitude(each.offsetNs - medianNs, 2 * ErrorModel.TYPICAL_ERROR_NS));
    int count = firms.size();
    meanNs = count == 0 ? 0 : medianNs + StatUtils.mean(distancesNs);
    // The added term keeps a few clocks that are close by chance from seeming precise.
    meanVariance =
        (StatUtils.sumSq(distancesNs) + Numbers.square(ErrorModel.TYPICAL_ERROR_NS))
            / Numbers.square(count);
    trend = computeTrend();
  }

  /** Returns the bias of each of {@code groups}. */
  static List<Estimate> estimateBiases(List<List<Clock>> groups) {
    List<ZoneBias> zones = groups.stream().map(ZoneBias::new).toList();
    // The offset of a right clock on an even path.
    double weightSum = 0;
    double originSumNs = 0;
    for (ZoneBias zone : zones) {
      boolean hasReference = !zone.references.isEmpty();
      Estimate bias =
          hasReference
              ? zone.estimateFromReferences()
              : new Estimate(0, Numbers.square(zone.trend * PRIOR_DEVIATION_NS));
      double weight = 1 / (zone.meanVariance + bias.variance);
      weightSum += weight;
      originSumNs += weight * (zone.meanNs - bias.valueNs);
    }
    double originNs = originSumNs / weightSum;
    return zones.stream()
        .map(
            zone ->
                zone.references.isEmpty()
                    ? zone.estimateFromReports(originNs)
                    : zone.estimateFromReferences())
        .toList();
  }

  private double computeTrend() {
    double maxScore = Math.sqrt(reporters.size() - 1.0);
    if (!(maxScore > MIN_TREND_SCORE)) {
      return 0;
    }
    double correlation =
        new SpearmansCorrelation()
            .correlation(toValues(reporters, Clock::offsetNs), toValues(reporters, Clock::limitNs));
    // Equal reports have no correlation.
    double score = Double.isNaN(correlation) ? 0 : correlation * maxScore;
    double weight = (Math.abs(score) - MIN_TREND_SCORE) / (FULL_TREND_SCORE - MIN_TREND_SCORE);
    return Math.copySign(Numbers.clamp(weight, 0, 1), score);
  }

  private Estimate estimateFromReferences() {
    double precisionSum = 0;
    double offsetSumNs = 0;
    for (Clock each : references) {
      double precision =
          1
              / (1
                  + each.pathVariance
                  + Numbers.square(ErrorModel.estimateDeviationNs(each.limitNs)));
      precisionSum += precision;
      offsetSumNs += precision * each.offsetNs;
    }
    if (firms.isEmpty() || precisionSum == 0) {
      return Estimate.NONE;
    }
    double distanceNs = meanNs - offsetSumNs / precisionSum;
    double variance = 1 / precisionSum + meanVariance;
    // The prior's variance is the part of the squared distance that noise does not explain.
    double gain = Math.max(0, 1 - 2 * variance / (1 + distanceNs * distanceNs));
    return new Estimate(gain * distanceNs, gain / precisionSum);
  }

  /** Takes the path of a group whose reports show a bias to be even, as far as they allow it. */
  private Estimate estimateFromReports(double originNs) {
    double sign = Math.signum(trend);
    double distanceNs = sign * (meanNs - originNs);
    if (!(distanceNs > 0)) {
      return Estimate.NONE;
    }
    double[] maxBiasesNs =
        toValues(reporters, each -> each.limitNs - sign * (each.offsetNs - meanNs));
    double sizeNs =
        Numbers.clamp(StatUtils.percentile(maxBiasesNs, CONTRADICTED_PERCENT), 0, distanceNs);
    return new Estimate(trend * sizeNs, Math.abs(trend) * (1 - Math.abs(trend)) * sizeNs * sizeNs);
  }

  private static double[] toValues(List<Clock> clocks, ToDoubleFunction<Clock> getValue) {
    return clocks.stream().mapToDouble(getValue).toArray();
  }
}
