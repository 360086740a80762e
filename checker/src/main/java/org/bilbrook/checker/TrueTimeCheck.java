package org.bilbrook.checker;

import java.util.Arrays;
import java.util.Locale;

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

  private final RunDescription.Gateway[] gateways;
  private final RunSeconds seconds;
  private final HostCapacity capacity;
  private final MissCounts goodClockInversions;
  private long maxGoodClockStartNs = Long.MIN_VALUE;
  private final SequencedOrder latestGoodClockOrder = new SequencedOrder();
  private long maxExcessNs;
  private String worstInversion = "";

  /** The order with the latest start of its declared interval, to describe a violation. */
  private final SequencedOrder latest = new SequencedOrder();

  TrueTimeCheck(RunDescription run, ViolationLog violations, HostCapacity capacity) {
    this.capacity = capacity;
    this.periods = new RunPeriods(run);
    this.violations = violations;
    uncertaintyNs = run.timeUncertaintyNs();
    seconds = new RunSeconds(run);
    goodClockInversions = new MissCounts(seconds);
    gateways = run.gateways().toArray(RunDescription.Gateway[]::new);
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
      if (order.reportedBoundNs > 0
          && !gateways[order.gatewayId].hasClockEvent(trueTimeNs, trueTimeNs)) {
        checkReportedBound(order);
      }
    }
  }

  void finishCheck() {
    goodClockInversions
        .computeVerdict((_, _) -> 0)
        .reportMisses(
            violations,
            Violation.REPORTED_BOUND,
            capacity,
            "orders of good clocks follow one that is later by more than both reported bounds"
                + worstInversion);
  }

  private void checkReportedBound(SequencedOrder order) {
    long trueTimeNs = order.trueTimeNs;
    long boundNs = order.reportedBoundNs;
    boolean isInverted = trueTimeNs + boundNs + uncertaintyNs < maxGoodClockStartNs;
    if (isInverted) {
      goodClockInversions.addMiss(trueTimeNs, isInversionExplained(order.gatewayId, trueTimeNs));
      long excessNs = maxGoodClockStartNs - trueTimeNs - boundNs;
      if (excessNs > maxExcessNs) {
        maxExcessNs = excessNs;
        worstInversion =
            String.format(
                Locale.ROOT,
                ", most at %.3f s, where %s precedes %s",
                periods.toSeconds(trueTimeNs),
                describeOrder(latestGoodClockOrder),
                describeOrder(order));
      }
    } else {
      goodClockInversions.addEvent(trueTimeNs, false);
    }
    if (trueTimeNs - boundNs > maxGoodClockStartNs) {
      maxGoodClockStartNs = trueTimeNs - boundNs;
      copyOrder(order, latestGoodClockOrder);
    }
  }

  private boolean isInversionExplained(int gatewayId, long trueTimeNs) {
    int secondIndex = seconds.getIndex(trueTimeNs);
    return periods.isImpaired(RunDescription.Fault.Impairment.ORDER_ENTRY, trueTimeNs, trueTimeNs)
        || !capacity.hasCapacity(secondIndex, gatewayId)
        || !capacity.hasCapacity(secondIndex, latestGoodClockOrder.gatewayId);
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
      copyOrder(order, latest);
    }
  }

  private static void copyOrder(SequencedOrder source, SequencedOrder target) {
    target.sequence = source.sequence;
    target.gatewayId = source.gatewayId;
    target.trueTimeNs = source.trueTimeNs;
    target.stampNs = source.stampNs;
    target.correctedNs = source.correctedNs;
    target.penaltyNs = source.penaltyNs;
    target.reportedBoundNs = source.reportedBoundNs;
    target.declaredBoundNs = source.declaredBoundNs;
  }

  private static String describeOrder(SequencedOrder order) {
    return "sequence "
        + order.sequence
        + " (gateway "
        + order.gatewayId
        + ", stamp - true "
        + (order.stampNs - order.trueTimeNs)
        + " ns, corrected - true "
        + (order.correctedNs - order.trueTimeNs)
        + " ns, penalty "
        + order.penaltyNs
        + " ns, reported bound "
        + order.reportedBoundNs
        + " ns, declared bound "
        + order.declaredBoundNs
        + " ns)";
  }
}
