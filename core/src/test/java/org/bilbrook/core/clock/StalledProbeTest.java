package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Corrections at and after a probe whose causal bracket a stall has widened. */
class StalledProbeTest {
  private static final double ERROR_US = 11;
  private static final double REPORT_US = 38;

  /**
   * The path's asymmetry changes by {@code rateUsPerS} for about 70 ms before the stall, which the
   * filter takes for a rate. Both transits of the stalled probe are slow, and exclude no estimate.
   */
  @ParameterizedTest
  @CsvSource({"true, -250", "false, -250", "true, -100", "false, -100", "true, 100"})
  void stallAfterChangeOfAsymmetryLeavesGoodClockWithinReport(
      boolean hasRawTime, double rateUsPerS) {
    for (int seed = 0; seed < 3; seed++) {
      SimulatedGateway gateway = createGateway(seed, hasRawTime);
      gateway.runUntil(4);
      gateway.uplinkUs = timeS -> 70 + rateUsPerS * (timeS - 4);
      gateway.downlinkUs = timeS -> 70 - rateUsPerS * (timeS - 4);
      gateway.runUntil(4.06 + seed * 0.015);

      stallGateway(gateway, 4.9);

      assertErrorUntil(gateway, 5.3, ERROR_US, REPORT_US);
    }
  }

  @Test
  @ExpectedFailure("journal/bugs/soak-collapses.md")
  void orderBeforeStepInItsFrameStaysWithinReport() {
    SimulatedGateway gateway = createGateway(0, true);
    gateway.runUntil(4);
    gateway.clearStatistics();
    double stepTimeS = gateway.getTimeS() + gateway.frameIntervalUs / 2e6;
    gateway.offsetUs = timeS -> timeS < stepTimeS ? ERROR_US : -500;
    gateway.maxOrderPhase = 0.4;
    gateway.runUntil(stepTimeS);

    assertEquals(0, gateway.maxResidualUs, REPORT_US);
  }

  /** No daemon adjusts a raw clock, so the filter's new rate is the path's. */
  @ParameterizedTest
  @ValueSource(doubles = {450, -450})
  void changeOfAsymmetryIsNotExtrapolatedAgainstRawTime(double rateUsPerS) {
    for (int seed = 0; seed < 6; seed++) {
      SimulatedGateway gateway = createGateway(seed, true);
      gateway.reportedBoundUs = timeS -> 25;
      gateway.runUntil(4);
      gateway.uplinkUs = timeS -> 70 + rateUsPerS * (timeS - 4);
      gateway.downlinkUs = timeS -> 70 - rateUsPerS * (timeS - 4);
      gateway.runUntil(4.06 + seed * 0.01);

      stallGateway(gateway, gateway.getTimeS() + 0.06);

      assertErrorUntil(gateway, 4.5, ERROR_US, 25);
    }
  }

  /** Before a fit has the clock's baseline, only the bracket shows its error. */
  @ParameterizedTest
  @ValueSource(doubles = {2_000, -2_000})
  void stallDoesNotMoveCorrectionToMiddleOfItsBracket(double errorUs) {
    SimulatedGateway gateway = createGateway(1, true);
    gateway.offsetUs = timeS -> errorUs;
    gateway.reportedBoundUs = timeS -> 2_500;
    gateway.runUntil(0.3);

    stallGateway(gateway, 0.9);

    assertErrorUntil(gateway, 0.91, errorUs, 50);
  }

  @Test
  void slewThatRawTimeShowsIsFollowedAcrossStall() {
    SimulatedGateway gateway = createGateway(1, true);
    gateway.offsetUs = timeS -> ERROR_US + 100 * Math.max(0, timeS - 4);
    gateway.runUntil(6);

    stallGateway(gateway, 6.8);

    assertErrorUntil(gateway, 6.81, ERROR_US + 280, 20);
  }

  @ParameterizedTest
  @ValueSource(doubles = {500, -500})
  void stepDuringSuspectedJumpOfMarketTimeIsCorrected(double stepUs) {
    SimulatedGateway gateway = createGateway(1, true);
    gateway.runUntil(4);
    gateway.nodeErrorNs = 900_000;
    gateway.runUntil(4.01);

    gateway.offsetUs = timeS -> ERROR_US + stepUs;
    gateway.stepCount++;
    gateway.runUntil(4.015);

    assertErrorUntil(gateway, 4.04, ERROR_US + stepUs, 20);
  }

  private static SimulatedGateway createGateway(long seed, boolean hasRawTime) {
    var gateway = new SimulatedGateway(seed);
    gateway.isFitted = true;
    gateway.hasRawTime = hasRawTime;
    gateway.offsetUs = timeS -> ERROR_US;
    gateway.reportedBoundUs = timeS -> REPORT_US;
    gateway.uplinkUs = timeS -> 70;
    gateway.downlinkUs = timeS -> 70;
    gateway.uplinkQueueingUs = timeS -> 5;
    gateway.downlinkQueueingUs = timeS -> 5;
    return gateway;
  }

  /** The last echo before the stall takes 900 us, and the probe at {@code endS} 470 us. */
  private static void stallGateway(SimulatedGateway gateway, double endS) {
    gateway.uplinkUs = timeS -> Math.abs(timeS - endS) < 0.0005 ? 470 : 70;
    gateway.downlinkUs = timeS -> timeS < endS - 0.0005 ? 900 : 70;
    gateway.runUntil(Math.nextUp(gateway.getTimeS()));
    gateway.stallUntil(endS);
  }

  private static void assertErrorUntil(
      SimulatedGateway gateway, double endS, double expectedUs, double toleranceUs) {
    while (gateway.getTimeS() < endS) {
      assertEquals(
          expectedUs,
          gateway.estimator.getErrorNs() / 1e3,
          toleranceUs,
          "gateway %d at %.4f s".formatted(gateway.gatewayId, gateway.getTimeS()));
      gateway.runUntil(Math.nextUp(gateway.getTimeS()));
    }
  }
}
