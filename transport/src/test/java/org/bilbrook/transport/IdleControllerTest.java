package org.bilbrook.transport;

import static org.bilbrook.transport.IdleController.LONG_TIMEOUT_NS;
import static org.bilbrook.transport.IdleController.MAX_PREEMPTION_COUNT;
import static org.bilbrook.transport.IdleController.MIN_BACKOFF_NS;
import static org.bilbrook.transport.IdleController.POLLING_PERIOD_NS;
import static org.bilbrook.transport.IdleController.SHORT_TIMEOUT_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class IdleControllerTest {
  private static final long TIME_SLICE_NS = 3_000_000;

  private final IdleController controller = new IdleController(32, false, 0);
  private long nowNs;

  @Test
  void pollsAfterWorkAndBlocksOnceIdle() {
    assertEquals(0, runEmptyCycleAfterWork(0, 1));

    assertEquals(LONG_TIMEOUT_NS, controller.selectTimeoutNs(0, nowNs + POLLING_PERIOD_NS));
  }

  @Test
  void lengthensBlockingTimeoutWhileIdle() {
    assertEquals(0, controller.selectBlockingTimeoutNs(1, 0));
    assertEquals(LONG_TIMEOUT_NS, controller.selectBlockingTimeoutNs(0, 1));
    assertEquals(3_000_000, controller.selectBlockingTimeoutNs(0, 24_000_000));
    assertEquals(10_000_000, controller.selectBlockingTimeoutNs(0, 1_000_000_000));
  }

  @Test
  void neverPollsEmptyOnTwoCores() {
    var twoCores = new IdleController(2, false, 0);

    assertEquals(0, twoCores.selectTimeoutNs(1, 1));
    assertEquals(LONG_TIMEOUT_NS, twoCores.selectTimeoutNs(0, 2));
  }

  @Test
  void wakesLessOftenOnSharedHost() {
    var sharedHost = new IdleController(2, true, 0);

    assertEquals(0, sharedHost.selectTimeoutNs(1, 0));
    assertEquals(5_000_000, sharedHost.selectTimeoutNs(0, 1));
    assertEquals(0, sharedHost.selectBlockingTimeoutNs(1, 2));
    assertEquals(25_000_000, sharedHost.selectBlockingTimeoutNs(0, 3));
  }

  @Test
  void keepsPollingThroughRarePreemptionsAndLongWork() {
    for (int i = 0; i < 20; i++) {
      assertEquals(0, runEmptyCycleAfterWork(MIN_BACKOFF_NS, TIME_SLICE_NS));
    }
  }

  @Test
  void sleepsBetweenPollsForDoublingPeriodsWhileCoreIsShared() {
    for (long backoffNs = MIN_BACKOFF_NS; backoffNs <= 4 * MIN_BACKOFF_NS; backoffNs *= 2) {
      nowNs += 10 * MIN_BACKOFF_NS;
      for (int i = 1; i < MAX_PREEMPTION_COUNT; i++) {
        assertEquals(0, runEmptyCycleAfterWork(0, TIME_SLICE_NS));
      }
      assertEquals(SHORT_TIMEOUT_NS, runEmptyCycleAfterWork(0, TIME_SLICE_NS));
      assertEquals(SHORT_TIMEOUT_NS, runEmptyCycleAfterWork(backoffNs - 1, 0));
      assertEquals(0, runEmptyCycleAfterWork(1, 0));
    }
  }

  private long runEmptyCycleAfterWork(long workDurationNs, long cycleDurationNs) {
    nowNs += workDurationNs;
    controller.selectTimeoutNs(1, nowNs);
    nowNs += cycleDurationNs;
    return controller.selectTimeoutNs(0, nowNs);
  }
}
