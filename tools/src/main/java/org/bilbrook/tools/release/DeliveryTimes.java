package org.bilbrook.tools.release;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntToLongFunction;
import org.HdrHistogram.Histogram;

/** The first and last delivery of each batch, recorded per receiving thread. */
final class DeliveryTimes {
  static final int MAX_BATCH_COUNT = 1 << 17;

  /** One thread's share. Read only after that thread has stopped. */
  static final class Recorder {
    private final long[] firstTimesNs = new long[MAX_BATCH_COUNT];
    private final long[] lastTimesNs = new long[MAX_BATCH_COUNT];
    private final int[] deliveryCounts = new int[MAX_BATCH_COUNT];
    private final int[] lateCounts = new int[MAX_BATCH_COUNT];

    void recordDelivery(long batchNumber, long timeNs, boolean isLate) {
      int index = (int) batchNumber;
      if (deliveryCounts[index]++ == 0) {
        firstTimesNs[index] = timeNs;
      }
      lastTimesNs[index] = timeNs;
      lateCounts[index] += isLate ? 1 : 0;
    }
  }

  private final List<Recorder> recorders = new ArrayList<>();

  Recorder addRecorder() {
    recorders.add(new Recorder());
    return recorders.getLast();
  }

  /**
   * Summarizes batches {@code [firstBatch, endBatch)}, and throws if one lacks a delivery.
   *
   * @param startTimeNs the time from which the latency of a batch counts
   */
  String summarizeBatches(
      int firstBatch, int endBatch, int receiverCount, IntToLongFunction startTimeNs) {
    var spread = new Histogram(3);
    var latency = new Histogram(3);
    long lateCount = 0;
    for (int batch = firstBatch; batch < endBatch; batch++) {
      long firstNs = Long.MAX_VALUE;
      long lastNs = Long.MIN_VALUE;
      int deliveryCount = 0;
      for (Recorder recorder : recorders) {
        firstNs = Math.min(firstNs, recorder.firstTimesNs[batch]);
        lastNs = Math.max(lastNs, recorder.lastTimesNs[batch]);
        deliveryCount += recorder.deliveryCounts[batch];
        lateCount += recorder.lateCounts[batch];
      }
      if (deliveryCount != receiverCount) {
        throw new IllegalStateException(
            "batch %d reached %d of %d receivers".formatted(batch, deliveryCount, receiverCount));
      }
      spread.recordValue((lastNs - firstNs) / 1000);
      latency.recordValue((lastNs - startTimeNs.applyAsLong(batch)) / 1000);
    }
    return String.format(
        Locale.ROOT,
        "%d batches; spread %s; last delivery %s; late %.3f%%",
        endBatch - firstBatch,
        formatPercentiles(spread),
        formatPercentiles(latency),
        100.0 * lateCount / receiverCount / (endBatch - firstBatch));
  }

  private static String formatPercentiles(Histogram histogram) {
    return "p50/p90/p99 %d/%d/%d us"
        .formatted(
            histogram.getValueAtPercentile(50),
            histogram.getValueAtPercentile(90),
            histogram.getValueAtPercentile(99));
  }
}
