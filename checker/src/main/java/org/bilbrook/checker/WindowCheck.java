package org.bilbrook.checker;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Checks that the service refuses a late order, instead of placing it under a bound that is wide
 * enough to satisfy {@link TrueTimeCheck}. Neither test uses the order's own declared bound as a
 * limit; see journal/checker.md.
 */
final class WindowCheck {
  /**
   * The service widens bounds for 3 s after the first logons, while it learns the common offset.
   */
  private static final long LEARNING_DURATION_NS = 5 * RunPeriods.NANOS_PER_SECOND;

  private static final int MIN_ORDER_COUNT = 100;

  /** Covers the real path, the jitter, and the uncertainty of market time and the market offset. */
  private static final long MAX_BOUND_MARGIN_NS = 1_000_000;

  private final RunDescription run;
  private final RunPeriods periods;
  private final ViolationLog violations;
  private final long maxWindowNs;
  private final RunSeconds seconds;
  private final RunDescription.Gateway[] gateways;

  // Indexed by second, and then by gateway identifier.
  private final int[][] orderCounts;
  private final int[][] looseBoundCounts;

  /** A true time through which the window had closed when the latest order was placed. */
  private long closedThroughNs = Long.MIN_VALUE;

  WindowCheck(RunDescription run, ViolationLog violations) {
    this.run = run;
    this.periods = new RunPeriods(run);
    this.violations = violations;
    maxWindowNs = run.settings().maxWindowNs();
    seconds = new RunSeconds(run);
    gateways = run.gateways().toArray(RunDescription.Gateway[]::new);
    orderCounts = new int[seconds.getCount()][gateways.length];
    looseBoundCounts = new int[seconds.getCount()][gateways.length];
  }

  void checkOrder(SequencedOrder order) {
    if (order.isExemptFromTrueTime) {
      return;
    }
    RunDescription.Gateway gateway = gateways[order.gatewayId];
    long roundTripNs = gateway.path().getRoundTripNs(order.trueTimeNs);
    // A clock whose visible error exceeds max_window is refused, so no correct placement is further
    // back.
    long limitNs =
        maxWindowNs
            + roundTripNs / 2
            + order.reportedBoundNs
            + order.penaltyNs
            + run.timeUncertaintyNs();
    if (order.trueTimeNs + limitNs < closedThroughNs) {
      violations.addViolation(
          Violation.LATE_ACCEPTED,
          "at %.3f s, sequence %d (gateway %d, bound %d ns) follows an order that is at least %d ns"
              + " later",
          periods.toSeconds(order.trueTimeNs),
          order.sequence,
          order.gatewayId,
          order.declaredBoundNs,
          closedThroughNs - order.trueTimeNs);
    }
    closedThroughNs =
        Math.max(closedThroughNs, order.trueTimeNs - Math.min(order.declaredBoundNs, limitNs));
    if (!gateway.namedByClockEvent()
        && order.trueTimeNs - run.loadStartNs() > LEARNING_DURATION_NS
        && !periods.isInFaultWindow(order.trueTimeNs)) {
      int secondIndex = seconds.getIndex(order.trueTimeNs);
      orderCounts[secondIndex][order.gatewayId]++;
      if (order.declaredBoundNs
          > 2 * order.reportedBoundNs
              + order.penaltyNs
              + roundTripNs
              + run.timeUncertaintyNs()
              + (order.reportedBoundNs > 0
                  ? Math.min(maxWindowNs, MAX_BOUND_MARGIN_NS)
                  : maxWindowNs)) {
        looseBoundCounts[secondIndex][order.gatewayId]++;
      }
    }
  }

  /** A handover or a queue widens bounds briefly, so only a gateway's typical bound is limited. */
  void checkBoundWidths(HostCapacity capacity) {
    int[] allIndexes = IntStream.range(0, seconds.getCount()).toArray();
    int[] judgedIndexes =
        Arrays.stream(allIndexes)
            .filter(capacity::hasCapacity)
            .filter(
                index ->
                    !periods.isImpaired(
                        RunDescription.Fault.Impairment.ORDER_ENTRY,
                        seconds.getStartNs(index),
                        seconds.getStartNs(index + 1)))
            .toArray();
    for (int gatewayId = 0; gatewayId < gateways.length; gatewayId++) {
      if (hasMostlyLooseBounds(gatewayId, judgedIndexes)) {
        violations.addViolation(
            Violation.DECLARED_BOUND,
            "most orders of gateway %d, whose clock is good, have a loose bound",
            gatewayId);
      } else if (hasMostlyLooseBounds(gatewayId, allIndexes)) {
        violations.addUnjudged(
            Violation.DECLARED_BOUND,
            "most orders of gateway %d have a loose bound; %s",
            gatewayId,
            capacity.describeCapacity());
      }
    }
  }

  private boolean hasMostlyLooseBounds(int gatewayId, int[] secondIndexes) {
    long orderCount = 0;
    long looseBoundCount = 0;
    for (int index : secondIndexes) {
      orderCount += orderCounts[index][gatewayId];
      looseBoundCount += looseBoundCounts[index][gatewayId];
    }
    return orderCount >= MIN_ORDER_COUNT && 2 * looseBoundCount > orderCount;
  }
}
