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

  // The base time of the batch that carries the model in force, and the penalties before it.
  private long modelBaseTimeNs = Long.MIN_VALUE;
  private int[] previousPenaltiesNs = {};

  WindowCheck(RunDescription run, ViolationLog violations) {
    this.run = run;
    this.periods = new RunPeriods(run);
    this.violations = violations;
    maxWindowNs = run.settings().maxWindowNs();
    gateways = run.gateways().toArray(RunDescription.Gateway[]::new);
  }

  /** Call it for a batch with a new model, with the previous model's penalties by gateway. */
  void startModel(long baseTimeNs, int[] penaltiesNs) {
    modelBaseTimeNs = baseTimeNs;
    previousPenaltiesNs = penaltiesNs.clone();
  }

  /**
   * Returns the penalty that has delayed {@code order}. A pending order whose penalty falls has
   * waited under the previous one, and its key is raised to the base time of the new model's batch.
   */
  private int findAppliedPenaltyNs(SequencedOrder order) {
    return order.correctedNs + order.penaltyNs == modelBaseTimeNs
        ? Math.max(order.penaltyNs, previousPenaltiesNs[order.gatewayId])
        : order.penaltyNs;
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
            + findAppliedPenaltyNs(order)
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
