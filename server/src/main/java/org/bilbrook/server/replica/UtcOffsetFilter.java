package org.bilbrook.server.replica;

import java.util.concurrent.TimeUnit;
import org.bilbrook.server.node.time.MarketClock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The UTC offset that a leadership publishes. A published time cannot be taken back, so a forward
 * step of the hosts' clocks counts only once it has lasted.
 */
final class UtcOffsetFilter {
  private static final Logger LOG = LoggerFactory.getLogger(UtcOffsetFilter.class);
  private static final long MAX_IMMEDIATE_STEP_NS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_STEP_DURATION_NS = TimeUnit.SECONDS.toNanos(30);

  private final MarketClock clock;
  private boolean hasOffset;
  private long offsetNs;
  private long maxOffsetNs;
  private boolean isStepPending;
  private long stepTimeNs;

  UtcOffsetFilter(MarketClock clock) {
    this.clock = clock;
  }

  /** Returns UTC minus market time. Call it only while the clock is synchronized. */
  long pollOffsetNs() {
    long measuredNs = clock.getUtcOffsetNs();
    if (hasOffset && measuredNs - maxOffsetNs > MAX_IMMEDIATE_STEP_NS) {
      if (!isStepPending) {
        isStepPending = true;
        stepTimeNs = clock.getTimeNs();
        LOG.warn(
            "The replica hosts' clocks have stepped forward by {} ms. Time events follow in {} s,"
                + " and cannot be taken back; repair the clocks if they are wrong",
            TimeUnit.NANOSECONDS.toMillis(measuredNs - offsetNs),
            TimeUnit.NANOSECONDS.toSeconds(MIN_STEP_DURATION_NS));
      }
      if (clock.getTimeNs() - stepTimeNs < MIN_STEP_DURATION_NS) {
        return offsetNs;
      }
    }
    maxOffsetNs = hasOffset ? Math.max(maxOffsetNs, measuredNs) : measuredNs;
    offsetNs = measuredNs;
    hasOffset = true;
    isStepPending = false;
    return offsetNs;
  }
}
