package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class ReplicaSilenceTimeoutTest {
  private static final long MIN_TIMEOUT_MS = 300;
  private static final long HEARTBEAT_INTERVAL_MS = 50;

  private final ReplicaSilenceTimeout timeout =
      new ReplicaSilenceTimeout(MILLISECONDS.toNanos(MIN_TIMEOUT_MS));

  @Test
  void punctualHeartbeatsKeepMinimum() {
    recordGaps(100, HEARTBEAT_INTERVAL_MS);

    assertEquals(MIN_TIMEOUT_MS, getTimeoutMs());
  }

  @Test
  void growingDutyCyclesStayWithinTimeout() {
    for (long cycleMs : new long[] {30, 100, 350, 900, 900}) {
      assertTrue(cycleMs < getTimeoutMs(), "a cycle of " + cycleMs + " ms exceeds the timeout");
      recordGaps(1, cycleMs);
      // The further messages of one cycle arrive together.
      recordGaps(20, 0);
    }
  }

  @Test
  void longGapRaisesTimeoutToLimitForUnderOneSecond() {
    recordGaps(1, 60_000);
    assertEquals(4 * MIN_TIMEOUT_MS, getTimeoutMs());

    recordGaps(18, HEARTBEAT_INTERVAL_MS);
    assertEquals(MIN_TIMEOUT_MS, getTimeoutMs());
  }

  private void recordGaps(int gapCount, long gapMs) {
    for (int index = 0; index < gapCount; index++) {
      timeout.recordGap(MILLISECONDS.toNanos(gapMs));
    }
  }

  private long getTimeoutMs() {
    return NANOSECONDS.toMillis(timeout.getTimeoutNs());
  }
}
