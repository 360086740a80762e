package org.bilbrook.core.clock;

import static org.bilbrook.core.clock.SimulatedGateway.createRamp;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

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

  @ParameterizedTest
  @CsvSource({"-3000, 30", "3000, 30", "-500, 30", "500, 30", "-3000, -1", "500, -1"})
  void undetectedJumpOfMarketTimeMovesNoOrder(long jumpUs, double boundUs) {
    gateway.reportedBoundUs = timeS -> boundUs;
    runWarmUp();

    market.gateways.forEach(each -> each.nodeErrorNs = 1000 * jumpUs);
    market.runFor(0.05);

    assertUnmoved();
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
