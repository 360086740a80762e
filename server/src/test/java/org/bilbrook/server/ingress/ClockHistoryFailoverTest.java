package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.bilbrook.core.clock.ClockStatus;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClockHistoryFailoverTest {
  private final OrderEntryFixture fixture = new OrderEntryFixture(1);

  /** The path is too long for causality to show the error, so only the log can have kept it. */
  @ParameterizedTest
  @CsvSource({"-500000, BOUND_REFUTED", "0, HEALTHY"})
  void statusAfterRestartOfLeaderAndIngressFollowsClock(long errorNs, ClockStatus expectedStatus) {
    fixture.simulation.setDelay("gateway0", "ingress0", 1_500_000, 0);
    fixture.simulation.setDelay("ingress0", "gateway0", 1_500_000, 0);
    fixture.startTrading(5, 20);
    fixture.runMilliseconds(3_000);
    SimulatedGateway gateway = fixture.gateways.getFirst();
    gateway.clockErrorNs = -500_000;
    fixture.runMilliseconds(1_000);
    assertEquals(ClockStatus.BOUND_REFUTED, gateway.clockNotices.getLast());

    fixture.workerNetworks[0].close();
    fixture.leader.crash();
    fixture.startNextLeader();
    fixture.startWorker(0);
    gateway.clockErrorNs = errorNs;
    fixture.runMilliseconds(6_000);

    assertTrue(gateway.isLoggedOn());
    assertEquals(expectedStatus, gateway.clockNotices.getLast());
  }
}
