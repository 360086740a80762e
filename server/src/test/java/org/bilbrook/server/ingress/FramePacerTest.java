package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class FramePacerTest {
  private static final long PERIOD_NS = 100 * MILLISECOND_NS;

  private static final IngressSettings SETTINGS =
      new IngressSettings(
          MILLISECOND_NS / 2, MILLISECOND_NS, 100_000, MILLISECOND_NS, 0, PERIOD_NS, 1 << 20);

  private final FramePacer pacer = new FramePacer(SETTINGS, 0);
  private long nowNs;

  @Test
  void keepsConfiguredIntervalForFewGateways() {
    assertEquals(1e6, settleInterval(10, 9000), 0);
  }

  @Test
  void limitsFrameRate() {
    assertEquals(3e6, settleInterval(300, 1000), 0);
  }

  @Test
  void stretchesIntervalToTargetUtilizationAndBack() {
    assertEquals(140 * 10_000 / 0.7, settleInterval(140, 10_000), 1e4);
    assertEquals(1.4e6, settleInterval(140, 1000), 0);
  }

  @Test
  void lengthensIntervalOnlyDuringBacklog() {
    pacer.updateIntervals(100, 100, PERIOD_NS, PERIOD_NS);
    assertEquals(5 * MILLISECOND_NS, pacer.getFrameIntervalNs());
    pacer.updateIntervals(100, 100, 0, 2 * PERIOD_NS);
    assertEquals(MILLISECOND_NS, pacer.getFrameIntervalNs());
  }

  /** Returns the interval after 5 s in which each frame takes {@code frameCostNs}. */
  private double settleInterval(int gatewayCount, long frameCostNs) {
    for (int period = 0; period < 50; period++) {
      long frameCount = gatewayCount * PERIOD_NS / pacer.getFrameIntervalNs();
      pacer.recordFrame(nowNs);
      pacer.recordCycleEnd(nowNs + Math.min(PERIOD_NS, frameCount * frameCostNs));
      nowNs += PERIOD_NS;
      pacer.updateIntervals(gatewayCount, gatewayCount, 0, nowNs);
    }
    return (double) pacer.getFrameIntervalNs();
  }
}
