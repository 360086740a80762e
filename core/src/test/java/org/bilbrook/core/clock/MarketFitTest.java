package org.bilbrook.core.clock;

import static org.bilbrook.core.clock.SimulatedGateway.createRamp;
import static org.bilbrook.core.clock.SimulatedGateway.toNs;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.DoubleUnaryOperator;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole markets on two workers. Gateways with an even index are on the first. */
class MarketFitTest {
  private static final double BLOCK_S = 0.05;

  private final List<WorkerClocks> workers =
      List.of(
          new WorkerClocks(0, ClockSettings.DEFAULTS), new WorkerClocks(1, ClockSettings.DEFAULTS));
  private final List<SimulatedGateway> gateways = new ArrayList<>();
  private final List<GatewayClockEstimator> scriptedEstimators = new ArrayList<>();
  private long utcOffsetNs;
  private int blockCount;

  @ParameterizedTest
  @ValueSource(doubles = {45, 400, -1})
  void correctsOffsetsOnEvenPathsAndSparesGoodClocksOnUnevenOnes(double boundUs) {
    addGateways(60, boundUs);
    for (SimulatedGateway gateway : gateways.subList(0, 20)) {
      double uplinkUs = gateway.gatewayId % 4 < 2 ? 400 : 5;
      gateway.uplinkUs = timeS -> uplinkUs;
      gateway.downlinkUs = timeS -> 405 - uplinkUs;
      gateway.offsetUs = timeS -> 2;
    }
    runWarmUp();
    runUntil(8);

    assertHealthy(gateways, 4);
  }

  @ParameterizedTest
  @CsvSource({"0, 45", "0, -1", "7, 45", "7, -1"})
  void slowedDownlinkGivesNoLead(double startS, double boundUs) {
    addGateways(10, boundUs);
    gateways.get(0).offsetUs = timeS -> 0;
    gateways.get(0).downlinkUs = timeS -> timeS < startS ? 60 : 1_060;
    runWarmUp();
    runUntil(30);

    assertHealthy(gateways.subList(0, 1), 10);
  }

  @ParameterizedTest
  @CsvSource({"-100, 100", "100, -100", "-100, 150", "3000, 0", "0, -150", "150, -180"})
  void routeChangeOfOneFlowFlagsNobodyAndLeavesNoLead(
      double uplinkChangeUs, double downlinkChangeUs) {
    addGateways(22, 45);
    for (SimulatedGateway gateway : gateways) {
      boolean isRerouted = gateway.gatewayId == 0;
      gateway.uplinkUs = timeS -> 200 + (isRerouted && timeS > 7.02 ? uplinkChangeUs : 0);
      gateway.downlinkUs = timeS -> 200 + (isRerouted && timeS > 7.02 ? downlinkChangeUs : 0);
    }
    runWarmUp();
    runUntil(8);
    assertEquals(Set.of(ClockStatus.HEALTHY), gateways.get(0).statuses);
    gateways.forEach(SimulatedGateway::clearStatistics);
    runUntil(14);
    assertHealthy(gateways, 8);

    gateways.get(0).offsetUs = createRamp(-25, -150, 14, 1);
    runUntil(15.25);
    assertEquals(ClockStatus.BOUND_REFUTED, gateways.get(0).estimator.getStatus());
  }

  @ParameterizedTest
  @CsvSource({"500, 0, 45", "-500, 0, -1", "10000, 0, 45", "10000, 20000, -1", "0, 20000, 45"})
  void shiftThatAllGatewaysOfOneWorkerShareIsTheWorkers(
      long errorUs, double replyDelayUs, double boundUs) {
    addGateways(22, boundUs);
    gateways.forEach(gateway -> gateway.nodeBoundNs = 100_000);
    runWarmUp();
    for (int index = 0; index < gateways.size(); index += 2) {
      gateways.get(index).nodeErrorNs = 1000 * errorUs;
      gateways.get(index).nodeBoundNs += 1000 * Math.abs(errorUs);
      gateways.get(index).downlinkUs = timeS -> 60 + replyDelayUs;
    }
    runUntil(30);

    assertHealthy(gateways, 6);
  }

