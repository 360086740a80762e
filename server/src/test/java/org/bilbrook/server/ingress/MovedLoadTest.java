package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.bilbrook.protocol.RefusalReason;
import org.junit.jupiter.api.Test;

/** The load of a stopped worker is no overload at another. All durations are virtual. */
class MovedLoadTest {
  @Test
  void loadedWorkerAcceptsMovedGateways() {
    assertMoveRefusesNothing(1, fixture -> fixture.workerNetworks[0].close());
  }

  @Test
  void workerWithoutEarlierLoadAcceptsMovedGateways() {
    assertMoveRefusesNothing(2, fixture -> fixture.workerNetworks[0].close());
  }

  @Test
  void workerWithoutEarlierLoadAcceptsGatewaysOfDrainingWorker() {
    assertMoveRefusesNothing(2, fixture -> fixture.workers[0].requestDrain());
  }

  /**
   * Eight gateways send 12.8 MB/s together, and the first worker stops. With a {@code
   * gatewayIdStep} of 2 they all prefer it, so the second has carried no order, as after a restart.
   * It passes on only 3 MB/s for 200 ms, like a JVM that still compiles the order path.
   */
  private static void assertMoveRefusesNothing(
      int gatewayIdStep, Consumer<OrderEntryFixture> stopAction) {
    var fixture = new OrderEntryFixture(2);
    for (int index = 0; index < 8; index++) {
      SimulatedGateway gateway = fixture.logOn(index * gatewayIdStep);
      gateway.payloadLength = 1000;
      gateway.setOrderRate(1600);
    }
    fixture.runMilliseconds(1500);
    fixture.simulation.impairLinks("ingress1", List.of("replica0"), 0, 3_000_000);
    stopAction.accept(fixture);
    fixture.runMilliseconds(200);
    fixture.simulation.endImpairments();
    fixture.runMilliseconds(500);
    fixture.drainAndVerify();

    Map<RefusalReason, Integer> countsByReason = new TreeMap<>();
    for (SimulatedGateway gateway : fixture.gateways) {
      gateway.refusals.values().forEach(reason -> countsByReason.merge(reason, 1, Integer::sum));
    }
    assertEquals(Map.of(), countsByReason, "refusals by reason");
  }
}
