package org.bilbrook.checker;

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

  private final RunDescription run;
  private final RunPeriods periods;
  private final ViolationLog violations;
  private final long maxWindowNs;
  private final long maxAsymmetryNs;
  private final long[] orderCounts;
  private final long[] looseBoundCounts;

  /** A true time through which the window had closed when the latest order was placed. */
  private long closedThroughNs = Long.MIN_VALUE;

  WindowCheck(RunDescription run, ViolationLog violations) {
    this.run = run;
    this.periods = new RunPeriods(run);
    this.violations = violations;
    maxWindowNs = run.settings().maxWindowNs();
    maxAsymmetryNs = run.settings().maxInjectedRoundTripNs() / 2;
    orderCounts = new long[run.gateways().size()];
    looseBoundCounts = new long[orderCounts.length];
  }

  void checkOrder(SequencedOrder order) {
    if (order.isExemptFromTrueTime) {
      return;
    }
    // A clock whose visible error exceeds max_window is refused, so no correct placement is further
    // back.
    long limitNs =
        maxWindowNs
            + maxAsymmetryNs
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
    if (order.isHealthy
        && order.reportedBoundNs > 0
        && order.trueTimeNs - run.loadStartNs() > LEARNING_DURATION_NS) {
      orderCounts[order.gatewayId]++;
      if (order.declaredBoundNs > limitNs + order.reportedBoundNs + maxAsymmetryNs
          && !periods.isInFaultWindow(order.trueTimeNs)) {
        looseBoundCounts[order.gatewayId]++;
      }
    }
  }

  /** A handover or a queue widens bounds briefly, so only a gateway's typical bound is limited. */
  void checkBoundWidths() {
    for (int gatewayId = 0; gatewayId < orderCounts.length; gatewayId++) {
      long orderCount = orderCounts[gatewayId];
      if (orderCount >= MIN_ORDER_COUNT && 2 * looseBoundCounts[gatewayId] > orderCount) {
        violations.addViolation(
            Violation.DECLARED_BOUND,
            "%d of %d orders of healthy gateway %d have a loose bound",
            looseBoundCounts[gatewayId],
            orderCount,
            gatewayId);
      }
    }
  }
}