  @ParameterizedTest
  @ValueSource(doubles = {45, -1})
  void flagsQuietDriftBehindSharedQueuesWithoutFloor(double boundUs) {
    addGateways(40, boundUs);
    for (SimulatedGateway gateway : gateways) {
      Random random = gateway.random;
      gateway.uplinkUs =
          timeS -> 300 + (900 + 400 * Math.sin(timeS / 2)) * Math.cbrt(random.nextExponential());
      gateway.downlinkUs =
          timeS -> 300 + (900 + 400 * Math.cos(timeS)) * Math.cbrt(random.nextExponential());
      gateway.nodeBoundNs = 900_000;
      gateway.frameIntervalUs = 4_000;
    }
    gateways.get(0).offsetUs = createRamp(0, -500, 10, 8);
    runWarmUp();
    runUntil(16);
    double flagTimeS = gateways.get(0).firstFlagTimeS;
    gateways.get(0).clearStatistics();
    runUntil(30);

    assertEquals(Set.of(ClockStatus.BOUND_REFUTED), gateways.get(0).statuses);
    assertEquals(0, gateways.get(0).getCorrectionErrorUs(), 60);
    assertTrue(flagTimeS > 10 && flagTimeS < 12.4 + 3, "flagged at " + flagTimeS);
    assertEquals(-500_000, (double) gateways.get(0).estimator.getErrorNs(), 80_000);
    assertHealthy(gateways.subList(1, 40), 30);
  }

  @ParameterizedTest
  @CsvSource({
    "1, -1, -50e3, 7",
    "1, -1, -28.8e9, 0",
    "1, 45, 2e3, 7",
    "2, -1, 5.2e12, 7",
    "12, 45, -1.5e6, 7",
    "12, -1, -50e3, 7",
    "12, 45, -28.8e9, 0"
  })
  void followsOffsetOfAnySizeWithWhichServiceHostsAgree(
      int count, double boundUs, double offsetUs, double stepS) {
    addGateways(count, boundUs);
    runUntil(stepS);
    utcOffsetNs = Math.round(offsetUs * 1e3);
    gateways.forEach(gateway -> stepClock(gateway, offsetUs));
    runUntil(stepS + 5);
    gateways.forEach(SimulatedGateway::clearStatistics);
    runUntil(stepS + 8);

    assertHealthy(gateways, 40);
  }

  /** Behind a downlink of 100 ms, a firm supports the right offset and many wrong ones. */
  @ParameterizedTest
  @CsvSource({
    "3, -500, 60, 40",
    "3, -9000, 1000, 110",
    "3, -50000, 1000, 110",
    "0, 9000, 60, 40",
    "0, -200000, 60, 40"
  })
  void followsOffsetWhenMostFirmsHaveWideIntervals(
      int nearCount, double offsetUs, double nearUplinkUs, double maxErrorUs) {
    addGateways(8, 45);
    gateways.subList(0, nearCount).forEach(each -> each.uplinkUs = timeS -> nearUplinkUs);
    gateways.subList(nearCount, 8).forEach(each -> each.downlinkUs = timeS -> 100_000);
    // The first echo of a simulated gateway is fast, so the sessions under test start later.
    runUntil(1);
    gateways.forEach(SimulatedGateway::reconnect);
    utcOffsetNs = Math.round(offsetUs * 1e3);
    gateways.forEach(gateway -> stepClock(gateway, offsetUs));
    runWarmUp();
    runUntil(8);

    assertHealthy(gateways, maxErrorUs);
    // An error of the market offset is common to all gateways, so only the remainder can misorder.
    DoubleSummaryStatistics residualsUs =
        gateways.stream()
            .mapToDouble(
                each -> each.offsetUs.applyAsDouble(8) - each.estimator.getCorrectionNs() / 1e3)
            .summaryStatistics();
    assertEquals(residualsUs.getMin(), residualsUs.getMax(), 40);
  }

  @Test
  void oneFirmCannotMoveMarketOffsetWithinWideIntervals() {
    addGateways(8, 45);
    gateways.forEach(gateway -> gateway.nodeBoundNs = 2_000_000);
    stepClock(gateways.get(0), -3_500);
    runWarmUp();

    assertEquals(0, workers.get(0).getFit().getMarketOffsetNs());
  }

