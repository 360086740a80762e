package org.bilbrook.checker;

import java.util.List;

/** Classifies true times by the measurement period and the fault windows. */
final class RunPeriods {
  static final long NANOS_PER_SECOND = 1_000_000_000;

  private final long startNs;
  private final long endNs;
  private final List<RunDescription.Fault> faults;

  RunPeriods(RunDescription run) {
    startNs = run.measurementStartNs();
    endNs = run.measurementEndNs();
    faults = run.faults();
  }

  boolean isMeasured(long timeNs) {
    return timeNs >= startNs && timeNs < endNs;
  }

  /** An order or batch that is in flight when a fault begins belongs to that fault's window. */
  boolean overlapsFaultWindow(long fromNs, long toNs) {
    for (int index = 0; index < faults.size(); index++) {
      if (faults.get(index).overlapsWindow(fromNs, toNs)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the index of the second of a measured time. */
  int getSecondIndex(long timeNs) {
    return (int) ((timeNs - startNs) / NANOS_PER_SECOND);
  }

  int getSecondCount() {
    return (int) Math.ceilDiv(endNs - startNs, NANOS_PER_SECOND);
  }

  /** Returns seconds since the end of warm-up. */
  double toSeconds(long timeNs) {
    return (double) (timeNs - startNs) / NANOS_PER_SECOND;
  }
}
