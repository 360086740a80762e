package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowHandoverTest {
  private final OrderEntryFixture fixture = new OrderEntryFixture(2);

  @Test
  void refusesNothingIfResendEndsWithinHold() {
    runHandover(40_000_000);

    assertEquals(0, fixture.countRefusals());
  }

  @Test
  @ExpectedFailure("journal/bugs/resent-orders-expire.md")
  void refusesNothingIfResendOutlastsHold() {
    runHandover(25_000_000);

    assertEquals(Set.of(), fixture.gateways.getFirst().getRefusalReasons());
  }

  /** The bound of "A slow resend" in docs/concepts/limits.md. */
  @ParameterizedTest
  @ValueSource(longs = {21_000_000, 25_000_000})
  void refusesOnlyOrdersOfSlowGatewayAndDelaysOthersByAtMost500Ms(long bytesPerSecond) {
    runHandover(bytesPerSecond);

    SimulatedGateway other = fixture.gateways.getLast();
    assertEquals(Set.of(RefusalReason.OVERLOADED), fixture.gateways.getFirst().getRefusalReasons());
    assertEquals(Map.of(), other.refusals);
    assertTrue(other.maxLatencyNs < 500 * MILLISECOND_NS, "latency " + other.maxLatencyNs);
  }

  /** The gateway sends 20 MB/s, and the surviving ingress takes {@code bytesPerSecond} from it. */
  private void runHandover(long bytesPerSecond) {
    HandoverSupport.startTrading(fixture, 2);
    SimulatedGateway gateway = fixture.gateways.getFirst();
    gateway.payloadLength = 1000;
    gateway.setOrderRate(20_000);
    fixture.simulation.impairLinks("gateway0", List.of("ingress1"), 0, bytesPerSecond);
    fixture.workerNetworks[0].setPaused(true);
    fixture.runMilliseconds(500);
    fixture.drainAndVerify();
  }
}
