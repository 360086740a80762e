package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;

/** Set-up and assertions that the handover tests share. */
final class HandoverSupport {
  static final int STANDBY_DELAY_MS = 1000;

  private HandoverSupport() {}

  static void startTrading(OrderEntryFixture fixture, int gatewayCount) {
    fixture.startTrading(gatewayCount, 2000);
    fixture.runMilliseconds(STANDBY_DELAY_MS);
  }

  static void assertNoRefusal(
      OrderEntryFixture fixture, int maxLatencyMs, String... expectedIngressNames) {
    fixture.drainAndVerify();
    assertEquals(0, fixture.countRefusals());
    assertEquals(
        List.of(expectedIngressNames),
        fixture.gateways.stream().map(gateway -> gateway.client.getIngressName()).toList());
    for (SimulatedGateway gateway : fixture.gateways) {
      assertTrue(
          gateway.maxLatencyNs < maxLatencyMs * MILLISECOND_NS, "latency " + gateway.maxLatencyNs);
    }
  }
}
