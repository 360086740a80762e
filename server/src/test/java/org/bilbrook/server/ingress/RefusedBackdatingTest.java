package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.random.RandomGenerator;
import org.bilbrook.core.clock.ClockStatus;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Gateways whose orders predate the previous frame, and are refused as late. */
class RefusedBackdatingTest {
  private static final int SEED_COUNT = 4;

  private OrderEntryFixture fixture;
  private SimulatedGateway gateway;

  @ParameterizedTest
  @CsvSource({"1, 3, 2000", "1, 200, 200", "1, 200, 2000", "4, 3, 500", "4, 12, 500"})
  void backdaterIsFlaggedWithinFiveSeconds(
      int frameIntervalMs, int orderIntervalMs, int backdatingUs) {
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      long endTimeNs = startGateway(seed, frameIntervalMs, orderIntervalMs) + 5000 * MILLISECOND_NS;

      while (gateway.clockNotices.isEmpty() && fixture.marketClock.getTimeNs() < endTimeNs) {
        BackdatingRecoveryTest.submitOrders(fixture, gateway, 1, orderIntervalMs, backdatingUs);
      }

      assertEquals(List.of(ClockStatus.BACKDATING), gateway.clockNotices, "seed " + seed);
    }
  }

  /** A stall of up to 6 ms follows some stamps, either of the host or of its application only. */
  @ParameterizedTest
  @CsvSource({
    "1, 3, 0.2, false",
    "1, 12, 0.2, false",
    "1, 200, 0.2, false",
    "4, 3, 0.2, false",
    "4, 12, 0.2, false",
    "1, 3, 0.2, true",
    "4, 3, 0.2, true"
  })
  void honestGatewayThatStallsIsNotFlagged(
      int frameIntervalMs, int orderIntervalMs, double stallShare, boolean isHostPaused) {
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      long endTimeNs =
          startGateway(seed, frameIntervalMs, orderIntervalMs) + 15_000 * MILLISECOND_NS;
      RandomGenerator random = fixture.simulation.getRandom();

      while (fixture.marketClock.getTimeNs() < endTimeNs) {
        int stallUs = random.nextDouble() < stallShare ? random.nextInt(200, 6000) : 0;
        gateway.network.setPaused(isHostPaused);
        fixture.simulation.runFor(1000L * stallUs);
        gateway.network.setPaused(false);
        BackdatingRecoveryTest.submitOrders(fixture, gateway, 1, orderIntervalMs, stallUs);
      }

      assertTrue(gateway.refusals.size() >= 5, "refusal count " + gateway.refusals.size());
      assertEquals(List.of(), gateway.clockNotices, "seed " + seed);
    }
  }

  /** Returns the market time after the gateway's first ten orders, which are honest. */
  private long startGateway(long seed, int frameIntervalMs, int orderIntervalMs) {
    fixture = BackdatingRecoveryTest.startQuietGateway(seed, frameIntervalMs * MILLISECOND_NS);
    gateway = fixture.gateways.getFirst();
    BackdatingRecoveryTest.submitOrders(fixture, gateway, 10, orderIntervalMs, 0);
    return fixture.marketClock.getTimeNs();
  }
}
