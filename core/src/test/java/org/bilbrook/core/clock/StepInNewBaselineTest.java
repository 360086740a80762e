package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Set;
import java.util.SplittableRandom;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Steps of 500 us on a path of 1.5 ms, which is too long for causality to show the error. */
class StepInNewBaselineTest {
  @ParameterizedTest
  @ValueSource(doubles = {-500, 500})
  void stepJustAfterLogonIsFlaggedAndCorrected(double errorUs) {
    SimulatedMarket market = createMarket(1, 1);
    SimulatedGateway gateway = market.gateways.get(0);
    gateway.offsetUs = timeS -> timeS < 0.4 ? 0 : errorUs;

    assertFinalState(market, ClockStatus.BOUND_REFUTED);
  }

  @Test
  void stepInFirstTwoBlocksIsFlaggedAndCorrected() {
    SimulatedMarket market = createMarket(1, 1);
    market.gateways.get(0).offsetUs = timeS -> timeS < 0.05 ? 0 : 500;

    assertFinalState(market, ClockStatus.BOUND_REFUTED);
  }

  @ParameterizedTest
  @CsvSource({"-500, 500", "-500, -500", "500, 500", "500, -500"})
  void stepInFirstTwoBlocksExcludesMovementOfPeersBeforeLogon(double peerErrorUs, double errorUs) {
    var market = new SimulatedMarket(1, 1);
    for (int index = 0; index < 5; index++) {
      SimulatedGateway peer = market.addGateway(0, 0, 20, 30);
      peer.offsetUs = SimulatedGateway.createRamp(peerErrorUs, 0, 6, 2.5);
      peer.reportedBoundUs = timeS -> timeS < 10 ? 520 : 20;
      peer.isMonotonicDisciplined = true;
    }
    market.runFor(16);
    SimulatedGateway gateway = market.addGateway(0, 0, 20, 1_500);
    gateway.offsetUs = timeS -> timeS < 16.05 ? 0 : errorUs;

    assertFinalState(market, gateway, ClockStatus.BOUND_REFUTED);
  }

  @Test
  void stepInFirstEightProbesIsFlaggedAndCorrected() {
    SimulatedMarket market = createMarket(1, 1);
    market.gateways.get(0).frameIntervalUs = 20_000;
    market.gateways.get(0).offsetUs = timeS -> timeS < 0.05 ? 0 : 500;

    assertFinalState(market, ClockStatus.BOUND_REFUTED);
  }