  @Test
  void minorityCannotMoveMarketOffset() {
    addGateways(60, 45);
    gateways.subList(0, 25).forEach(gateway -> gateway.offsetUs = timeS -> -3_000);
    runUntil(3);

    assertEquals(0, workers.get(0).getFit().getMarketOffsetNs());
    for (SimulatedGateway gateway : gateways) {
      assertEquals(
          gateway.gatewayId < 25 ? ClockStatus.BOUND_REFUTED : ClockStatus.HEALTHY,
          gateway.estimator.getStatus());
    }
  }

  /** Market time approaches the service hosts' wall clocks at up to 20 ppm. */
  @ParameterizedTest
  @CsvSource({"4, 45", "4, -1", "12, 45", "12, -1"})
  void marketTimeThatApproachesUtcFlagsNobody(int count, double boundUs) {
    addGateways(count, boundUs);
    for (SimulatedGateway gateway : gateways) {
      double offsetUs = gateway.offsetUs.applyAsDouble(0);
      gateway.offsetUs = createRamp(offsetUs + 600, offsetUs, 6, 30);
    }
    utcOffsetNs = 600_000;
    runWarmUp();
    for (int timeS = 7; timeS <= 36; timeS++) {
      runUntil(timeS);
      utcOffsetNs -= 20_000;
    }

    gateways.forEach(gateway -> assertEquals(Set.of(ClockStatus.HEALTHY), gateway.statuses));
  }

  @ParameterizedTest
  @ValueSource(doubles = {-3_000, 50_000})
  void oneFirmWithMostGatewaysCannotMoveMarketOffset(double offsetUs) {
    addGateways(30, 45);
    for (SimulatedGateway gateway : gateways.subList(4, 30)) {
      gateway.logOn(gateway.worker, 99);
    }
    runWarmUp();
    gateways.subList(4, 30).forEach(gateway -> stepClock(gateway, offsetUs));
    runUntil(12);

    assertHealthy(gateways.subList(0, 4), 30);
    assertTrue(gateways.get(4).estimator.getStatus().isFlagged());
  }

