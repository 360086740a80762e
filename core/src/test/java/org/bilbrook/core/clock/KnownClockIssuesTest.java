package org.bilbrook.core.clock;

import static org.bilbrook.core.clock.SimulatedGateway.createRamp;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Limits of the estimator. Each case starts from twelve right clocks that report 45 us, on equal
 * paths.
 */
class KnownClockIssuesTest {
  private final SimulatedMarket market = new SimulatedMarket(3, 2);
  private final SimulatedGateway gateway = market.addGateway(0, 0, 45, 245);

  KnownClockIssuesTest() {
    for (int index = 0; index < 11; index++) {
      market.addGateway(0, 0, 45, 245);
    }
  }

  /** The first blocks take the drift for the usual rate between the host's clocks. */
  @Test
  void driftThatEndedAfterLogonDoesNotResumeBehindQueue() {
    gateway.hasRawTime = true;
    gateway.isMonotonicDisciplined = true;
    gateway.offsetUs = createRamp(0, -200, 0, 2);
    gateway.uplinkUs = timeS -> timeS < 20 ? 245 : 1_245;
    gateway.downlinkUs = gateway.uplinkUs;
    market.runFor(20);
    gateway.clearStatistics();
    market.runFor(5);

    assertTrue(gateway.maxResidualUs < 45, "residual " + gateway.maxResidualUs);
  }

  @Test
  void quietDriftStaysWithinDeclaredBounds() {
    runWarmUp();
    gateway.offsetUs = createRamp(0, -500, 8, 8);
    market.gateways.forEach(each -> each.uplinkQueueingUs = timeS -> 1_000);
    market.runFor(12);

    assertEquals(0, gateway.violationCount);
  }

  @Test
  void driftBehindStandingQueuesStaysWithinDeclaredBounds() {
    runDriftBehindQueues(market.gateways);

    assertEquals(0, gateway.violationCount);
    market.gateways.get(1).assertBoundIsNarrow();
  }

  @Test
  void driftBehindOwnStandingQueueStaysWithinDeclaredBounds() {
    runDriftBehindQueues(List.of(gateway));

    assertEquals(0, gateway.violationCount);
  }

  @Test
  void errorOfMarketTimeDoesNotMoveGoodClockBeyondItsReport() {
    market.logOn(gateway, 1);
    gateway.nodeBoundNs = 300_000;
    runWarmUp();
    gateway.nodeErrorNs = 300_000;
    market.runFor(4);

    assertTrue(gateway.maxResidualUs <= 45, "residual " + gateway.maxResidualUs);
  }

  /** The probes are those of a clock that drifts with market time, among right peers. */
  @Test
  void goodClockIsOrderedWithPeersThatDriftTogether() {
    runWarmUp();
    market.gateways.subList(1, 12).forEach(peer -> peer.offsetUs = createRamp(0, 200, 7, 2));
    market.runFor(6);

    long peerCorrectionNs = market.gateways.get(1).estimator.getCorrectionNs();
    assertEquals(
        200_000, (double) (peerCorrectionNs - gateway.estimator.getCorrectionNs()), 10_000);
    market.gateways.forEach(each -> assertEquals(0, each.violationCount));
  }

  private void runWarmUp() {
    market.runFor(6);
    gateway.clearStatistics();
  }

  private void runDriftBehindQueues(List<SimulatedGateway> queuedGateways) {
    runWarmUp();
    market.gateways.forEach(SimulatedGateway::clearStatistics);
    gateway.offsetUs = createRamp(0, -200, 6.5, 3);
    for (SimulatedGateway each : queuedGateways) {
      each.uplinkUs = timeS -> 2_000;
      each.downlinkUs = timeS -> 2_000;
      each.downlinkQueueingUs = timeS -> 1_000;
    }
    market.runFor(4);
  }
}
