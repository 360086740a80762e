package org.bilbrook.core.clock;

import static org.bilbrook.core.clock.SimulatedGateway.createRamp;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults of the service must not be taken for errors of a gateway's clock, nor hide them. */
class GoodClockTest {
  private final SimulatedMarket market = new SimulatedMarket(5, 2);
  private final SimulatedGateway gateway = market.addGateway(0, 0, 30, 60);

  GoodClockTest() {
    for (int index = 0; index < 7; index++) {
      market.addGateway(0, 0, 30, 60);
    }
  }

  @Test
  void queuedFramesOfFreeRunningMonotonicClockMoveNoOrder() {
    gateway.monotonicRateError = 90e-6;
    runWarmUp();

    gateway.uplinkUs = timeS -> Math.max(60, 1e6 * (7 - timeS));
    market.runFor(3);

    assertUnmoved();
  }

  /** The session survives the pause if the ingress is paused too. */
  @Test
  void longPauseOfFreeRunningMonotonicClockFlagsNoClock() {
    runWarmUp();

    market.gateways.forEach(each -> each.skipUntil(36));
    market.runFor(32);

    assertEquals(Set.of(ClockStatus.HEALTHY), gateway.statuses);
    assertEquals(0, gateway.violationCount);
  }

  @Test
  void slewOfMarketTimeDoesNotFlagOnlyFirmOfWorker() {
    market.gateways.retainAll(Set.of(gateway));
    gateway.uplinkUs = timeS -> 400;
    gateway.downlinkUs = timeS -> 400;
    runWarmUp();

    gateway.offsetUs = createRamp(0, -300, 6, 15);
    for (int step = 0; step < 150; step++) {
      market.utcOffsetNs -= 2_000;
      market.runFor(0.1);
    }

    assertEquals(Set.of(ClockStatus.HEALTHY), gateway.statuses);
  }

  /** Without a majority of the replicas, the offset to UTC does not show the slew either. */
  @ParameterizedTest
  @CsvSource({"20, 0", "-60, 0", "20, 1", "-20, 1"})
  void slewOfMarketTimeInOutageFlagsNoClock(double slewPpm, int workerIndex) {
    market.logOn(gateway, workerIndex);
    market.addGateway(0, 0, -1, 60);
    runWarmUp();

    market.hasLeader = false;
    market.gateways.forEach(each -> each.offsetUs = createRamp(0, 30 * slewPpm, 6, 30));
    market.runFor(30);
    market.hasLeader = true;
    market.utcOffsetNs = Math.round(30_000 * slewPpm);
    market.runFor(5);

    market.gateways.forEach(each -> assertTrue(Double.isNaN(each.firstFlagTimeS)));
    assertTrue(market.maxIntervalGapNs <= 0, "maxIntervalGapNs " + market.maxIntervalGapNs);
    gateway.assertBoundIsNarrow(30 * slewPpm);
  }

  @Test
  void driftAgainstPeersIsFlaggedInOutage() {
    runWarmUp();

    market.hasLeader = false;
    gateway.offsetUs = createRamp(0, -300, 12, 1);
    market.runFor(8);

    assertEquals(ClockStatus.BOUND_REFUTED, gateway.estimator.getStatus());
  }

  @ParameterizedTest
  @CsvSource({"-3000, 30", "3000, 30", "-500, 30", "500, 30", "-3000, -1", "500, -1"})
  void undetectedJumpOfMarketTimeMovesNoOrder(long jumpUs, double boundUs) {
    gateway.reportedBoundUs = timeS -> boundUs;
    runWarmUp();

    market.gateways.forEach(each -> each.nodeErrorNs = 1000 * jumpUs);
    market.runFor(0.05);

    assertUnmoved();
  }

  /** The node takes such a jump for an error of its estimate, which it corrects within 1 s. */
  @ParameterizedTest
  @ValueSource(longs = {-900, -500, 300, 500, 900})
  void smallJumpOfMarketTimeFlagsNoClock(long jumpUs) {
    List<SimulatedGateway> affectedGateways = List.copyOf(market.gateways);
    for (int index = 0; index < 8; index++) {
      market.addGateway(1, 0, index == 0 ? -1 : 30, 60);
    }
    runWarmUp();

    affectedGateways.forEach(each -> each.nodeErrorNs = 1000 * jumpUs);
    market.runFor(1);
    affectedGateways.forEach(each -> each.nodeErrorNs = 0);
    market.runFor(5);

    market.gateways.forEach(each -> assertTrue(Double.isNaN(each.firstFlagTimeS)));
    assertTrue(market.maxIntervalGapNs <= 0, "maxIntervalGapNs " + market.maxIntervalGapNs);
    gateway.assertBoundIsNarrow();
  }

