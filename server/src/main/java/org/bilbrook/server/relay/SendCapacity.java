package org.bilbrook.server.relay;

import java.util.concurrent.TimeUnit;
import org.bilbrook.server.node.release.SendCost;

/** Measures what a worker's writes cost, and so how many participants it can keep live. */
final class SendCapacity {
  /** Bounds a worker's descriptors and session state at any rate. */
  private static final int MAX_PARTICIPANT_COUNT = 4096;

  /** The rest of the worker's time is left for catching up. */
  private static final double MAX_UTILIZATION = 0.9;

  private static final long RATE_PERIOD_NS = TimeUnit.SECONDS.toNanos(1);

  /** Batches follow commits, so they are rarely more frequent under a smaller maximum interval. */
  private static final long MIN_BATCH_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private final long batchIntervalNs;
  private final SendCost keyCost = new SendCost();
  private final SendCost writeCost = new SendCost();

  private long periodStartNs;
  private long periodBytes;
  private double feedBytesPerNs;

  SendCapacity(long maxBatchIntervalNs, long nowNs) {
    batchIntervalNs = Math.max(MIN_BATCH_INTERVAL_NS, maxBatchIntervalNs);
    periodStartNs = nowNs;
  }

  void recordKey(long durationNs) {
    keyCost.addSample(durationNs);
  }

  void recordWrite(int length, long durationNs) {
    writeCost.addSample((long) (durationNs / SendCost.getLengthFactor(length)));
  }

  void recordBatch(int length) {
    periodBytes += length;
  }

  double getFeedBytesPerSecond() {
    return feedBytesPerNs * 1e9;
  }

  long getKeyCostNs() {
    return keyCost.getMeanNs();
  }

  long getWriteCostNs(double length) {
    return (long) (writeCost.getMeanNs() * SendCost.getLengthFactor(length));
  }

  /**
   * Returns how many participants fit at the recent feed rate. Each also costs a key and a
   * ciphertext write in every longest batch interval. That counts on an idle market too, because
   * participants log on before it opens.
   */
  int computeParticipantCapacity(long nowNs) {
    if (nowNs - periodStartNs >= RATE_PERIOD_NS) {
      feedBytesPerNs = (double) periodBytes / (nowNs - periodStartNs);
      periodStartNs = nowNs;
      periodBytes = 0;
    }
    double costNsPerByte = writeCost.getMeanNs() * (SendCost.getLengthFactor(1) - 1);
    double batchUtilization = (double) (getKeyCostNs() + getWriteCostNs(0)) / batchIntervalNs;
    double participantUtilization = batchUtilization + feedBytesPerNs * costNsPerByte;
    return Math.clamp((long) (MAX_UTILIZATION / participantUtilization), 1, MAX_PARTICIPANT_COUNT);
  }
}
