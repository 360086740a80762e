package org.bilbrook.checker;

import static org.bilbrook.checker.RunDescription.NEVER;

import org.agrona.collections.Int2ObjectHashMap;
import org.bilbrook.checker.RunDescription.Fault.Impairment;

/** Checks that the healthy participants receive each batch within the spread target, on time. */
final class SpreadCheck {
  // The shares of a second's batches that delays which no counter shows can explain.
  private static final double SPREAD_TOLERANCE = 0.05;
  private static final double LATE_MARK_TOLERANCE = 0.25;

  private final RunDescription run;
  private final RunPeriods periods;
  private final ViolationLog violations;
  private final RunDescription.Participant[] participantsBySlot;
  private final long maxSpreadNs;
  private final MissCounts spreadMisses;
  private final MissCounts lateMarks;
  private final Int2ObjectHashMap<MissCounts> lateMarksByReturnedParticipant =
      new Int2ObjectHashMap<>();
  private long maxOnTimeSpreadNs = -1;

  SpreadCheck(RunDescription run, int[] participantBySlot, ViolationLog violations) {
    this.run = run;
    this.violations = violations;
    periods = new RunPeriods(run);
    participantsBySlot = new RunDescription.Participant[participantBySlot.length];
    for (int slot = 0; slot < participantBySlot.length; slot++) {
      participantsBySlot[slot] = run.participants().get(participantBySlot[slot]);
    }
    maxSpreadNs = run.settings().spreadTargetNs() + run.timeUncertaintyNs();
    spreadMisses = new MissCounts(new RunSeconds(run));
    lateMarks = new MissCounts(new RunSeconds(run));
  }

  /**
   * Takes a non-empty batch's deliveries by slot.
   *
   * @param timesNs NEVER for a missing delivery
   */
  void checkBatch(long batchNumber, long[] timesNs, boolean[] isLate) {
    checkOnTimeDeliveries(batchNumber, timesNs, isLate);
    long firstNs = NEVER;
    long lastNs = Long.MIN_VALUE;
    boolean hasLateMark = false;
    for (int slot = 0; slot < timesNs.length; slot++) {
      if (participantsBySlot[slot].healthy() && !isDistant(participantsBySlot[slot])) {
        firstNs = Math.min(firstNs, timesNs[slot]);
        lastNs = Math.max(lastNs, timesNs[slot]);
        hasLateMark |= timesNs[slot] != NEVER && isLate[slot];
      }
    }
    if (firstNs != NEVER) {
      boolean isSpreadMissed = lastNs - firstNs > maxSpreadNs;
      addBatch(spreadMisses, firstNs, isSpreadMissed);
      addBatch(lateMarks, firstNs, hasLateMark && !isSpreadMissed);
    }
  }

  /** Takes each delivery to a participant that is not healthy, which must become live again. */
  void checkReturnedParticipant(int participantIndex, long timeNs, boolean isLate) {
    RunDescription.Participant participant = run.participants().get(participantIndex);
    if (!participant.returnTimesNs().isEmpty() && !isDistant(participant)) {
      long recoveredNs =
          participant.returnTimesNs().getLast() + RunDescription.Fault.RECOVERY_DURATION_NS;
      addBatch(
          lateMarksByReturnedParticipant.computeIfAbsent(
              participantIndex, _ -> new MissCounts(new RunSeconds(run))),
          timeNs,
          isLate && timeNs > recoveredNs);
    }
  }

  void finishCheck(HostCapacity capacity) {
    spreadMisses
        .computeVerdict(
            (index, count) ->
                MissCounts.computeCountWithMargin(
                    SPREAD_TOLERANCE + capacity.getDelayedShare(index), count))
        .reportMisses(violations, Violation.SPREAD, capacity, "batches exceeded spread_target");
    MissCounts.Limit lateMarkLimit =
        (index, count) ->
            MissCounts.computeCountWithMargin(
                LATE_MARK_TOLERANCE
                    + capacity.getDelayedShare(index)
                    + capacity.getSlowCommitShare(index),
                count);
    lateMarksByReturnedParticipant.forEach(
        (index, counts) ->
            counts
                .computeVerdict(lateMarkLimit)
                .reportMisses(
                    violations,
                    Violation.SPREAD,
                    capacity,
                    "deliveries to participant " + index + " after its recovery were marked late"));
    lateMarks
        .computeVerdict(lateMarkLimit)
        .reportMisses(
            violations,
            Violation.SPREAD,
            capacity,
            "batches were within spread_target but marked late");
    long distantCount = run.participants().stream().filter(this::isDistant).count();
    if (distantCount > 0) {
      violations.addUnjudged(
          Violation.SPREAD,
          "the injected round trip of %d participants exceeds spread_target",
          distantCount);
    }
  }

  /** Returns the longest time between two on-time deliveries of a batch, or -1 without any. */
  long getMaxOnTimeSpreadNs() {
    return maxOnTimeSpreadNs;
  }

  private boolean isDistant(RunDescription.Participant participant) {
    return participant.injectedRoundTripNs() > run.settings().spreadTargetNs();
  }

  private void addBatch(MissCounts counts, long timeNs, boolean isMiss) {
    if (isMiss
        && (periods.isInFaultWindow(timeNs)
            || periods.isImpaired(Impairment.DELIVERY, timeNs, timeNs)
            || periods.isImpaired(Impairment.RELAY_REPORTS, timeNs, timeNs))) {
      counts.addExemptMiss(timeNs);
    } else {
      counts.addEvent(timeNs, isMiss);
    }
  }

  /** A stall or a fault must cause a late mark, so neither is an exemption here. */
  private void checkOnTimeDeliveries(long batchNumber, long[] timesNs, boolean[] isLate) {
    int firstSlot = -1;
    long lastNs = Long.MIN_VALUE;
    for (int slot = 0; slot < timesNs.length; slot++) {
      if (timesNs[slot] != NEVER && !isLate[slot]) {
        firstSlot = firstSlot < 0 || timesNs[slot] < timesNs[firstSlot] ? slot : firstSlot;
        lastNs = Math.max(lastNs, timesNs[slot]);
      }
    }
    if (firstSlot < 0) {
      return;
    }
    long spreadNs = lastNs - timesNs[firstSlot];
    maxOnTimeSpreadNs = Math.max(maxOnTimeSpreadNs, spreadNs);
    if (spreadNs > maxSpreadNs) {
      violations.addViolation(
          Violation.ON_TIME_SPREAD,
          "at %.3f s, two deliveries of batch %d without the late mark were %d ns apart",
          periods.toSeconds(lastNs),
          batchNumber,
          spreadNs);
    }
  }
}
