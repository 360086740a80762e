package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import org.bilbrook.protocol.RefusalReason;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bound of "A backdated order or a delayed one" in docs/concepts/limits.md. */
class StalledHostTest {
  private static final int SEED_COUNT = 8;
  private static final long MAX_EXTRA_LATENCY_NS = 8 * MILLISECOND_NS;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void acceptsOrderAfterStallOfAtMostMaxWindow(int stallMs) {
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      assertEquals(0, runStall(seed, stallMs, true).countRefusals(), "seed " + seed);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 50, 90})
  void longerStallRefusesOnlyItsOrderAndDelaysOthersByAtMostEightMilliseconds(int stallMs) {
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      long usualLatencyNs = runStall(seed, 0, true).gateways.getLast().maxLatencyNs;

      OrderEntryFixture fixture = runStall(seed, stallMs, true);

      SimulatedGateway gateway = fixture.gateways.getFirst();
      assertEquals(Map.of(1L, RefusalReason.WINDOW_CLOSED), gateway.refusals, "seed " + seed);
      assertEquals(1, fixture.countRefusals(), "seed " + seed);
      assertEquals(List.of(), gateway.clockNotices, "seed " + seed);
      long extraLatencyNs = fixture.gateways.getLast().maxLatencyNs - usualLatencyNs;
      assertTrue(extraLatencyNs <= MAX_EXTRA_LATENCY_NS, "extraLatencyNs " + extraLatencyNs);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 50})
  void orderThatIsBackdatedAfterSilenceGivesTheSameFeed(int stallMs) {
    OrderEntryFixture honest = runStall(1, stallMs, true);
    OrderEntryFixture dishonest = runStall(1, stallMs, false);

    assertEquals(honest.leader.readFeed(), dishonest.leader.readFeed());
    assertEquals(honest.gateways.getFirst().refusals, dishonest.gateways.getFirst().refusals);
  }

  /**
   * Gateway 0 sends nothing for {@code stallMs}, and then one order with the stamp of the stall's
   * start and a fresh one. The first is created at that start only if {@code isHonest}.
   */
  private static OrderEntryFixture runStall(long seed, int stallMs, boolean isHonest) {
    var fixture = new OrderEntryFixture(seed, 1, OrderEntryFixture.SETTINGS);
    SimulatedGateway gateway = fixture.logOn(0);
    fixture.logOn(1).setOrderRate(2000);
    fixture.runMilliseconds(1500);
    fixture.simulation.runFor(fixture.simulation.getRandom().nextLong(MILLISECOND_NS));
    fixture.gateways.getLast().maxLatencyNs = 0;

    gateway.network.setPaused(true);
    long stampNs = gateway.getTimeNs();
    if (isHonest) {
      gateway.submitOrder(0);
    }
    fixture.runMilliseconds(stallMs);
    if (!isHonest) {
      gateway.submitOrder(stampNs - gateway.getTimeNs());
    }
    gateway.submitOrder(0);
    gateway.network.setPaused(false);
    fixture.runMilliseconds(100);
    fixture.drainAndVerify();
    return fixture;
  }
}
