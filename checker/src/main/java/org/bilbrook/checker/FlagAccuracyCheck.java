package org.bilbrook.checker;

import java.util.List;

/** Checks that a clock which degrades quietly is flagged, and that a good clock is not. */
final class FlagAccuracyCheck {
  private final RunDescription run;
  private final RunPeriods periods;
  private final RunSeconds seconds;
  private final HostCapacity capacity;
  private final ViolationLog violations;

  /** The service takes an error that most firms share for the market offset. */
  private final boolean hasGoodMajority;

  FlagAccuracyCheck(RunDescription run, HostCapacity capacity, ViolationLog violations) {
    this.run = run;
    this.capacity = capacity;
    this.violations = violations;
    periods = new RunPeriods(run);
    seconds = new RunSeconds(run);
    hasGoodMajority =
        2 * run.gateways().stream().filter(gateway -> gateway.degradations().isEmpty()).count()
            > run.gateways().size();
  }

  /** Takes the flags in a gateway's notices, and those in the published models. */
  void checkGateway(int gatewayId, FlagHistory notices, FlagHistory models) {
    RunDescription.Gateway gateway = run.gateways().get(gatewayId);
    // A flag normally appears in both histories, and counts once.
    if (!checkFalseFlags(gatewayId, notices.getIntervals(), notices)) {
      checkFalseFlags(gatewayId, models.getIntervals(), notices);
    }
    for (RunDescription.Degradation degradation : gateway.degradations()) {
      if (!degradation.declared() && degradation.startNs() < run.measurementEndNs()) {
        checkDetection(gatewayId, degradation, notices, models);
      }
    }
  }

  /** Returns whether one of {@code flags} is a violation. */
  private boolean checkFalseFlags(int gatewayId, List<Interval> flags, FlagHistory notices) {
    boolean hasViolation = false;
    RunDescription.Gateway gateway = run.gateways().get(gatewayId);
    for (Interval flag : flags) {
      int firstIndex = seconds.getIndex(flag.startNs());
      int lastIndex = seconds.getIndex(Math.min(flag.endNs(), run.measurementEndNs()));
      boolean startsWithGoodClock = !gateway.hasClockEvent(flag.startNs(), flag.startNs());
      boolean hasGoodClock = startsWithGoodClock;
      int judgedCount = 0;
      for (int index = firstIndex; index <= lastIndex; index++) {
        if (!gateway.hasClockEvent(seconds.getStartNs(index), seconds.getStartNs(index + 1))) {
          hasGoodClock = true;
          judgedCount += canJudge(gatewayId, index, notices) ? 1 : 0;
        }
      }
      // A flag that a clock event, a stall or a fault explains must still end after it.
      if ((startsWithGoodClock
              && periods.isMeasured(flag.startNs())
              && canJudge(gatewayId, firstIndex, notices))
          || judgedCount > MissCounts.MIN_FAILED_SECOND_COUNT) {
        hasViolation = true;
        violations.addViolation(
            Violation.FALSE_FLAG,
            "at %.3f s, the good clock of gateway %d was flagged",
            periods.toSeconds(flag.startNs()),
            gatewayId);
      } else if (hasGoodClock) {
        violations.addUnjudged(
            Violation.FALSE_FLAG,
            "the good clock of gateway %d was flagged in the warm-up, a fault or a stall; %s",
            gatewayId,
            capacity.describeCapacity());
      }
    }
    return hasViolation;
  }

  private void checkDetection(
      int gatewayId,
      RunDescription.Degradation degradation,
      FlagHistory notices,
      FlagHistory models) {
    long endNs = Math.min(degradation.endNs(), run.measurementEndNs());
    int unflaggedCount = 0;
    int judgedCount = 0;
    boolean hasMisreport = false;
    for (int index = seconds.getIndex(degradation.startNs());
        index <= seconds.getIndex(endNs);
        index++) {
      long fromNs = seconds.getStartNs(index);
      long toNs = seconds.getStartNs(index + 1);
      hasMisreport |= notices.hasMisreport(index);
      if (fromNs >= degradation.startNs()
          && toNs <= endNs
          && notices.hasMisreport(index)
          && notices.countFlags(fromNs, toNs) + models.countFlags(fromNs, toNs) == 0) {
        unflaggedCount++;
        judgedCount += hasGoodMajority && canJudge(gatewayId, index, notices) ? 1 : 0;
      }
    }
    long flagTimeNs =
        Math.min(
            notices.getFirstFlagTimeNs(degradation.startNs()),
            models.getFirstFlagTimeNs(degradation.startNs()));
    if (judgedCount >= MissCounts.MIN_FAILED_SECOND_COUNT) {
      violations.addViolation(
          Violation.CLOCK_FLAG,
          "the clock of gateway %d degraded at %.3f s, and had no flag for %d s",
          gatewayId,
          periods.toSeconds(degradation.startNs()),
          unflaggedCount);
    } else if (unflaggedCount >= MissCounts.MIN_FAILED_SECOND_COUNT
        || (hasMisreport && flagTimeNs == RunDescription.NEVER)) {
      violations.addUnjudged(
          Violation.CLOCK_FLAG,
          "the clock of gateway %d degraded at %.3f s, and had no flag for %d s; %s",
          gatewayId,
          periods.toSeconds(degradation.startNs()),
          unflaggedCount,
          capacity.describeCapacity());
    }
  }

  /** A queue hides a shift, and the orders of a gateway that lags look backdated. */
  private boolean canJudge(int gatewayId, int secondIndex, FlagHistory notices) {
    long fromNs = seconds.getStartNs(secondIndex);
    long toNs = seconds.getStartNs(secondIndex + 1);
    return capacity.hasCapacity(secondIndex, gatewayId)
        && !notices.hasOwnFault(secondIndex)
        && !periods.isImpaired(RunDescription.Fault.Impairment.ORDER_ENTRY, fromNs, toNs);
  }
}
