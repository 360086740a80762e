package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stalls of gateways on demand, for which a slot waits only a fixed time. */
class LightGatewayStallTest {
  private final OrderEntryFixture fixture =
      new OrderEntryFixture(1, 1, OrderEntryFixture.createSettings(3100, 1 << 24));

  @BeforeEach
  void startTrading() {
    fixture.startTrading(60, 0);
    fixture.runMilliseconds(3000);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 6})
  void refusesNothingInSharedStallThatFollowsAnother(int gapMs) {
    stallGateways(fixture.gateways, 30);
    fixture.runMilliseconds(gapMs);
    fixture.gateways.forEach(gateway -> gateway.submitOrder(0));
    stallGateways(fixture.gateways, 30);
    fixture.drainAndVerify();

    assertEquals(0, fixture.countRefusals());
  }

  /** The bound of "A backdated order or a delayed one" in docs/concepts/limits.md. */
  @Test
  void refusesOnlyOrderOfLoneGatewayThatStallsBeyondItsAllowance() {
    SimulatedGateway gateway = fixture.gateways.getLast();
    gateway.submitOrder(0);
    stallGateways(List.of(gateway), 2);
    fixture.runMilliseconds(40);
    long lateOrder = gateway.submitOrder(0);
    stallGateways(List.of(gateway), 6);
    gateway.submitOrder(0);
    fixture.drainAndVerify();

    assertEquals(Map.of(lateOrder, RefusalReason.WINDOW_CLOSED), gateway.refusals);
    assertEquals(1, fixture.countRefusals());
  }

  @Test
  @ExpectedFailure("journal/bugs/lone-light-gateway-stall.md")
  void refusesNothingInStallOfLoneGatewayWithinMaxWindow() {
    SimulatedGateway gateway = fixture.gateways.getLast();
    gateway.submitOrder(0);
    stallGateways(List.of(gateway), 4);
    fixture.drainAndVerify();

    assertEquals(0, fixture.countRefusals());
  }

  private void stallGateways(List<SimulatedGateway> gateways, int durationMs) {
    gateways.forEach(gateway -> gateway.network.setPaused(true));
    fixture.runMilliseconds(durationMs);
    gateways.forEach(gateway -> gateway.network.setPaused(false));
  }
}
