package org.bilbrook.checker;

import java.util.List;

/** Classifies true times by the measurement period and the fault windows. */
final class RunPeriods {
  static final long NANOS_PER_SECOND = 1_000_000_000;
  static final long IN_FAULT_WINDOW = -1;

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

  boolean isInFaultWindow(long timeNs) {
    for (int index = 0; index < faults.size(); index++) {
      if (faults.get(index).isInWindow(timeNs)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether a fault with {@code impairment}, or its recovery, overlaps {@code [fromNs,
   * toNs]}.
   */
  boolean isImpaired(RunDescription.Fault.Impairment impairment, long fromNs, long toNs) {
    for (int index = 0; index < faults.size(); index++) {
      RunDescription.Fault fault = faults.get(index);
      if (fault.overlapsWithRecovery(fromNs, toNs) && fault.impairments().contains(impairment)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the part of {@code [fromNs, toNs)} outside fault windows, or {@link #IN_FAULT_WINDOW}
   * if {@code fromNs} is inside one.
   */
  long measureOutsideFaultWindows(long fromNs, long toNs) {
    long windowStartNs = toNs;
    for (int index = 0; index < faults.size(); index++) {
      RunDescription.Fault fault = faults.get(index);
      if (fault.isInWindow(fromNs)) {
        return IN_FAULT_WINDOW;
      }
      if (fault.hasWindow() && fault.startNs() > fromNs) {
        windowStartNs = Math.min(windowStartNs, fault.startNs());
      }
    }
    if (windowStartNs == toNs) {
      return Math.max(0, toNs - fromNs);
    }
    long windowEndNs = findWindowEndNs(windowStartNs);
    return windowStartNs
        - fromNs
        + (windowEndNs < toNs ? measureOutsideFaultWindows(windowEndNs, toNs) : 0);
  }

  /** Returns the first time from {@code timeNs} on that is in no fault window. */
  private long findWindowEndNs(long timeNs) {
    for (int index = 0; index < faults.size(); index++) {
      if (faults.get(index).isInWindow(timeNs)) {
        return findWindowEndNs(faults.get(index).windowEndNs());
      }
    }
    return timeNs;
  }

  /** Returns the index of the fault that started last up to {@code timeNs}, or -1. */
  int findLatestFaultIndex(long timeNs) {
    int latestIndex = -1;
    long latestStartNs = Long.MIN_VALUE;
    for (int index = 0; index < faults.size(); index++) {
      long faultStartNs = faults.get(index).startNs();
      if (faultStartNs <= timeNs && faultStartNs > latestStartNs) {
        latestIndex = index;
        latestStartNs = faultStartNs;
      }
    }
    return latestIndex;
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
