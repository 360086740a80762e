package org.bilbrook.server.node.release;

import java.util.concurrent.TimeUnit;

/** Measures how many readers a replay thread can serve so that each of them gains on the feed. */
final class ReplayCapacity {
  private static final long PERIOD_NS = TimeUnit.SECONDS.toNanos(1);

  /**
   * If every reader can have this multiple of the feed's rate, preferring some only costs fetches.
   */
  private static final double MIN_RATE_FACTOR_FOR_ALL = 1.2;

  /** With three quarters of the thread, each preferred reader has about twice the feed's rate. */
  private static final double RATE_FACTOR_PER_PREFERRED_READER = 2.5;

  private boolean isMeasuring;
  private long periodStartNs;
  private long periodStartWatermark;
  private long sentBatchCount;

  /** Batches sent for each batch released; infinite until a whole period has been measured. */
  private double rateFactor = Double.POSITIVE_INFINITY;

  void countSentBatch() {
    sentBatchCount++;
  }

  /** Records the end of the feed. Call it in each duty cycle in which a request is open. */
  void addSample(long watermark, long nowNs) {
    long elapsedNs = nowNs - periodStartNs;
    if (isMeasuring && elapsedNs < PERIOD_NS) {
      return;
    }
    long releasedCount = watermark - periodStartWatermark;
    boolean wasBusy = isMeasuring && elapsedNs < 2 * PERIOD_NS;
    rateFactor =
        wasBusy && releasedCount > 0
            ? (double) sentBatchCount / releasedCount
            : Double.POSITIVE_INFINITY;
    isMeasuring = true;
    periodStartNs = nowNs;
    periodStartWatermark = watermark;
    sentBatchCount = 0;
  }

  /** Returns how many of {@code readerCount} readers to prefer. */
  int selectPreferredCount(int readerCount) {
    return rateFactor >= MIN_RATE_FACTOR_FOR_ALL * readerCount
        ? readerCount
        : (int) Math.max(1, rateFactor / RATE_FACTOR_PER_PREFERRED_READER);
  }
}
