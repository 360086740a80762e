package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.bilbrook.server.replica.SimulatedLeader.Committed;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An open bug: a firm backdates an order while the market waits for it. */
class OutageBackdatingTest {
  private final OrderEntryFixture fixture = new OrderEntryFixture(2);
  private SimulatedGateway gateway;

  @BeforeEach
  void startTrading() {
    HandoverSupport.startTrading(fixture, 2);
    gateway = fixture.gateways.getFirst();
  }

  @Test
  @ExpectedFailure("journal/bug-unflagged-backdating.md")
  void backdatingInHandoverGainsNothing() {
    gateway.setOrderRate(0);
    fixture.workerNetworks[0].setPaused(true);
    fixture.runMilliseconds(100);

    assertBackdatingGainsNothing(90);
  }

  @Test
  @ExpectedFailure("journal/bug-unflagged-backdating.md")
  void backdatingAfterOutageGainsNothing() {
    fixture.leader.crash();
    fixture.runMilliseconds(150);
    fixture.startNextLeader();
    fixture.runMilliseconds(100);
    gateway.setOrderRate(0);
    gateway.network.setPaused(true);
    fixture.runMilliseconds(30);

    assertBackdatingGainsNothing(25);
  }

  private void assertBackdatingGainsNothing(int backdatingMs) {
    long trueTimeNs = fixture.marketClock.getTimeNs();
    long gatewaySequence = gateway.submitOrder(-backdatingMs * MILLISECOND_NS);
    gateway.network.setPaused(false);
    fixture.drainAndVerify();

    Long sequence = gateway.sequencesByGatewaySequence.get(gatewaySequence);
    if (sequence != null) {
      Committed order = fixture.leader.readFeed().get((int) (sequence - 1));
      long leadNs = trueTimeNs - order.correctedTimeNs() - order.penaltyNs();
      assertTrue(leadNs < MILLISECOND_NS, "leadNs " + leadNs);
    }
  }
}
