package org.bilbrook.core.clock;

import static org.bilbrook.core.clock.SimulatedGateway.createRamp;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Estimation and declared bounds for clocks that report truthfully. */
class GatewayClockEstimatorTest {
  @ParameterizedTest
  @CsvSource({"false, 1000, 1.0", "true, 1000, 1.0", "false, 20000, 2.0", "true, 20000, 2.5"})
  void tracksWanderingOffset(
      boolean isMonotonicDisciplined, double frameIntervalUs, double maxErrorUs) {
    SimulatedGateway gateway = createGateway(1);
    gateway.isMonotonicDisciplined = isMonotonicDisciplined;
    gateway.frameIntervalUs = frameIntervalUs;
    gateway.offsetUs = timeS -> 20 + 5 * Math.sin(timeS) + 2 * Math.sin(2.7 * timeS);
    runWarmUp(gateway);
    gateway.runUntil(40);

    assertTrue(
        gateway.getCorrectionErrorUs() < maxErrorUs, "error " + gateway.getCorrectionErrorUs());
    assertEquals(Set.of(ClockStatus.HEALTHY), gateway.statuses);
    assertEquals(0, gateway.belowWatermarkCount);
    assertEquals(60_000, (double) gateway.estimator.getOneWayDelayNs(), 4_000);
  }

  @Test
  void largestMaxWindowLeavesFirstBoundsAcceptable() {
    SimulatedGateway gateway =
        new SimulatedGateway(1, new ClockSettings(60_000, 1_000_000_000, false));
    gateway.runUntil(1);

    assertTrue(gateway.getMeanBoundUs() < 300, "bound " + gateway.getMeanBoundUs());
  }

  /**
   * A round trip that is longer than the offset can neither refute the report nor confirm a fit.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void boundCoversMarketTimeUntilMarketOffsetIsConfirmed(boolean isFitted) {
    var gateway = new SimulatedGateway(1);
    gateway.isFitted = isFitted;
    gateway.offsetUs = timeS -> 29_000;
    gateway.uplinkUs = timeS -> 40_000;
    gateway.runUntil(0.5);

    assertEquals(0, gateway.violationCount);
  }

  @Test
  void learnsSkewedShape() {
    SimulatedGateway gateway = createGateway(2);
    gateway.jitterShape = random -> Math.min(4, random.nextExponential() - 1);
    gateway.jitterUs = timeS -> 30;
    gateway.reportedBoundUs = timeS -> 150;
    gateway.runUntil(20);

    int[] knotsNs = gateway.estimator.createSummary().jitterKnotsNs();
    for (int index = 4; index <= 28; index += 4) {
      double expectedNs = 30_000 * (-Math.log(1 - index / 32.0) - 1);
      assertEquals(expectedNs, knotsNs[index], 2_000, "knot " + index);
    }
    assertEquals(1_000, gateway.estimator.createSummary().ordersPerSecond(), 50);
  }

  @Test
  void oneSidedCongestionDoesNotMoveCorrection() {
    SimulatedGateway gateway = createGateway(3);
    gateway.uplinkUs = timeS -> timeS > 10 && timeS < 14 ? 900 : 60;
    runWarmUp(gateway);
    gateway.runUntil(20);

    assertTrue(gateway.getCorrectionErrorUs() < 1.5, "error " + gateway.getCorrectionErrorUs());
    assertEquals(Set.of(ClockStatus.HEALTHY), gateway.statuses);
  }

  @ParameterizedTest
  @CsvSource({"60, 500", "500, 60", "300, 20"})
  void routeChangeIsNotAttributedToClock(double oldUplinkUs, double newUplinkUs) {
    SimulatedGateway gateway = createGateway(4);
    gateway.uplinkUs = timeS -> timeS < 10 ? oldUplinkUs : newUplinkUs;
    runWarmUp(gateway);
    gateway.runUntil(40);

    assertEquals(Set.of(ClockStatus.HEALTHY), gateway.statuses);
    assertEquals(0, gateway.violationCount);
  }

  /** Errors jump between both edges of the report, over any path, from the first frame on. */
  @Property(tries = 150, seed = "1")
  void boundHoldsWithErrorsAtEdgeOfReport(@ForAll long seed) {
    SimulatedGateway gateway = new SimulatedGateway(seed);
    Random random = new Random(seed ^ 0x5DEECE66DL);
    double boundUs = 1 + 200 * random.nextDouble();
    double jitterShare = random.nextInt(3) / 2.0;
    double periodS = 0.01 + 2 * random.nextDouble();
    double uplinkUs = 500 * random.nextDouble();
    int outlierInterval = 1 + random.nextInt(2_000);
    gateway.reportedBoundUs = timeS -> boundUs;
    gateway.offsetUs =
        timeS -> (1 - jitterShare) * boundUs * Math.signum(Math.sin(timeS / periodS));
    gateway.jitterUs = timeS -> jitterShare * boundUs;
    gateway.jitterShape =
        source -> source.nextInt(outlierInterval) > 0 ? 0 : source.nextInt(2) * 2 - 1;
    gateway.uplinkUs = timeS -> uplinkUs;
    gateway.isMonotonicDisciplined = random.nextBoolean();
    gateway.runUntil(6);

    assertEquals(0, gateway.violationCount);
  }

