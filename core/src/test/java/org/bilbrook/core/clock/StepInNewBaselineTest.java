package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Set;
import java.util.SplittableRandom;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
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

  @ParameterizedTest
  @ValueSource(longs = {18, 40, 81})
  void stepInCongestionIsFlaggedAndCorrected(long seed) {
    assertFinalState(runStepInCongestion(seed, 1, 1_000), ClockStatus.BOUND_REFUTED);
  }

  @Test
  @ExpectedFailure("journal/bug-step-lost-in-new-baseline.md")
  void stepInHeavyCongestionIsFlaggedAndCorrected() {
    assertFinalState(runStepInCongestion(2, 2, 8_000), ClockStatus.BOUND_REFUTED);
  }

  @Test
  @ExpectedFailure("journal/bug-step-lost-in-new-baseline.md")
  void repairWithTrueReportsIsNotFlagged() {
    SimulatedMarket market = createMarket(1, 1);
    SimulatedGateway gateway = market.gateways.get(0);
    gateway.offsetUs = timeS -> timeS < 6 ? -500 : 0;
    gateway.reportedBoundUs = timeS -> timeS < 6 ? 520 : 20;
    market.runFor(6);

    assertFinalState(market, ClockStatus.HEALTHY);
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
    SimulatedGateway gateway = market.gateways.get(0);
    market.runFor(8);
    gateway.clearStatistics();
    market.runFor(1);

    assertEquals(Set.of(expectedStatus), gateway.statuses);
    assertEquals(0, gateway.getCorrectionErrorUs(), 100);
    assertEquals(0, gateway.violationCount);
  }
}
