package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.bilbrook.protocol.RefusalReason;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Orders that are refused for another reason cause no overload. All durations are virtual. */
class RefusedFloodTest {
  private static final int FLOODING_GATEWAY_COUNT = 20;

  private final OrderEntryFixture fixture = new OrderEntryFixture(1);

  /**
   * A delay of 20 ms limits the path to the leader to 13 MB/s. One gateway sends 2 MB/s throughout,
   * and another 26 MB/s for 1.5 s. The others send 20 MB/s, which are refused for {@code reason}.
   */
  @ParameterizedTest
  @EnumSource(names = {"RATE_LIMITED", "SUSPENDED", "WINDOW_CLOSED", "CLOCK_OUT_OF_RANGE"})
  void overloadEndsAfterSurgeBesideRefusedFlood(RefusalReason reason) {
    List<SimulatedGateway> flooders =
        IntStream.range(0, FLOODING_GATEWAY_COUNT).mapToObj(id -> logOn(id, reason)).toList();
    SimulatedGateway steady = fixture.logOn(FLOODING_GATEWAY_COUNT);
    SimulatedGateway surging = fixture.logOn(FLOODING_GATEWAY_COUNT + 1);
    fixture.gateways.forEach(gateway -> gateway.payloadLength = 1000);
    fixture.simulation.setDelay("ingress0", "replica0", 20 * MILLISECOND_NS, 0);
    steady.setOrderRate(2000);
    runFlood(flooders, reason, 1000);
    surging.setOrderRate(26_000);
    runFlood(flooders, reason, 1500);
    surging.setOrderRate(0);
    runFlood(flooders, reason, 1500);
    fixture.gateways.forEach(gateway -> gateway.refusals.clear());
    runFlood(flooders, reason, 500);

    assertEquals(0, steady.refusals.size(), "refusals of 1,000 orders, 1.5 to 2 s after the surge");
    flooders.forEach(gateway -> assertEquals(Set.of(reason), gateway.getRefusalReasons()));
  }

  private SimulatedGateway logOn(int gatewayId, RefusalReason reason) {
    if (reason == RefusalReason.RATE_LIMITED) {
      fixture.updateFirm(gatewayId, 2, false);
    } else if (reason == RefusalReason.SUSPENDED) {
      fixture.suspendExceptCancels(gatewayId);
    }
    return fixture.logOn(gatewayId);
  }

  private void runFlood(List<SimulatedGateway> flooders, RefusalReason reason, int durationMs) {
    long stampErrorNs =
        switch (reason) {
          case WINDOW_CLOSED -> -500 * MILLISECOND_NS;
          case CLOCK_OUT_OF_RANGE -> 500 * MILLISECOND_NS;
          default -> 0;
        };
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      flooders.forEach(gateway -> gateway.submitOrder(stampErrorNs));
      fixture.runMilliseconds(1);
    }
  }
}
