package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.bilbrook.core.clock.ClockStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateways with five orders a second. */
class BackdatingAuditTest {
  private OrderEntryFixture fixture;
  private SimulatedGateway gateway;

  @ParameterizedTest
  @CsvSource({
    "1, 500",
    "2, 500",
    "3, 1000",
    "4, 1000",
    "5, 2000",
    "6, 2000",
    "7, 4000",
    "8, 4000",
    "9, 10000"
  })
  void quietBackdaterIsFlaggedWithinFiveSeconds(long seed, long frameIntervalUs) {
    startGateway(seed, frameIntervalUs);
    submitOrders(10, 0);

    submitOrders(24, 200);

    assertEquals(List.of(ClockStatus.BACKDATING), gateway.clockNotices);
  }

  @ParameterizedTest
  @ValueSource(longs = {500, 4000})
  void honestOrdersEndAuditWithoutFlag(long frameIntervalUs) {
    startGateway(1, frameIntervalUs);
    submitOrders(10, 0);
    assertTrue(measureMaxFrameWaitNs() > 300_000);

    backdateUntilAudited();
    submitOrders(4, 0);

    assertTrue(measureMaxFrameWaitNs() > 300_000);
    assertEquals(List.of(), gateway.clockNotices);
  }

  @Test
  void auditOfIdleGatewayExpires() {
    startGateway(1, 1000);
    submitOrders(10, 0);
    backdateUntilAudited();

    fixture.runMilliseconds(2000);

    assertTrue(measureMaxFrameWaitNs() > 300_000);
  }

  private void startGateway(long seed, long frameIntervalUs) {
    fixture = BackdatingRecoveryTest.startQuietGateway(seed, 1000 * frameIntervalUs);
    gateway = fixture.gateways.getFirst();
  }

  private void backdateUntilAudited() {
    for (int count = 0; measureMaxFrameWaitNs() > 200_000; count++) {
      assertTrue(count < 24, "no audit started");
      submitOrders(1, 200);
    }
  }

  private long measureMaxFrameWaitNs() {
    long maxWaitNs = 0;
    for (int count = 0; count < 200; count++) {
      fixture.simulation.runFor(100_000);
      maxWaitNs =
          Math.max(
              maxWaitNs,
              gateway.client.getNextDeadlineNs() - gateway.network.getClock().nanoTime());
    }
    return maxWaitNs;
  }

  private void submitOrders(int orderCount, int backdatingUs) {
    BackdatingRecoveryTest.submitOrders(fixture, gateway, orderCount, 200, backdatingUs);
  }
}
