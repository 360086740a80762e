package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.Set;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A worker is paused during an outage of the leader, and a heavy gateway's orders wait behind its
 * full socket buffer.
 */
class PausedWorkerTest {
  private final OrderEntryFixture fixture = new OrderEntryFixture(2);

  @ParameterizedTest
  @ValueSource(ints = {140, 700, 2100})
  void refusesNoPunctualOrderAsLate(int pauseMs) {
    fixture.simulation.setSocketBufferLength(16 * 1024);
    fixture.startTrading(3, 100);
    SimulatedGateway heavy = fixture.gateways.getFirst();
    heavy.payloadLength = 1000;
    heavy.setOrderRate(1000);
    fixture.runMilliseconds(1000);
    fixture.leader.crash();
    fixture.workerNetworks[0].setPaused(true);
    fixture.runMilliseconds(pauseMs);
    fixture.workerNetworks[0].setPaused(false);
    fixture.runMilliseconds(200);
    fixture.startNextLeader();
    fixture.runMilliseconds(1000);
    fixture.drainAndVerify();

    for (SimulatedGateway gateway : fixture.gateways) {
      assertFalse(gateway.getRefusalReasons().contains(RefusalReason.WINDOW_CLOSED));
    }
    long backdatedSequence = heavy.submitOrder(-1200 * MILLISECOND_NS);
    fixture.drainAndVerify();
    assertEquals(RefusalReason.WINDOW_CLOSED, heavy.refusals.get(backdatedSequence));
  }

  @Test
  @ExpectedFailure("journal/bugs/only-ingress-pause-refuses-orders.md")
  void pauseOfOnlyIngressRefusesNoOrder() {
    var market = new OrderEntryFixture(1);
    market.startTrading(12, 1500);
    market.runMilliseconds(1500);

    market.workerNetworks[0].setPaused(true);
    market.runMilliseconds(400);
    market.workerNetworks[0].setPaused(false);
    market.runMilliseconds(1000);
    market.drainAndVerify();

    assertEquals(0, market.countRefusals());
  }

  /** The paused leader observes no stall, and the gateway has no other ingress. */
  @ParameterizedTest
  @CsvSource({"10, 500, 100", "300, 2000, 500"})
  void refusesNoPunctualOrderAsLateAfterReconnection(int beforeMs, int pauseMs, int afterMs) {
    var market = new OrderEntryFixture(1);
    market.startTrading(1, 1000);
    SimulatedGateway gateway = market.gateways.getFirst();
    market.leader.pause();
    market.runMilliseconds(beforeMs);
    market.workerNetworks[0].setPaused(true);
    market.runMilliseconds(pauseMs);
    market.workerNetworks[0].setPaused(false);
    market.runMilliseconds(afterMs);
    market.leader.resume();
    market.runMilliseconds(4000);
    assertEquals(Set.of(RefusalReason.OVERLOADED), gateway.getRefusalReasons());

    gateway.refusals.clear();
    gateway.network.setPaused(true);
    market.simulation.resetConnections("gateway0");
    market.runMilliseconds(100);
    gateway.network.setPaused(false);
    market.runMilliseconds(1000);
    assertEquals(Set.of(RefusalReason.WINDOW_CLOSED), gateway.getRefusalReasons());
  }
}
