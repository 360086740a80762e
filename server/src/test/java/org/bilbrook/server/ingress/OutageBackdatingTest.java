package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.bilbrook.core.clock.ClockSettings;
import org.bilbrook.server.replica.SimulatedLeader.Committed;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The bounds on what a firm gains by backdating an order while the market waits for it. */
class OutageBackdatingTest {
  private final OrderEntryFixture fixture = new OrderEntryFixture(2);
  private SimulatedGateway gateway;

  @BeforeEach
  void startTrading() {
    HandoverSupport.startTrading(fixture, 2);
    gateway = fixture.gateways.getFirst();
  }

  @ParameterizedTest
  @ValueSource(ints = {90, 110, 300})
  void backdatingInHandoverGainsAtMostTheTimeSinceTheFailure(int backdatingMs) {
    gateway.setOrderRate(0);
    fixture.workerNetworks[0].setPaused(true);
    fixture.runMilliseconds(100);

    assertLeadWithin(backdatingMs, 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {25, 60, 200})
  void withholdingFramesAfterOutageGainsAtMost50Milliseconds(int backdatingMs) {
    fixture.leader.crash();
    fixture.runMilliseconds(150);
    fixture.startNextLeader();
    fixture.runMilliseconds(100);
    gateway.setOrderRate(0);
    gateway.network.setPaused(true);
    fixture.runMilliseconds(backdatingMs + 5);

    assertLeadWithin(backdatingMs, 50);
  }

  /** The order is refused, or leads by at most {@code maxLeadMs} more than an ordinary window. */
  private void assertLeadWithin(int backdatingMs, int maxLeadMs) {
    long trueTimeNs = fixture.marketClock.getTimeNs();
    long gatewaySequence = gateway.submitOrder(-backdatingMs * MILLISECOND_NS);
    gateway.network.setPaused(false);
    fixture.drainAndVerify();

    Long sequence = gateway.sequencesByGatewaySequence.get(gatewaySequence);
    if (sequence != null) {
      Committed order = fixture.leader.readFeed().get((int) (sequence - 1));
      long leadNs = trueTimeNs - order.correctedTimeNs() - order.penaltyNs();
      assertTrue(
          leadNs <= maxLeadMs * MILLISECOND_NS + ClockSettings.DEFAULTS.maxWindowNs(),
          "leadNs " + leadNs);
    }
  }
}
