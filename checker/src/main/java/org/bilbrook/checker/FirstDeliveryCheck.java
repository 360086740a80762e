package org.bilbrook.checker;

/**
 * Checks that no participant is reliably ahead of another. It compares only participants of one
 * thread, since the scheduling of two threads would decide otherwise, and only batches that both
 * received on time over fully compensated paths.
 */
final class FirstDeliveryCheck {
  static final int MIN_BATCH_COUNT = 1000;
  private static final int MAX_FIRST_PERCENT = 90;

  /** Element [a][b] counts the batches that slot a received before slot b. */
  private final long[][] firstCounts;

  private final int[] threadIndexes;
  private final int[] participantBySlot;

  FirstDeliveryCheck(int[] participantBySlot) {
    this.participantBySlot = participantBySlot;
    firstCounts = new long[participantBySlot.length][participantBySlot.length];
    threadIndexes = new int[participantBySlot.length];
  }

  void setThreadIndex(int slot, int threadIndex) {
    threadIndexes[slot] = threadIndex;
  }

  /** Takes one batch's deliveries by slot. */
  void addBatch(long[] timesNs, boolean[] isComparable) {
    for (int first = 0; first < timesNs.length; first++) {
      for (int second = 0; second < timesNs.length && isComparable[first]; second++) {
        if (threadIndexes[first] == threadIndexes[second]
            && isComparable[second]
            && timesNs[first] < timesNs[second]) {
          firstCounts[first][second]++;
        }
      }
    }
  }

  void finishCheck(ViolationLog violations) {
    for (int first = 0; first < firstCounts.length; first++) {
      for (int second = 0; second < firstCounts.length; second++) {
        long firstCount = firstCounts[first][second];
        long batchCount = firstCount + firstCounts[second][first];
        if (batchCount >= MIN_BATCH_COUNT && 100 * firstCount > MAX_FIRST_PERCENT * batchCount) {
          violations.addViolation(
              Violation.FIRST_DELIVERY,
              "participant %d was ahead of participant %d in %d of %d batches",
              participantBySlot[first],
              participantBySlot[second],
              firstCount,
              batchCount);
        }
      }
    }
  }
}
