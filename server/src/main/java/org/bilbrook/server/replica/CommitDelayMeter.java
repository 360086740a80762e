package org.bilbrook.server.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Estimates the longest time from a slot's closure to its commit without a queue. The commit time
 * alone does not give it, because it contains the queue of a saturated link. That link still
 * commits entry after entry, whereas a slow disk commits in bursts. See
 * journal/overload-capacity.md.
 */
final class CommitDelayMeter {
  /**
   * Under group commit an entry takes up to two writes, and a slot can wait as long for an entry.
   */
  private static final int MAX_DELAY_RATIO = 4;

  /** Without gaps between commits, this much of the delay can be the distance to the followers. */
  private static final long MAX_STEADY_DELAY_NS = MILLISECONDS.toNanos(150);

  /**
   * The median moves once for each entry, so many fast commits lower it quickly, and a few slow
   * ones raise it slowly. It limits the gaps only by this ratio, which discounts a single stall.
   */
  private static final int MAX_GAP_TO_MEDIAN_RATIO = 4;

  private static final long GAP_TIME_CONSTANT_NS = MILLISECONDS.toNanos(500);

  private long lastCommitTimeNs;
  private long lastPollTimeNs;

  /** The mean time for which an entry waited without any commit, weighted by that time. */
  private double meanGapNs;

  CommitDelayMeter(long nowNs) {
    lastCommitTimeNs = nowNs;
    lastPollTimeNs = nowNs;
  }

  /** Records that the leader has polled the log for commits. */
  void recordPoll(long nowNs) {
    lastPollTimeNs = nowNs;
  }

  /** Records the commit of an entry that was proposed {@code durationNs} ago. */
  void recordCommit(long durationNs, long nowNs) {
    long gapNs = Math.min(durationNs, nowNs - lastCommitTimeNs);
    // A gap that is mostly one duty cycle is the leader's queue, and no delay of the log.
    long logGapNs = nowNs - lastPollTimeNs > gapNs / 2 ? 0 : gapNs;
    meanGapNs += (logGapNs - meanGapNs) * gapNs / (GAP_TIME_CONSTANT_NS + gapNs);
    lastCommitTimeNs = nowNs;
  }

  long computeDelayNs(long medianCommitNs) {
    long gapNs = Math.min((long) meanGapNs, MAX_GAP_TO_MEDIAN_RATIO * medianCommitNs);
    return Math.max(
        Math.min(MAX_DELAY_RATIO * medianCommitNs, MAX_STEADY_DELAY_NS), MAX_DELAY_RATIO * gapNs);
  }
}
