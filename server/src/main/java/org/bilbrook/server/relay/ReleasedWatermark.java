package org.bilbrook.server.relay;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.bilbrook.transport.feed.FeedCodec;

/** The last batch that a relay knows to be released. Its workers write it; replay reads it. */
public final class ReleasedWatermark {
  /** Without word from a leader for this long, the watermark may be behind the market's. */
  static final long LEADER_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(200);

  private final AtomicLong batchNumber = new AtomicLong(FeedCodec.UNKNOWN_BATCH_NUMBER);
  private volatile long leaderContactTimeNs;

  void advanceTo(long releasedBatchNumber) {
    batchNumber.accumulateAndGet(releasedBatchNumber, Math::max);
  }

  void recordLeaderContact(long nowNs) {
    leaderContactTimeNs = nowNs;
  }

  /** Returns the watermark, or {@link FeedCodec#UNKNOWN_BATCH_NUMBER}. */
  long getBatchNumber() {
    return batchNumber.get();
  }

  boolean isCurrent(long nowNs) {
    return batchNumber.get() != FeedCodec.UNKNOWN_BATCH_NUMBER
        && nowNs - leaderContactTimeNs < LEADER_TIMEOUT_NS;
  }
}
