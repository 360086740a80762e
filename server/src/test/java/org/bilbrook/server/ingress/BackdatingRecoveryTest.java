package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.bilbrook.server.ingress.OrderEntryFixture.SETTINGS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.server.replica.SimulatedLeader.Committed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A flagged gateway with few orders, and a frame interval longer than its excess. */
class BackdatingRecoveryTest {
  private OrderEntryFixture fixture;
  private SimulatedGateway gateway;

  @ParameterizedTest
  @CsvSource({"1, 4, 1000", "2, 4, 1000", "3, 4, 300", "4, 2, 300"})
  void sixHonestOrdersEndFlag(long seed, int frameIntervalMs, int backdatingUs) {
    flagGateway(seed, frameIntervalMs, backdatingUs, 3);

    submitOrders(6, 500, 0);

    assertEquals(List.of(ClockStatus.BACKDATING, ClockStatus.HEALTHY), gateway.clockNotices);
  }

  @ParameterizedTest
  @CsvSource({"1, 4, 1000, 3", "2, 4, 300, 3", "3, 4, 1000, 100", "4, 4, 300, 100"})
  void continuedBackdatingKeepsFlag(
      long seed, int frameIntervalMs, int backdatingUs, int initialOrderIntervalMs) {
    flagGateway(seed, frameIntervalMs, backdatingUs, initialOrderIntervalMs);

    submitOrders(40, 500, backdatingUs);

    assertEquals(List.of(ClockStatus.BACKDATING), gateway.clockNotices);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1000, 3",
    "2, 300, 3",
    "3, 1000, 100",
    "4, 300, 100",
    "5, 300, 100",
    "103, 300, 3",
    "105, 300, 100"
  })
  void continuedBackdatingKeepsFlagAfterLogon(
      long seed, int backdatingUs, int initialOrderIntervalMs) {
    flagGateway(seed, 4, backdatingUs, initialOrderIntervalMs);
    gateway.network.close();
    fixture.runMilliseconds(100);
    gateway = fixture.logOn(0);
    fixture.runMilliseconds(1500);

    submitOrders(40, 500, backdatingUs);

    assertEquals(List.of(ClockStatus.BACKDATING), gateway.clockNotices);
  }

  /** {@code GatewayClient} lowers its send limit after a frame that leaves after its deadline. */
  @Test
  void frameOfFlaggedGatewayIsNotDueBeforeItsOrder() {
    flagGateway(1, 4, 1000, 3);

    for (int count = 0; count < 10; count++) {
      submitOrders(1, 100, 1000);
      // Sends a periodic frame that has become due since the fixture's last tick.
      gateway.client.doWork();
      gateway.submitOrder(-MILLISECOND_NS);
      long delayNs = gateway.client.getNextDeadlineNs() - gateway.network.getClock().nanoTime();
      assertTrue(delayNs >= 0 && delayNs < 50_000, "delayNs " + delayNs);
      fixture.runMilliseconds(100);
    }
  }

  @Test
  void flagsGatewayWhoseOverlappingOrdersAreAllRefused() {
    flagGateway(1, 4, 500, 3);
  }

  @ParameterizedTest
  @ValueSource(longs = {2, 3, 4})
  void penaltyOfJitteryClockCoversShift(long seed) {
    flagGateway(seed, 4, 500, 3);
    gateway.reportedBoundNs = 200_000;
    gateway.maxJitterNs = 90_000;
    fixture.runMilliseconds(3000);
    submitOrders(200, 50, 500);
    long startTimeNs = fixture.marketClock.getTimeNs();

    submitOrders(100, 50, 500);

    double meanPenaltyNs =
        fixture.leader.readFeed().stream()
            .filter(order -> order.gatewayId() == 0 && order.correctedTimeNs() > startTimeNs)
            .mapToInt(Committed::penaltyNs)
            .average()
            .orElseThrow();
    assertTrue(meanPenaltyNs >= 500_000 + gateway.maxJitterNs, "meanPenaltyNs " + meanPenaltyNs);
  }

  private void flagGateway(long seed, int frameIntervalMs, int backdatingUs, int orderIntervalMs) {
    fixture = startQuietGateway(seed, frameIntervalMs * MILLISECOND_NS);
    gateway = fixture.gateways.getFirst();
    for (int count = 0; count < 1000 && gateway.clockNotices.isEmpty(); count++) {
      submitOrders(1, orderIntervalMs, backdatingUs);
    }
    assertEquals(List.of(ClockStatus.BACKDATING), gateway.clockNotices);
    fixture.runMilliseconds(600);
  }

  private void submitOrders(int orderCount, int intervalMs, int backdatingUs) {
    submitOrders(fixture, gateway, orderCount, intervalMs, backdatingUs);
  }

  /** Starts a market whose first gateway has stopped its orders. */
  static OrderEntryFixture startQuietGateway(long seed, long frameIntervalNs) {
    var settings =
        new IngressSettings(
            SETTINGS.slotNs(),
            frameIntervalNs,
            SETTINGS.maxFramesPerSecond(),
            SETTINGS.slackNs(),
            SETTINGS.maxSharedStallNs(),
            SETTINGS.silenceTimeoutNs(),
            SETTINGS.maxRetainedBytes(),
            SETTINGS.datagrams(),
            SETTINGS.alignedFrames());
    var fixture = new OrderEntryFixture(seed, 1, settings);
    fixture.startTrading(3, 200);
    fixture.runMilliseconds(1000);
    fixture.gateways.getFirst().setOrderRate(0);
    fixture.runMilliseconds(100);
    return fixture;
  }

  /** Each order has a random phase relative to the frames. */
  static void submitOrders(
      OrderEntryFixture fixture,
      SimulatedGateway gateway,
      int orderCount,
      int intervalMs,
      int backdatingUs) {
    for (int count = 0; count < orderCount; count++) {
      gateway.submitOrder(-1000L * backdatingUs);
      fixture.simulation.runFor(
          intervalMs * MILLISECOND_NS
              + fixture.simulation.getRandom().nextLong(4 * MILLISECOND_NS));
    }
  }
}
