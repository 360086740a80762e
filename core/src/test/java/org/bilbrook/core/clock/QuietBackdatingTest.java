package org.bilbrook.core.clock;

import static org.bilbrook.core.clock.GatewayClockEstimatorTest.createGateway;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.util.Set;
import org.junit.jupiter.api.Test;

/** Backdating by 200 us at five orders a second. */
class QuietBackdatingTest {
  private final SimulatedGateway gateway = createGateway(1);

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
  void backdaterWithOverestimatedExcessKeepsFlagAfterLogon() {
    for (long seed = 1; seed <= 10; seed++) {
      // Each order waits for nearly a whole frame interval, which the excess includes.
      SimulatedGateway backdater = createGateway(seed);
      backdater.backdatingUs = timeS -> -200;
      backdater.frameIntervalUs = 4_000;
      backdater.maxOrderPhase = 0.01;
      backdater.runUntil(3);
      backdater.reconnect();
      backdater.clearStatistics();
      backdater.maxOrderPhase = 1;
      backdater.frameIntervalUs = 1_500;
      backdater.orderProbability = 0.0015;
      backdater.runUntil(15);

      assertEquals(Set.of(ClockStatus.BACKDATING), backdater.statuses, "seed " + seed);
    }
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
