package org.bilbrook.checker;

import static org.bilbrook.checker.RunDescription.NEVER;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;
import java.util.TreeSet;
import org.bilbrook.checker.RunDescription.Fault.Impairment;
import org.bilbrook.protocol.RefusalReason;
import org.jspecify.annotations.Nullable;

/** Checks that the service accepts the orders that a gateway with a usable clock sends in time. */
final class PunctualOrderCheck {
  // The shares of a second's orders that stalls below the counters' resolution can explain.
  private static final double MARKET_TOLERANCE = 0.001;
  private static final double GATEWAY_TOLERANCE = 0.05;

  /** More unexplained refusals break the promise even within one second, as in a handover. */
  private static final long MAX_EXCESS_COUNT = 10_000;

  /** The time in which a gateway sends the backlog of its own fault. */
  private static final long GATEWAY_RECOVERY_NS = 3 * RunPeriods.NANOS_PER_SECOND;

  private final RunDescription run;
  private final RunPeriods periods;
  private final RunSeconds seconds;
  private final ViolationLog violations;
  private final HostCapacity capacity;
  private final @Nullable MissCounts[] refusalsByGateway;
  private final long[] exemptUntilNs;
  private final MissCounts overloadRefusals;
  private final BitSet backlogSecondIndexes = new BitSet();
  private final Set<String> reasons = new TreeSet<>();

  PunctualOrderCheck(RunDescription run, ViolationLog violations, HostCapacity capacity) {
    this.capacity = capacity;
    this.run = run;
    this.violations = violations;
    periods = new RunPeriods(run);
    seconds = new RunSeconds(run);
    refusalsByGateway = new MissCounts[run.gateways().size()];
    exemptUntilNs = new long[refusalsByGateway.length];
    Arrays.fill(exemptUntilNs, Long.MIN_VALUE);
    overloadRefusals = new MissCounts(seconds);
  }

  /** Records the start of a gateway's own fault, or its end. */
  void setAvailable(int gatewayId, boolean isAvailable, long nowNs) {
    exemptUntilNs[gatewayId] = isAvailable ? nowNs + GATEWAY_RECOVERY_NS : NEVER;
  }

  void recordRestart(int gatewayId, long nowNs) {
    exemptUntilNs[gatewayId] = Math.max(exemptUntilNs[gatewayId], nowNs + GATEWAY_RECOVERY_NS);
  }

  /** Returns whether the gateway's latest own fault can have delayed an order. */
  boolean isDelayedByOwnFault(int gatewayId, long trueTimeNs) {
    return trueTimeNs < exemptUntilNs[gatewayId];
  }

  /**
   * Takes an order's outcome; {@code reason} is null for an acknowledgement.
   *
   * @return whether it is a refusal that neither its gateway nor a stall explains
   */
  boolean checkOutcome(
      int gatewayId, long trueTimeNs, long outcomeTimeNs, @Nullable String reason) {
    boolean isDelayed = outcomeTimeNs - trueTimeNs >= StallSeries.MIN_BACKLOG_DELAY_NS;
    // A delayed refusal is no evidence of a backlog, or it would excuse itself.
    if (reason == null && isDelayed && !isDelayedByOwnFault(gatewayId, trueTimeNs)) {
      // Shedding follows the demand of the last second.
      backlogSecondIndexes.set(seconds.getIndex(trueTimeNs), seconds.getIndex(outcomeTimeNs) + 2);
    }
    MissCounts refusals = refusalsByGateway[gatewayId];
    if (refusals == null) {
      refusals = new MissCounts(seconds);
      refusalsByGateway[gatewayId] = refusals;
    }
    if (RefusalReason.OVERLOADED.name().equals(reason)) {
      refusals.addEvent(trueTimeNs, false);
      boolean isStalled = capacity.hasBacklog(gatewayId, trueTimeNs, outcomeTimeNs);
      boolean isImpaired =
          isDelayed && periods.isImpaired(Impairment.ORDER_ENTRY, trueTimeNs, outcomeTimeNs);
      overloadRefusals.addMiss(trueTimeNs, isStalled || isImpaired);
      return !isStalled;
    }
    overloadRefusals.addEvent(trueTimeNs, false);
    if (reason == null || isExempt(gatewayId, trueTimeNs, reason)) {
      refusals.addEvent(trueTimeNs, false);
      return false;
    }
    reasons.add(reason);
    boolean isStalled =
        RefusalReason.WINDOW_CLOSED.name().equals(reason)
            ? isFrameStalled(gatewayId, trueTimeNs, outcomeTimeNs)
            : capacity.hasBacklog(gatewayId, trueTimeNs, outcomeTimeNs);
    refusals.addMiss(
        trueTimeNs,
        isStalled || periods.isImpaired(Impairment.ORDER_ENTRY, trueTimeNs, outcomeTimeNs));
    return !isStalled;
  }