  /** Wander selects a short time constant, which the backlog then fills entirely. */
  @Test
  void backlogDoesNotFlagWanderingDisciplinedClock() {
    for (long seed = 0; seed < 10; seed++) {
      SimulatedGateway gateway = createGateway(seed);
      gateway.isMonotonicDisciplined = true;
      gateway.offsetUs = timeS -> 10 + 8 * Math.sin(timeS) + 3 * Math.sin(3.1 * timeS);
      gateway.uplinkUs =
          timeS -> timeS > 10 && timeS < 14 ? 20_000 + 15_000 * Math.sin(2 * timeS) : 60;
      runWarmUp(gateway);
      gateway.runUntil(25);

      assertEquals(Set.of(ClockStatus.HEALTHY), gateway.statuses, "seed " + seed);
      assertTrue(gateway.maxResidualUs < 60, "residual " + gateway.maxResidualUs);
    }
  }

  @Test
  void boundCoversWideReportPlusCorrection() {
    SimulatedGateway gateway = createGateway(5);
    gateway.reportedBoundUs = timeS -> 2_000;
    runWarmUp(gateway);

    assertTrue(gateway.estimator.getBoundNs() >= 2_000_000 + gateway.estimator.getErrorNs());
    gateway.assertBoundIsNarrow();
  }

  /** The clock is wrong from its logon, then slews and steps, and always reports 20 us. */
  @Property(tries = 150, seed = "3")
  void boundHoldsWithFalseReport(@ForAll long seed) {
    SimulatedGateway gateway = createGateway(seed);
    Random random = new Random(seed ^ 0x5DEECE66DL);
    double uplinkUs = random.nextDouble(10, 2_000);
    double downlinkUs = random.nextDouble(10, 2_000);
    double stepUs = random.nextDouble(-1_000, 1_000);
    double stepTimeS = random.nextDouble(4);
    var slewUs =
        createRamp(
            random.nextDouble(-800, 800),
            random.nextDouble(-800, 800),
            random.nextDouble(3),
            0.02 * Math.pow(100, random.nextDouble()));
    gateway.offsetUs = timeS -> slewUs.applyAsDouble(timeS) + (timeS < stepTimeS ? 0 : stepUs);
    gateway.reportedBoundUs = timeS -> 20;
    gateway.uplinkUs = timeS -> uplinkUs;
    gateway.downlinkUs = timeS -> downlinkUs;
    gateway.runUntil(5);

    assertEquals(0, gateway.violationCount);
  }

  @ParameterizedTest
  @ValueSource(doubles = {-1, 0})
  void absentOrZeroBoundFallsBackToCausalBracket(double reportedBoundUs) {
    SimulatedGateway gateway = createGateway(6);
    gateway.reportedBoundUs = timeS -> reportedBoundUs;
    gateway.offsetUs = timeS -> 1_500;
    gateway.uplinkUs = timeS -> 200;
    gateway.runUntil(10);

    assertEquals(Set.of(ClockStatus.COLD, ClockStatus.HEALTHY), gateway.statuses);
    assertEquals(0, gateway.violationCount);
    assertTrue(gateway.getMeanBoundUs() < 400, "bound " + gateway.getMeanBoundUs());
  }

  @Test
  void strictModeKeepsResidualWithinReportOnMisleadingPath() {
    double[] maxResidualsUs = new double[2];
    for (int index = 0; index < 2; index++) {
      SimulatedGateway gateway =
          new SimulatedGateway(7, new ClockSettings(60_000, 5_000_000, index == 1));
      gateway.isFitted = true;
      gateway.offsetUs = timeS -> 30;
      gateway.uplinkUs = timeS -> 180;
      gateway.runUntil(10);
      maxResidualsUs[index] = gateway.maxResidualUs;
      int[] knotsNs = gateway.estimator.createSummary().jitterKnotsNs();
      assertEquals(index == 1, knotsNs[1] == -knotsNs[31] && knotsNs[16] == 0, "symmetric shape");
    }

    assertTrue(maxResidualsUs[0] > 45, "default residual " + maxResidualsUs[0]);
    assertTrue(maxResidualsUs[1] <= 45, "strict residual " + maxResidualsUs[1]);
  }

