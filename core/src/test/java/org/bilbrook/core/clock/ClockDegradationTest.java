package org.bilbrook.core.clock;

import static org.bilbrook.core.clock.GatewayClockEstimatorTest.createGateway;
import static org.bilbrook.core.clock.GatewayClockEstimatorTest.runWarmUp;
import static org.bilbrook.core.clock.SimulatedGateway.createRamp;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Set;
import java.util.function.DoubleUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Detection of clocks that misreport or degrade, their bounds once flagged, and recovery. */
class ClockDegradationTest {
  private static final double DETECTION_LIMIT_S = 0.25;

  @ParameterizedTest
  @CsvSource({
    "-500, 8, 60, 1000, false", "500, 1, 60, 1000, false", "-500, 1e-9, 60, 1000, false",
    "-500, 8, 245, 1000, false", "500, 1, 245, 20000, false", "-500, 1e-9, 245, 20000, false",
    "-500, 8, 245, 1000, true", "500, 1, 245, 1000, true", "-500, 0.006, 245, 1000, true",
    "500, 1, 60, 20000, true"
  })
  void flagsAndFollowsUndeclaredRamp(
      double toUs,
      double durationS,
      double delayUs,
      double frameIntervalUs,
      boolean isMonotonicDisciplined) {
    for (long seed = 0; seed < 10; seed++) {
      SimulatedGateway gateway = createGateway(seed);
      gateway.offsetUs = createRamp(20, toUs, 8, durationS);
      gateway.uplinkUs = timeS -> delayUs;
      gateway.downlinkUs = timeS -> delayUs;
      gateway.frameIntervalUs = frameIntervalUs;
      gateway.isMonotonicDisciplined = isMonotonicDisciplined;
      runWarmUp(gateway);
      gateway.runUntil(10 + durationS);

      double crossingS = 8 + durationS * (Math.copySign(144, toUs) - 20) / (toUs - 20);
      assertDetected(gateway, 8, crossingS);
      gateway.clearStatistics();
      gateway.runUntil(30);
      assertEquals(Set.of(ClockStatus.BOUND_REFUTED), gateway.statuses);
      assertTrue(gateway.getCorrectionErrorUs() < 8, "error " + gateway.getCorrectionErrorUs());
    }
  }

