package org.bilbrook.tools.acceptance;

import java.util.List;

/**
 * Checks one gateway against its rate limit, with a burst of one second for each ingress process
 * that it uses in an interval. An order was admitted at some time between its true time and its
 * outcome, so only what no such times could explain is a violation.
 */
final class RateLimitCheck {
  /** Orders of tolerance for the rounding of the rate and the burst. */
  private static final int TOLERANCE = 1;

  /** Allows some bursts in every interval, and one more at each of the given times. */
  private final class Allowance {
    private final int burstCount;
    private final List<Long> burstTimesNs;

    /** The lowest excess of acknowledged orders, at any earlier true time. */
    private double minExcess = Double.POSITIVE_INFINITY;

    Allowance(int burstCount, List<Long> burstTimesNs) {
      this.burstCount = burstCount;
      this.burstTimesNs = burstTimesNs;
    }

    void checkAcknowledgement(long trueTimeNs, long outcomeTimeNs) {
      minExcess = Math.min(minExcess, computeExcess(trueTimeNs) - 1);
      double excess =
          computeExcess(outcomeTimeNs) - minExcess - (double) burstCount * limit.ordersPerSecond();
      if (excess > TOLERANCE) {
        reportViolation("was acknowledged " + (long) excess + " orders beyond its limit");
      }
    }

    private double computeExcess(long timeNs) {
      double count = (double) burstTimesNs.stream().filter(burstNs -> burstNs <= timeNs).count();
      return acknowledgedCount - convertToOrders(timeNs) - count * limit.ordersPerSecond();
    }
  }

  private final Timeline.RateLimit limit;
  private final Findings findings;
  private final List<Allowance> allowances;
  private long gatewaySequence;
  private long submittedCount;
  private long acknowledgedCount;

  /** The lowest excess of submitted orders over the rate, at any earlier outcome. */
  private double minSubmittedExcess = Double.POSITIVE_INFINITY;

  RateLimitCheck(Timeline.RateLimit limit, Findings findings) {
    this.limit = limit;
    this.findings = findings;
    // Each of the two is an upper bound on the number of processes used in an interval.
    allowances =
        List.of(
            new Allowance(1, limit.moveTimesNs()),
            new Allowance(limit.ingressCount(), limit.firstUseTimesNs()));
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
      acknowledgedCount++;
      allowances.forEach(allowance -> allowance.checkAcknowledgement(trueTimeNs, outcomeTimeNs));
    }
  }

  /** A discarded order may have reached an ingress, and so have counted against the limit. */
  void addDiscardedOrder() {
    submittedCount++;
  }

  private double convertToOrders(long timeNs) {
    return timeNs * 1e-9 * limit.ordersPerSecond();
  }

  private void reportViolation(String evidence) {
    findings.reportViolation(
        Violation.RATE_LIMIT,
        "order %d of gateway %d %s of %d a second"
            .formatted(gatewaySequence, limit.gatewayId(), evidence, limit.ordersPerSecond()));
  }
}
