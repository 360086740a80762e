package org.bilbrook.server.node.affinity;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.bilbrook.server.node.affinity.LinuxThreads.SchedulerTimes;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PinningPolicyTest {
  private static final long PERIOD_NS = 250_000_000;

  private final PinningPolicy policy = new PinningPolicy();
  private SchedulerTimes times = new SchedulerTimes(40 * PERIOD_NS, 0);
  private long nowNs = -5 * PERIOD_NS;
  private boolean isPinned;

  @BeforeEach
  void startFirstPeriod() {
    assertFalse(runPeriod(1, 0));
  }

  @Test
  void pinsBusyThreadUntilItIsIdle() {
    assertFalse(runPeriod(0.2, 0));
    assertTrue(runPeriod(0.2, 0.2));
    assertTrue(runPeriod(0.2, 0));
    assertTrue(runPeriod(0.1, 0));
    assertTrue(runPeriod(0.1, 0));
    assertFalse(runPeriod(0.1, 0));
  }

  @Test
  void keepsCpuThroughAFailover() {
    assertTrue(runPeriod(1, 0));
    for (int failover = 0; failover < 3; failover++) {
      assertTrue(runPeriod(0, 0));
      assertTrue(runPeriod(1, 0));
    }
  }

  @Test
  void leavesContendedCpuAndRetriesLater() {
    assertTrue(runPeriod(1, 0));
    assertTrue(runPeriod(0.5, 0.5));
    assertTrue(runPeriod(0.5, 0.5));
    for (long period = 0; period < PinningPolicy.RETRY_DELAY_NS / PERIOD_NS; period++) {
      assertFalse(runPeriod(0.5, 0.5));
    }
    assertTrue(runPeriod(1, 0));
  }

  private boolean runPeriod(double runShare, double waitShare) {
    nowNs += PERIOD_NS;
    times =
        new SchedulerTimes(
            times.runNs() + (long) (runShare * PERIOD_NS),
            times.waitNs() + (long) (waitShare * PERIOD_NS));
    isPinned = policy.shouldPin(isPinned, times, nowNs);
    return isPinned;
  }
}