  /**
   * While the order's window was open, the gateway's thread must have stalled for half as long as
   * the window can wait, or a host for all of that, since the service waits for its own threads.
   */
  private boolean isFrameStalled(int gatewayId, long trueTimeNs, long outcomeTimeNs) {
    long maxWindowNs = run.settings().maxWindowNs();
    long closeNs = Math.min(outcomeTimeNs, trueTimeNs + maxWindowNs);
    return !capacity.isObserved(trueTimeNs)
        || capacity.getGatewayDelayNs(gatewayId, trueTimeNs, closeNs) >= maxWindowNs / 2
        || capacity.getHostDelayNs(trueTimeNs, closeNs) >= maxWindowNs;
  }

  /** Takes over {@code gatewayIds}, whose outcomes only {@code other} has checked. */
  void mergeCheck(PunctualOrderCheck other, int[] gatewayIds) {
    for (int gatewayId : gatewayIds) {
      refusalsByGateway[gatewayId] = other.refusalsByGateway[gatewayId];
    }
    overloadRefusals.addCounts(other.overloadRefusals);
    backlogSecondIndexes.or(other.backlogSecondIndexes);
    reasons.addAll(other.reasons);
  }

  /** If {@code isOverloadAllowed}, the load explains {@code OVERLOADED} beside a backlog. */
  void finishCheck(boolean isOverloadAllowed) {
    overloadRefusals
        .computeVerdict(
            (index, count) -> isOverloadAllowed && backlogSecondIndexes.get(index) ? count : 0)
        .reportMisses(
            violations, Violation.PUNCTUAL_REFUSAL, capacity, "orders were refused as OVERLOADED");
    var marketRefusals = new MissCounts(seconds);
    for (MissCounts refusals : refusalsByGateway) {
      if (refusals != null) {
        marketRefusals.addCounts(refusals);
      }
    }
    String finding = "were refused as " + String.join(" or ", reasons);
    MissCounts.Verdict marketVerdict =
        computeVerdict(marketRefusals, MARKET_TOLERANCE).limitExcess(MAX_EXCESS_COUNT);
    marketVerdict.reportMisses(
        violations, Violation.PUNCTUAL_REFUSAL, capacity, "orders " + finding);
    for (int id = 0; id < refusalsByGateway.length && !marketVerdict.isBroken(); id++) {
      MissCounts refusals = refusalsByGateway[id];
      if (refusals != null) {
        MissCounts.Verdict verdict = computeVerdict(refusals, GATEWAY_TOLERANCE);
        if (verdict.isBroken()) {
          verdict.reportMisses(
              violations,
              Violation.PUNCTUAL_REFUSAL,
              capacity,
              "orders of gateway " + id + " " + finding);
        }
      }
    }
  }

  private static MissCounts.Verdict computeVerdict(MissCounts refusals, double tolerance) {
    return refusals.computeVerdict(
        (_, count) -> MissCounts.computeCountWithMargin(tolerance, count));
  }

  /** {@link RefusalCheck} judges halts and rate limits. */
  private boolean isExempt(int gatewayId, long trueTimeNs, String reason) {
    if (RefusalReason.HALTED.name().equals(reason)
        || RefusalReason.RATE_LIMITED.name().equals(reason)) {
      return true;
    }
    RunDescription.Gateway gateway = run.gateways().get(gatewayId);
    // The window must follow a clock that degrades quietly, but not a backdater or a declared step.
    boolean isWindowRequired =
        RefusalReason.WINDOW_CLOSED.name().equals(reason)
            && gateway.undeclaredEventStartNs() != NEVER
            && trueTimeNs < gateway.backdatingStartNs();
    return (gateway.hasClockEvent(trueTimeNs, trueTimeNs + run.settings().maxWindowNs())
            && !isWindowRequired)
        || isDelayedByOwnFault(gatewayId, trueTimeNs)
        || gateway.path().getRoundTripNs(trueTimeNs) + gateway.path().maxJitterNs()
            > run.settings().maxWindowNs();
  }
}
