package org.bilbrook.server.replica;

import java.util.concurrent.TimeUnit;
import org.bilbrook.server.node.time.MarketClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The UTC offset that a replica publishes while it leads. A published time cannot be taken back, so
 * a forward step of the hosts' clocks counts only once it has lasted. A follower also polls the
 * offset, so that it recognizes a step that precedes its election.
 */
final class UtcOffsetFilter {
  private static final Logger LOG = LoggerFactory.getLogger(UtcOffsetFilter.class);
  private static final long MAX_IMMEDIATE_STEP_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_STEP_DURATION_NS = TimeUnit.SECONDS.toNanos(30);

  private final MarketClock clock;
  private boolean hasOffset;
  private long offsetNs;

  // The repair of a backward step returns to this offset without a delay.
  private long maxOffsetNs;
  private long maxOffsetTimeNs;

  private boolean isStepPending;
  private long stepTimeNs;

  UtcOffsetFilter(MarketClock clock) {
    this.clock = clock;
  }

  /** Polls the offset unless this node's market time may be wrong. */
  void trackOffset() {
    if (!clock.isDoubtful()) {
      pollOffsetNs();
    }
  }

  /** Returns UTC minus market time. Call it only while the clock is synchronized. */
  long pollOffsetNs() {
    long measuredNs = clock.getUtcOffsetNs();
    long nowNs = clock.getTimeNs();
    if (hasOffset && measuredNs - maxOffsetNs > MAX_IMMEDIATE_STEP_NS) {
      if (!isStepPending) {
        isStepPending = true;
        stepTimeNs = nowNs;
        LOG.warn(
            "The replica hosts' clocks have stepped forward by {} ms. Time events follow in {} s,"
                + " and cannot be taken back; repair the clocks if they are wrong",
            TimeUnit.NANOSECONDS.toMillis(measuredNs - offsetNs),
            TimeUnit.NANOSECONDS.toSeconds(MIN_STEP_DURATION_NS));
      }
      if (nowNs - stepTimeNs < MIN_STEP_DURATION_NS) {
        return offsetNs;
      }
    }
    // Once UTC has passed the times from before a backward step, a return is a new forward step.
    boolean isMaxExpired =
        nowNs - maxOffsetTimeNs > maxOffsetNs - measuredNs + MIN_STEP_DURATION_NS;
    if (!hasOffset || measuredNs >= maxOffsetNs || isMaxExpired) {
      maxOffsetNs = measuredNs;
    }
    if (maxOffsetNs - measuredNs <= MAX_IMMEDIATE_STEP_NS) {
      maxOffsetTimeNs = nowNs;
    }
    offsetNs = measuredNs;
    hasOffset = true;
    isStepPending = false;
    return offsetNs;
  }
}
