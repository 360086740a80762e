package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.replica.SimulatedLeader.Committed;
import org.junit.jupiter.api.Test;

/** A late order is refused, and a stale stamp moves no other order. All durations are virtual. */
class LateOrderTest {
  private final OrderEntryFixture fixture = new OrderEntryFixture(2);

  @Test
  void refusesOrderThatWasLateBeforeHandoverByLessThanItsBound() {
    HandoverSupport.startTrading(fixture, 4);
    SimulatedGateway gateway = fixture.gateways.getFirst();
    gateway.reportedBoundNs = 4 * MILLISECOND_NS;
    gateway.setOrderRate(0);
    fixture.runMilliseconds(20);
    fixture.workerNetworks[0].close();
    long order = gateway.submitOrder(-4 * MILLISECOND_NS);
    fixture.drainAndVerify();

    assertEquals(Map.of(order, RefusalReason.WINDOW_CLOSED), gateway.refusals);
  }

  @Test
  void refusesOrderThatWasLateBeforeIdleLeaderAndIngressFailed() {
    HandoverSupport.startTrading(fixture, 2);
    fixture.drainAndVerify();
    fixture.runMilliseconds(400);
    SimulatedGateway gateway = fixture.gateways.getFirst();

    fixture.leader.crash();
    fixture.workerNetworks[0].close();
    long lateOrder = gateway.submitOrder(-20 * MILLISECOND_NS);
    gateway.submitOrder(0);
    fixture.runMilliseconds(100);
    fixture.startNextLeader();
    fixture.drainAndVerify();

    assertEquals(Map.of(lateOrder, RefusalReason.WINDOW_CLOSED), gateway.refusals);
  }

  @Test
  void refusesOrderThatIsBackdatedInHandoverToSlotThatPreviousIngressClosed() {
    var market = new OrderEntryFixture(3);
    HandoverSupport.startTrading(market, 3);
    SimulatedGateway gateway = market.gateways.getFirst();
    gateway.setOrderRate(0);
    // The third ingress holds the horizon, while the first closes further slots.
    market.workerNetworks[2].setPaused(true);
    market.runMilliseconds(100);

    market.workerNetworks[0].close();
    long backdatedOrder = gateway.submitOrder(-80 * MILLISECOND_NS);
    gateway.submitOrder(0);
    market.runMilliseconds(20);
    market.workerNetworks[2].setPaused(false);
    market.drainAndVerify();

    assertEquals(Map.of(backdatedOrder, RefusalReason.WINDOW_CLOSED), gateway.refusals);
  }

  /** The paused worker reads the gateway's watermarks before it closes their slots. */
  @Test
  void refusesOrderMoreThanMaxWindowBelowOwnWatermarkInOpenSlot() {
    SimulatedGateway gateway = fixture.logOn(0);
    fixture.runMilliseconds(1000);
    fixture.workerNetworks[0].setPaused(true);
    fixture.runMilliseconds(40);

    long lateOrder = gateway.submitOrder(-20 * MILLISECOND_NS);
    long raisedOrder = gateway.submitOrder(-4 * MILLISECOND_NS);
    fixture.runMilliseconds(2);
    fixture.workerNetworks[0].setPaused(false);
    fixture.drainAndVerify();

    assertEquals(Map.of(lateOrder, RefusalReason.WINDOW_CLOSED), gateway.refusals);
    assertTrue(gateway.sequencesByGatewaySequence.containsKey(raisedOrder));
  }

  @Test
  void raisesStaleStampInFirstFrameOfSession() {
    HandoverSupport.startTrading(fixture, 2);
    SimulatedGateway gateway = fixture.gateways.getFirst();
    gateway.setOrderRate(0);
    fixture.workerNetworks[0].setPaused(true);
    fixture.runMilliseconds(50);

    long stampNs = fixture.marketClock.getTimeNs();
    long freshOrder = gateway.submitOrder(0);
    gateway.submitOrder(-20 * MILLISECOND_NS);
    fixture.drainAndVerify();

    long sequence = gateway.sequencesByGatewaySequence.get(freshOrder);
    long timeNs = fixture.leader.readFeed().get((int) sequence - 1).correctedTimeNs();
    assertEquals(0, (double) (timeNs - stampNs), 100_000);
  }

  @Test
  void raisesStaleStampThatFollowsRefusedOrderInFrame() {
    SimulatedGateway gateway = fixture.logOn(0);
    fixture.runMilliseconds(4000);
    long leadNs = 3 * MILLISECOND_NS;
    long stampNs = fixture.marketClock.getTimeNs() + leadNs;
    gateway.submitOrder(leadNs);
    long refusedOrder = gateway.submitOrder(-100 * MILLISECOND_NS);
    gateway.submitOrder(0);
    fixture.drainAndVerify();

    assertEquals(Map.of(refusedOrder, RefusalReason.WINDOW_CLOSED), gateway.refusals);
    Committed first = fixture.leader.readFeed().getFirst();
    long errorNs = Math.abs(first.correctedTimeNs() - stampNs);
    assertTrue(errorNs < MILLISECOND_NS / 10, first + " has errorNs " + errorNs);
  }
}
