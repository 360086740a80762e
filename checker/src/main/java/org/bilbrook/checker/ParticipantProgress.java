package org.bilbrook.checker;

import java.util.Arrays;

/** One participant's position in the feed, and its catch-up times. */
final class ParticipantProgress {
  /**
   * A fault takes effect slightly after its scheduled time, so on-time deliveries can follow the
   * death of a relay. Late batches that were released within this time are still charged to it.
   */
  private static final long FAULT_ONSET_NS = RunPeriods.NANOS_PER_SECOND;

  private final int index;
  private final boolean isHealthy;
  private final ViolationLog violations;
  private final long[] returnTimesNs;
  private final long[] liveTimesNs;
  private long firstSequence = Long.MAX_VALUE;
  private long nextSequence;
  private long nextBatchNumber;
  private long firstLateBatchTimeNs = RunDescription.NEVER;

  ParticipantProgress(int index, RunDescription.Participant participant, ViolationLog violations) {
    this.index = index;
    this.isHealthy = participant.healthy();
    this.violations = violations;
    returnTimesNs = participant.returnTimesNs().stream().mapToLong(Long::longValue).toArray();
    liveTimesNs = new long[returnTimesNs.length];
    Arrays.fill(liveTimesNs, RunDescription.NEVER);
  }

  boolean isHealthy() {
    return isHealthy;
  }

  long getFirstSequence() {
    return firstSequence;
  }

  long getNextSequence() {
    return nextSequence;
  }

  /** A restarted client resumes at a sequence number, so it can skip a batch without records. */
  void advancePosition(long batchNumber, long batchFirstSequence, int recordCount) {
    if (firstSequence == Long.MAX_VALUE) {
      firstSequence = batchFirstSequence;
    } else if (batchNumber < nextBatchNumber && recordCount > 0) {
      violations.addViolation(
          Violation.DUPLICATED, "participant %d got batch %d again", index, batchNumber);
    } else if ((isHealthy && batchNumber > nextBatchNumber) || batchFirstSequence != nextSequence) {
      violations.addViolation(
          Violation.GAP,
          "participant %d got batch %d at sequence %d, expected batch %d at sequence %d",
          index,
          batchNumber,
          batchFirstSequence,
          nextBatchNumber,
          nextSequence);
    }
    nextBatchNumber = batchNumber + 1;
    nextSequence = batchFirstSequence + recordCount;
  }

  /** {@code firstDeliveryNs} is the batch's first delivery to any participant. */
  void recordLiveness(boolean isLate, long firstDeliveryNs, long nowNs) {
    firstLateBatchTimeNs =
        isLate ? Math.min(firstLateBatchTimeNs, firstDeliveryNs) : RunDescription.NEVER;
    for (int i = 0; i < returnTimesNs.length; i++) {
      if (nowNs < returnTimesNs[i]) {
        continue;
      }
      if (firstLateBatchTimeNs < returnTimesNs[i] + FAULT_ONSET_NS) {
        liveTimesNs[i] = RunDescription.NEVER;
      } else if (!isLate) {
        liveTimesNs[i] = Math.min(liveTimesNs[i], nowNs);
      }
    }
  }

  /** Returns -1 without a return; a catch-up that never ends lasts until {@code endNs}. */
  long getMaxCatchUpNs(long endNs) {
    long maxNs = -1;
    for (int i = 0; i < returnTimesNs.length; i++) {
      maxNs = Math.max(maxNs, Math.min(liveTimesNs[i], endNs) - returnTimesNs[i]);
    }
    return maxNs;
  }
}
