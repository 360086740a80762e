package org.bilbrook.checker;

import static org.bilbrook.checker.RunPeriods.NANOS_PER_SECOND;

/** Indexes the seconds of a run from 0, starting with those of the warm-up. */
final class RunSeconds {
  private final long measurementStartNs;
  private final int warmUpCount;
  private final int count;

  RunSeconds(RunDescription run) {
    measurementStartNs = run.measurementStartNs();
    warmUpCount = (int) Math.ceilDiv(measurementStartNs - run.loadStartNs(), NANOS_PER_SECOND);
    count = warmUpCount + Math.max(1, new RunPeriods(run).getSecondCount());
  }

  int getCount() {
    return count;
  }

  int getWarmUpCount() {
    return warmUpCount;
  }

  /** A time before or after the load belongs to the first or last second. */
  int getIndex(long timeNs) {
    return Math.clamp(
        Math.floorDiv(timeNs - measurementStartNs, NANOS_PER_SECOND) + warmUpCount, 0, count - 1);
  }

  long getStartNs(int index) {
    return measurementStartNs + (index - warmUpCount) * NANOS_PER_SECOND;
  }
}
