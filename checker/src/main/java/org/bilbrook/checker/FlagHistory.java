package org.bilbrook.checker;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** The intervals in which the service flagged one gateway, compared with its clock events. */
final class FlagHistory {
  private final List<Interval> intervals = new ArrayList<>();
  private final BitSet misreportSecondIndexes = new BitSet();
  private final BitSet ownFaultSecondIndexes = new BitSet();

  void setFlagged(boolean isFlagged, long nowNs) {
    boolean wasFlagged =
        !intervals.isEmpty() && intervals.getLast().endNs() == RunDescription.NEVER;
    if (isFlagged && !wasFlagged) {
      intervals.add(new Interval(nowNs, RunDescription.NEVER));
    } else if (!isFlagged && wasFlagged) {
      intervals.add(new Interval(intervals.removeLast().startNs(), nowNs));
    }
  }

  List<Interval> getIntervals() {
    return intervals;
  }

  /** Records a second with a stamp whose error is degraded and beyond its reported bound. */
  void recordMisreport(int secondIndex) {
    misreportSecondIndexes.set(secondIndex);
  }

  boolean hasMisreport(int secondIndex) {
    return misreportSecondIndexes.get(secondIndex);
  }

  /** Records a second in which a fault of the gateway itself can delay its orders. */
  void recordOwnFault(int secondIndex) {
    ownFaultSecondIndexes.set(secondIndex);
  }

  boolean hasOwnFault(int secondIndex) {
    return ownFaultSecondIndexes.get(secondIndex);
  }

  boolean isFlaggedAt(long timeNs) {
    for (int i = intervals.size() - 1; i >= 0; i--) {
      if (intervals.get(i).startNs() <= timeNs) {
        return timeNs < intervals.get(i).endNs();
      }
    }
    return false;
  }

  /** Returns the first time from {@code fromNs} on at which the flag is set, or NEVER. */
  long getFirstFlagTimeNs(long fromNs) {
    for (int i = 0; i < intervals.size(); i++) {
      if (intervals.get(i).endNs() > fromNs) {
        return Math.max(fromNs, intervals.get(i).startNs());
      }
    }
    return RunDescription.NEVER;
  }

  /** Returns the number of flags that are set at some time in {@code [fromNs, toNs)}. */
  long countFlags(long fromNs, long toNs) {
    return intervals.stream()
        .filter(each -> each.endNs() > fromNs && each.startNs() < toNs)
        .count();
  }
}
