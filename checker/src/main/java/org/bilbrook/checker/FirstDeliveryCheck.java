package org.bilbrook.checker;

import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.IntArrayList;

/**
 * Checks that no participant is reliably ahead of another. It compares only participants of one
 * thread, since the scheduling of two threads would decide otherwise, and only batches that both
 * received on time over fully compensated paths.
 *
 * <p>Without {@link ExactChecks}, relays have their own clocks and paths are drawn at random. It
 * then compares only equal paths, and a lead counts only beyond the relay's clock bound.
 */
final class FirstDeliveryCheck {
  static final int MIN_BATCH_COUNT = 1000;
  private static final int MAX_FIRST_PERCENT = 90;

  private record GroupKey(int threadIndex, long roundTripNs) {}

  private final RunDescription run;
  private final int[] participantBySlot;
  private final Map<GroupKey, IntArrayList> slotsByKey = new HashMap<>();
  private final boolean[] hasGroup;

  // Element [a][b] counts the batches in which slot a was ahead of slot b, and was compared with
  // it.
  private final int[][] firstCounts;
  private final int[][] batchCounts;

  FirstDeliveryCheck(RunDescription run, int[] participantBySlot) {
    this.run = run;
    this.participantBySlot = participantBySlot;
    hasGroup = new boolean[participantBySlot.length];
    firstCounts = new int[participantBySlot.length][participantBySlot.length];
    batchCounts = new int[participantBySlot.length][participantBySlot.length];
  }

  /** A participant stays on the thread of its first delivery. */
  void setThreadIndex(int slot, int threadIndex) {
    if (!hasGroup[slot]) {
      hasGroup[slot] = true;
      long roundTripNs = run.participants().get(participantBySlot[slot]).injectedRoundTripNs();
      var key = new GroupKey(threadIndex, run.hasExactChecks() ? 0 : roundTripNs);
      slotsByKey.computeIfAbsent(key, _ -> new IntArrayList()).addInt(slot);
    }
  }

  /** Takes one batch's deliveries by slot. */
  void addBatch(long[] timesNs, int[] clockBoundsNs, boolean[] isComparable) {
    for (IntArrayList slots : slotsByKey.values()) {
      for (int firstIndex = 0; firstIndex < slots.size(); firstIndex++) {
        int first = slots.getInt(firstIndex);
        long marginNs = run.hasExactChecks() ? 0 : clockBoundsNs[first];
        for (int index = 0; index < slots.size() && isComparable[first]; index++) {
          int second = slots.getInt(index);
          if (isComparable[second] && timesNs[first] != timesNs[second]) {
            batchCounts[first][second]++;
            firstCounts[first][second] += timesNs[second] - timesNs[first] > marginNs ? 1 : 0;
          }
        }
      }
    }
  }

  void finishCheck(ViolationLog violations) {
    for (int first = 0; first < firstCounts.length; first++) {
      for (int second = 0; second < firstCounts.length; second++) {
        long firstCount = firstCounts[first][second];
        long batchCount = batchCounts[first][second];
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
