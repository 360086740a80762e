package org.bilbrook.core.clock;

import static org.bilbrook.core.clock.SimulatedGateway.createRamp;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.DoubleUnaryOperator;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The bounds in docs/concepts/limits.md. Each test runs both of the executions that the service
 * cannot distinguish, among right clocks on even paths.
 */
class ClockLimitTest {
  private static final double DELAY_US = 600;

  /** A stamp's jitter of up to 12 us, and the noise of an estimate from queued probes. */
  private static final double NOISE_US = 40;

  private final SimulatedMarket market = new SimulatedMarket(3, 2);
  private final SimulatedGateway gateway = market.addGateway(0, 0, 45, DELAY_US);

  ClockLimitTest() {
    gateway.isMonotonicDisciplined = true;
    for (int index = 0; index < 11; index++) {
      market.addGateway(0, 0, 45, DELAY_US);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "30, 0, -9",
    "0, 30, -9",
    "500, 0, -9",
    "0, 500, -9",
    "30, 0, 7",
    "0, 30, 7",
    "500, 0, 7",
    "0, 500, 7"
  })
  void errorIsAtMostTheSkewOrOffsetThatProbesShow(double skewUs, double offsetUs, double startS) {
    gateway.uplinkUs = createRamp(DELAY_US, DELAY_US + skewUs, startS, 3);
    gateway.downlinkUs = createRamp(DELAY_US, DELAY_US - skewUs, startS, 3);
    gateway.offsetUs = createRamp(0, -offsetUs, startS, 3);

    assertErrorWithinUs(skewUs + offsetUs);
  }

