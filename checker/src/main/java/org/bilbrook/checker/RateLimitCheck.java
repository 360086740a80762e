package org.bilbrook.checker;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
    final List<Long> burstTimesNs = new ArrayList<>();

    /** The lowest excess of acknowledged orders, at any earlier true time. */
    private double minExcess = Double.POSITIVE_INFINITY;

    void checkAcknowledgement(long trueTimeNs, long outcomeTimeNs, int burstCount) {
      minExcess = Math.min(minExcess, computeExcess(trueTimeNs) - 1);
      double excess =
          computeExcess(outcomeTimeNs) - minExcess - (double) burstCount * ordersPerSecond;
      if (excess > TOLERANCE) {
        reportViolation(trueTimeNs, "was acknowledged " + (long) excess + " orders beyond");
      }
    }

    private double computeExcess(long timeNs) {
      double count = (double) burstTimesNs.stream().filter(burstNs -> burstNs <= timeNs).count();
      return acknowledgedCount - convertToOrders(timeNs) - count * ordersPerSecond;
    }
  }

  private final RunDescription run;
  private final int gatewayId;
  private final long ordersPerSecond;
  private final ViolationLog violations;
  private final Map<Integer, Long> lastLogonNsByIngress = new HashMap<>();

  // Each of the two is an upper bound on the number of processes used in an interval.
  private final Allowance byMoves = new Allowance();
  private final Allowance byRestarts = new Allowance();

  private long submittedCount;
  private long acknowledgedCount;

  /** The lowest excess of submitted orders over the rate, at any earlier outcome. */
  private double minSubmittedExcess = Double.POSITIVE_INFINITY;

  RateLimitCheck(RunDescription run, int gatewayId, ViolationLog violations) {
    this.run = run;
    this.gatewayId = gatewayId;
    this.violations = violations;
    ordersPerSecond = run.gateways().get(gatewayId).rateLimit();
  }

  void recordMove(int ingressId, long nowNs) {
    Long previousNs = lastLogonNsByIngress.put(ingressId, nowNs);
    if (lastLogonNsByIngress.size() > 1 || previousNs != null) {
      byMoves.burstTimesNs.add(nowNs);
    }
    if (previousNs != null && mayHaveRestarted(previousNs, nowNs)) {
      byRestarts.burstTimesNs.add(nowNs);
    }
  }

  /** Takes the gateway's orders in sequence. */
  void checkOrder(long trueTimeNs, long outcomeTimeNs, boolean isAcknowledged, boolean isLimited) {
    minSubmittedExcess =
        Math.min(minSubmittedExcess, submittedCount - convertToOrders(outcomeTimeNs));
    submittedCount++;
    if (isLimited
        && submittedCount - convertToOrders(trueTimeNs) - minSubmittedExcess
            < ordersPerSecond - TOLERANCE) {
      reportViolation(trueTimeNs, "was refused within");
    }
    if (isAcknowledged) {
      acknowledgedCount++;
      byMoves.checkAcknowledgement(trueTimeNs, outcomeTimeNs, 1);
      byRestarts.checkAcknowledgement(
          trueTimeNs, outcomeTimeNs, Math.max(1, lastLogonNsByIngress.size()));
    }
  }

  /** A fenced order may have reached an ingress, and so have counted against the limit. */
  void addFencedOrder() {
    submittedCount++;
  }

  private boolean mayHaveRestarted(long fromNs, long toNs) {
    return !run.hasAllFaults()
        || run.faults().stream()
            .anyMatch(
                fault ->
                    fault.effect() == RunDescription.Fault.Effect.INGRESS_RESTART
                        && fault.endNs() >= fromNs
                        && fault.startNs() <= toNs);
  }

  private double convertToOrders(long timeNs) {
    return (timeNs - run.loadStartNs()) * 1e-9 * ordersPerSecond;
  }

  private void reportViolation(long trueTimeNs, String finding) {
    violations.addViolation(
        Violation.RATE_LIMIT,
        "at %.3f s, gateway %d %s its limit of %d a second",
        new RunPeriods(run).toSeconds(trueTimeNs),
        gatewayId,
        finding,
        ordersPerSecond);
  }
}