  /** The jump exceeds the one-way delay, but only one beyond the round trip is proven. */
  @ParameterizedTest
  @CsvSource({
    "500, 60",
    "-500, 60",
    "500, 300",
    "-500, 300",
    "450, 300",
    "-450, 300",
    "200, 300",
    "-200, 300",
    "200, 60",
    "-200, 60",
    "900, 60",
    "-900, 60",
    "100, 60"
  })
  void jumpOfMarketTimeWithinRoundTripFlagsNoClock(long jumpUs, double peerDelayUs) {
    List<SimulatedGateway> affectedGateways = new ArrayList<>();
    for (int index = 0; index < 7; index++) {
      affectedGateways.add(market.addGateway(1, 0, 30, index == 0 ? 300 : peerDelayUs));
    }
    market.gateways.forEach(each -> each.hasRawTime = true);
    runWarmUp();

    for (int blockIndex = 0; blockIndex < 80; blockIndex++) {
      long errorNs =
          Long.signum(jumpUs) * Math.max(0, 1000 * Math.abs(jumpUs) - 15_000L * blockIndex);
      affectedGateways.forEach(each -> each.nodeErrorNs = errorNs);
      market.runFor(0.05);
    }

    market.gateways.forEach(each -> assertEquals(Double.NaN, each.firstFlagTimeS));
    affectedGateways.forEach(each -> assertEquals(0, each.violationCount));
    affectedGateways.forEach(each -> assertEquals(0, each.maxResidualUs, 100));
  }

  /** TimeSynchronizerTest shows that the node's bound covers such a jump after 30 ms. */
  @ParameterizedTest
  @CsvSource({"-900, 1", "-300, 1", "500, 1", "-500, 0", "900, 0"})
  void repeatedJumpsWithinLaterBoundOfMarketTimeFlagNoClock(long jumpUs, int workerIndex) {
    market.logOn(gateway, workerIndex);
    List<SimulatedGateway> affectedGateways =
        market.gateways.stream().filter(each -> each.worker.workerId == workerIndex).toList();
    for (int index = 0; index < 8; index++) {
      market.addGateway(1 - workerIndex, 0, 30, 60);
    }
    runWarmUp();

    long linkBoundNs = 50_000;
    // The node slews by 10 us in each block, and jumps again after 10 s.
    for (int blockIndex = 0; blockIndex < 400; blockIndex++) {
      long errorNs = Math.max(0, 1000 * Math.abs(jumpUs) - 10_000L * (blockIndex % 200));
      for (SimulatedGateway each : affectedGateways) {
        each.nodeBoundNs = linkBoundNs + Math.abs(each.nodeErrorNs);
        each.nodeErrorNs = Long.signum(jumpUs) * errorNs;
      }
      market.runFor(0.05);
    }

    market.gateways.forEach(each -> assertEquals(Double.NaN, each.firstFlagTimeS));
  }

