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

  private static final long GAP_TIME_CONSTANT_NS = MILLISECONDS.toNanos(500);

  private long lastCommitTimeNs;

  /** The mean time for which an entry waited without any commit, weighted by that time. */
  private double meanGapNs;

  CommitDelayMeter(long nowNs) {
    lastCommitTimeNs = nowNs;
  }

  /** Records the commit of an entry that was proposed {@code durationNs} ago. */
  void recordCommit(long durationNs, long nowNs) {
    long gapNs = Math.min(durationNs, nowNs - lastCommitTimeNs);
    meanGapNs += (gapNs - meanGapNs) * gapNs / (GAP_TIME_CONSTANT_NS + gapNs);
    lastCommitTimeNs = nowNs;
  }

  long computeDelayNs(long medianCommitNs) {
    long maxDelayNs = Math.max(MAX_STEADY_DELAY_NS, (long) (MAX_DELAY_RATIO * meanGapNs));
    return Math.min(MAX_DELAY_RATIO * medianCommitNs, maxDelayNs);
  }
}
