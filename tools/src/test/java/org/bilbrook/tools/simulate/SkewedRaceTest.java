package org.bilbrook.tools.simulate;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.bilbrook.tools.scenario.ScenarioParser;
import org.bilbrook.tools.simulate.SimulationReport.RuleResult;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Eight-way races among honest clocks of different shapes, on even paths of three lengths. */
class SkewedRaceTest {
  private static final String SCENARIO =
      """
      name = "skewed-races"
      warmup_s = 5
      duration_s = 3
      [load]
      orders_per_second = 40000
      gateway_count = 160
      zipf_exponent = 1.0
      payload_bytes = [24, 40]
      [load.races]
      per_second = 5000
      gateway_count = 8
      true_spread_us = 25
      among_busiest = 40
      [participants]
      count = 1
      """;

  private static final String CLOCK_GROUP =
      """
      [[clocks]]
      name = "%1$s"
      share = 0.25
      offset_us = %2$s
      drift_ppm = [-1, 1]
      resync_interval_s = 4
      wander_us = [1, 3]
      wander_time_s = 3
      jitter_shape = "%1$s"
      jitter_us = %3$s
      bound_margin = 1.2
      uplink_delay_us = [%4$d, %4$d]
      downlink_delay_us = [%4$d, %4$d]
      delay_jitter_us = 8
      """;

  private static final SimulationReport REPORT = runScenario(3);

  @Test
  void sharedErrorOfNearGroupIsPartlyCorrected() {
    double gain = REPORT.computeGain(REPORT.getRule(ScenarioSimulation.SERVICE_RULE));

    assertTrue(gain > 0.9, "gain " + gain);
  }

  @Test
  void noClockWinsMuchMoreThanUnderTrueOffsets() {
    assertFairWinRatios(REPORT);
  }

  @Test
  void noPairIsInvertedBeyondItsReportedBounds() {
    assertEquals(0, REPORT.model().reportedBoundInversionCount());
  }

  @Test
  @ExpectedFailure("journal/bugs/skewed-clocks-win-races.md")
  void clockWhoseTailFarExceedsItsReportWinsNoMoreThanUnderTrueOffsets() {
    assertFairWinRatios(runScenario(15));
  }

  private static void assertFairWinRatios(SimulationReport report) {
    RuleResult service = report.getRule(ScenarioSimulation.SERVICE_RULE);
    RuleResult reference = report.getRule(ScenarioSimulation.REFERENCE_RULE);

    assertTrue(
        service.winRatios().max() <= 1.15 * reference.winRatios().max(),
        service + " against " + reference);
  }

  private static SimulationReport runScenario(long seed) {
    String text =
        "seed = "
            + seed
            + "\n"
            + SCENARIO
            + CLOCK_GROUP.formatted("gaussian", "[-6, 6]", "[1, 3]", 45)
            + CLOCK_GROUP.formatted("skew_early", "[-15, 35]", "[10, 25]", 45)
            + CLOCK_GROUP.formatted("skew_late", "[-40, 10]", "[10, 25]", 80)
            + CLOCK_GROUP.formatted("bimodal", "[-35, 35]", "[15, 30]", 110);
    return ScenarioSimulation.runWithoutBaselines(
        new Market(ScenarioParser.parseScenario(text, "skewed-races.toml")));
  }
}
