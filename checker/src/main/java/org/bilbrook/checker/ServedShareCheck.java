package org.bilbrook.checker;

import org.bilbrook.protocol.RefusalReason;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the service took nearly all of the load. A run in which it did not has failed, and is
 * void only as far as stalls explain the shortfall.
 */
final class ServedShareCheck {
  private static final double MAX_UNSUBMITTED_SHARE = 0.01;
  private static final double MAX_REFUSAL_SHARE = 0.05;

  private static final class Counts {
    long totalCount;
    long unexplainedCount;

    void addMiss(boolean isUnexplained) {
      totalCount++;
      unexplainedCount += isUnexplained ? 1 : 0;
    }

    void addCounts(Counts other) {
      totalCount += other.totalCount;
      unexplainedCount += other.unexplainedCount;
    }
  }

  private final RunPeriods periods;
  private final ViolationLog violations;
  private final HostCapacity capacity;
  private final Counts unsubmitted = new Counts();
  private final Counts overloadRefusals = new Counts();
  private final Counts otherRefusals = new Counts();
  private @Nullable Double offeredShare;
  private @Nullable String voidReason;

  ServedShareCheck(RunDescription run, ViolationLog violations, HostCapacity capacity) {
    this.violations = violations;
    this.capacity = capacity;
    periods = new RunPeriods(run);
  }

  /** Takes a measured order that the client library's backpressure rejected. */
  void addNotSubmitted(int gatewayId, long trueTimeNs, boolean hasOwnFault) {
    unsubmitted.addMiss(
        !hasOwnFault
            && !periods.isInFaultWindow(trueTimeNs)
            && !periods.isImpaired(
                RunDescription.Fault.Impairment.ORDER_ENTRY, trueTimeNs, trueTimeNs)
            && !capacity.hasBacklog(gatewayId, trueTimeNs, trueTimeNs));
  }

  /** Takes a healthy gateway's measured refusal outside the fault windows. */
  void addRefusal(String reason, boolean isUnexplained) {
    boolean isOverloaded = RefusalReason.OVERLOADED.name().equals(reason);
    (isOverloaded ? overloadRefusals : otherRefusals).addMiss(isUnexplained);
  }

  void mergeCheck(ServedShareCheck other) {
    unsubmitted.addCounts(other.unsubmitted);
    overloadRefusals.addCounts(other.overloadRefusals);
    otherRefusals.addCounts(other.otherRefusals);
  }

  /** Call after the other checks of refusals, whose findings it depends on. */
  void finishCheck(long submittedCount, long healthyOutcomeCount, boolean isOverloadAllowed) {
    long scheduledCount = submittedCount + unsubmitted.totalCount;
    offeredShare = Ratios.divide(submittedCount, scheduledCount);
    var refusals = new Counts();
    refusals.addCounts(otherRefusals);
    if (!isOverloadAllowed) {
      refusals.addCounts(overloadRefusals);
    }
    if (unsubmitted.unexplainedCount > MAX_UNSUBMITTED_SHARE * scheduledCount) {
      reportShortfall(unsubmitted, scheduledCount, "scheduled orders met backpressure");
    } else if (refusals.unexplainedCount > MAX_REFUSAL_SHARE * healthyOutcomeCount) {
      reportShortfall(refusals, healthyOutcomeCount, "orders of healthy gateways were refused");
    } else if (scheduledCount == 0
        || unsubmitted.totalCount > MAX_UNSUBMITTED_SHARE * scheduledCount) {
      voidReason = "under 99% of the scheduled orders were submitted";
    } else if (refusals.totalCount > MAX_REFUSAL_SHARE * healthyOutcomeCount
        && (violations.isUnjudged(Violation.PUNCTUAL_REFUSAL)
            || violations.isUnjudged(Violation.HALT))) {
      voidReason = "over 5% of the healthy gateways' orders were refused, and stalls explain that";
    }
  }

  @Nullable Double getOfferedShare() {
    return offeredShare;
  }

  @Nullable String getVoidReason() {
    return voidReason;
  }

  private void reportShortfall(Counts misses, long totalCount, String finding) {
    violations.addViolation(
        Violation.PUNCTUAL_REFUSAL,
        "%d of %d %s; no stall explains %d of them",
        misses.totalCount,
        totalCount,
        finding,
        misses.unexplainedCount);
  }
}