  @Test
  void majorityBeyondWindowIsNotFollowedAgainstServiceHosts() {
    addGateways(12, 45);
    runWarmUp();
    gateways.subList(4, 12).forEach(gateway -> stepClock(gateway, 37e6));
    runUntil(12);

    assertHealthy(gateways.subList(0, 4), 30);
    assertEquals(ClockStatus.OFFSET_BEYOND_WINDOW, gateways.get(4).estimator.getStatus());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 12})
  void stepOfServiceHostsAloneAffectsNobody(int count) {
    addGateways(count, -1);
    runWarmUp();
    utcOffsetNs = 50_000_000;
    runUntil(10);

    assertHealthy(gateways, 30);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8, 24, 40, 44, 48})
  void arbitraryProbesOfOneFirmHarmNobody(int shiftBitCount) {
    addGateways(22, 45);
    GatewayClockEstimator estimator = workers.get(0).createEstimator(99, 99);
    scriptedEstimators.add(estimator);
    var random = new Random(shiftBitCount);
    runWarmUp();
    while (blockCount < 300) {
      long nowNs = toNs(blockCount * BLOCK_S);
      long[] valuesNs = random.longs(5).map(value -> value >> shiftBitCount).toArray();
      estimator.addProbe(
          new Probe()
              .set(
                  nowNs + valuesNs[0],
                  valuesNs[1] + nowNs,
                  nowNs + valuesNs[2],
                  valuesNs[3],
                  valuesNs[4],
                  0),
          nowNs,
          0);
      runBlock();
    }

    assertHealthy(gateways, 6);
  }

  /** Cold processes queue each gateway's messages for milliseconds, by different amounts. */
  @ParameterizedTest
  @ValueSource(doubles = {45, -1})
  void congestedStartLeavesNoLastingError(double boundUs) {
    addGateways(44, boundUs);
    var random = new Random(1);
    for (SimulatedGateway gateway : gateways) {
      double uplinkUs = random.nextDouble(500, 14_000);
      double downlinkUs = random.nextDouble(100, 3_000);
      gateway.uplinkUs = timeS -> 60 + uplinkUs * Math.max(0, Math.min(1, 3 - timeS));
      gateway.downlinkQueueingUs = timeS -> timeS < 3 ? downlinkUs : 40;
    }
    runWarmUp();
    runUntil(9);

    assertHealthy(gateways, 5);
  }

  /** A quiet gateway has fewer probes in a block, so its fastest one has queued for longer. */
  @Test
  void uplinkQueueingDoesNotBiasQuietGateways() {
    addGateways(44, 45);
    for (SimulatedGateway gateway : gateways) {
      gateway.uplinkQueueingUs = timeS -> 250;
      gateway.frameIntervalUs = gateway.gatewayId < 22 ? 2_000 : 10_000;
    }
    runWarmUp();
    runUntil(12);

    double meanErrorUs =
        gateways.stream()
            .mapToDouble(SimulatedGateway::getCorrectionErrorUs)
            .average()
            .orElseThrow();
    assertTrue(meanErrorUs < 3, "mean error " + meanErrorUs);
  }

  /** A few probes in each block, of which the uplink's queue more, and more at some gateways. */
  @Test
  void unequalQueueingOfSparseProbesDoesNotBiasCorrections() {
    addGateways(66, -1);
    for (SimulatedGateway gateway : gateways) {
      double queueingUs = 40 + 20 * (gateway.gatewayId % 5);
      gateway.uplinkQueueingUs = timeS -> queueingUs;
      gateway.frameIntervalUs = 8_000;
    }
    runWarmUp();
    runUntil(10);

    assertHealthy(gateways, 3);
  }

  /** The peers' queue moves from the uplink to the downlink, and no round trip or floor changes. */
  @Test
  void queueingOfPeersDoesNotMoveGatewayWithoutQueue() {
    addGateways(22, 45);
    for (SimulatedGateway gateway : gateways.subList(1, 22)) {
      gateway.uplinkUs = timeS -> timeS < 7 && timeS % 0.4 > 0.05 ? 340 : 60;
      gateway.downlinkUs = timeS -> timeS > 7 && timeS % 0.4 > 0.05 ? 340 : 60;
    }
    runWarmUp();
    runUntil(14);

    assertHealthy(gateways.subList(0, 1), 10);
  }

  /** Each gateway's wait depends on its phase in the worker's cycle, and that phase drifts. */
  @Test
  void overloadedWorkerFlagsNobody() {
    addGateways(120, 45);
    for (SimulatedGateway gateway : gateways) {
      double phase = gateway.gatewayId * 2.4;
      gateway.uplinkQueueingUs = timeS -> timeS < 7 ? 100 : 3_100 + 3_000 * Math.sin(timeS + phase);
      gateway.frameIntervalUs = 6_000;
    }
    runWarmUp();
    runUntil(16);

    assertHealthy(gateways, 30);
  }

  @Test
  void overloadedWorkerThatDelaysEveryFrameFlagsNobody() {
    addGateways(120, 45);
    DoubleUnaryOperator waitUs = createRamp(0, 1_500, 7, 3);
    for (SimulatedGateway gateway : gateways) {
      double phase = gateway.gatewayId * 2.4;
      gateway.uplinkQueueingUs = timeS -> 100;
      gateway.uplinkUs = timeS -> 60 + waitUs.applyAsDouble(timeS) * (1 + Math.sin(timeS + phase));
      gateway.frameIntervalUs = 6_000;
    }
    runWarmUp();
    runUntil(16);

    assertHealthy(gateways, 30);
  }

  @Test
  void boundsCoverUncertainMarketTimeThatIsAheadOfUtc() {
    addGateways(12, 45);
    utcOffsetNs = -1_900_000;
    for (SimulatedGateway gateway : gateways) {
      gateway.nodeBoundNs = 2_000_000;
      stepClock(gateway, -1_900);
    }
    runWarmUp();

    gateways.forEach(gateway -> assertTrue(gateway.estimator.getBoundNs() > 2_000_000));
    gateways.forEach(gateway -> gateway.assertBoundIsNarrow(-1_900));
  }

  /** Large frames or another client make a round trip a little longer than its peers'. */
  @Test
  void gatewaysJustOutsideTightGroupsAreCorrected() {
    addGateways(66, -1);
    for (SimulatedGateway gateway : gateways) {
      int id = gateway.gatewayId;
      double delayUs = (id % 3 == 0 ? 40 : 70) + (id < 4 ? 3 + id % 2 : 0);
      gateway.uplinkUs = timeS -> delayUs;
      gateway.downlinkUs = timeS -> delayUs;
    }
    runWarmUp();
    runUntil(8);

    assertHealthy(gateways, 5);
  }

  /** The clock is 400 µs early, which looks like a path of 460 µs in each direction. */
  @Test
  void uplinkLimitCapsLeadThatLongPathHides() {
    addGateways(10, -1);
    SimulatedGateway gateway = gateways.get(0);
    gateway.offsetUs = timeS -> -400;
    gateway.downlinkUs = timeS -> 860;
    runWarmUp();
    assertEquals(0, (double) gateway.estimator.getErrorNs(), 10_000);
    assertEquals(920_000, (double) gateway.estimator.getRoundTripNs(), 10_000);

    gateway.estimator.setMaxUplinkDelay(100_000);
    runUntil(8);

    assertEquals(-360_000, (double) gateway.estimator.getErrorNs(), 5_000);
    assertEquals(0, gateway.violationCount);
  }

  @Test
  void stampPositionShowsStampsAtPreviousFrame() {
    addGateways(2, 45);
    gateways.get(0).maxOrderPhase = 0;
    runUntil(2);

    assertEquals(0, gateways.get(0).estimator.getStampPosition(), 0.01);
    assertEquals(0.5, gateways.get(1).estimator.getStampPosition(), 0.1);
  }

  private void addGateways(int count, double boundUs) {
    for (int index = 0; index < count; index++) {
      var gateway = new SimulatedGateway(index);
      double offsetUs = (index * 4 % 11 - 5) * 5;
      gateway.logOn(workers.get(index % 2), index);
      gateway.isAlone = false;
      gateway.hasRawTime = true;
      gateway.offsetUs = timeS -> offsetUs;
      gateway.reportedBoundUs = timeS -> boundUs;
      gateway.frameIntervalUs = 2_000;
      gateways.add(gateway);
    }
  }

  private static void stepClock(SimulatedGateway gateway, double stepUs) {
    DoubleUnaryOperator previousUs = gateway.offsetUs;
    gateway.offsetUs = timeS -> previousUs.applyAsDouble(timeS) + stepUs;
  }

  private void runWarmUp() {
    runUntil(6);
    gateways.forEach(SimulatedGateway::clearStatistics);
  }

  private void runUntil(double endS) {
    while (blockCount * BLOCK_S < endS) {
      runBlock();
    }
  }

  private void runBlock() {
    double endS = ++blockCount * BLOCK_S;
    gateways.forEach(gateway -> gateway.runUntil(endS));
    List<SimulatedGateway> firstOfEachWorker = gateways.stream().limit(workers.size()).toList();
    firstOfEachWorker.forEach(
        each -> each.worker.startBlock(toNs(endS) + each.nodeErrorNs, each.nodeBoundNs));
    if (blockCount % 12 == 0) {
      List<ClockSummary> summaries = new ArrayList<>();
      gateways.forEach(gateway -> summaries.add(gateway.estimator.createSummary()));
      scriptedEstimators.forEach(estimator -> summaries.add(estimator.createSummary()));
      byte[] bytes = MarketFit.fitMarket(summaries, utcOffsetNs).encode();
      MarketFit fit = MarketFit.decode(new UnsafeBuffer(bytes), 0, bytes.length);
      workers.forEach(worker -> worker.setFit(fit, toNs(endS)));
    }
  }

  private static void assertHealthy(List<SimulatedGateway> healthyGateways, double maxErrorUs) {
    for (SimulatedGateway gateway : healthyGateways) {
      String message = "gateway " + gateway.gatewayId + ", error " + gateway.getCorrectionErrorUs();
      assertEquals(Set.of(ClockStatus.HEALTHY), gateway.statuses, message);
      assertEquals(0, gateway.violationCount, message);
      assertTrue(gateway.getCorrectionErrorUs() < maxErrorUs, message);
    }
  }
}
