package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateways on demand have a linger time of 1.6 ms, which exceeds {@code slack}. */
class LingerAfterStallTest {
  private final OrderEntryFixture fixture =
      new OrderEntryFixture(1, 1, OrderEntryFixture.createSettings(1600, 1 << 24));

  @BeforeEach
  void startTrading() {
    fixture.startTrading(60, 0);
    fixture.runMilliseconds(3000);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 10, 30})
  void acceptsOrdersThatReachClientsBeforeSharedStall(int durationMs) {
    fixture.gateways.forEach(gateway -> gateway.submitOrder(0));
    stallAllGateways(durationMs);
    fixture.drainAndVerify();

    assertEquals(0, fixture.countRefusals());
  }

  /** The application's thread stamps each order, and the client's thread takes it later. */
  @ParameterizedTest
  @ValueSource(ints = {5, 10, 30})
  void acceptsOrdersThatReachClientsAfterSharedStall(int durationMs) {
    stallAllGateways(durationMs);
    fixture.gateways.forEach(gateway -> gateway.submitOrder(-durationMs * MILLISECOND_NS));
    fixture.drainAndVerify();

    assertEquals(0, fixture.countRefusals());
  }

  private void stallAllGateways(int durationMs) {
    fixture.gateways.forEach(gateway -> gateway.network.setPaused(true));
    fixture.runMilliseconds(durationMs);
    fixture.gateways.forEach(gateway -> gateway.network.setPaused(false));
  }
}
