package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The replies to a logon that the client has abandoned arrive after it has sent the next one. */
class AbandonedLogonTest {
  private final OrderEntryFixture fixture = new OrderEntryFixture(2);

  /** The drain starts after a standby heartbeat has entered the stalled path. */
  @ParameterizedTest
  @CsvSource({"0, 800", "0, 1200", "2000, 800", "2000, 1200"})
  void gatewayContinuesAfterStallOfStandbyPathInDrain(int ordersPerSecond, int stallMs) {
    fixture.startTrading(1, ordersPerSecond);
    fixture.runMilliseconds(HandoverSupport.STANDBY_DELAY_MS);
    SimulatedGateway gateway = fixture.gateways.getFirst();
    fixture.simulation.partitionOneWay("ingress1", "gateway0");
    fixture.runMilliseconds(120);
    fixture.workers[0].requestDrain();
    fixture.runMilliseconds(stallMs - 120);
    fixture.simulation.setDelay("ingress1", "gateway0", MILLISECOND_NS, 0);
    fixture.simulation.healPartitions();
    fixture.runMilliseconds(2000);
    gateway.submitOrder(0);
    fixture.drainAndVerify();

    assertTrue(gateway.isLoggedOn(), gateway.stateChanges::toString);
  }
}
