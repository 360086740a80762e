package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Detects the outages of the service as a worker sees them, and times the catch-up after each. In
 * the catch-up the backlog and the bursts of outcomes are the service's doing, so the worker
 * refuses less readily. A firm cannot start one. See journal/failover-refusals.md.
 */
final class CatchUpTracker {

  private static final long PROGRESS_TIMEOUT_NS = MILLISECONDS.toNanos(200);

  private static final long CATCH_UP_NS = MILLISECONDS.toNanos(3000);
  private static final long MAX_EXTRA_SLACK_NS = MILLISECONDS.toNanos(50);

  private final OverloadDetector detector;
  private long lastProgressTimeNs;
  private long lastOutageTimeNs;
  private long lastDisplacementTimeNs;

  CatchUpTracker(OverloadDetector detector, long nowNs) {
    this.detector = detector;
    lastDisplacementTimeNs = nowNs - PROGRESS_TIMEOUT_NS;
    lastProgressTimeNs = nowNs;
    lastOutageTimeNs = nowNs - CATCH_UP_NS;
  }

  /** Records that the leader resolved a fragment. */
  void recordProgress(long nowNs) {
    lastProgressTimeNs = nowNs;
  }

  /** Starts a catch-up, for a failover that may have been too short to be detected otherwise. */
  void recordOutage(long nowNs) {
    lastOutageTimeNs = nowNs;
    detector.recordFailover(nowNs);
  }

  /**
   * Records that another worker's gateway must move. The leader repeats that until it has, so only
   * the first of a series counts.
   */
  void recordDisplacement(long nowNs) {
    if (nowNs - lastDisplacementTimeNs >= PROGRESS_TIMEOUT_NS) {
      detector.recordFailover(nowNs);
    }
    lastDisplacementTimeNs = nowNs;
  }

  /** Starts a catch-up if fragments are waiting and the leader has resolved none for too long. */
  void checkProgress(long backlogAgeNs, long nowNs) {
    if (Math.min(backlogAgeNs, nowNs - lastProgressTimeNs) >= PROGRESS_TIMEOUT_NS) {
      lastOutageTimeNs = nowNs;
    }
  }

  /** Returns how much later than usual a frame may arrive. It falls to 0 during the catch-up. */
  long getExtraSlackNs(long nowNs) {
    long remainingNs = Math.clamp(CATCH_UP_NS - (nowNs - lastOutageTimeNs), 0, CATCH_UP_NS);
    return MAX_EXTRA_SLACK_NS * remainingNs / CATCH_UP_NS;
  }
}
