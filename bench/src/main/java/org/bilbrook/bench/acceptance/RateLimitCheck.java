package org.bilbrook.bench.acceptance;

/**
 * Checks one gateway against its rate limit, with a burst of one second for each move. An order was
 * admitted at some time between its true time and its outcome, so only what no such times could
 * explain is a violation.
 */
final class RateLimitCheck {
  /** Orders of tolerance for the rounding of the rate and the burst. */
  private static final int TOLERANCE = 1;

  private final Timeline.RateLimit limit;
  private final Findings findings;
  private long gatewaySequence;
  private long submittedCount;
  private long acknowledgedCount;

  /** The lowest excess of acknowledged orders over the allowance, at any earlier true time. */
  private double minAcknowledgedExcess = Double.POSITIVE_INFINITY;

  /** The lowest excess of submitted orders over the rate, at any earlier outcome. */
  private double minSubmittedExcess = Double.POSITIVE_INFINITY;

  RateLimitCheck(Timeline.RateLimit limit, Findings findings) {
    this.limit = limit;
    this.findings = findings;
  }

  /** Takes the gateway's orders in sequence. */
  void checkOrder(long trueTimeNs, long outcomeTimeNs, boolean isAcknowledged, boolean isLimited) {
    int burst = limit.ordersPerSecond();
    minSubmittedExcess =
        Math.min(minSubmittedExcess, submittedCount - convertToOrders(outcomeTimeNs));
    gatewaySequence++;
    submittedCount++;
    if (isLimited
        && submittedCount - convertToOrders(trueTimeNs) - minSubmittedExcess < burst - TOLERANCE) {
      reportViolation("was refused within its limit");
    }
    if (isAcknowledged) {
      minAcknowledgedExcess =
          Math.min(minAcknowledgedExcess, acknowledgedCount - computeAllowance(trueTimeNs));
      acknowledgedCount++;
      double excess =
          acknowledgedCount - computeAllowance(outcomeTimeNs) - minAcknowledgedExcess - burst;
      if (excess > TOLERANCE) {
        reportViolation("was acknowledged " + (long) excess + " orders beyond its limit");
      }
    }
  }

  /** A discarded order may have reached an ingress, and so have counted against the limit. */
  void addDiscardedOrder() {
    submittedCount++;
  }

  private double convertToOrders(long timeNs) {
    return timeNs * 1e-9 * limit.ordersPerSecond();
  }

  private double computeAllowance(long timeNs) {
    long moveCount = limit.moveTimesNs().stream().filter(moveNs -> moveNs <= timeNs).count();
    return convertToOrders(timeNs) + (double) moveCount * limit.ordersPerSecond();
  }

  private void reportViolation(String evidence) {
    findings.reportViolation(
        Violation.RATE_LIMIT,
        "order %d of gateway %d %s of %d a second"
            .formatted(gatewaySequence, limit.gatewayId(), evidence, limit.ordersPerSecond()));
  }
}
