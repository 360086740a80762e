package org.bilbrook.checker;

import org.bilbrook.protocol.GatewayModel;

/** Checks that one degraded clock is flagged and penalized, and later cleared, in the feed. */
final class ClockFlagCheck {
  private static final long INTERVAL_NS = 100_000_000;

  /**
   * The total time allowed without the flag, counted in intervals with orders to exclude outages.
   */
  private static final int MAX_FLAG_INTERVAL_COUNT = 50;

  /** Clearing takes longer, because the jitter estimate decays gradually. */
  private static final int MAX_CLEAR_INTERVAL_COUNT = 150;

  /** Separates the penalty of a few microseconds of jitter from that of a degraded clock. */
  private static final int MAX_HEALTHY_PENALTY_NS = 8_000;

  private final int gatewayId;
  private final RunDescription.Degradation degradation;
  private final ViolationLog violations;
  private boolean isDegraded = true;
  private boolean isReported;
  private int intervalCount;

  private long lastInterval = Long.MIN_VALUE;

  ClockFlagCheck(int gatewayId, RunDescription.Degradation degradation, ViolationLog violations) {
    this.gatewayId = gatewayId;
    this.degradation = degradation;
    this.violations = violations;
  }

  /** Takes the gateway's orders in sequence, each with the model entry that applies to it. */
  void checkOrder(long trueTimeNs, GatewayModel entry) {
    if (isDegraded && trueTimeNs > degradation.endNs()) {
      isDegraded = false;
      isReported = false;
      intervalCount = 0;
    }
    boolean isFlagged = (entry.getFlags() & GatewayModel.FLAG_DEGRADED) != 0;
    boolean isPenalized = entry.getPenaltyNs() > MAX_HEALTHY_PENALTY_NS;
    if (isReported
        || trueTimeNs < degradation.startNs()
        || (isFlagged == isDegraded && isPenalized == isDegraded)) {
      return;
    }
    if (trueTimeNs / INTERVAL_NS != lastInterval) {
      lastInterval = trueTimeNs / INTERVAL_NS;
      intervalCount++;
    }
    if (intervalCount > (isDegraded ? MAX_FLAG_INTERVAL_COUNT : MAX_CLEAR_INTERVAL_COUNT)) {
      isReported = true;
      violations.addViolation(
          Violation.CLOCK_FLAG,
          "gateway %d is %s, but has the flags %d and a penalty of %d ns",
          gatewayId,
          isDegraded ? "degraded" : "healthy again",
          entry.getFlags(),
          entry.getPenaltyNs());
    }
  }
}
