package org.bilbrook.core.clock;

import static org.bilbrook.core.clock.GatewayClockEstimatorTest.createGateway;
import static org.bilbrook.core.clock.GatewayClockEstimatorTest.runWarmUp;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queueing must not move a good clock's correction, widen its bound or flag it. */
class CongestionTest {
  @Test
  void stallAtLogonDoesNotMoveClockWithoutReportedBound() {
    for (long seed = 0; seed < 20; seed++) {
      SimulatedGateway gateway = createGateway(seed);
      gateway.reportedBoundUs = timeS -> -1;
      gateway.uplinkUs = timeS -> Math.max(60, 1e6 * (0.046 - timeS));
      gateway.runUntil(1);

      assertTrue(gateway.maxResidualUs < 100, "seed " + seed + ": " + gateway.maxResidualUs);
      assertEquals(0, gateway.violationCount);
    }
  }

  @ParameterizedTest
  @ValueSource(doubles = {2_000, 30_000})
  void uplinkQueueKeepsCorrectionAndBound(double queueingUs) {
    for (long seed = 0; seed < 10; seed++) {
      SimulatedGateway gateway = createGateway(seed);
      gateway.uplinkUs = timeS -> timeS > 8 && timeS < 10 ? queueingUs : 60;
      runWarmUp(gateway);
      gateway.runUntil(12);

      assertEquals(Set.of(ClockStatus.HEALTHY), gateway.statuses);
      assertTrue(gateway.maxResidualUs < 20, "seed " + seed + ": " + gateway.maxResidualUs);
      assertTrue(gateway.getMeanBoundUs() < 70, "seed " + seed + ": " + gateway.getMeanBoundUs());
    }
  }
}