  @ParameterizedTest
  @ValueSource(doubles = {-3000, -1400, -1000, 1000, 1400})
  void clockThatIsWrongFromLogonErrsByAtMostItsOwnAndItsPeersDelay(double offsetUs) {
    gateway.offsetUs = timeS -> offsetUs;

    // The peers' brackets and reports confine the firms' time no better.
    assertErrorWithinUs(DELAY_US + DELAY_US + 45);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void errorBehindOwnQueueIsAtMostTheQueueDelay(boolean isClockDrifting) {
    DoubleUnaryOperator shiftUs = createRamp(0, 1000, 7, 4);
    DoubleUnaryOperator skewUs = isClockDrifting ? timeS -> 0 : shiftUs;
    gateway.uplinkUs = timeS -> DELAY_US + (timeS < 7 ? 0 : 1000 + skewUs.applyAsDouble(timeS));
    gateway.downlinkUs = timeS -> DELAY_US + (timeS < 7 ? 0 : 1000 - skewUs.applyAsDouble(timeS));
    gateway.offsetUs = timeS -> isClockDrifting ? -shiftUs.applyAsDouble(timeS) : 0;

    assertErrorWithinUs(1000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void errorAfterRepairOrFailureIsAtMostTheStep(boolean isRepair) {
    double skewUs = isRepair ? 0 : 500;
    gateway.isMonotonicDisciplined = false;
    gateway.uplinkUs = timeS -> DELAY_US + skewUs;
    gateway.downlinkUs = timeS -> DELAY_US - skewUs;
    gateway.offsetUs = timeS -> skewUs + (timeS < 5 ? -500 : 0);

    assertErrorWithinUs(500);
  }

  /** The report narrows at the step, which is true only of the repair. */
  @ParameterizedTest
  @CsvSource({"0, -500", "-500, 0", "250, -500", "-250, 0"})
  void errorAfterStepWithNarrowedReportIsAtMostTheStep(double skewUs, double initialErrorUs) {
    gateway.isMonotonicDisciplined = false;
    // A skew of -x on this path has the probes of a clock that is x slow.
    gateway.uplinkUs = timeS -> DELAY_US - skewUs;
    gateway.downlinkUs = timeS -> DELAY_US + skewUs;
    gateway.offsetUs = timeS -> initialErrorUs + (timeS < 5 ? 0 : 500);
    gateway.reportedBoundUs = timeS -> timeS < 5 ? 545 : 45;

    assertErrorWithinUs(500);
  }

  /** The half round trip grows by 1,050 us in both executions, and the offset falls by 150 us. */
  @ParameterizedTest
  @ValueSource(doubles = {0, 900})
  void errorAfterRepairBehindLongerRouteIsAtMostTheRepair(double repairUs) {
    gateway.offsetUs = createRamp(-900, repairUs - 900, 8, 2);
    gateway.uplinkUs = createRamp(DELAY_US, DELAY_US + 1_200 + repairUs, 8, 2);
    gateway.downlinkUs = createRamp(DELAY_US, DELAY_US + 900 - repairUs, 8, 2);

    assertErrorWithinUs(900);
  }

  @ParameterizedTest
  @ValueSource(longs = {-500, 500})
  void onlyFirmOfWorkerErrsByAtMostTheJumpOfItsIngress(long jumpUs) {
    market.logOn(gateway, 1);
    runWarmUp();
    gateway.nodeErrorNs = 1000 * jumpUs;

    assertErrorWithinUs(Math.abs((double) jumpUs));
  }

  @ParameterizedTest
  @CsvSource({"500, true", "-500, true", "500, false", "-500, false"})
  void flagOfWorkersOnlyFirmEndsAfterJumpIsReversed(long jumpUs, boolean isIngressJump) {
    gateway.uplinkUs = timeS -> 60;
    gateway.downlinkUs = timeS -> 60;
    market.logOn(gateway, 1);
    runWarmUp();

    gateway.nodeErrorNs = isIngressJump ? 1000 * jumpUs : 0;
    gateway.offsetUs = timeS -> isIngressJump || timeS > 7 ? 0 : -jumpUs;
    market.runFor(1);
    assertEquals(ClockStatus.BOUND_REFUTED, gateway.estimator.getStatus());
    gateway.nodeErrorNs = 0;
    market.runFor(1.5);

    assertEquals(ClockStatus.HEALTHY, gateway.estimator.getStatus());
    assertEquals(0, gateway.violationCount);
    assertEquals(0, gateway.maxResidualUs, Math.abs(jumpUs) + NOISE_US);
    assertEquals(0, (double) gateway.estimator.getCorrectionNs(), 1e3 * NOISE_US);
  }

  /** These are also the probes of a clock that slews by 500 us, which must be corrected. */
  @Test
  @ExpectedFailure("journal/bugs/hidden-skew.md")
  void pathThatBecomesUnevenDoesNotMoveRightClock() {
    gateway.uplinkUs = createRamp(DELAY_US, DELAY_US + 500, 7, 3);
    gateway.downlinkUs = createRamp(DELAY_US, DELAY_US - 500, 7, 3);
    market.runFor(15);

    assertEquals(0, gateway.getCorrectionErrorUs(), NOISE_US, "the correction's error in us");
  }

  @Test
  @ExpectedFailure("journal/bugs/small-ingress-jump-flags-good-clocks.md")
  void jumpOfIngressClockDoesNotFlagWorkersOnlyFirm() {
    gateway.uplinkUs = timeS -> 60;
    gateway.downlinkUs = timeS -> 60;
    market.logOn(gateway, 1);
    runWarmUp();

    gateway.nodeErrorNs = 500_000;
    market.runFor(1);

    assertEquals(ClockStatus.HEALTHY, gateway.estimator.getStatus());
  }

  /**
   * Which of the two executions this is depends only on true time, which no probe has: either the
   * peers leave it, or all clocks and market time were wrong and the peers return to it.
   */
  @ParameterizedTest
  @CsvSource({
    "500, 1e-9, 30",
    "-500, 1e-9, 30",
    "500, 3, 30",
    "-500, 3, 30",
    "2000, 1e-9, 600",
    "-2000, 3, 600"
  })
  void clockThatMostPeersLeaveIsCorrectedToTheirTimeWithEqualPenalty(
      double shiftUs, double durationS, double delayUs) {
    List<SimulatedGateway> peers = market.gateways.subList(3, 12);
    for (SimulatedGateway each : market.gateways) {
      each.hasRawTime = true;
      each.uplinkUs = timeS -> delayUs;
      each.downlinkUs = timeS -> delayUs;
    }
    peers.forEach(each -> each.offsetUs = createRamp(0, shiftUs, 7, durationS));

    assertErrorWithinUs(Math.abs(shiftUs));
    assertTrue(market.maxIntervalGapNs <= 0, "maxIntervalGapNs " + market.maxIntervalGapNs);
    market.runFor(10);
    long leadNs = gateway.estimator.getCorrectionNs() - peers.get(0).estimator.getCorrectionNs();
    assertEquals(0, leadNs / 1e3 + shiftUs, 10);
    // The race penalty is a function of this deviation.
    assertEquals(
        peers.get(0).estimator.createSummary().slewDeviationNs(),
        gateway.estimator.createSummary().slewDeviationNs(),
        3_000);
  }

  @ParameterizedTest
  @ValueSource(doubles = {45, 60, 80, 100, 1000})
  void steadyBackdatingGainsAtMostTheToleranceAndTheJitter(double shiftUs) {
    gateway.frameIntervalUs = 500;
    gateway.backdatingUs = timeS -> -shiftUs;
    runWarmUp();

    double gainNs = 1e3 * shiftUs - gateway.estimator.createSummary().backdatingExcessNs();
    double maxGainNs =
        BackdatingDetector.TOLERANCE_NS + gateway.estimator.getJitterExtentNs() / 2.0;
    assertTrue(gainNs <= maxGainNs, "gainNs " + gainNs);
  }

  @Test
  @ExpectedFailure("journal/bugs/unflagged-backdating.md")
  void steadyBackdatingOf45MicrosecondsIsPenalized() {
    gateway.frameIntervalUs = 500;
    gateway.backdatingUs = timeS -> -45;
    runWarmUp();

    long excessNs = gateway.estimator.createSummary().backdatingExcessNs();
    assertTrue(excessNs > 0, "backdatingExcessNs is " + excessNs);
  }

  /** The probes and the order's arrival are those of an exact stamp of an order that waits less. */
  @Test
  void stampThatIsNoisierThanProbesLeavesBoundByAtMostItsDeviation() {
    runWithNoisyStamps();

    assertTrue(gateway.violationCount > 0);
    assertTrue(
        gateway.maxIntervalStartNs <= 1_500_000, "start " + gateway.maxIntervalStartNs + " ns");
  }

  @Test
  @ExpectedFailure("journal/bugs/bounds-need-true-report.md")
  void stampThatIsNoisierThanProbesStaysWithinBound() {
    runWithNoisyStamps();

    assertEquals(0, gateway.violationCount);
  }

  private void runWithNoisyStamps() {
    runWarmUp();
    gateway.backdatingUs = timeS -> gateway.random.nextInt(100) == 0 ? 1_500 : 0;
    market.runFor(4);
  }

  private void runWarmUp() {
    market.runFor(6 - market.getTimeS());
    gateway.clearStatistics();
  }

  private void assertErrorWithinUs(double maxErrorUs) {
    runWarmUp();
    market.runFor(8);

    assertEquals(0, gateway.violationCount);
    assertTrue(gateway.statuses.stream().noneMatch(ClockStatus::isBeyondWindow));
    assertTrue(gateway.maxResidualUs <= maxErrorUs + NOISE_US, "residual " + gateway.maxResidualUs);
  }
}
