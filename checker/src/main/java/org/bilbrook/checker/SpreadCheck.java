package org.bilbrook.checker;

import static org.bilbrook.checker.RunDescription.NEVER;

import org.agrona.collections.Int2ObjectHashMap;
import org.bilbrook.checker.RunDescription.Fault.Impairment;

/** Checks that the healthy participants receive each batch within the spread target, on time. */
final class SpreadCheck {
  // The shares of a second's batches that stalls below the counters' resolution can explain.
  private static final double SPREAD_TOLERANCE = 0.01;
  private static final double LATE_MARK_TOLERANCE = 0.01;

  private final RunDescription run;
  private final RunPeriods periods;
  private final ViolationLog violations;
  private final HostCapacity capacity;
  private final int[] participantBySlot;
  private final RunDescription.Participant[] participantsBySlot;
  private final long maxSpreadNs;
  private final MissCounts spreadMisses;
  private final MissCounts lateMarks;
  private final Int2ObjectHashMap<MissCounts> lateMarksByReturnedParticipant =
      new Int2ObjectHashMap<>();
  private long maxOnTimeSpreadNs = -1;

  SpreadCheck(
      RunDescription run, int[] participantBySlot, ViolationLog violations, HostCapacity capacity) {
    this.capacity = capacity;
    this.participantBySlot = participantBySlot;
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
   * @param releaseTimeNs in true time, or NEVER if it is unknown
   * @param timesNs NEVER for a missing delivery
   */
  void checkBatch(long batchNumber, long releaseTimeNs, long[] timesNs, boolean[] isLate) {
    checkOnTimeDeliveries(batchNumber, timesNs, isLate);
    long firstNs = NEVER;
    long lastNs = Long.MIN_VALUE;
    boolean hasLateMark = false;
    for (int slot = 0; slot < timesNs.length; slot++) {
      if (isJudged(slot)) {
        firstNs = Math.min(firstNs, timesNs[slot]);
        lastNs = Math.max(lastNs, timesNs[slot]);
        hasLateMark |= timesNs[slot] != NEVER && isLate[slot];
      }
    }
    if (firstNs == NEVER) {
      return;
    }
    if (lastNs - firstNs > maxSpreadNs) {
      spreadMisses.addMiss(firstNs, isExempt(firstNs) || isStalled(firstNs, timesNs));
      lateMarks.addEvent(firstNs, false);
    } else if (hasLateMark) {
      spreadMisses.addEvent(firstNs, false);
      lateMarks.addMiss(
          firstNs,
          isExempt(firstNs)
              || isLateMarkStalled(Math.min(releaseTimeNs, firstNs), timesNs, isLate));
    } else {
      spreadMisses.addEvent(firstNs, false);
      lateMarks.addEvent(firstNs, false);
    }
  }

  /** Takes each delivery to a participant that is not healthy, which must become live again. */
  void checkReturnedParticipant(int participantIndex, long firstNs, long timeNs, boolean isLate) {
    RunDescription.Participant participant = run.participants().get(participantIndex);
    if (!participant.returnTimesNs().isEmpty() && !isDistant(participant)) {
      long recoveredNs =
          participant.returnTimesNs().getLast() + RunDescription.Fault.RECOVERY_DURATION_NS;
      MissCounts counts =
          lateMarksByReturnedParticipant.computeIfAbsent(
              participantIndex, _ -> new MissCounts(new RunSeconds(run)));
      if (isLate && timeNs > recoveredNs) {
        long delayNs =
            capacity.getParticipantDelayNs(participantIndex, firstNs, timeNs)
                + capacity.getHostDelayNs(firstNs, timeNs);
        counts.addMiss(
            timeNs, isExempt(timeNs) || delayNs > Math.max(0, timeNs - firstNs - maxSpreadNs));
      } else {
        counts.addEvent(timeNs, false);
      }
    }
  }

  void finishCheck() {
    spreadMisses
        .computeVerdict((_, count) -> MissCounts.computeCountWithMargin(SPREAD_TOLERANCE, count))
        .reportMisses(violations, Violation.SPREAD, capacity, "batches exceeded spread_target");
    MissCounts.Limit lateMarkLimit =
        (index, count) ->
            MissCounts.computeCountWithMargin(
                LATE_MARK_TOLERANCE + capacity.getSlowCommitShare(index), count);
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

  private boolean isJudged(int slot) {
    return participantsBySlot[slot].healthy() && !isDistant(participantsBySlot[slot]);
  }

  private boolean isExempt(long timeNs) {
    return !capacity.isObserved(timeNs)
        || periods.isInFaultWindow(timeNs)
        || periods.isImpaired(Impairment.DELIVERY, timeNs, timeNs)
        || periods.isImpaired(Impairment.RELAY_REPORTS, timeNs, timeNs);
  }

  /**
   * Returns whether, without the stalls of the hosts and of its own thread, each participant can
   * have had the batch within the target from {@code startNs}.
   */
  private boolean isStalled(long startNs, long[] timesNs) {
    long maxExcessNs = 0;
    long excessEndNs = startNs;
    for (int slot = 0; slot < timesNs.length; slot++) {
      long timeNs = timesNs[slot];
      if (isJudged(slot) && timeNs - startNs > maxSpreadNs) {
        long excessNs =
            timeNs
                - startNs
                - maxSpreadNs
                - capacity.getParticipantDelayNs(participantBySlot[slot], startNs, timeNs);
        if (excessNs > maxExcessNs) {
          maxExcessNs = excessNs;
          excessEndNs = timeNs;
        }
      }
    }
    return maxExcessNs <= capacity.getHostDelayNs(startNs, excessEndNs);
  }

  /** A client also marks a delivery that it cannot prove punctual, which any stall can cause. */
  private boolean isLateMarkStalled(long releaseTimeNs, long[] timesNs, boolean[] isLate) {
    for (int slot = 0; slot < timesNs.length; slot++) {
      if (isJudged(slot)
          && isLate[slot]
          && capacity.getParticipantDelayNs(participantBySlot[slot], releaseTimeNs, timesNs[slot])
              == 0
          && capacity.getHostDelayNs(releaseTimeNs, timesNs[slot]) == 0) {
        return false;
      }
    }
    return isStalled(releaseTimeNs, timesNs);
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