  @ParameterizedTest
  @CsvSource({"false, 4, 1000", "false, 1e-9, 1000", "false, 4, 20000", "true, 4, 1000"})
  void flagsGrowingJitter(boolean isDeclared, double durationS, double frameIntervalUs) {
    for (long seed = 0; seed < 10; seed++) {
      SimulatedGateway gateway = createGateway(seed);
      gateway.jitterUs = createRamp(3, 125, 8, durationS);
      gateway.reportedBoundUs = createRamp(45, isDeclared ? 600 : 45, 8, durationS);
      gateway.frameIntervalUs = frameIntervalUs;
      runWarmUp(gateway);
      gateway.runUntil(20);

      assertDetected(gateway, 8, 8 + durationS * (65 - 3) / (125 - 3));
      assertEquals(
          isDeclared ? ClockStatus.HIGH_DEVIATION : ClockStatus.BOUND_REFUTED,
          gateway.estimator.getStatus());
      assertEquals(125_000 * 1.15, gateway.estimator.createSummary().jitterKnotsNs()[28], 35_000);
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {1_000, 20_000})
  void wideHeavyTailedJitterWithinLimitsIsNotFlagged(double frameIntervalUs) {
    for (long seed = 0; seed < 50; seed++) {
      SimulatedGateway gateway = createGateway(seed);
      gateway.jitterShape = random -> Math.min(4, random.nextExponential() - 1);
      gateway.jitterUs = timeS -> 40;
      gateway.reportedBoundUs = timeS -> 180;
      gateway.frameIntervalUs = frameIntervalUs;
      gateway.runUntil(40);

      assertEquals(Set.of(ClockStatus.COLD, ClockStatus.HEALTHY), gateway.statuses, "seed " + seed);
    }
  }

  @Test
  void firstReadingsOfWideSkewedJitterAreNotFlagged() {
    for (long seed = 0; seed < 20_000; seed++) {
      SimulatedGateway gateway = createGateway(seed);
      gateway.jitterShape = random -> Math.min(4, random.nextExponential() - 1);
      gateway.jitterUs = timeS -> 40;
      gateway.reportedBoundUs = timeS -> 180;
      gateway.runUntil(0.08);

      assertEquals(Set.of(ClockStatus.COLD, ClockStatus.HEALTHY), gateway.statuses, "seed " + seed);
    }
  }

  /** The stamps are at most 60 us late, and would be 80 us late with the whole offset removed. */
  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void correctionKeepsSkewedTailWithinReportedBound(int sign) {
    SimulatedGateway gateway = createGateway(1);
    gateway.offsetUs = timeS -> -20 * sign;
    gateway.jitterShape = random -> sign * Math.min(4, random.nextExponential() - 1);
    gateway.jitterUs = timeS -> 20;
    gateway.reportedBoundUs = timeS -> 78;
    runWarmUp(gateway);
    gateway.runUntil(20);

    assertTrue(gateway.maxResidualUs <= 78, "residual " + gateway.maxResidualUs);
    assertTrue(gateway.getCorrectionErrorUs() < 17, "error " + gateway.getCorrectionErrorUs());
  }

  /** A tunnelled path has no sharp floor, and the fits move by several times the clock's error. */
  @Test
  void softDelayFloorDoesNotMakeGoodClockWorse() {
    for (long seed = 0; seed < 100; seed++) {
      SimulatedGateway gateway = createGateway(seed);
      double phaseS = 100 * gateway.random.nextDouble();
      gateway.uplinkUs = timeS -> 500 + drawSoftDelayUs(gateway, timeS + phaseS);
      gateway.downlinkUs = timeS -> 500 + drawSoftDelayUs(gateway, 0.7 * timeS - phaseS);
      gateway.frameIntervalUs = 5_000;
      gateway.runUntil(40);

      assertEquals(Set.of(ClockStatus.COLD, ClockStatus.HEALTHY), gateway.statuses, "seed " + seed);
      assertTrue(gateway.maxResidualUs < 90, "seed " + seed + ": " + gateway.maxResidualUs);
    }
  }

  @Test
  void movementOfUncertainMarketTimeIsNotAttributedToGateway() {
    SimulatedGateway gateway = createGateway(1);
    gateway.nodeBoundNs = 700_000;
    runWarmUp(gateway);
    for (int step = 1; step <= 200; step++) {
      gateway.nodeErrorNs = step * 1_250L;
      gateway.runUntil(8 + step * 0.01);
    }
    gateway.runUntil(14);
    assertEquals(Set.of(ClockStatus.HEALTHY), gateway.statuses);

    gateway.offsetUs = timeS -> -500;
    gateway.runUntil(14 + DETECTION_LIMIT_S);
    assertEquals(ClockStatus.BOUND_REFUTED, gateway.estimator.getStatus());
  }

  /** The orders just before a step can be assigned the times of those just after it. */
  @Test
  void boundCoversAnUndeclaredStepFromItsFirstFrame() {
    for (int stepUs : new int[] {-2_000, -500, -120, -70, 70, 120, 500}) {
      SimulatedGateway gateway = GatewayClockEstimatorTest.createGateway(stepUs);
      gateway.offsetUs = timeS -> timeS < 7.00005 ? 20 : 20 + stepUs;
      GatewayClockEstimatorTest.runWarmUp(gateway);

      gateway.runUntil(8);

      assertEquals(0, gateway.violationCount, "step of " + stepUs + " us");
    }
  }

  @Test
  void refutationUndoesSplitOfErrorThatWasTakenForAsymmetry() {
    SimulatedGateway gateway = createGateway(1);
    gateway.offsetUs = createRamp(-100, -500, 8, 2);
    gateway.runUntil(12);

    assertEquals(-500_000, (double) gateway.estimator.getCorrectionNs(), 3_000);
  }

  @Test
  void refutationKeepsSplitWhereUnevenPathsAreCommon() {
    SimulatedGateway gateway = new SimulatedGateway(1);
    gateway.offsetUs = createRamp(0, -500, 8, 2);
    gateway.reportedBoundUs = timeS -> 20;
    gateway.uplinkUs = timeS -> 400;
    gateway.runUntil(12);

    assertEquals(-500_000, (double) gateway.estimator.getCorrectionNs(), 12_000);
  }

  @Test
  void recoversFromBaselineTakenWhileMarketTimeWasWrong() {
    SimulatedGateway gateway = createGateway(1);
    gateway.uplinkUs = timeS -> 245;
    gateway.downlinkUs = timeS -> 245;
    gateway.nodeErrorNs = 200_000;
    gateway.runUntil(4);
    gateway.nodeErrorNs = 0;
    gateway.runUntil(8);

    assertEquals(ClockStatus.HEALTHY, gateway.estimator.getStatus());
    assertEquals(20_000, (double) gateway.estimator.getCorrectionNs(), 3_000);
  }

  @Test
  void recoversWithoutIntervention() {
    SimulatedGateway gateway = createGateway(1);
    DoubleUnaryOperator rise = createRamp(0, 1, 8, 1);
    DoubleUnaryOperator fall = createRamp(1, 0, 12, 2);
    gateway.offsetUs = timeS -> 20 + 480 * rise.applyAsDouble(timeS) * fall.applyAsDouble(timeS);
    gateway.jitterUs = timeS -> 3 + 100 * rise.applyAsDouble(timeS) * fall.applyAsDouble(timeS);
    runWarmUp(gateway);
    gateway.runUntil(17);
    assertEquals(ClockStatus.HEALTHY, gateway.estimator.getStatus());
    assertEquals(0, gateway.flaggedViolationCount);
    gateway.assertBoundIsNarrow();
  }

  @ParameterizedTest
  @ValueSource(doubles = {1_000, 20_000})
  void flagClearsSoonAfterJitterEnds(double frameIntervalUs) {
    for (long seed = 0; seed < 20; seed++) {
      SimulatedGateway gateway = createGateway(seed);
      gateway.jitterUs = timeS -> timeS > 8 && timeS < 20 ? 500 : 3;
      gateway.reportedBoundUs = timeS -> timeS > 7.9 && timeS < 20.1 ? 2_100 : 35;
      gateway.frameIntervalUs = frameIntervalUs;
      gateway.runUntil(20);
      assertEquals(ClockStatus.HIGH_DEVIATION, gateway.estimator.getStatus());
      gateway.runUntil(22.5);
      assertEquals(ClockStatus.HEALTHY, gateway.estimator.getStatus(), "seed " + seed);
    }
  }

  @Test
  void reconnectingDoesNotTurnErrorIntoAsymmetry() {
    SimulatedGateway gateway = createGateway(2);
    gateway.offsetUs = createRamp(20, -200, 8, 1);
    gateway.uplinkUs = timeS -> 245;
    gateway.downlinkUs = timeS -> 245;
    gateway.runUntil(12);
    gateway.reconnect();
    gateway.clearStatistics();
    gateway.runUntil(20);

    assertEquals(Set.of(ClockStatus.BOUND_REFUTED), gateway.statuses);
    assertEquals(0, gateway.violationCount);
    assertEquals(-200_000, (double) gateway.estimator.getCorrectionNs(), 3_000);
  }

  @ParameterizedTest
  @ValueSource(doubles = {37e6, -37e6, -20_000})
  void refusesOffsetBeyondWindowFromFirstFrameAndRecovers(double offsetUs) {
    SimulatedGateway gateway = createGateway(3);
    runWarmUp(gateway);
    gateway.offsetUs = timeS -> offsetUs;
    gateway.runUntil(8);
    assertEquals(Set.of(ClockStatus.OFFSET_BEYOND_WINDOW), gateway.statuses);

    gateway.offsetUs = timeS -> 20;
    gateway.runUntil(11);
    assertEquals(ClockStatus.HEALTHY, gateway.estimator.getStatus());
    assertEquals(0, gateway.violationCount);
    assertEquals(20_000, (double) gateway.estimator.getCorrectionNs(), 2_000);
  }

  @ParameterizedTest
  @EnumSource(names = {"BOUND_REFUTED", "HIGH_DEVIATION", "BACKDATING"})
  void flagSurvivesLogonAfterBoundBeyondWindow(ClockStatus expectedStatus) {
    SimulatedGateway gateway = createGateway(2);
    switch (expectedStatus) {
      case BOUND_REFUTED -> gateway.offsetUs = createRamp(20, -200, 8, 1);
      case BACKDATING -> gateway.backdatingUs = createRamp(0, -300, 8, 1);
      default -> {
        gateway.jitterUs = createRamp(3, 125, 8, 1);
        gateway.reportedBoundUs = timeS -> 900;
      }
    }
    gateway.uplinkUs = timeS -> 245;
    gateway.downlinkUs = timeS -> 245;
    gateway.runUntil(12);
    assertEquals(expectedStatus, gateway.estimator.getStatus());
    DoubleUnaryOperator reportedBoundUs = gateway.reportedBoundUs;
    gateway.reportedBoundUs = timeS -> 380_000;
    gateway.runUntil(12.005);
    assertEquals(ClockStatus.BOUND_BEYOND_WINDOW, gateway.estimator.getStatus());

    resumeFromEncodedSummary(gateway);
    gateway.reportedBoundUs = reportedBoundUs;
    gateway.runUntil(12.1);

    assertEquals(Set.of(expectedStatus), gateway.statuses);
  }

  @ParameterizedTest
  @ValueSource(doubles = {37e6, -37e6, -20_000})
  void repairedClockRecoversAfterLogonFromOffsetBeyondWindow(double offsetUs) {
    SimulatedGateway gateway = createGateway(3);
    runWarmUp(gateway);
    gateway.offsetUs = timeS -> offsetUs;
    gateway.runUntil(8);

    resumeFromEncodedSummary(gateway);
    gateway.offsetUs = timeS -> 20;
    gateway.runUntil(11);

    assertEquals(ClockStatus.HEALTHY, gateway.estimator.getStatus());
    assertEquals(0, gateway.violationCount);
    assertEquals(20_000, (double) gateway.estimator.getCorrectionNs(), 2_000);
  }

  @Test
  void refusesClockThatStarts37SecondsOut() {
    SimulatedGateway gateway = new SimulatedGateway(4);
    gateway.offsetUs = timeS -> 37e6;
    gateway.runUntil(5);

    assertEquals(Set.of(ClockStatus.OFFSET_BEYOND_WINDOW), gateway.statuses);
  }

  @Test
  void refusesBoundBeyondWindowUntilItShrinks() {
    SimulatedGateway gateway = createGateway(5);
    gateway.uplinkUs = timeS -> 500;
    gateway.reportedBoundUs = timeS -> 380_000;
    gateway.runUntil(5);
    assertEquals(Set.of(ClockStatus.BOUND_BEYOND_WINDOW), gateway.statuses);

    gateway.reportedBoundUs = timeS -> 45;
    gateway.clearStatistics();
    gateway.runUntil(8);
    assertEquals(Set.of(ClockStatus.HEALTHY), gateway.statuses);
    assertEquals(0, gateway.violationCount);
  }

  @ParameterizedTest
  @ValueSource(doubles = {500, 1_000})
  void flagsBackdatingWithWholeExcessAndRecovers(double frameIntervalUs) {
    SimulatedGateway gateway = createGateway(6);
    gateway.frameIntervalUs = frameIntervalUs;
    gateway.backdatingUs = createRamp(0, -300, 8, 1);
    runWarmUp(gateway);
    gateway.runUntil(11);

    assertTrue(
        gateway.firstFlagTimeS > 8 && gateway.firstFlagTimeS < 8.5 + DETECTION_LIMIT_S,
        "flagged at " + gateway.firstFlagTimeS);
    assertEquals(ClockStatus.BACKDATING, gateway.estimator.getStatus());
    assertEquals(350_000, gateway.estimator.createSummary().backdatingExcessNs(), 50_000);

    gateway.backdatingUs = timeS -> 0;
    gateway.runUntil(14);
    assertEquals(ClockStatus.HEALTHY, gateway.estimator.getStatus());
  }

  /** Each order waits for most of a frame interval, so none is fresh at sending. */
  @Test
  void jitterOfBatchedOrdersIsNotBackdating() {
    SimulatedGateway gateway = createGateway(8);
    gateway.jitterUs = timeS -> 300;
    gateway.reportedBoundUs = timeS -> 1_300;
    gateway.frameIntervalUs = 4_000;
    gateway.maxOrderPhase = 0.25;
    gateway.runUntil(30);

    assertEquals(
        Set.of(ClockStatus.COLD, ClockStatus.HEALTHY, ClockStatus.HIGH_DEVIATION),
        gateway.statuses);
  }

  @Test
  void backdatingFlagEndsWithoutFreshOrders() {
    SimulatedGateway gateway = createGateway(9);
    gateway.maxOrderPhase = 0.5;
    gateway.backdatingUs = timeS -> timeS < 8 ? -300 : 0;
    gateway.runUntil(8);
    assertEquals(ClockStatus.BACKDATING, gateway.estimator.getStatus());
    gateway.runUntil(11.5);

    assertEquals(ClockStatus.HEALTHY, gateway.estimator.getStatus());
  }

  @Test
  void stallsAndBacklogAreNotBackdating() {
    SimulatedGateway gateway = createGateway(7);
    runWarmUp(gateway);
    for (int stallIndex = 1; stallIndex <= 500; stallIndex++) {
      gateway.stallUntil(6.01 + stallIndex * 0.004);
    }
    gateway.stallUntil(13);
    gateway.reconnect();
    gateway.backdatingUs = createRamp(-2e6, 0, 13, 0.5);
    gateway.runUntil(15);

    assertEquals(Set.of(ClockStatus.HEALTHY), gateway.statuses);
  }

  private static void resumeFromEncodedSummary(SimulatedGateway gateway) {
    gateway.reconnect();
    gateway.clearStatistics();
  }

  private static double drawSoftDelayUs(SimulatedGateway gateway, double timeS) {
    return (700 + 400 * Math.sin(timeS / 2)) * Math.cbrt(gateway.random.nextExponential());
  }

  private static void assertDetected(SimulatedGateway gateway, double startS, double crossingS) {
    assertTrue(
        gateway.firstFlagTimeS >= startS && gateway.firstFlagTimeS < crossingS + DETECTION_LIMIT_S,
        "flagged at " + gateway.firstFlagTimeS + " s, error passed 150 us at " + crossingS + " s");
    assertEquals(0, gateway.flaggedViolationCount);
  }
}
