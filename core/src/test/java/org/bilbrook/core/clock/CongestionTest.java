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
      gateway.uplinkUs = CongestionTest::computeDrainingDelayUs;
      gateway.runUntil(1);

      assertTrue(gateway.maxResidualUs < 100, "seed " + seed + ": " + gateway.maxResidualUs);
      assertEquals(0, gateway.violationCount);
    }
  }

  @Test
  void stallAtLogonDoesNotMoveRefutedClock() {
    SimulatedGateway gateway = createGateway(1);
    int[] knotsNs = gateway.estimator.createSummary().jitterKnotsNs();
    gateway.estimator.restoreState(
        new ClockSummary(1, ClockStatus.BOUND_REFUTED, knotsNs, 0, 0, 0, PathEvidence.NONE));
    gateway.uplinkUs = CongestionTest::computeDrainingDelayUs;
    gateway.runUntil(0.5);

    assertTrue(gateway.maxResidualUs < 100, "residual " + gateway.maxResidualUs);
  }

  /** The gateways' common offset is not known yet, and the first probes do not show it. */
  @Test
  void stallAtLogonDoesNotPutOrdersAfterTheirArrival() {
    SimulatedGateway gateway = new SimulatedGateway(1);
    gateway.offsetUs = timeS -> 29_000;
    gateway.uplinkUs = CongestionTest::computeDrainingDelayUs;
    gateway.runUntil(0.046);

    assertEquals(29_000_000, (double) gateway.estimator.getCorrectionNs(), 2_000_000);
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
      assertEquals(0, gateway.violationCount);
      gateway.assertBoundIsNarrow();
    }
  }

  /** The frames of the first 46 ms arrive together. */
  private static double computeDrainingDelayUs(double timeS) {
    return Math.max(60, 1e6 * (0.046 - timeS));
  }

  /** As on a saturated host: the first block is short, and later ones rarely reach the floor. */
  @Test
  void goodClockWithRawTimeStaysWithinReportBehindLastingQueues() {
    for (long seed = 0; seed < 100; seed++) {
      SimulatedGateway gateway = createGateway(seed);
      gateway.hasRawTime = true;
      gateway.jitterUs = timeS -> 6;
      gateway.reportedBoundUs = timeS -> 60;
      gateway.frameIntervalUs = 500;
      gateway.runUntil(0.002);
      gateway.worker.startBlock(SimulatedGateway.toNs(0.002), 0);
      gateway.frameIntervalUs = 15_000;
      gateway.uplinkQueueingUs = timeS -> timeS < 1 ? 40 : 6_000;
      gateway.downlinkQueueingUs = gateway.uplinkQueueingUs;
      gateway.runUntil(30);

      assertTrue(Double.isNaN(gateway.firstFlagTimeS), "seed " + seed);
      assertTrue(gateway.maxResidualUs < 60, "seed " + seed + ": " + gateway.maxResidualUs);
    }
  }
}