  @ParameterizedTest
  @ValueSource(longs = {18, 40, 81})
  void stepInCongestionIsFlaggedAndCorrected(long seed) {
    assertFinalState(runStepInCongestion(seed, 1, 1_000), ClockStatus.BOUND_REFUTED);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 8, 10, 20})
  void stepInHeavyCongestionIsFlaggedAndCorrected(long seed) {
    assertFinalState(runStepInCongestion(seed, 2, 8_000), ClockStatus.BOUND_REFUTED);
  }

  @Test
  void queuesThatResembleReversalOfStepEndNoFlag() {
    assertFinalState(runStepInCongestion(4, 2, 8_000), ClockStatus.BOUND_REFUTED);
  }

  @Test
  void repairWithTrueReportsIsNotFlagged() {
    SimulatedMarket market = createMarket(1, 1);
    SimulatedGateway gateway = market.gateways.get(0);
    gateway.offsetUs = timeS -> timeS < 6 ? -500 : 0;
    gateway.reportedBoundUs = timeS -> timeS < 6 ? 520 : 20;
    market.runFor(6);

    assertFinalState(market, ClockStatus.HEALTHY);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairedClockIsJudgedFromItsRepairAfterLogonOrFault(boolean isFaulty) {
    SimulatedMarket market = createMarket(1, 1);
    SimulatedGateway gateway = market.gateways.get(0);
    gateway.offsetUs = timeS -> timeS < 6 || (isFaulty && timeS > 9) ? -500 : 0;
    gateway.reportedBoundUs = timeS -> timeS < 6 ? 520 : 20;
    market.runFor(10);
    market.logOn(gateway, 0);

    assertFinalState(market, gateway, isFaulty ? ClockStatus.BOUND_REFUTED : ClockStatus.HEALTHY);
  }

  /** The path is uneven by 400 us, which is over half of the repair. */
  @Test
  @ExpectedFailure("journal/bugs/step-lost-in-new-baseline.md")
  void repairOnUnevenPathIsNotFlagged() {
    SimulatedMarket market = createMarket(1, 1);
    SimulatedGateway gateway = market.gateways.get(0);
    gateway.uplinkUs = timeS -> 1_900;
    gateway.downlinkUs = timeS -> 1_100;
    gateway.offsetUs = timeS -> timeS < 6 ? 500 : 0;
    gateway.reportedBoundUs = timeS -> timeS < 6 ? 520 : 20;
    market.runFor(6);

    assertFinalState(market, ClockStatus.HEALTHY);
  }

  @Test
  void slewedOrLateReportedRepairIsNotFlagged() {
    assertAll(
        () -> assertRepairIsNotFlagged(500, 1e-9, 1, false),
        () -> assertRepairIsNotFlagged(-500, 0.006, 0.01, true),
        () -> assertRepairIsNotFlagged(500, 0.1, 1, true),
        () -> assertRepairIsNotFlagged(-500, 1, 0, true),
        () -> assertRepairIsNotFlagged(500, 5, 0, false),
        () -> assertRepairIsNotFlagged(-1000, 5, 1, true));
  }

  private static void assertRepairIsNotFlagged(
      double errorUs, double durationS, double reportDelayS, boolean isMonotonicDisciplined) {
    SimulatedMarket market = createMarket(1, 1);
    SimulatedGateway gateway = market.gateways.get(0);
    gateway.isMonotonicDisciplined = isMonotonicDisciplined;
    gateway.offsetUs = SimulatedGateway.createRamp(errorUs, 0, 6, durationS);
    gateway.reportedBoundUs =
        SimulatedGateway.createRamp(Math.abs(errorUs) + 20, 20, 6 + reportDelayS, durationS);
    market.runFor(6 + durationS);

    assertFinalState(market, ClockStatus.HEALTHY);
  }

  @ParameterizedTest
  @CsvSource({"-500, 520, 1500", "500, 520, 1500", "-500, 20, 2500", "-500, 100, 2500"})
  void stepFromTrueTimeIsNotTakenForRepair(
      double errorUs, double initialBoundUs, double downlinkUs) {
    SimulatedMarket market = createMarket(1, 1);
    SimulatedGateway gateway = market.gateways.get(0);
    gateway.downlinkUs = timeS -> downlinkUs;
    gateway.offsetUs = timeS -> timeS < 6 ? 0 : errorUs;
    gateway.reportedBoundUs = timeS -> timeS < 6 ? initialBoundUs : 20;
    market.runFor(6);

    assertFinalState(market, ClockStatus.BOUND_REFUTED);
  }

  @ParameterizedTest
  @CsvSource({"-500, 2500", "500, 700"})
  void stepAfterNarrowedReportIsNotTakenForRepair(double errorUs, double downlinkUs) {
    SimulatedMarket market = createMarket(1, 1);
    SimulatedGateway gateway = market.gateways.get(0);
    gateway.downlinkUs = timeS -> downlinkUs;
    gateway.offsetUs = timeS -> timeS < 6 ? 0 : errorUs;
    gateway.reportedBoundUs = timeS -> timeS < 2 ? 520 : 20;
    market.runFor(6);

    assertFinalState(market, ClockStatus.BOUND_REFUTED);
  }

  @ParameterizedTest
  @CsvSource({
    "0.05, 500, 10",
    "0.1, 500, 0",
    "0.3, 500, 0",
    "0.3, -500, 0",
    "0.3, 500, 2",
    "0.3, -500, 10",
    "0.3, 500, 100",
    "1, 500, 0",
    "1, -500, 10",
    "6, 500, 0",
    "6, 500, 100"
  })
  void reversedStepLeavesNoCorrection(double stepTimeS, double errorUs, int slewBlockCount) {
    assertFinalState(
        runReversedStep(createMarket(1, 1), stepTimeS, errorUs, slewBlockCount),
        ClockStatus.HEALTHY);
  }

  @Test
  void monotonicJumpInFirstTwoBlocksLeavesNoCorrection() {
    assertFinalState(runReversedStep(createMarket(1, 1), 0.05, 500, 0), ClockStatus.HEALTHY);
  }

  @ParameterizedTest
  @CsvSource({
    "0.05, -800, 200, 8",
    "0.3, -800, 200, 8",
    "0.3, 800, -400, 16",
    "0.3, 800, -650, 26",
    "0.3, -500, 350, 0",
    "0.3, 400, -800, 3",
    "0.3, -800, 1600, 60",
    "0.3, 500, 250, 3"
  })
  void stepFollowedBySlewIsFlaggedAndCorrected(
      double stepTimeS, double stepUs, double slewUs, int slewBlockCount) {
    assertFinalState(
        runStepAndSlew(createMarket(1, 1), stepTimeS, stepUs, slewUs, slewBlockCount),
        ClockStatus.BOUND_REFUTED);
  }

  @Test
  void partlyReversedStepOfJitteryClockIsFlaggedAndCorrected() {
    SimulatedMarket market = createMarket(2, 1);
    SimulatedGateway gateway = market.gateways.get(0);
    gateway.jitterUs = timeS -> 20;
    gateway.reportedBoundUs = timeS -> 100;
    gateway.uplinkQueueingUs = timeS -> 200;
    gateway.downlinkQueueingUs = timeS -> 200;

    assertFinalState(runStepAndSlew(market, 0.3, 800, -400, 16), ClockStatus.BOUND_REFUTED);
  }

  @ParameterizedTest
  @CsvSource({"2, 2500, -200", "12, 5000, 0", "10, 5000, -200"})
  void stepUnderHeavyQueueingStaysFlagged(long seed, double queueingUs, double slewUs) {
    SimulatedMarket market = createMarket(seed, 1);
    SimulatedGateway gateway = market.gateways.get(0);
    gateway.frameIntervalUs = 10_000;
    gateway.uplinkQueueingUs = timeS -> queueingUs;
    gateway.downlinkQueueingUs = timeS -> queueingUs;
    runStepAndSlew(market, 0.3, 800, slewUs, 16).runFor(8);
    gateway.clearStatistics();
    market.runFor(1);

    assertEquals(Set.of(ClockStatus.BOUND_REFUTED), gateway.statuses);
    assertEquals(0, gateway.violationCount);
  }

  @Test
  void reversedStepUnderHeavyQueueingLeavesNoCorrection() {
    SimulatedMarket market = createMarket(1, 1);
    SimulatedGateway gateway = market.gateways.get(0);
    gateway.frameIntervalUs = 10_000;
    gateway.uplinkQueueingUs = timeS -> 2_500;
    gateway.downlinkQueueingUs = timeS -> 2_500;

    assertFinalState(runReversedStep(market, 0.3, 500, 10), ClockStatus.HEALTHY);
  }

  /** Proven movements of both signs must cancel, and not add up to a reversal. */
  @ParameterizedTest
  @ValueSource(doubles = {-800, 800})
  void stepUnderOscillatingMarketTimeIsFlaggedAndCorrected(double errorUs) {
    SimulatedMarket market = createMarket(1, 1);
    market.gateways.forEach(each -> each.nodeBoundNs = 50_000);
    market.gateways.get(0).offsetUs = timeS -> timeS < 0.3 ? 0 : errorUs;
    for (int index = 0; index <= 40; index++) {
      long nodeErrorNs = index % 2 == 0 ? 0 : 50_000;
      market.gateways.forEach(each -> each.nodeErrorNs = nodeErrorNs);
      market.runFor(0.2);
    }

    assertFinalState(market, ClockStatus.BOUND_REFUTED);
  }

  /** The reversal restarts the baseline, whose next vote enters a median of only two firms. */
  @Test
  void reversedStepOnWorkerWithTwoFirmsKeepsBoundsWithinWindow() {
    SimulatedMarket market = runReversedStep(createMarket(1, 3), 0.3, 500, 0);

    assertFinalState(market, ClockStatus.HEALTHY);
    // The refuted report leaves a causal bound of about the path delay for 60 s.
    market.gateways.forEach(each -> assertEquals(0, each.getMeanBoundUs(), 2_000));
  }

  private static SimulatedMarket runReversedStep(
      SimulatedMarket market, double stepTimeS, double errorUs, int slewBlockCount) {
    return runStepAndSlew(market, stepTimeS, errorUs, -errorUs, slewBlockCount);
  }

  /**
   * Steps the stamping clock by {@code stepUs} and slews both of the host's clocks by {@code
   * slewUs}, which only the transits show. A {@code slewBlockCount} of 0 applies both at once.
   */
  private static SimulatedMarket runStepAndSlew(
      SimulatedMarket market, double stepTimeS, double stepUs, double slewUs, int slewBlockCount) {
    SimulatedGateway gateway = market.gateways.get(0);
    long originNs = gateway.monotonicOriginNs;
    market.runFor(stepTimeS);
    for (int remainingCount = slewBlockCount; remainingCount >= 0; remainingCount--) {
      double slewedUs = slewUs - slewUs * remainingCount / Math.max(1, slewBlockCount);
      gateway.offsetUs = timeS -> stepUs + slewedUs;
      gateway.monotonicOriginNs = originNs + Math.round(1e3 * slewedUs);
      market.runFor(0.05);
    }
    return market;
  }

  private static SimulatedMarket createMarket(long seed, int workerCount) {
    var market = new SimulatedMarket(seed, workerCount);
    market.addGateway(0, 0, 20, 1_500);
    for (int index = 1; index < 6; index++) {
      market.addGateway(index % workerCount, 0, 20, 30);
    }
    return market;
  }

  private static SimulatedMarket runStepInCongestion(
      long seed, int workerCount, double maxQueueUs) {
    var random = new SplittableRandom(seed);
    SimulatedMarket market = createMarket(seed, workerCount);
    double stepTimeS = random.nextDouble(4, 10);
    double errorUs = seed % 2 == 0 ? -500 : 500;
    market.gateways.get(0).offsetUs = timeS -> timeS < stepTimeS ? 0 : errorUs;
    while (market.getTimeS() < 14) {
      double queueUs = random.nextInt(3) == 0 ? 0 : maxQueueUs * random.nextDouble();
      setQueues(market, queueUs * random.nextDouble(), queueUs * random.nextDouble(), random);
      market.runFor(random.nextDouble(0.5, 4));
    }
    setQueues(market, 0, 0, random);
    return market;
  }

  private static void setQueues(
      SimulatedMarket market, double uplinkUs, double downlinkUs, SplittableRandom random) {
    for (SimulatedGateway gateway : market.gateways) {
      double delayUs = gateway.equals(market.gateways.get(0)) ? 1_500 : 30;
      double standingShare = random.nextDouble(0.5, 1) / 2;
      gateway.uplinkUs = timeS -> delayUs + uplinkUs * standingShare;
      gateway.downlinkUs = timeS -> delayUs + downlinkUs * standingShare;
      gateway.uplinkQueueingUs = timeS -> 40 + uplinkUs;
      gateway.downlinkQueueingUs = timeS -> 40 + downlinkUs;
    }
  }

  private static void assertFinalState(SimulatedMarket market, ClockStatus expectedStatus) {
    assertFinalState(market, market.gateways.get(0), expectedStatus);
  }

  private static void assertFinalState(
      SimulatedMarket market, SimulatedGateway gateway, ClockStatus expectedStatus) {
    market.runFor(8);
    gateway.clearStatistics();
    market.runFor(1);

    assertEquals(Set.of(expectedStatus), gateway.statuses);
    assertEquals(0, gateway.getCorrectionErrorUs(), 100);
    assertEquals(0, gateway.violationCount);
  }
}
