package org.bilbrook.tools.simulate;

import java.util.List;

/** The result of {@link ScenarioSimulation}. A figure without data is NaN. */
public record SimulationReport(
    String scenario, long orderCount, List<RuleResult> rules, ModelResult model) {

  /** Returns the result of the rule named {@code name}. */
  public RuleResult getRule(String name) {
    return rules.stream().filter(rule -> rule.name().equals(name)).findFirst().orElseThrow();
  }

  /** Returns the rule's gain: 0 at the accuracy of raw stamps, and 1 at that of the reference. */
  public double computeGain(RuleResult rule) {
    double rawAccuracy = getRule(ScenarioSimulation.RAW_RULE).accuracy();
    return (rule.accuracy() - rawAccuracy)
        / (getRule(ScenarioSimulation.REFERENCE_RULE).accuracy() - rawAccuracy);
  }

  /**
   * One rule's scores.
   *
   * @param accuracy share of race pairs between healthy gateways that are in true order; an
   *     unordered pair is not
   * @param closePairAccuracy the same for sampled pairs of any orders under 50 µs apart
   * @param rankAgreement (right pairs - wrong pairs) / all pairs, in blocks of 600 orders
   * @param winRatios first positions in races over true first positions, for healthy gateways
   * @param degradedWinRatios the same for gateways from the start of their clock event; the minimum
   *     leaves out backdaters
   */
  public record RuleResult(
      String name,
      double accuracy,
      double closePairAccuracy,
      double rankAgreement,
      int largestGroup,
      Interval winRatios,
      Interval degradedWinRatios,
      double nsPerOrder) {}

  /** The lowest and the highest of a set of values. */
  public record Interval(double min, double max) {}

  /**
   * How well the service's models describe the clocks, after warm-up.
   *
   * @param confidentPairCount race pairs of healthy gateways that are published at 0.9 to 0.999
   * @param wrongConfidentPairCount those of them whose likelier order is not the true one
   * @param medianBoundUs the median declared bound of healthy gateways' orders
   * @param outOfBoundCount honestly stamped orders whose true time is outside the declared bound
   * @param reportedBoundInversionCount pairs of healthy gateways' orders that are placed against
   *     true time, although they are further apart than their two reported bounds
   */
  public record ModelResult(
      int modelCount,
      double maxThreshold,
      double maxBuildMs,
      Calibration calibration,
      long confidentPairCount,
      long wrongConfidentPairCount,
      double boundRatioP50,
      double boundRatioP99,
      double medianBoundUs,
      long outOfBoundCount,
      long reportedBoundInversionCount,
      int falseFlagCount,
      List<EventGateway> eventGateways) {}

  /**
   * A gateway that a clock event names.
   *
   * @param detectionMs from its error passing 150 µs to its flag, in steps of one window; 0 if the
   *     flag came first
   */
  public record EventGateway(
      int gatewayId, String status, double detectionMs, double penaltyUs, double winRatio) {}
}
