package org.bilbrook.core.clock;

import static org.bilbrook.core.clock.SimulatedGateway.createRamp;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A slew that the firms of one worker share, beside six firms on another worker. */
class SharedSlewTest {
  private static final long NODE_BOUND_NS = 40_000;

  private final SimulatedMarket market = new SimulatedMarket(5, 2);

  @ParameterizedTest
  @CsvSource({
    "2, 3, 100, 60, true, 25",
    "2, 3, 100, 60, false, 25",
    "2, 3, 10, 1000, false, 25",
    "3, 5, 100, 400, false, 25",
    "2, 2, 100, 60, true, 40",
    "2, 2, 10, 1000, false, 100",
    "4, 5, 100, 400, false, 100",
    "4, 5, 10, 400, true, 100"
  })
  void firmsOfOneWorkerMoveNeitherThemselvesNorTheirPeers(
      int slewingCount,
      int firmCount,
      double ratePpm,
      double delayUs,
      boolean hasRawTime,
      double maxErrorUs) {
    addFirms(firmCount, delayUs, hasRawTime);
    List<SimulatedGateway> slewingGateways = market.gateways.subList(0, slewingCount);
    slewingGateways.forEach(each -> each.offsetUs = createRamp(0, -500, 6, 500 / ratePpm));

    market.runFor(500 / ratePpm + 5);

    for (SimulatedGateway gateway : market.gateways) {
      assertTrue(gateway.maxResidualUs < maxErrorUs, "residual " + gateway.maxResidualUs + " us");
      assertEquals(
          slewingGateways.contains(gateway),
          gateway.statuses.contains(ClockStatus.BOUND_REFUTED),
          "flag of gateway " + gateway.gatewayId);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void feignedJumpOfWorkersClockIsCorrectedAfterThreeSeconds(boolean hasRawTime) {
    addFirms(2, 400, hasRawTime);
    market.gateways.subList(0, 2).forEach(each -> each.nodeErrorNs = 900_000);
    market.runFor(3.5);

    for (SimulatedGateway gateway : market.gateways.subList(0, 2)) {
      assertEquals(-900, gateway.estimator.getCorrectionNs() / 1e3, 100);
    }
  }

  /** The service hosts' wall clocks drift, and market time follows them. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slewOfMarketTimeMovesNoOrderOnWorkersWithDifferentBounds(boolean isLeaderReplaced) {
    addFirms(3, 1000, true);
    market.gateways.subList(0, 3).forEach(each -> each.nodeBoundNs = 200_000);

    for (int blockIndex = 1; blockIndex <= 600; blockIndex++) {
      market.gateways.forEach(each -> each.nodeErrorNs += 1_000);
      if (isLeaderReplaced && blockIndex % 60 == 0) {
        market.replaceLeader();
      }
      market.runFor(0.05);
    }

    long expectedNs = market.gateways.get(0).estimator.getCorrectionNs();
    for (SimulatedGateway gateway : market.gateways) {
      assertEquals(Set.of(ClockStatus.HEALTHY), gateway.statuses);
      assertEquals((double) expectedNs, (double) gateway.estimator.getCorrectionNs(), 10_000);
    }
  }

  private void addFirms(int firmCount, double delayUs, boolean hasRawTime) {
    for (int index = 0; index < firmCount + 6; index++) {
      SimulatedGateway gateway = market.addGateway(index < firmCount ? 0 : 1, 0, 20, delayUs);
      gateway.hasRawTime = hasRawTime;
      gateway.isMonotonicDisciplined = true;
      gateway.nodeBoundNs = NODE_BOUND_NS;
      gateway.jitterUs = timeS -> 1;
      gateway.uplinkQueueingUs = timeS -> 10;
      gateway.downlinkQueueingUs = timeS -> 10;
    }
    market.runFor(6);
    market.gateways.forEach(SimulatedGateway::clearStatistics);
  }
}