  /** The probes are those of right clocks under an oscillation of the worker's market time. */
  @Test
  void sharedOscillationOfOneWorkersFirmsStaysWithinBounds() {
    List<SimulatedGateway> slewingGateways =
        List.of(market.addGateway(1, 0, 30, 30), market.addGateway(1, 0, 30, 30));
    runWarmUp();
    for (SimulatedGateway each : slewingGateways) {
      each.offsetUs = timeS -> Math.abs((timeS - 6) * 500 % 1_200 - 600) - 600;
    }
    market.runFor(74);

    market.gateways.forEach(each -> assertEquals(0, each.violationCount));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jumpOfBothGatewayClocksIsFlaggedAndWithinBounds(boolean hasPeers) {
    gateway.isMonotonicDisciplined = true;
    market.logOn(gateway, hasPeers ? 0 : 1);
    runWarmUp();

    gateway.offsetUs = timeS -> timeS < 6.02 ? 0 : -3_000;
    market.runFor(0.15);

    assertEquals(ClockStatus.BOUND_REFUTED, gateway.estimator.getStatus());
    assertEquals(-3_000_000, (double) gateway.estimator.getErrorNs(), 300_000);
    assertEquals(0, gateway.violationCount);
  }

  @ParameterizedTest
  @ValueSource(doubles = {19, -19})
  void changeOfMarketOffsetStepsNoCorrection(double driftPpm) {
    market.gateways.forEach(each -> each.offsetUs = createRamp(0, 20 * driftPpm, 6, 20));
    runWarmUp();

    for (int block = 0; block < 400; block++) {
      long previousNs = gateway.estimator.getCorrectionNs();
      market.runFor(0.05);
      assertEquals((double) previousNs, (double) gateway.estimator.getCorrectionNs(), 15_000);
    }

    assertTrue(Math.abs(gateway.estimator.getCorrectionNs()) > 200_000);
    assertEquals(Set.of(ClockStatus.HEALTHY), gateway.statuses);
    assertTrue(market.maxIntervalGapNs <= 0, "maxIntervalGapNs " + market.maxIntervalGapNs);
  }

  @ParameterizedTest
  @CsvSource({"2, 60", "4, 60", "4, 600", "12, 600"})
  void skewedJitterWithinReportDoesNotRefuteIt(double exponent, double delayUs) {
    gateway.frameIntervalUs = 20_000;
    gateway.reportedBoundUs = timeS -> 419;
    gateway.jitterUs = timeS -> 400;
    gateway.jitterShape = random -> 2 * Math.pow(random.nextDouble(), exponent) - 1;
    gateway.uplinkUs = timeS -> delayUs;
    gateway.downlinkUs = timeS -> delayUs;

    market.runFor(60);

    assertFalse(gateway.statuses.contains(ClockStatus.BOUND_REFUTED));
    assertEquals(ClockStatus.HIGH_DEVIATION, gateway.estimator.getStatus());
    assertEquals(0, gateway.violationCount);
  }

  @ParameterizedTest
  @CsvSource({"true, 1000", "true, 300", "false, 1000", "false, 300"})
  void flagsDriftSoonAfterPathBecomesLonger(boolean isNewSession, double extraDelayUs) {
    gateway.uplinkQueueingUs = timeS -> 150;
    gateway.downlinkQueueingUs = timeS -> 150;
    runWarmUp();
    gateway.uplinkUs = timeS -> 60 + extraDelayUs;
    gateway.downlinkUs = gateway.uplinkUs;
    if (isNewSession) {
      market.logOn(gateway, 0);
    }

    gateway.offsetUs = createRamp(0, -400, 9, 4);
    market.runFor(9);

    assertEquals(ClockStatus.BOUND_REFUTED, gateway.estimator.getStatus());
    assertEquals(-400_000, (double) gateway.estimator.getErrorNs(), 50_000);
  }

  @Test
  void followsDriftOnLongerPathOnceFirstPathReturns() {
    runWarmUp();
    gateway.uplinkUs = timeS -> timeS < 12 ? 1_000 : 60;
    gateway.downlinkUs = gateway.uplinkUs;

    gateway.offsetUs = createRamp(0, -140, 6, 1.5);
    market.runFor(9);

    assertEquals(ClockStatus.BOUND_REFUTED, gateway.estimator.getStatus());
    assertEquals(-140_000, (double) gateway.estimator.getErrorNs(), 30_000);
  }

  @Test
  void refutedSlowClockIsCorrectedBehindNoisyUplink() {
    runWarmUp();
    gateway.uplinkUs = timeS -> 60 + 20_000 * Math.abs(Math.sin(3 * timeS));

    gateway.offsetUs = createRamp(0, -400, 6, 2);
    market.runFor(3);
    gateway.clearStatistics();
    market.runFor(5);

    assertEquals(Set.of(ClockStatus.BOUND_REFUTED), gateway.statuses);
    assertEquals(0, gateway.getCorrectionErrorUs(), 30);
  }

  @Test
  void oneFalseReportDoesNotRefuteRightClockInSmallMarket() {
    var smallMarket = new SimulatedMarket(6, 1);
    SimulatedGateway precise = smallMarket.addGateway(0, 400, 30, 60);
    smallMarket.addGateway(0, 400, 500, 60);
    smallMarket.addGateway(0, 400, 500, 60);
    smallMarket.addGateway(0, -500, 500, 60);

    smallMarket.runFor(3);

    assertFalse(precise.statuses.contains(ClockStatus.BOUND_REFUTED));
  }

  @Test
  void queueDoesNotClearFlagOrCorrection() {
    gateway.offsetUs = createRamp(0, -300, 6, 4);
    market.runFor(11);
    gateway.clearStatistics();

    gateway.downlinkUs = timeS -> 1_000;
    gateway.downlinkQueueingUs = timeS -> 500;
    market.runFor(10);

    assertEquals(Set.of(ClockStatus.BOUND_REFUTED), gateway.statuses);
    assertEquals(0, gateway.getCorrectionErrorUs(), 30);
  }

  private void runWarmUp() {
    market.runFor(6);
    gateway.clearStatistics();
  }

  private void assertUnmoved() {
    assertEquals(Set.of(ClockStatus.HEALTHY), gateway.statuses);
    assertEquals(0, gateway.violationCount);
    assertTrue(gateway.maxResidualUs <= 30, "residual " + gateway.maxResidualUs);
  }
}