  @ParameterizedTest
  @CsvSource({"true, -400, 500", "false, -400, 500", "true, 0, 20", "false, 0, 20"})
  void strictModeKeepsResidualWithinReportAcrossSteps(
      boolean isSignalled, double otherOffsetUs, double otherBoundUs) {
    var gateway = new SimulatedGateway(7, new ClockSettings(60_000, 5_000_000, true));
    gateway.isFitted = true;
    gateway.offsetUs = timeS -> 400;
    gateway.reportedBoundUs = timeS -> 500;
    // Each order precedes a step that its frame's probe shows.
    gateway.maxOrderPhase = 0.01;
    gateway.runUntil(4);

    for (int index = 0; index < 6; index++) {
      double stepTimeS = gateway.getTimeS() + 0.0005;
      double[] offsetsUs = {400, otherOffsetUs, 400};
      double[] boundsUs = {500, otherBoundUs, 500};
      int before = index % 2;
      gateway.offsetUs = timeS -> offsetsUs[timeS < stepTimeS ? before : before + 1];
      gateway.reportedBoundUs = timeS -> boundsUs[timeS < stepTimeS ? before : before + 1];
      gateway.stepCount += isSignalled ? 1 : 0;
      gateway.clearStatistics();
      gateway.runUntil(stepTimeS);
      assertTrue(gateway.maxResidualUs <= boundsUs[before], "residual " + gateway.maxResidualUs);
      gateway.runUntil(stepTimeS + 2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 10})
  void frequentSignalledStepsAreNoJitter(int framesPerStep) {
    var gateway = new SimulatedGateway(7, new ClockSettings(60_000, 5_000_000, true));
    gateway.isFitted = true;
    gateway.frameIntervalUs = 10_000;
    gateway.offsetUs = timeS -> 0;
    gateway.reportedBoundUs = timeS -> 20;
    gateway.runUntil(4);
    gateway.clearStatistics();

    for (int index = 0; index < 60; index++) {
      boolean isFast = index % 2 == 0;
      gateway.offsetUs = timeS -> isFast ? 400 : 0;
      gateway.reportedBoundUs = timeS -> isFast ? 500 : 20;
      gateway.stepCount++;
      gateway.maxResidualUs = 0;
      gateway.runUntil(gateway.getTimeS() + (framesPerStep - 0.5) * 0.01);
      assertTrue(gateway.maxResidualUs <= (isFast ? 500 : 20), "residual " + gateway.maxResidualUs);
    }
    assertEquals(Set.of(ClockStatus.HEALTHY), gateway.statuses);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 10})
  void signallingFrequentStepsHidesNoJitter(int framesPerSignal) {
    SimulatedGateway gateway = createGateway(8);
    gateway.jitterUs = timeS -> 200;
    gateway.reportedBoundUs = timeS -> -1;
    while (gateway.getTimeS() < 4) {
      gateway.stepCount++;
      gateway.runUntil(gateway.getTimeS() + (framesPerSignal - 0.5) * 0.001);
    }

    assertEquals(ClockStatus.HIGH_DEVIATION, gateway.estimator.getStatus());
    assertEquals(-373_000, gateway.estimator.createSummary().jitterKnotsNs()[1], 60_000);
  }

  @Test
  void signallingStepsInEveryProbeHidesNoJitter() {
    SimulatedGateway gateway = createGateway(8);
    gateway.isStepAlwaysSignalled = true;
    gateway.jitterUs = timeS -> 200;
    gateway.reportedBoundUs = timeS -> -1;
    gateway.runUntil(4);

    assertEquals(ClockStatus.HIGH_DEVIATION, gateway.estimator.getStatus());
    assertEquals(-373_000, gateway.estimator.createSummary().jitterKnotsNs()[1], 60_000);
  }

  @Test
  void jumpOfMonotonicClockDoesNotMoveCorrection() {
    SimulatedGateway gateway = createGateway(8);
    runWarmUp(gateway);
    gateway.monotonicOriginNs -= 5_000_000_000L;
    gateway.runUntil(12);
    assertEquals(0, gateway.violationCount);
    assertEquals(Set.of(ClockStatus.HEALTHY), gateway.statuses);

    assertEquals(20_000, (double) gateway.estimator.getCorrectionNs(), 2_000);
  }

