package org.bilbrook.tools.release;

import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.Limits;

/**
 * The audience and the traffic of a release benchmark.
 *
 * @param workerCount sending threads, and as many receiving threads
 * @param intervalNs shortest time between batches
 * @param warmupNs time before the measurement
 */
public record ReleaseLoad(
    int participantCount,
    int workerCount,
    int batchLength,
    long intervalNs,
    long warmupNs,
    long durationNs) {
  /** Validates the fields. */
  public ReleaseLoad {
    int minLength = BatchView.HEADER_LENGTH + BatchView.RECORD_LENGTH;
    if (workerCount < 1 || participantCount < workerCount) {
      throw new IllegalArgumentException("every worker needs a participant");
    }
    if (batchLength < minLength || batchLength > Limits.MAX_BATCH_LENGTH) {
      throw new IllegalArgumentException(
          "batchLength must be in [%d, %d]".formatted(minLength, Limits.MAX_BATCH_LENGTH));
    }
    if (intervalNs <= 0
        || (warmupNs + durationNs) / intervalNs > DeliveryTimes.MAX_BATCH_COUNT / 2) {
      throw new IllegalArgumentException(
          "a run has at most " + DeliveryTimes.MAX_BATCH_COUNT / 2 + " batches");
    }
  }
}
