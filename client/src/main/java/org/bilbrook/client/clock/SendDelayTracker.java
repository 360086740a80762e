package org.bilbrook.client.clock;

import java.util.concurrent.TimeUnit;

/** The shortest recent time from a probe's clock reading to its departure from this host. */
final class SendDelayTracker {
  /** Two of these approximate the 50 ms of which the service keeps the fastest probe. */
  private static final long PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private long periodStartNs;
  private long currentMinimumNs;
  private long previousMinimumNs;

  void recordDelay(long delayNs, long nowNs) {
    if (Math.abs(nowNs - periodStartNs) >= PERIOD_NS) {
      periodStartNs = nowNs;
      previousMinimumNs = currentMinimumNs;
      currentMinimumNs = delayNs;
    }
    currentMinimumNs = Math.min(currentMinimumNs, delayNs);
  }

  /** Returns 0 until the second period, because the first frames run interpreted code. */
  long getMinDelayNs() {
    return Math.min(currentMinimumNs, previousMinimumNs);
  }
}
