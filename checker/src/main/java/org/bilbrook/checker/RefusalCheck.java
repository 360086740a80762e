package org.bilbrook.checker;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.bilbrook.protocol.RefusalReason;
import org.jspecify.annotations.Nullable;

/**
 * Checks that orders are refused as {@code RATE_LIMITED} and {@code HALTED} exactly when they
 * should be.
 */
final class RefusalCheck {
  /** The time allowed for trading to halt or to resume after the free space has changed. */
  private static final long HALT_TIMEOUT_NS = 2 * RunPeriods.NANOS_PER_SECOND;

  /** Trading halts 2 s after the last report of an edge relay, which can precede the fault. */
  private static final long MIN_RELAY_SILENCE_NS = RunPeriods.NANOS_PER_SECOND;

  private static final long GROUP_INTERVAL_NS = 10_000_000;

  /** A refusal that no halt explains. */
  private record Refusal(int gatewayId, long trueTimeNs, long outcomeTimeNs) {}

  private final RunDescription run;
  private final RunPeriods periods;
  private final ViolationLog violations;
  private final @Nullable RateLimitCheck[] rateLimits;
  private final List<RunDescription.Fault> halts;
  private final BitSet observedHaltIndexes = new BitSet();

  /** One for each interval of true time. */
  private final Map<Long, Refusal> unexplainedRefusals = new TreeMap<>();

  /** {@code run} must already have the actual times of the faults that must halt trading. */
  RefusalCheck(RunDescription run, ViolationLog violations) {
    this.run = run;
    this.periods = new RunPeriods(run);
    this.violations = violations;
    halts =
        run.faults().stream()
            .filter(fault -> fault.effect() == RunDescription.Fault.Effect.HALT)
            .toList();
    rateLimits = new RateLimitCheck[run.gateways().size()];
    for (int gatewayId = 0; gatewayId < rateLimits.length; gatewayId++) {
      if (run.gateways().get(gatewayId).rateLimit() > 0) {
        rateLimits[gatewayId] = new RateLimitCheck(run, gatewayId, violations);
      }
    }
  }

  /** Takes each gateway's orders in sequence; {@code reason} is null for an acknowledgement. */
  void checkOutcome(int gatewayId, long trueTimeNs, long outcomeTimeNs, @Nullable String reason) {
    boolean isLimited = RefusalReason.RATE_LIMITED.name().equals(reason);
    RateLimitCheck rateLimit = rateLimits[gatewayId];
    if (rateLimit != null) {
      rateLimit.checkOrder(trueTimeNs, outcomeTimeNs, reason == null, isLimited);
    } else if (isLimited && (run.hasExactChecks() || run.gateways().get(gatewayId).healthy())) {
      reportViolation(Violation.RATE_LIMIT, gatewayId, trueTimeNs, "was limited without a limit");
    }
    checkHalt(gatewayId, trueTimeNs, outcomeTimeNs, reason);
  }

  void recordMove(int gatewayId, int ingressId, long nowNs) {
    RateLimitCheck rateLimit = rateLimits[gatewayId];
    if (rateLimit != null) {
      rateLimit.recordMove(ingressId, nowNs);
    }
  }

  void addFencedOrder(int gatewayId) {
    RateLimitCheck rateLimit = rateLimits[gatewayId];
    if (rateLimit != null) {
      rateLimit.addFencedOrder();
    }
  }

  void mergeCheck(RefusalCheck other) {
    observedHaltIndexes.or(other.observedHaltIndexes);
    unexplainedRefusals.putAll(other.unexplainedRefusals);
  }

  /**
   * Trading also halts while a fault or a stalled host suppresses the reports of every edge relay.
   */
  void finishCheck(HostCapacity capacity) {
    for (Refusal refusal : unexplainedRefusals.values()) {
      if (periods.isImpaired(
          RunDescription.Fault.Impairment.RELAY_REPORTS,
          refusal.trueTimeNs(),
          refusal.outcomeTimeNs() - MIN_RELAY_SILENCE_NS)) {
        continue;
      }
      if (isSilenceExplained(capacity, refusal)) {
        violations.addUnjudged(
            Violation.HALT,
            "orders were refused as HALTED in the warm-up or a stall; %s",
            capacity.describeCapacity());
      } else {
        reportViolation(
            Violation.HALT,
            refusal.gatewayId(),
            refusal.trueTimeNs(),
            "was refused as HALTED without a cause");
      }
    }
    int index = observedHaltIndexes.nextClearBit(0);
    if (index < halts.size()) {
      violations.addViolation(
          Violation.HALT, "no order was refused as HALTED in %s", halts.get(index));
    }
  }

  private static boolean isSilenceExplained(HostCapacity capacity, Refusal refusal) {
    long fromNs = refusal.trueTimeNs() - HALT_TIMEOUT_NS;
    return !capacity.isObserved(refusal.trueTimeNs())
        || capacity.getHostDelayNs(fromNs, refusal.outcomeTimeNs()) >= MIN_RELAY_SILENCE_NS;
  }

  private void checkHalt(
      int gatewayId, long trueTimeNs, long outcomeTimeNs, @Nullable String reason) {
    boolean isHalted = RefusalReason.HALTED.name().equals(reason);
    for (int index = 0; index < halts.size(); index++) {
      RunDescription.Fault halt = halts.get(index);
      if (isHalted
          && outcomeTimeNs >= halt.startNs()
          && trueTimeNs <= halt.endNs() + HALT_TIMEOUT_NS) {
        observedHaltIndexes.set(index);
        return;
      }
      if (reason == null
          && trueTimeNs > halt.startNs() + HALT_TIMEOUT_NS
          && outcomeTimeNs < halt.endNs()) {
        reportViolation(Violation.HALT, gatewayId, trueTimeNs, "was acknowledged during a halt");
      }
    }
    if (isHalted) {
      unexplainedRefusals.putIfAbsent(
          trueTimeNs / GROUP_INTERVAL_NS, new Refusal(gatewayId, trueTimeNs, outcomeTimeNs));
    }
  }

  private void reportViolation(
      Violation violation, int gatewayId, long trueTimeNs, String finding) {
    violations.addViolation(
        violation,
        "at %.3f s, an order of gateway %d %s",
        periods.toSeconds(trueTimeNs),
        gatewayId,
        finding);
  }
}
