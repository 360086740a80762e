package org.bilbrook.checker;

/**
 * Checks that the service refuses a late order, instead of placing it under a bound that is wide
 * enough to satisfy {@link TrueTimeCheck}. It does not use the order's own declared bound as a
 * limit; see journal/checker.md.
 */
final class WindowCheck {
  private final RunDescription run;
  private final RunPeriods periods;
  private final ViolationLog violations;
  private final long maxWindowNs;
  private final RunDescription.Gateway[] gateways;

  /** A true time through which the window had closed when the latest order was placed. */
  private long closedThroughNs = Long.MIN_VALUE;

  WindowCheck(RunDescription run, ViolationLog violations) {
    this.run = run;
    this.periods = new RunPeriods(run);
    this.violations = violations;
    maxWindowNs = run.settings().maxWindowNs();
    gateways = run.gateways().toArray(RunDescription.Gateway[]::new);
  }

  void checkOrder(SequencedOrder order) {
    if (order.isBackdated) {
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
  }
}
