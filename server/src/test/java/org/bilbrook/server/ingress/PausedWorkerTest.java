package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import org.bilbrook.protocol.RefusalReason;
import org.junit.jupiter.params.ParameterizedTest;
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
}
