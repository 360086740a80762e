package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.Map;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.node.admin.Firm;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The decision on an order does not depend on the other orders of its frame. */
class MixedFrameTest {
  private static final int PAIR_COUNT = 500;
  private static final long STAMP_ERROR_NS = 50 * MILLISECOND_NS;

  private final OrderEntryFixture fixture = new OrderEntryFixture(2);
  private final Map<Long, RefusalReason> expectedRefusals = new HashMap<>();

  @ParameterizedTest
  @CsvSource({"0, 500", "501, 500", "0, 40000"})
  void acceptsEveryCancelOfSuspendedFirm(long maxOrdersPerSecond, int pairCount) {
    SimulatedGateway gateway = logOnWithLimit(maxOrdersPerSecond);
    fixture.suspendExceptCancels(0);
    fixture.runMilliseconds(50);
    for (int index = 0; index < pairCount; index++) {
      gateway.submitCancelOnly();
      expectedRefusals.put(gateway.submitOrder(0), RefusalReason.SUSPENDED);
    }
    fixture.drainAndVerify();

    assertEquals(expectedRefusals.size(), gateway.refusals.size());
    assertEquals(expectedRefusals, gateway.refusals);
  }

  @ParameterizedTest
  @ValueSource(longs = {Firm.NO_RATE_LIMIT, PAIR_COUNT})
  void acceptsPunctualOrdersBetweenLateOnes(long maxOrdersPerSecond) {
    SimulatedGateway gateway = logOnWithLimit(maxOrdersPerSecond);
    for (int index = 0; index < PAIR_COUNT; index++) {
      expectedRefusals.put(gateway.submitOrder(-STAMP_ERROR_NS), RefusalReason.WINDOW_CLOSED);
      gateway.submitOrder(0);
    }
    fixture.drainAndVerify();

    assertEquals(expectedRefusals.size(), gateway.refusals.size());
    assertEquals(expectedRefusals, gateway.refusals);
  }

  @Test
  void rateLimitBoundsRunsOfAlternatingRefusals() {
    SimulatedGateway gateway = logOnWithLimit(100);
    for (int index = 0; index < PAIR_COUNT; index++) {
      gateway.submitOrder(-STAMP_ERROR_NS);
      gateway.submitOrder(STAMP_ERROR_NS);
    }
    fixture.drainAndVerify();

    long limitedCount =
        gateway.refusals.values().stream().filter(RefusalReason.RATE_LIMITED::equals).count();
    assertTrue(limitedCount >= 2 * PAIR_COUNT - 110, "limitedCount is " + limitedCount);
  }

  @Test
  void returningGatewayIsNotChargedForOrdersThatAnotherWorkerRefused() {
    // A gateway returns to its preferred worker by itself only in that worker's first 33 s.
    fixture.runMilliseconds(34_000);
    SimulatedGateway gateway = logOnWithLimit(100);
    moveTo(gateway, "ingress1");
    for (int index = 0; index < 5000; index++) {
      gateway.submitOrder(0);
    }
    fixture.runMilliseconds(2000);
    gateway.refusals.clear();
    moveTo(gateway, "ingress0");
    for (int index = 0; index < 90; index++) {
      gateway.submitOrder(0);
    }
    fixture.drainAndVerify();

    assertEquals(Map.of(), gateway.refusals);
  }

  private SimulatedGateway logOnWithLimit(long maxOrdersPerSecond) {
    fixture.updateFirm(0, maxOrdersPerSecond, false);
    SimulatedGateway gateway = fixture.logOn(0);
    gateway.payloadLength = Long.BYTES;
    fixture.runMilliseconds(HandoverSupport.STANDBY_DELAY_MS);
    return gateway;
  }

  private void moveTo(SimulatedGateway gateway, String ingressName) {
    fixture.simulation.resetConnections("gateway0", gateway.client.getIngressName());
    fixture.runUntil(
        () -> gateway.isLoggedOn() && gateway.client.getIngressName().equals(ingressName));
    fixture.runMilliseconds(20);
  }
}
