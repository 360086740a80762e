package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.bilbrook.server.node.admin.Firm;
import org.junit.jupiter.api.Test;

class RestoredRateLimitTest {
  private final OrderEntryFixture fixture = new OrderEntryFixture(1);

  @Test
  void doesNotChargeOrdersWithoutLimitToNextSession() {
    fixture.updateFirm(0, 100, false);
    SimulatedGateway gateway = fixture.logOn(0);
    fixture.updateFirm(0, Firm.NO_RATE_LIMIT, false);
    fixture.runMilliseconds(30);
    submitOrders(gateway, 1500);
    gateway.network.close();
    fixture.runMilliseconds(30);

    fixture.updateFirm(0, 100, false);
    fixture.runMilliseconds(1000);
    submitOrders(fixture.logOn(0), 50);

    assertEquals(0, fixture.countRefusals());
  }

  private void submitOrders(SimulatedGateway gateway, int orderCount) {
    for (int index = 0; index < orderCount; index++) {
      gateway.submitOrder(0);
    }
    fixture.runUntil(gateway::isDrained);
  }
}
