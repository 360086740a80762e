package org.bilbrook.checker;

import java.util.Arrays;

/**
 * Counts, for each second, the orders or batches under a promise that assumes spare capacity, and
 * those that missed it. The promise held only if none missed it. It is broken if the misses exceed
 * their limit repeatedly, and is otherwise not judged. See
 * journal/bugs/checks-pass-unserved-run.md.
 */
final class MissCounts {
  /** One stall that no counter shows, as in a hypervisor, can affect two successive seconds. */
  static final int MIN_FAILED_SECOND_COUNT = 3;

  /** The number of misses in one second that are not attributed to the service. */
  @FunctionalInterface
  interface Limit {
    double computeMaxMissCount(int secondIndex, long totalCount);
  }

  private final RunSeconds seconds;
  private final long[] totalCounts;
  private final long[] missCounts;
  private long exemptMissCount;

  MissCounts(RunSeconds seconds) {
    this.seconds = seconds;
    totalCounts = new long[seconds.getCount()];
    missCounts = new long[seconds.getCount()];
  }

  /** Returns {@code share} of {@code totalCount}, plus a margin for the sampling error. */
  static double computeCountWithMargin(double share, long totalCount) {
    return share * totalCount + Math.sqrt((double) totalCount) + 2;
  }

  void addEvent(long timeNs, boolean isMiss) {
    int index = seconds.getIndex(timeNs);
    totalCounts[index]++;
    if (isMiss) {
      missCounts[index]++;
    }
  }

  /** Adds a miss, which is never judged if a fault or a stall explains it. */
  void addMiss(long timeNs, boolean isExplained) {
    addEvent(timeNs, !isExplained);
    exemptMissCount += isExplained ? 1 : 0;
  }

  void addCounts(MissCounts other) {
    Arrays.setAll(totalCounts, index -> totalCounts[index] + other.totalCounts[index]);
    Arrays.setAll(missCounts, index -> missCounts[index] + other.missCounts[index]);
    exemptMissCount += other.exemptMissCount;
  }

  /** Compares each second after the warm-up with {@code limit}. */
  Verdict computeVerdict(Limit limit) {
    int activeSecondCount = 0;
    int failedSecondCount = 0;
    int firstFailedSecond = -1;
    long excessCount = 0;
    for (int index = seconds.getWarmUpCount(); index < totalCounts.length; index++) {
      activeSecondCount += totalCounts[index] > 0 ? 1 : 0;
      long maxMissCount = (long) limit.computeMaxMissCount(index, totalCounts[index]);
      if (missCounts[index] > maxMissCount) {
        excessCount += missCounts[index] - maxMissCount;
        if (failedSecondCount++ == 0) {
          firstFailedSecond = index - seconds.getWarmUpCount();
        }
      }
    }
    return new Verdict(
        failedSecondCount >= Math.clamp(activeSecondCount, 1, MIN_FAILED_SECOND_COUNT),
        Arrays.stream(totalCounts).sum(),
        Arrays.stream(missCounts).sum() + exemptMissCount,
        Arrays.stream(missCounts).skip(seconds.getWarmUpCount()).sum(),
        excessCount,
        firstFailedSecond);
  }

  /**
   * The result of a comparison with a {@link Limit}.
   *
   * @param unexplainedCount the misses that no warm-up, fault or stall explains
   * @param excessCount the misses beyond the limit
   * @param firstFailedSecond the first second with such misses, from the end of the warm-up
   */
  record Verdict(
      boolean isBroken,
      long totalCount,
      long missCount,
      long unexplainedCount,
      long excessCount,
      int firstFailedSecond) {
    /** Returns a verdict that is also broken by more than {@code maxExcessCount} excess misses. */
    Verdict limitExcess(long maxExcessCount) {
      return new Verdict(
          isBroken || excessCount > maxExcessCount,
          totalCount,
          missCount,
          unexplainedCount,
          excessCount,
          firstFailedSecond);
    }

    /** {@code finding} continues the phrase "3 of 100". */
    void reportMisses(
        ViolationLog violations, Violation violation, HostCapacity capacity, String finding) {
      if (isBroken) {
        violations.addAll(
            violation,
            excessCount,
            "%d of %d %s; no fault or stall explains %d of them, too many from %d s on",
            missCount,
            totalCount,
            finding,
            unexplainedCount,
            firstFailedSecond);
      } else if (missCount > 0) {
        violations.addUnjudged(
            violation,
            "%d of %d %s; no fault or stall explains %d of them; %s",
            missCount,
            totalCount,
            finding,
            unexplainedCount,
            capacity.describeCapacity());
      }
    }
  }
}
