package org.bilbrook.checker;

import java.util.Arrays;

/** Checks that orders further apart than their bounds are in true order. */
final class TrueTimeCheck {
  private final RunPeriods periods;
  private final ViolationLog violations;
  private final long uncertaintyNs;
  private final long[] misreportingStartNs;
  private final boolean hasMisreportingGateway;
  private final InversionCounter declared = new InversionCounter();
  private final InversionCounter declaredWithExempt = new InversionCounter();
  private final InversionCounter reported = new InversionCounter();

  private final boolean[] hasGoodClock;
  private final MissCounts goodClockInversions;
  private long maxGoodClockStartNs = Long.MIN_VALUE;

  /** The order with the latest start of its declared interval, to describe a violation. */
  private final SequencedOrder latest = new SequencedOrder();

  TrueTimeCheck(RunDescription run, ViolationLog violations) {
    this.periods = new RunPeriods(run);
    this.violations = violations;
    uncertaintyNs = run.timeUncertaintyNs();
    goodClockInversions = new MissCounts(new RunSeconds(run));
    hasGoodClock = new boolean[run.gateways().size()];
    for (int gatewayId = 0; gatewayId < hasGoodClock.length; gatewayId++) {
      hasGoodClock[gatewayId] = !run.gateways().get(gatewayId).namedByClockEvent();
    }
    misreportingStartNs =
        run.gateways().stream()
            .mapToLong(each -> Math.min(each.undeclaredEventStartNs(), each.backdatingStartNs()))
            .toArray();
    hasMisreportingGateway =
        Arrays.stream(misreportingStartNs).anyMatch(timeNs -> timeNs != RunDescription.NEVER);
  }

  /** Returns the inverted pairs that include an order which promise 3 exempts. */
  long getExemptPairCount() {
    return Math.max(0, declaredWithExempt.getPairCount() - declared.getPairCount());
  }

  long getReportedBoundInversionCount() {
    return reported.getPairCount();
  }

  void checkOrder(SequencedOrder order) {
    long trueTimeNs = order.trueTimeNs;
    long startNs = trueTimeNs - order.declaredBoundNs;
    long endNs = trueTimeNs + order.declaredBoundNs + uncertaintyNs;
    if (hasMisreportingGateway) {
      declaredWithExempt.addInterval(startNs, endNs);
    }
    if (!order.isBackdated) {
      checkDeclaredBound(order, startNs, endNs);
    }
    // After an undeclared event the report is false, even if one stamp happens to be within it.
    if (trueTimeNs < misreportingStartNs[order.gatewayId]
        && Math.abs(order.stampNs - trueTimeNs) <= order.reportedBoundNs) {
      reported.addInterval(
          trueTimeNs - order.reportedBoundNs, trueTimeNs + order.reportedBoundNs + uncertaintyNs);
      if (hasGoodClock[order.gatewayId] && order.reportedBoundNs > 0) {
        checkReportedBound(trueTimeNs, order.reportedBoundNs);
      }
    }
  }

  void finishCheck(HostCapacity capacity) {
    goodClockInversions
        .computeVerdict((index, count) -> capacity.hasCapacity(index) ? 0 : count)
        .reportMisses(
            violations,
            Violation.REPORTED_BOUND,
            capacity,
            "orders of good clocks follow one that is later by more than both reported bounds");
  }

  private void checkReportedBound(long trueTimeNs, long boundNs) {
    boolean isInverted = trueTimeNs + boundNs + uncertaintyNs < maxGoodClockStartNs;
    maxGoodClockStartNs = Math.max(maxGoodClockStartNs, trueTimeNs - boundNs);
    if (isInverted
        && periods.isImpaired(
            RunDescription.Fault.Impairment.ORDER_ENTRY, trueTimeNs, trueTimeNs)) {
      goodClockInversions.addExemptMiss(trueTimeNs);
    } else {
      goodClockInversions.addEvent(trueTimeNs, isInverted);
    }
  }

  private void checkDeclaredBound(SequencedOrder order, long startNs, long endNs) {
    boolean isLatest = declared.isLatestStart(startNs);
    int pairCount = declared.addInterval(startNs, endNs);
    if (pairCount > 0) {
      violations.addAll(
          Violation.TRUE_TIME,
          pairCount,
          "at %.3f s, %s precedes %s but is %d ns later in true time",
          periods.toSeconds(order.trueTimeNs),
          describeOrder(latest),
          describeOrder(order),
          latest.trueTimeNs - order.trueTimeNs);
    }
    if (isLatest) {
      latest.sequence = order.sequence;
      latest.gatewayId = order.gatewayId;
      latest.trueTimeNs = order.trueTimeNs;
      latest.correctedNs = order.correctedNs;
      latest.penaltyNs = order.penaltyNs;
      latest.declaredBoundNs = order.declaredBoundNs;
    }
  }

  private static String describeOrder(SequencedOrder order) {
    return "sequence "
        + order.sequence
        + " (gateway "
        + order.gatewayId
        + ", corrected - true "
        + (order.correctedNs - order.trueTimeNs)
        + " ns, penalty "
        + order.penaltyNs
        + " ns, bound "
        + order.declaredBoundNs
        + " ns)";
  }
}
