package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Datagram loss that starts while new sessions test their paths. All durations are virtual. */
class FirstPathTestFaultTest {
  @ParameterizedTest
  @CsvSource({"0, 1", "0, 0.3", "100, 1", "100, 0.02", "200, 1", "200, 0.3"})
  void refusesAndDelaysNoOrder(int faultStartMs, double lossShare) {
    var fixture =
        new OrderEntryFixture(1, 1, OrderEntryFixture.createSettings(100_000, 384L << 20, true));
    fixture.startTrading(10, 2000);
    fixture.runMilliseconds(faultStartMs);

    fixture
        .workerNetworks[0]
        .getDatagrams()
        .setFilter(
            (_, bytes) ->
                fixture.simulation.getRandom().nextDouble() < lossShare
                    ? List.of()
                    : List.of(bytes));
    fixture.runMilliseconds(600);
    fixture.drainAndVerify();

    assertEquals(0, fixture.countRefusals());
    for (SimulatedGateway gateway : fixture.gateways) {
      assertEquals(1, gateway.stateChanges.size());
      assertEquals(List.of(), gateway.clockNotices);
      assertTrue(
          gateway.maxLatencyNs < 10 * OrderEntryFixture.MILLISECOND_NS,
          "maxLatencyNs " + gateway.maxLatencyNs);
    }
  }
}
