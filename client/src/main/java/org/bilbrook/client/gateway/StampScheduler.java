package org.bilbrook.client.gateway;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides when a client's thread stamps the orders that were submitted without a stamp. It waits
 * for a punctual frame, because the slots may have closed without the gateway before a late one.
 * See journal/bugs/punctual-orders-refused-without-fault.md.
 */
final class StampScheduler {
  private static final long MAX_FRAME_DELAY_NS = MICROSECONDS.toNanos(500);
  static final long MAX_WAIT_NS = MILLISECONDS.toNanos(100);

  private boolean isWaiting;
  private long waitStartNs;

  /**
   * Returns whether the waiting orders must be stamped at {@code nowNs}.
   *
   * @param frameDueNs when the next frame is due, if {@code isLoggedOn}
   */
  boolean checkStampDue(boolean isLoggedOn, long frameDueNs, long nowNs) {
    if (!isWaiting) {
      waitStartNs = nowNs;
    }
    long delayNs = nowNs - frameDueNs;
    boolean isPunctual = isLoggedOn && delayNs >= 0 && delayNs <= MAX_FRAME_DELAY_NS;
    isWaiting = !isPunctual && nowNs - waitStartNs < MAX_WAIT_NS;
    return !isWaiting;
  }
}
