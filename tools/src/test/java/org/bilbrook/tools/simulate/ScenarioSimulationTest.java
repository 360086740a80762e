package org.bilbrook.tools.simulate;

import static org.bilbrook.tools.simulate.ScenarioSimulation.RAW_RULE;
import static org.bilbrook.tools.simulate.ScenarioSimulation.SERVICE_RULE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Set;
import org.bilbrook.tools.scenario.ScenarioParser;
import org.bilbrook.tools.simulate.SimulationReport.EventGateway;
import org.bilbrook.tools.simulate.SimulationReport.RuleResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScenarioSimulationTest {
  private static final String SCENARIO =
      """
      name = "test"
      seed = 1
      warmup_s = 4
      duration_s = 4
      [load]
      orders_per_second = 200000
      gateway_count = 40
      zipf_exponent = 1.0
      payload_bytes = [24, 40]
      [load.races]
      per_second = 4000
      gateway_count = 5
      true_spread_us = 20
      among_busiest = 10
      [participants]
      count = 1
      """;

  private static final String CLOCK_GROUP =
      """
      [[clocks]]
      name = "%1$s"
      share = 0.5
      offset_us = [-30, 30]
      drift_ppm = [-1, 1]
      resync_interval_s = 4
      wander_us = [1, 3]
      wander_time_s = 3
      jitter_shape = "%1$s"
      jitter_us = %2$s
      bound_margin = 1.2
      uplink_delay_us = [40, 40]
      downlink_delay_us = [40, 40]
      delay_jitter_us = 8
      """;

  @Test
  void serviceBeatsTheReferenceOnSkewedClocksAndLeavesNoGroup() {
    SimulationReport report = runScenario("[5, 40]", "");

    RuleResult service = report.getRule(SERVICE_RULE);
    assertTrue(report.computeGain(service) > 1.1, report.toString());
    assertTrue(report.model().calibration().computeError() < 0.05, report.model().toString());
    assertTrue(report.model().maxThreshold() < 0.6);
    assertEquals(0, report.model().outOfBoundCount());
    assertEquals(0, report.model().falseFlagCount());
    assertEquals(1, service.largestGroup());
    assertTrue(report.getRule("cycles as ties").largestGroup() > 2);
    assertTrue(report.getRule("0.75 cut (Tommy)").accuracy() < report.getRule(RAW_RULE).accuracy());
    assertTrue(report.getRule("sampled times").accuracy() < service.accuracy());
  }

  @Test
  void degradedClocksGetAFairShareAndARefusedClockHarmsNobody() {
    String events =
        """
        [[clock_events]]
        at_s = 0
        over_s = 0.2
        gateway_ranks = [5]
        kind = "jitter_ramp"
        to_us = 150
        declared = false
        [[clock_events]]
        at_s = 0
        over_s = 0
        gateway_ranks = [30]
        kind = "offset_step"
        to_us = -37000000
        declared = false
        """;

    SimulationReport report = runScenario("[2, 4]", events);

    EventGateway noisy = report.model().eventGateways().getFirst();
    assertTrue(noisy.winRatio() > 0.5 && noisy.winRatio() < 1.3, noisy.toString());
    assertTrue(noisy.detectionMs() <= 250, noisy.toString());
    assertTrue(report.getRule(RAW_RULE).degradedWinRatios().max() > 1.5);
    assertEquals("OFFSET_BEYOND_WINDOW", report.model().eventGateways().getLast().status());
    assertTrue(report.computeGain(report.getRule(SERVICE_RULE)) > 0.85, report.toString());
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 25, 50})
  void jitterBelowTheFlagWinsLittleMoreThanAFairShare(int jitterUs) {
    String clocks =
        CLOCK_GROUP.formatted("laplace", "[2, 4]")
            + CLOCK_GROUP.formatted("gaussian", jitterUs).replace("share = 0.5", "share = 0.03");
    String scenario =
        SCENARIO
            .replace("200000", "2000")
            .replace("gateway_count = 40", "gateway_count = 20")
            .replace("gateway_count = 5", "gateway_count = 4")
            .replace("among_busiest = 10", "among_busiest = 20");

    SimulationReport report =
        ScenarioSimulation.runWithoutBaselines(
            new Market(ScenarioParser.parseScenario(scenario + clocks, "test.toml")));

    assertTrue(report.getRule(SERVICE_RULE).winRatios().max() < 1.3, report.toString());
  }

  @Test
  void separateClocksAndADelayedIngressKeepTheGain() {
    String service =
        """
        [service]
        separate_clocks = true
        link_delay_us = [0, 1500]
        [[faults]]
        at_s = 1
        kind = "delay"
        target = "order_entry_node"
        delay_us = 20000
        duration_s = 2
        """;

    SimulationReport report = runScenario("[2, 4]", service);

    assertEquals(0, report.model().falseFlagCount());
    assertEquals(0, report.model().outOfBoundCount());
    assertTrue(report.computeGain(report.getRule(SERVICE_RULE)) > 0.6, report.toString());
  }

  @ParameterizedTest
  @CsvSource({
    "zone-bias-no-report-reference, 0.8",
    "zone-bias-skew-reference, 0.8",
    "zone-bias, 0.5"
  })
  void correctsBiasedTimeSourceOfZone(String caseName, double minGain) {
    SweepResult result = SweepResult.simulateKind(ClockCase.findCases(caseName).getFirst(), 11, 2);

    assertTrue(result.computeGain() >= minGain, result.toString());
    assertEquals(0, result.outOfBoundCount());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "even-no-report",
        "uneven-40",
        "uneven-200",
        "uneven-200-no-report",
        "ptp-uneven-40",
        "hidden-skew",
        "zone-bias-reference",
        "overloaded-host"
      })
  void probabilitiesAreCalibrated(String caseName) {
    SweepResult result = SweepResult.simulateKind(ClockCase.findCases(caseName).getFirst(), 11, 2);

    assertEquals(Set.of(), result.findMisses(0), result.toString());
  }

  @ParameterizedTest
  @CsvSource({
    "4, WIDE, TIGHT, 0, 0, 1500, 16",
    "10, MIXED, NONE, 40, 30, 1500, 16",
    "100, ACCURATE, NONE, 70, 0, 0, 3"
  })
  void probabilitiesAreCalibratedOverMarkets(
      int gatewayCount,
      MarketKind.Clocks clocks,
      MarketKind.Bounds bounds,
      int spanUs,
      int skewUs,
      int linkSpanUs,
      int marketCount) {
    var kind = new MarketKind(gatewayCount, clocks, bounds, spanUs, skewUs, false, linkSpanUs);

    SweepResult result = SweepResult.simulateKind(kind, 0, marketCount);

    assertTrue(result.pooledCalibration().computeError() <= 0.08, result.toString());
  }

  /** The bounds of a limit in principle; see docs/concepts/limits.md. */
  @ParameterizedTest
  @CsvSource({"ACCURATE, 0.35", "WIDE, 0.1"})
  void pathsThatHideClocksCauseBoundedError(MarketKind.Clocks clocks, double maxError) {
    var kind = new MarketKind(30, clocks, MarketKind.Bounds.NONE, 1000, 0, false, 0);

    SweepResult result = SweepResult.simulateKind(kind, 0, 5);

    assertAccurate(result);
    assertTrue(result.calibrationError() <= maxError, result.toString());
  }

  @Test
  void wideClocksOnEvenPathsDoNotSeparateWorkersCentres() {
    var kind = new MarketKind(30, MarketKind.Clocks.WIDE, MarketKind.Bounds.NONE, 0, 0, false, 0);

    SweepResult result = SweepResult.simulateKind(kind, 4000, 12);

    assertTrue(result.computeGain() >= 0.95, result.toString());
  }

  @Test
  void hiddenBiasOfZoneCausesBoundedOverconfidence() {
    ClockCase zoneBias = ClockCase.findCases("zone-bias-no-report").getFirst();

    SweepResult result = SweepResult.simulateKind(zoneBias, 11, 3);

    assertTrue(result.calibrationError() <= 0.2, result.toString());
    assertEquals(0, result.outOfBoundCount());
  }

  /** A reduced form of the {@code sweep} command. */
  @ParameterizedTest
  @CsvSource({
    "30, ACCURATE, LOOSE, 200, 0, 0",
    "30, ACCURATE, TIGHT, 40, 0, 100",
    "10, MIXED, NONE, 1000, 0, 1500",
    "30, MIXED, NONE, 10, 200, 1500",
    "10, OUTLIERS, NONE, 1000, 0, 100",
    "4, ACCURATE, NONE, 200, -60, 0"
  })
  void serviceIsAsAccurateAsRawStamps(
      int gatewayCount,
      MarketKind.Clocks clocks,
      MarketKind.Bounds bounds,
      int spanUs,
      int skewUs,
      int linkSpanUs) {
    var kind = new MarketKind(gatewayCount, clocks, bounds, spanUs, skewUs, false, linkSpanUs);

    SweepResult result = SweepResult.simulateKind(kind, 0, 5);

    assertAccurate(result);
  }

  @Test
  void hiddenSkewKeepsDeclaredBoundsAndFlagsNoClock() {
    var kind =
        new MarketKind(30, MarketKind.Clocks.ACCURATE, MarketKind.Bounds.TIGHT, 10, 30, true, 0);

    SweepResult result = SweepResult.simulateKind(kind, 0, 3);

    assertEquals(0, result.outOfBoundCount());
    assertEquals(0, result.falseFlagCount());
  }

  @Test
  void hiddenSkewLeavesWideClocksAsAccurateAsRawStamps() {
    var kind =
        new MarketKind(30, MarketKind.Clocks.WIDE, MarketKind.Bounds.TIGHT, 10, 200, true, 0);

    SweepResult result = SweepResult.simulateKind(kind, 0, 3);

    assertAccurate(result);
  }

  @ParameterizedTest
  @CsvSource({"30, NONE, 0, -1000", "30, NONE, 10, 200"})
  void hiddenSkewOfSeveralFirmsLeavesAccurateClocksAsAccurateAsRawStamps(
      int gatewayCount, MarketKind.Bounds bounds, int spanUs, int skewUs) {
    var kind =
        new MarketKind(gatewayCount, MarketKind.Clocks.ACCURATE, bounds, spanUs, skewUs, true, 0);

    assertAccurate(SweepResult.simulateKind(kind, 0, 3));
  }

  private static void assertAccurate(SweepResult result) {
    assertTrue(
        Set.of(SweepResult.Limit.CALIBRATION).containsAll(result.findMisses(0)), result.toString());
    assertTrue(result.pooledCalibration().computeOverconfidence() <= 0.08, result.toString());
  }

  private static SimulationReport runScenario(String jitterUs, String events) {
    String clocks =
        CLOCK_GROUP.formatted("skew_early", jitterUs)
            + CLOCK_GROUP.formatted("skew_late", jitterUs);
    return ScenarioSimulation.runScenario(
        new Market(ScenarioParser.parseScenario(SCENARIO + clocks + events, "test.toml")));
  }
}
