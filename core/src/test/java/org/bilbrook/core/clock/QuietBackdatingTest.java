package org.bilbrook.core.clock;

import static org.bilbrook.core.clock.GatewayClockEstimatorTest.createGateway;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.Set;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Backdating by 200 us at five orders a second. */
class QuietBackdatingTest {
  private final SimulatedGateway gateway = createGateway(1);

  @Test
  @ExpectedFailure("journal/bug-quiet-backdater.md")
  void quietBackdaterIsFlaggedWithinTwoSeconds() {
    setLowOrderRate(4_000);
    gateway.backdatingUs = timeS -> timeS < 3 ? 0 : -200;
    gateway.runUntil(5);

    assertEquals(ClockStatus.BACKDATING, gateway.estimator.getStatus());
  }

  @Test
  void quietBackdaterKeepsFlag() {
    gateway.backdatingUs = timeS -> -200;
    gateway.frameIntervalUs = 200;
    gateway.runUntil(3);
    gateway.clearStatistics();
    setLowOrderRate(4_000);
    gateway.runUntil(1_200);

    assertEquals(Set.of(ClockStatus.BACKDATING), gateway.statuses);
  }

  @Test
  void quietGatewayThatBatchesIsNotFlagged() {
    setLowOrderRate(4_000);
    gateway.runUntil(60);

    assertFalse(gateway.statuses.contains(ClockStatus.BACKDATING));
  }

  private void setLowOrderRate(double frameIntervalUs) {
    gateway.frameIntervalUs = frameIntervalUs;
    gateway.orderProbability = 5 * frameIntervalUs / 1e6;
  }
}
