package org.bilbrook.tools.acceptance;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks that no participant is reliably ahead of another. It compares only participants of one
 * thread, since the scheduling of two threads would decide otherwise, and only batches that both
 * received on time over fully compensated paths.
 */
final class FirstDeliveryCheck {
  static final int MIN_BATCH_COUNT = 1000;
  static final int MAX_FIRST_PERCENT = 90;

  private final long maxCompensationNs;
  private final Findings findings;

  /** Element [a][b] counts the batches that participant a received before participant b. */
  private final long[][] firstCounts;

  FirstDeliveryCheck(int participantCount, long spreadTargetNs, Findings findings) {
    this.findings = findings;
    maxCompensationNs = spreadTargetNs / 2;
    firstCounts = new long[participantCount][participantCount];
  }

  /** Takes one batch's deliveries by participant index, with null for a missing one. */
  void addBatch(List<@Nullable DeliveryRow> rows) {
    for (int first = 0; first < rows.size(); first++) {
      for (int second = 0; second < rows.size(); second++) {
        DeliveryRow firstRow = rows.get(first);
        DeliveryRow secondRow = rows.get(second);
        if (ParticipantLoop.getThreadIndex(first) == ParticipantLoop.getThreadIndex(second)
            && firstRow != null
            && secondRow != null
            && isComparable(firstRow)
            && isComparable(secondRow)
            && firstRow.timeNs() < secondRow.timeNs()) {
          firstCounts[first][second]++;
        }
      }
    }
  }

  void finishCheck() {
    for (int first = 0; first < firstCounts.length; first++) {
      for (int second = 0; second < firstCounts.length; second++) {
        long firstCount = firstCounts[first][second];
        long batchCount = firstCount + firstCounts[second][first];
        if (batchCount < MIN_BATCH_COUNT) {
          continue;
        }
        findings.updateMaximum("max_first_of_pair_percent", 100 * firstCount / batchCount);
        if (100 * firstCount > MAX_FIRST_PERCENT * batchCount) {
          findings.reportViolation(
              Violation.FIRST_DELIVERY,
              "participant %d was ahead of participant %d in %d of %d batches"
                  .formatted(first, second, firstCount, batchCount));
        }
      }
    }
  }

  private boolean isComparable(DeliveryRow row) {
    return !row.isLate() && row.pathCompensationNs() < maxCompensationNs;
  }
}
