package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;

class SlowHandoverTest {
  @Test
  void refusesNoPunctualOrderAsLateWhenResendingIsSlow() {
    assertEquals(0, Collections.frequency(runSlowHandover(), RefusalReason.WINDOW_CLOSED));
  }

  @Test
  @ExpectedFailure("journal/bug-punctual-orders-refused-in-handover.md")
  void refusesNoPunctualOrderWhenResendingIsSlow() {
    assertEquals(0, runSlowHandover().size());
  }

  /** The gateway sends 20 MB/s, and the surviving ingress takes 25 MB/s from it. */
  private static Collection<RefusalReason> runSlowHandover() {
    var fixture = new OrderEntryFixture(2);
    HandoverSupport.startTrading(fixture, 2);
    SimulatedGateway gateway = fixture.gateways.getFirst();
    gateway.payloadLength = 1000;
    gateway.setOrderRate(20_000);
    fixture.simulation.impairLinks("gateway0", List.of("ingress1"), 0, 25_000_000);
    fixture.workerNetworks[0].setPaused(true);
    fixture.runMilliseconds(500);
    fixture.drainAndVerify();
    return gateway.refusals.values();
  }
}
