package org.bilbrook.log.consensus;

import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.NanoClock;

/**
 * The time and the timeouts by which a replica suspects others.
 *
 * <p>The time advances by at most one heartbeat interval per duty cycle, so a replica that was
 * itself paused or descheduled does not count that as its peers' silence. The election timeout
 * grows after the leader's messages or its own duty cycles have been late, so an overloaded host
 * causes no series of elections.
 */
final class ConsensusClock {
  private static final int HEARTBEATS_PER_TIMEOUT = 10;
  private static final int TIMEOUT_PER_GAP = 4;
  private static final int MAX_TIMEOUT_FACTOR = 5;
  private static final long GAP_HALF_LIFE_NS = TimeUnit.SECONDS.toNanos(2);

  private final NanoClock clock;
  private final long baseTimeoutNs;
  private long lastReadingNs;
  private long nowNs;
  private long recentGapNs;
  private long lastDecayNs;
  private long backlogDeadlineNs;

  /** A new cluster starts with the longest timeout, because all of its processes are still cold. */
  ConsensusClock(NanoClock clock, long baseTimeoutNs, boolean isNewCluster) {
    recentGapNs = isNewCluster ? MAX_TIMEOUT_FACTOR * baseTimeoutNs / TIMEOUT_PER_GAP : 0;
    this.clock = clock;
    this.baseTimeoutNs = baseTimeoutNs;
    lastReadingNs = clock.nanoTime();
  }

  void advanceTime() {
    long readingNs = clock.nanoTime();
    nowNs += Math.min(readingNs - lastReadingNs, getHeartbeatIntervalNs());
    recordGap(readingNs - lastReadingNs);
    lastReadingNs = readingNs;
    if (nowNs - lastDecayNs >= GAP_HALF_LIFE_NS) {
      lastDecayNs = nowNs;
      recentGapNs /= 2;
    }
  }

  /** Returns the time since this replica started, without its own stalls. */
  long getNowNs() {
    return nowNs;
  }

  long getHeartbeatIntervalNs() {
    return baseTimeoutNs / HEARTBEATS_PER_TIMEOUT;
  }

  long getBaseTimeoutNs() {
    return baseTimeoutNs;
  }

  long getElectionTimeoutNs() {
    return Math.clamp(
        TIMEOUT_PER_GAP * recentGapNs, baseTimeoutNs, MAX_TIMEOUT_FACTOR * baseTimeoutNs);
  }

  /**
   * Returns the time until which arriving messages may be a backlog from a pause or partition. That
   * is half the base timeout after a gap of at least that length.
   */
  long getBacklogDeadlineNs() {
    return backlogDeadlineNs;
  }

  /** Records the interval between two messages of one leader, or two duty cycles. */
  void recordGap(long gapNs) {
    if (gapNs >= baseTimeoutNs / 2) {
      backlogDeadlineNs = nowNs + baseTimeoutNs / 2;
    }
    // A gap that reached the timeout was a failure, not a slow leader.
    if (gapNs > recentGapNs && gapNs < getElectionTimeoutNs()) {
      recentGapNs = gapNs;
      lastDecayNs = nowNs;
    }
  }
}
