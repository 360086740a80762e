package org.bilbrook.client.gateway;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class StampSchedulerTest {
  private static final long MILLISECOND_NS = 1_000_000;

  private final StampScheduler scheduler = new StampScheduler();

  @Test
  void waitsForPunctualFrame() {
    assertFalse(scheduler.checkStampDue(true, MILLISECOND_NS, 0));
    assertFalse(scheduler.checkStampDue(true, MILLISECOND_NS, 9 * MILLISECOND_NS));
    assertFalse(scheduler.checkStampDue(false, 10 * MILLISECOND_NS, 10 * MILLISECOND_NS));
    assertTrue(scheduler.checkStampDue(true, 11 * MILLISECOND_NS, 11 * MILLISECOND_NS));
  }

  @Test
  void limitsEachWait() {
    for (long startNs : new long[] {0, 1000 * MILLISECOND_NS}) {
      assertFalse(scheduler.checkStampDue(false, 0, startNs));
      assertFalse(scheduler.checkStampDue(false, 0, startNs + StampScheduler.MAX_WAIT_NS - 1));
      assertTrue(scheduler.checkStampDue(false, 0, startNs + StampScheduler.MAX_WAIT_NS));
    }
  }
}