  @Property(tries = 200, seed = "2")
  void arbitraryProbesYieldUsableResults(@ForAll long seed) {
    Random random = new Random(seed);
    var worker = new WorkerClocks(0, ClockSettings.DEFAULTS);
    GatewayClockEstimator estimator = worker.createEstimator(1, 1);
    int shift = random.nextInt(64);
    for (long nowNs = SimulatedGateway.EPOCH_NS, count = 0;
        count < 500;
        count++, nowNs += random.nextInt(30_000_000)) {
      Probe probe =
          new Probe()
              .set(
                  nowNs + (random.nextLong() >> shift),
                  nowNs + (random.nextLong() >> shift),
                  nowNs + (random.nextLong() >> shift),
                  random.nextLong() >> shift,
                  random.nextLong() >> random.nextInt(64),
                  random.nextInt(20) / 19);
      if (seed % 2 == 0 || random.nextInt(50) == 0) {
        probe.setRawMonotonicNs(nowNs + (random.nextLong() >> shift));
      }
      worker.advanceTo(nowNs, 0);
      estimator.addProbe(probe, nowNs, 0);
      estimator.observeOrders(1, probe.getReadingNs(), probe.getReadingNs());

      assertTrue(
          estimator.getBoundNs() > 0 && estimator.getBoundNs() <= Integer.MAX_VALUE,
          "bound " + estimator.getBoundNs());
      assertTrue(estimator.getJitterExtentNs() > 0 && estimator.getOneWayDelayNs() >= 0);
    }
    ClockSummary summary = estimator.createSummary();
    assertTrue(summary.offsetDeviationNs() >= 0);
    for (int index = 1; index < ClockSummary.KNOT_COUNT; index++) {
      assertTrue(
          summary.jitterKnotsNs()[index] > summary.jitterKnotsNs()[index - 1], "knot " + index);
    }
  }

  @Test
  void shapeSurvivesMoveToAnotherIngress() {
    SimulatedGateway gateway = createGateway(9);
    gateway.jitterShape = random -> Math.min(4, random.nextExponential() - 1);
    runWarmUp(gateway);
    ClockSummary summary = gateway.estimator.createSummary();
    byte[] bytes = summary.encode();
    ClockSummary decoded = ClockSummary.decode(new UnsafeBuffer(bytes), 0, bytes.length);
    assertArrayEquals(bytes, decoded.encode());

    GatewayClockEstimator successor = gateway.worker.createEstimator(9, 9);
    successor.restoreState(decoded);

    assertEquals(ClockStatus.HEALTHY, successor.getStatus());
    for (int index = 1; index < ClockSummary.KNOT_COUNT - 1; index++) {
      assertEquals(
          summary.jitterKnotsNs()[index], successor.createSummary().jitterKnotsNs()[index], 200.0);
    }
  }

  @Test
  void rejectsSummaryOfOtherVersionOrLength() {
    byte[] bytes = createGateway(10).estimator.createSummary().encode();
    assertThrows(
        IllegalArgumentException.class,
        () -> ClockSummary.decode(new UnsafeBuffer(bytes), 0, bytes.length - 1));
    bytes[0]++;
    assertThrows(
        IllegalArgumentException.class,
        () -> ClockSummary.decode(new UnsafeBuffer(bytes), 0, bytes.length));
  }

  @Test
  void followsDeclaredRampAndSignalledStepWithoutFlag() {
    SimulatedGateway gateway = createGateway(11);
    gateway.offsetUs = createRamp(20, 500, 7, 1);
    gateway.reportedBoundUs = createRamp(45, 650, 7, 1);
    runWarmUp(gateway);
    gateway.runUntil(10);
    gateway.offsetUs = timeS -> -500;
    gateway.stepCount++;
    gateway.runUntil(14);

    assertEquals(Set.of(ClockStatus.HEALTHY), gateway.statuses);
    assertEquals(0, gateway.violationCount);
    assertTrue(gateway.maxResidualUs < 30, "residual " + gateway.maxResidualUs);
  }

  static SimulatedGateway createGateway(long seed) {
    SimulatedGateway gateway = new SimulatedGateway(seed);
    gateway.isFitted = true;
    return gateway;
  }

  static void runWarmUp(SimulatedGateway gateway) {
    gateway.runUntil(6);
    gateway.clearStatistics();
  }
}
