package org.bilbrook.server.replica.release;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.server.node.release.TreeTiming;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReleaseScheduleTest {
  private static final long START_NS = 1_000_000_000;
  private static final long KEY_DELAY_NS = 100_000;
  private static final long DATA_DELAY_NS = 200_000;
  private static final long WINDOW_NS = 1_200_000;
  private static final long ROUND_NS = 1_000_000;

  private final ReleaseSchedule schedule = new ReleaseSchedule(ReleaseSettings.DEFAULTS);

  @BeforeEach
  void setTiming() {
    schedule.setTiming(
        new TreeTiming(KEY_DELAY_NS, DATA_DELAY_NS, 0, WINDOW_NS, WINDOW_NS, ROUND_NS, 0));
  }

  @Test
  void waitsForKeyAfterSlowCommit() {
    long commitTimeNs = START_NS + 5_000_000;

    assertEquals(
        commitTimeNs + KEY_DELAY_NS,
        schedule.selectReleaseTimeNs(START_NS, commitTimeNs, commitTimeNs, 0));
  }

  @Test
  void allowsLongerRoundForLongerBatch() {
    long shortDelayNs =
        schedule.selectReleaseTimeNs(START_NS, START_NS, START_NS, 64 << 10) - START_NS;
    long laterNs = 2 * START_NS;
    long longDelayNs = schedule.selectReleaseTimeNs(laterNs, laterNs, laterNs, 192 << 10) - laterNs;

    assertEquals(2 * (shortDelayNs - DATA_DELAY_NS), longDelayNs - DATA_DELAY_NS);
  }

  @Test
  void addsCostPerByteToIntervalOnlyOnce() {
    assertEquals(
        ROUND_NS, (double) (measureIntervalNs(128 << 10) - measureIntervalNs(64 << 10)), 10);
  }

  @Test
  void needsNoRoundForBatchThatGoesWithItsKey() {
    assertEquals(
        START_NS + DATA_DELAY_NS,
        schedule.selectReleaseTimeNs(START_NS, START_NS, START_NS, FeedCodec.MAX_INLINE_LENGTH));
  }

  private long measureIntervalNs(int batchLength) {
    for (int i = 0; i < 2000; i++) {
      schedule.selectReleaseTimeNs(START_NS, START_NS, START_NS, batchLength);
    }
    return schedule.getMinBatchIntervalNs();
  }

  @Test
  void leavesRoomForRoundBetweenWindows() {
    long firstNs = schedule.selectReleaseTimeNs(START_NS, START_NS, START_NS, 64 << 10);

    assertEquals(
        firstNs + WINDOW_NS + 2 * ROUND_NS,
        schedule.selectReleaseTimeNs(firstNs, firstNs, firstNs, 64 << 10));
  }
}
