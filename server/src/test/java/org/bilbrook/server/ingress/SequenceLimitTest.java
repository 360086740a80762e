package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.bilbrook.client.gateway.EmbeddedGatewayClient;
import org.bilbrook.protocol.Limits;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Gateway 0 has confirmed nothing, and has submitted orders until it got backpressure. */
class SequenceLimitTest {
  private final OrderEntryFixture fixture = new OrderEntryFixture(1);
  private SimulatedGateway gateway;
  private long orderCount;

  @BeforeEach
  void exhaustQuota() {
    gateway = fixture.logOn(0);
    gateway.confirmationLimit = 0;
    for (int frame = 0; frame < 20_000 && gateway.backpressureCount == 0; frame++) {
      // Stamps in the past and the future have different reasons, so most orders have their own
      // block.
      for (int index = 0; index < 32; index++) {
        gateway.submitOrder(index % 2 == 0 ? -500_000_000 : 500_000_000);
      }
      fixture.runMilliseconds(1);
    }
    fixture.runUntil(gateway::isDrained);
    orderCount = gateway.client.getNextGatewaySequence() - 1;
    assertTrue(orderCount > (8 << 20) / 52, "orderCount is " + orderCount);
    assertTrue(fixture.leader.getSequencer().createSnapshot().length < 6 << 20);
  }

  @Test
  void keepsSessionAndRaisesLimitWithEachConfirmation() {
    SimulatedGateway other = fixture.logOn(1);
    other.confirmationLimit = 0;
    other.setOrderRate(100);
    fixture.runMilliseconds(12_000);
    assertEquals(0, submitUntilBackpressure());

    gateway.confirmationLimit = orderCount - 100;
    fixture.runMilliseconds(100);
    assertEquals(Limits.LIMITED_UNCONFIRMED_ORDER_COUNT - 100, submitUntilBackpressure());
    gateway.confirmationLimit = Long.MAX_VALUE;
    fixture.runMilliseconds(200);
    assertEquals(1000, submitUntilBackpressure());

    fixture.drainAndVerify();
    assertEquals(1, gateway.stateChanges.size(), gateway.stateChanges::toString);
    assertEquals(0, other.backpressureCount + other.refusals.size());
  }

  @Test
  void keepsLimitAfterFailover() {
    fixture.leader.crash();
    fixture.startNextLeader();
    fixture.runMilliseconds(1000);

    assertEquals(0, submitUntilBackpressure());
  }

  @Test
  void acknowledgesFirstOrderOfSuccessorInItsFirstSession() {
    gateway.network.close();
    SimulatedGateway successor = fixture.logOn(0);
    fixture.runUntil(() -> successor.submitOrder(0) > 0);
    fixture.drainAndVerify();

    assertEquals(orderCount, successor.refusals.size());
    assertEquals(
        List.of(orderCount + 1), List.copyOf(successor.sequencesByGatewaySequence.keySet()));
    assertEquals(1, successor.stateChanges.size(), successor.stateChanges::toString);
    assertTrue(successor.backpressureCount > 0);
  }

  /** Returns how many of 1,000 orders the client takes. */
  private int submitUntilBackpressure() {
    int count = 0;
    while (count < 1000 && gateway.submitOrder(0) != EmbeddedGatewayClient.BACKPRESSURE) {
      count++;
    }
    return count;
  }
}
