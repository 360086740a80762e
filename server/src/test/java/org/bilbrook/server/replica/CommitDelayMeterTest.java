package org.bilbrook.server.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class CommitDelayMeterTest {
  private final CommitDelayMeter meter = new CommitDelayMeter(0);
  private long nowNs;

  @Test
  void slowDiskRaisesDelayAheadOfMedian() {
    recordCommits(30, 150, 150, 1);

    assertEquals(600.0, (double) computeDelayMs(40), 5.0);
  }

  @Test
  void longDutyCyclesAreNoDelayOfLog() {
    recordCommits(30, 250, 250, 250);

    assertEquals(150, computeDelayMs(250));
  }

  @Test
  void queueOfSaturatedLinkIsNoDelay() {
    recordCommits(300, 800, 10, 1);

    assertEquals(150, computeDelayMs(800));
  }

  @Test
  void medianLimitsDelayAfterSingleStall() {
    recordCommits(1, 5000, 5000, 1);

    assertEquals(16, computeDelayMs(1));
  }

  /** Records commits {@code gapMs} apart, each {@code cycleMs} after the previous poll. */
  private void recordCommits(int commitCount, long durationMs, long gapMs, long cycleMs) {
    for (int index = 0; index < commitCount; index++) {
      nowNs += MILLISECONDS.toNanos(gapMs);
      meter.recordPoll(nowNs - MILLISECONDS.toNanos(cycleMs));
      meter.recordCommit(MILLISECONDS.toNanos(durationMs), nowNs);
    }
  }

  private long computeDelayMs(long medianCommitMs) {
    return NANOSECONDS.toMillis(meter.computeDelayNs(MILLISECONDS.toNanos(medianCommitMs)));
  }
}
