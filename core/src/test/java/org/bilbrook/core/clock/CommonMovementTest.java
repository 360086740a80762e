package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Five near peers, or market time, move after a clock on a path of 1.5 ms logs on at 6 s. */
class CommonMovementTest {
  private static final double MIN_DURATION_S = 1e-9;

  private final SimulatedMarket market = new SimulatedMarket(1, 1);

  /** The transits are those of a step to a new consensus, so only the bounds can be required. */
  @ParameterizedTest
  @CsvSource({
    "500, 6.2, 1e-9",
    "-500, 6.2, 1e-9",
    "-500, 6.5, 1e-9",
    "500, 6.4, 1",
    "-500, 6.4, 1"
  })
  void stepWithRepairOfPeersStaysWithinDeclaredBounds(
      double stepUs, double repairTimeS, double durationS) {
    addRepairedPeers(-stepUs, repairTimeS, durationS);

    addDistantGateway(stepUs);
    market.runFor(13);

    market.gateways.forEach(each -> assertEquals(0, each.violationCount));
  }

  @ParameterizedTest
  @ValueSource(doubles = {-500, 500})
  void stepToNewConsensusIsNotFlagged(double stepUs) {
    for (int index = 0; index < 5; index++) {
      market.addGateway(0, 0, 20, 30).offsetUs = timeS -> timeS < 6.7 ? 0 : stepUs;
    }

    assertFinalState(addDistantGateway(stepUs), ClockStatus.HEALTHY);
  }

  @Test
  void jumpOfMarketTimeAfterReversedStepLeavesNoCorrection() {
    addRepairedPeers(0, 0, MIN_DURATION_S);
    SimulatedGateway gateway = addDistantGateway(500);
    market.gateways.forEach(each -> each.nodeBoundNs = 300_000);
    market.runFor(0.4);
    gateway.offsetUs = timeS -> 0;
    gateway.monotonicOriginNs -= 500_000;
    market.runFor(0.3);
    market.gateways.forEach(each -> each.nodeErrorNs = -300_000);

    assertFinalState(gateway, ClockStatus.HEALTHY);
  }

  /** The transits show 500 us of the slew of 1000 us, and market time hides the remainder. */
  @Test
  void overshootDuringOppositeMovementOfMarketTimeIsFlaggedAndCorrected() {
    addRepairedPeers(0, 0, MIN_DURATION_S);
    SimulatedGateway gateway = addDistantGateway(500);
    market.gateways.forEach(each -> each.nodeBoundNs = 500_000);
    market.runFor(0.4);
    for (int index = 1; index <= 10; index++) {
      double offsetUs = 500 - 100 * index;
      gateway.offsetUs = timeS -> offsetUs;
      gateway.monotonicOriginNs -= 100_000;
      market.gateways.forEach(each -> each.nodeErrorNs -= 50_000);
      market.runFor(0.05);
    }

    assertFinalState(gateway, ClockStatus.BOUND_REFUTED);
  }

  @Test
  void oppositeRepairOfPeersDoesNotEnlargeStep() {
    addRepairedPeers(500, 6.5, MIN_DURATION_S);

    assertFinalState(addDistantGateway(500), ClockStatus.BOUND_REFUTED);
  }

  @Test
  void repairOfPeersAfterSettledBaselineLeavesNoCorrection() {
    addRepairedPeers(-500, 10, MIN_DURATION_S);

    assertFinalState(addDistantGateway(0), ClockStatus.HEALTHY);
  }

  @ParameterizedTest
  @ValueSource(doubles = {-500, 500})
  void clockThatLogsOnAfterCommonStepHasTheSameCorrection(double stepUs) {
    for (int index = 0; index < 5; index++) {
      market.addGateway(0, 0, 20, 30).offsetUs = timeS -> timeS < 3 ? 0 : stepUs;
    }
    market.runFor(6);

    assertFinalState(market.addGateway(0, stepUs, 20, 1_500), ClockStatus.HEALTHY);
  }

  @ParameterizedTest
  @ValueSource(doubles = {-700, 700})
  void workerWhoseFirmsLogOnAfterCommonStepHasTheSameCorrections(double stepUs) {
    var twoWorkers = new SimulatedMarket(3, 2);
    for (int index = 0; index < 8; index++) {
      twoWorkers.addGateway(0, 0, 20, 400).offsetUs = timeS -> timeS < 4 ? 0 : stepUs;
    }
    twoWorkers.runFor(8);
    for (int index = 0; index < 4; index++) {
      twoWorkers.addGateway(1, stepUs, 20, 400);
    }
    twoWorkers.runFor(8);

    long expectedNs = twoWorkers.gateways.get(0).estimator.getCorrectionNs();
    for (SimulatedGateway gateway : twoWorkers.gateways) {
      assertEquals((double) expectedNs, (double) gateway.estimator.getCorrectionNs(), 10_000);
    }
  }

  /** One peer steps a block before the other four. */
  @Test
  void staggeredStepOfPeersDoesNotOscillateCorrections() {
    for (double stepTimeS : new double[] {6.61, 6.66, 6.67, 6.68, 6.695}) {
      market.addGateway(0, 0, 20, 30).offsetUs = timeS -> timeS < stepTimeS ? 0 : 500;
    }
    market.runFor(7.5);
    SimulatedGateway peer = market.gateways.get(0);
    long previousNs = peer.estimator.getCorrectionNs();
    market.runFor(0.05);

    assertEquals(0, (peer.estimator.getCorrectionNs() - previousNs) / 1e3, 100);
  }

  private void addRepairedPeers(double errorUs, double repairTimeS, double durationS) {
    for (int index = 0; index < 5; index++) {
      SimulatedGateway peer = market.addGateway(0, 0, 20, 30);
      peer.offsetUs = SimulatedGateway.createRamp(errorUs, 0, repairTimeS, durationS);
      peer.reportedBoundUs = timeS -> timeS < repairTimeS + 1.5 ? Math.abs(errorUs) + 20 : 20;
      peer.isMonotonicDisciplined = durationS > MIN_DURATION_S;
    }
  }

  private SimulatedGateway addDistantGateway(double stepUs) {
    market.runFor(6);
    SimulatedGateway gateway = market.addGateway(0, 0, 20, 1_500);
    gateway.offsetUs = timeS -> timeS < 6.3 ? 0 : stepUs;
    return gateway;
  }

  private void assertFinalState(SimulatedGateway gateway, ClockStatus expectedStatus) {
    market.runFor(12);
    gateway.clearStatistics();
    market.runFor(1);

    assertEquals(Set.of(expectedStatus), gateway.statuses);
    assertEquals(0, gateway.getCorrectionErrorUs(), 100);
  }
}
