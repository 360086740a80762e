package org.bilbrook.tools.acceptance;

import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.bilbrook.protocol.RefusalReason;
import org.jspecify.annotations.Nullable;

/**
 * Checks that orders are refused as {@code RATE_LIMITED} and {@code HALTED} exactly when they
 * should be, and counts all other refusals for the fault that preceded them.
 */
final class RefusalCheck {
  /** The time allowed for trading to halt or to resume after the free space has changed. */
  static final long HALT_TIMEOUT_NS = 2_000_000_000;

  /** The outcomes that arrived between the start of one fault and the start of the next. */
  private static final class FaultEffect {
    private final Map<RefusalReason, Long> refusalCounts = new EnumMap<>(RefusalReason.class);
    private long maxLatencyNs;
  }

  private final Timeline timeline;
  private final Findings findings;
  private final Map<Integer, RateLimitCheck> rateLimitChecks = new HashMap<>();
  private final BitSet limitedGatewayIds = new BitSet();
  private final BitSet haltedPeriodIndexes = new BitSet();
  private final long[] faultStartTimesNs;
  private final List<FaultEffect> faultEffects;

  RefusalCheck(Timeline timeline, Findings findings) {
    this.timeline = timeline;
    this.findings = findings;
    for (Timeline.RateLimit limit : timeline.rateLimits()) {
      limitedGatewayIds.set(limit.gatewayId());
      rateLimitChecks.put(limit.gatewayId(), new RateLimitCheck(limit, findings));
    }
    faultStartTimesNs =
        timeline.singleFaults().stream().mapToLong(Timeline.SingleFault::startNs).toArray();
    faultEffects = Stream.generate(FaultEffect::new).limit(faultStartTimesNs.length).toList();
  }

  /** Takes each gateway's orders in sequence; {@code reason} is null for an acknowledgement. */
  void checkOutcome(
      int gatewayId, long trueTimeNs, long outcomeTimeNs, @Nullable RefusalReason reason) {
    boolean isLimited = reason == RefusalReason.RATE_LIMITED;
    RateLimitCheck rateLimit =
        limitedGatewayIds.get(gatewayId) ? rateLimitChecks.get(gatewayId) : null;
    if (rateLimit != null) {
      rateLimit.checkOrder(trueTimeNs, outcomeTimeNs, reason == null, isLimited);
    } else if (isLimited) {
      findings.reportViolation(
          Violation.RATE_LIMIT, "gateway " + gatewayId + " has no limit, but was limited");
    }
    List<Timeline.FullDisk> fullDisks = timeline.fullDisks();
    if (fullDisks != null) {
      checkHalt(fullDisks, gatewayId, trueTimeNs, outcomeTimeNs, reason);
    }
    int index = Arrays.binarySearch(faultStartTimesNs, outcomeTimeNs);
    int faultIndex = index < 0 ? -index - 2 : index;
    if (faultIndex >= 0 && !isLimited) {
      FaultEffect effect = faultEffects.get(faultIndex);
      effect.maxLatencyNs = Math.max(effect.maxLatencyNs, outcomeTimeNs - trueTimeNs);
      if (reason != null) {
        effect.refusalCounts.merge(reason, 1L, Long::sum);
      }
    }
  }

  /** Takes an order that a restart discarded, before the orders of the new client. */
  void addDiscardedOrder(int gatewayId) {
    RateLimitCheck rateLimit = rateLimitChecks.get(gatewayId);
    if (rateLimit != null) {
      rateLimit.addDiscardedOrder();
    }
  }

  void finishCheck() {
    List<Timeline.FullDisk> fullDisks = timeline.fullDisks();
    int index = haltedPeriodIndexes.nextClearBit(0);
    if (fullDisks != null && index < fullDisks.size()) {
      findings.reportViolation(
          Violation.FULL_DISK, "no order was refused as HALTED in " + fullDisks.get(index));
    }
    for (int faultIndex = 0; faultIndex < faultEffects.size(); faultIndex++) {
      String prefix = "after." + timeline.singleFaults().get(faultIndex).kind();
      FaultEffect effect = faultEffects.get(faultIndex);
      findings.addToTotal(prefix + ".count", 1);
      findings.addToTotal(prefix + ".count_with_refusals", effect.refusalCounts.isEmpty() ? 0 : 1);
      findings.updateMaximum(prefix + ".max_outcome_latency_ms", effect.maxLatencyNs / 1_000_000);
      effect.refusalCounts.forEach(
          (reason, count) -> findings.addToTotal(prefix + ".refused." + reason, count));
    }
  }

  private void checkHalt(
      List<Timeline.FullDisk> fullDisks,
      int gatewayId,
      long trueTimeNs,
      long outcomeTimeNs,
      @Nullable RefusalReason reason) {
    for (int index = 0; index < fullDisks.size(); index++) {
      Timeline.FullDisk period = fullDisks.get(index);
      if (reason == RefusalReason.HALTED
          && outcomeTimeNs >= period.startNs()
          && trueTimeNs <= period.endNs() + HALT_TIMEOUT_NS) {
        haltedPeriodIndexes.set(index);
        return;
      }
      if (reason == null
          && trueTimeNs > period.startNs() + HALT_TIMEOUT_NS
          && outcomeTimeNs < period.endNs()) {
        findings.reportViolation(
            Violation.FULL_DISK,
            "gateway %d's order at %d ns was acknowledged in %s"
                .formatted(gatewayId, trueTimeNs, period));
      }
    }
    if (reason == RefusalReason.HALTED) {
      findings.reportViolation(
          Violation.FULL_DISK,
          "gateway %d's order at %d ns was refused as HALTED, but no disk was full"
              .formatted(gatewayId, trueTimeNs));
    }
  }
}
