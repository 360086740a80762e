package org.bilbrook.checker;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.agrona.collections.MutableLong;
import org.bilbrook.checker.report.Report;
import org.jspecify.annotations.Nullable;

/** Consumes the events of gateways: outcomes, refusal shares, flags and outages. */
final class GatewayAudit implements GatewayRecorder {
  /**
   * Finished orders that a repeated outcome is compared with; few keep the ledgers in the cache.
   */
  private static final int HISTORY_LENGTH = RecordQueue.RECORDS_PER_PAGE;

  private static final int EXACT_HISTORY_LENGTH = 16 * 1024;

  private static final class Counts {
    long submitted;
    long acknowledged;
    long refused;
    long fenced;
    long unresolved;
    final Map<String, MutableLong> refusedByReason = new TreeMap<>();

    void addCounts(Counts other) {
      submitted += other.submitted;
      acknowledged += other.acknowledged;
      refused += other.refused;
      fenced += other.fenced;
      unresolved += other.unresolved;
      other.refusedByReason.forEach((reason, count) -> addRefusals(reason, count.get()));
    }

    void addRefusals(String reason, long count) {
      refusedByReason.computeIfAbsent(reason, _ -> new MutableLong()).addAndGet(count);
    }
  }

  private final class Gateway {
    final boolean isHealthy;
    final boolean isPublisher;
    final OrderLedger ledger;
    final FlagHistory flags;

    // Measured outcomes outside fault windows; for a gateway with a clock event, while flagged.
    long outcomeCount;
    long refusalCount;

    Gateway(int gatewayId) {
      RunDescription.Gateway description = run.gateways().get(gatewayId);
      isHealthy = description.healthy();
      isPublisher = description.role() == RunDescription.Gateway.Role.PUBLISHER;
      int historyLength = run.hasExactChecks() ? EXACT_HISTORY_LENGTH : HISTORY_LENGTH;
      ledger =
          new OrderLedger(gatewayId, historyLength, violations, recordPool, firstAcknowledgements);
      flags = new FlagHistory();
    }
  }

  private final RunDescription run;
  private final RunPeriods periods;
  private final ViolationLog violations;
  private final HostCapacity capacity;
  private final LatencyStatistics latency;
  private final ServedShareCheck servedShares;
  private final RunSeconds seconds;
  private final RefusalCheck refusals;
  private final PunctualOrderCheck punctualOrders;
  private final FirstAcknowledgements firstAcknowledgements = new FirstAcknowledgements();
  private final OutageTracker outages;
  private final RecordPool recordPool = new RecordPool();
  private final Gateway[] gateways;
  private final Counts measured = new Counts();
  private final Counts warmUp = new Counts();
  private final long[] acknowledgedBySecond;
  private final long[] refusedBySecond;
  private final Map<Integer, Counts> countsByFault = new TreeMap<>();
  private long lastEventTimeNs;

  /**
   * Healthy gateways' refused, backpressured and unresolved orders enter {@code latency} as
   * infinite.
   */
  GatewayAudit(
      RunDescription run,
      ViolationLog violations,
      HostCapacity capacity,
      LatencyStatistics latency) {
    this.capacity = capacity;
    this.run = run;
    this.periods = new RunPeriods(run);
    this.violations = violations;
    this.latency = latency;
    seconds = new RunSeconds(run);
    refusals = new RefusalCheck(run, violations);
    punctualOrders = new PunctualOrderCheck(run, violations, capacity);
    servedShares = new ServedShareCheck(run, violations, capacity);
    outages = new OutageTracker(run);
    acknowledgedBySecond = new long[periods.getSecondCount()];
    refusedBySecond = new long[periods.getSecondCount()];
    gateways = new Gateway[run.gateways().size()];
    for (int i = 0; i < gateways.length; i++) {
      gateways[i] = new Gateway(i);
    }
  }

  @Override
  public void onSubmitted(
      int gatewayId,
      long gatewaySequence,
      long orderIndex,
      int payloadLength,
      long trueTimeNs,
      long stampNs,
      long meanErrorNs,
      long reportedBoundNs,
      int raceId) {
    Gateway gateway = gateways[gatewayId];
    if (!gateway.ledger.hasOutstandingOrders()) {
      outages.startWait(gatewayId, trueTimeNs);
    }
    boolean isWithinBound = Math.abs(stampNs - trueTimeNs) <= reportedBoundNs;
    if (!isWithinBound
        && Math.abs(stampNs - trueTimeNs) > RunDescription.Degradation.MIN_ERROR_NS) {
      gateway.flags.recordMisreport(seconds.getIndex(trueTimeNs));
    }
    if (punctualOrders.isDelayedByOwnFault(gatewayId, trueTimeNs)) {
      gateway.flags.recordOwnFault(seconds.getIndex(trueTimeNs));
    }
    gateway.ledger.addSubmission(
        gatewaySequence,
        orderIndex,
        payloadLength,
        trueTimeNs,
        stampNs,
        meanErrorNs,
        reportedBoundNs,
        raceId,
        !gateway.isHealthy && run.gateways().get(gatewayId).isBackdatingAt(trueTimeNs));
    getCounts(trueTimeNs).submitted++;
    lastEventTimeNs = Math.max(lastEventTimeNs, trueTimeNs);
  }

  @Override
  public void onNotSubmitted(int gatewayId, long trueTimeNs) {
    if (periods.isMeasured(trueTimeNs)) {
      servedShares.addNotSubmitted(
          gatewayId, trueTimeNs, punctualOrders.isDelayedByOwnFault(gatewayId, trueTimeNs));
    }
    if (gateways[gatewayId].isHealthy) {
      latency.recordUndelivered(gatewayId, trueTimeNs);
    }
  }

  @Override
  public void onAcknowledged(
      int gatewayId, long gatewaySequence, long sequence, long declaredBoundNs, long nowNs) {
    Gateway gateway = gateways[gatewayId];
    if (gateway.ledger.addAcknowledgement(
        gatewaySequence, sequence, (int) declaredBoundNs, nowNs)) {
      long trueTimeNs = gateway.ledger.getTrueTimeNs(gatewaySequence);
      getCounts(trueTimeNs).acknowledged++;
      recordOutcome(gatewayId, trueTimeNs, nowNs, acknowledgedBySecond);
      if (gateway.isHealthy) {
        latency.recordAcknowledgement(gatewayId, trueTimeNs, nowNs);
      }
      if (!gateway.isPublisher) {
        punctualOrders.checkOutcome(gatewayId, trueTimeNs, nowNs, null);
        refusals.checkOutcome(gatewayId, trueTimeNs, nowNs, null);
      }
    }
  }

  @Override
  public void onRefused(int gatewayId, long gatewaySequence, String reason, long nowNs) {
    Gateway gateway = gateways[gatewayId];
    if (gateway.ledger.addRefusal(gatewaySequence, reason.hashCode())) {
      long trueTimeNs = gateway.ledger.getTrueTimeNs(gatewaySequence);
      Counts counts = getCounts(trueTimeNs);
      counts.refused++;
      counts.addRefusals(reason, 1);
      int faultIndex = periods.findLatestFaultIndex(nowNs);
      if (faultIndex >= 0) {
        countsByFault.computeIfAbsent(faultIndex, _ -> new Counts()).addRefusals(reason, 1);
      }
      boolean isUnexplained =
          !gateway.isPublisher && punctualOrders.checkOutcome(gatewayId, trueTimeNs, nowNs, reason);
      if (recordOutcome(gatewayId, trueTimeNs, nowNs, refusedBySecond)) {
        gateway.refusalCount++;
        if (gateway.isHealthy) {
          servedShares.addRefusal(reason, isUnexplained);
        }
      }
      if (gateway.isHealthy) {
        latency.recordUndelivered(gatewayId, trueTimeNs);
      }
      if (gateway.isPublisher) {
        violations.addViolation(
            Violation.RESULT,
            "result %d of publisher %d was refused as %s",
            gatewaySequence,
            gatewayId,
            reason);
      } else {
        refusals.checkOutcome(gatewayId, trueTimeNs, nowNs, reason);
      }
    }
  }

  @Override
  public void onFlagChanged(int gatewayId, boolean flagged, long nowNs) {
    gateways[gatewayId].flags.setFlagged(flagged, nowNs);
  }

  @Override
  public void onAvailabilityChanged(int gatewayId, boolean available, long nowNs) {
    outages.setAvailable(gatewayId, available, nowNs);
    punctualOrders.setAvailable(gatewayId, available, nowNs);
  }

  @Override
  public void onRestarted(int gatewayId, long nextGatewaySequence, long nowNs) {
    OrderLedger ledger = gateways[gatewayId].ledger;
    for (long i = Math.max(nextGatewaySequence, ledger.getStart()); i < ledger.getEnd(); i++) {
      getCounts(ledger.getTrueTimeNs(i)).fenced++;
      refusals.addFencedOrder(gatewayId);
    }
    ledger.fenceOrders(nextGatewaySequence);
    punctualOrders.recordRestart(gatewayId, nowNs);
    outages.recordOutcome(gatewayId, nowNs, ledger.hasOutstandingOrders());
  }

  @Override
  public void onIngressChanged(int gatewayId, int ingressId, long nowNs) {
    refusals.recordMove(gatewayId, ingressId, nowNs);
  }

  @Override
  public void flush() {}

  /** Takes over {@code gatewayIds}, whose events only {@code other} has consumed. */
  void mergeAudit(GatewayAudit other, int[] gatewayIds) {
    for (int gatewayId : gatewayIds) {
      gateways[gatewayId] = other.gateways[gatewayId];
    }
    refusals.mergeCheck(other.refusals);
    punctualOrders.mergeCheck(other.punctualOrders, gatewayIds);
    outages.mergeTracker(other.outages, gatewayIds);
    measured.addCounts(other.measured);
    warmUp.addCounts(other.warmUp);
    for (int i = 0; i < acknowledgedBySecond.length; i++) {
      acknowledgedBySecond[i] += other.acknowledgedBySecond[i];
      refusedBySecond[i] += other.refusedBySecond[i];
    }
    other.countsByFault.forEach(
        (index, counts) ->
            countsByFault.computeIfAbsent(index, _ -> new Counts()).addCounts(counts));
    servedShares.mergeCheck(other.servedShares);
    lastEventTimeNs = Math.max(lastEventTimeNs, other.lastEventTimeNs);
  }

  /** Accounts for the orders that have no outcome or no feed record at the end of the run. */
  void finishAudit(boolean isOverloadAllowed) {
    refusals.finishCheck(capacity);
    punctualOrders.finishCheck(isOverloadAllowed);
    servedShares.finishCheck(
        measured.submitted,
        Arrays.stream(gateways)
            .filter(each -> each.isHealthy)
            .mapToLong(each -> each.outcomeCount)
            .sum(),
        isOverloadAllowed);
    for (int gatewayId = 0; gatewayId < gateways.length; gatewayId++) {
      Gateway gateway = gateways[gatewayId];
      OrderLedger ledger = gateway.ledger;
      ledger.checkRemainingOrders();
      outages.recordFinalWait(gatewayId, lastEventTimeNs);
      for (long i = ledger.getStart(); i < ledger.getEnd(); i++) {
        long trueTimeNs = ledger.getTrueTimeNs(i);
        if (!ledger.isResolved(i)) {
          getCounts(trueTimeNs).unresolved++;
          if (gateway.isHealthy && !ledger.isSequenced(i)) {
            latency.recordUndelivered(gatewayId, trueTimeNs);
          }
        }
      }
    }
  }

  OrderLedger getLedger(int gatewayId) {
    return gateways[gatewayId].ledger;
  }

  FlagHistory getFlags(int gatewayId) {
    return gateways[gatewayId].flags;
  }

  OutageTracker getOutages() {
    return outages;
  }

  FirstAcknowledgements getFirstAcknowledgements() {
    return firstAcknowledgements;
  }

  long getAcknowledgedCount(int secondIndex) {
    return acknowledgedBySecond[secondIndex];
  }

  long getRefusedCount(int secondIndex) {
    return refusedBySecond[secondIndex];
  }

  /** Returns the refusals, by reason, between the start of a fault and that of the next. */
  Map<String, Long> getRefusalsAfterFault(int faultIndex) {
    return summarizeCounts(countsByFault.getOrDefault(faultIndex, new Counts()), 0)
        .refusedByReason();
  }

  List<Report.GatewayCounts> listHealthyGateways() {
    return IntStream.range(0, gateways.length)
        .filter(id -> gateways[id].isHealthy)
        .mapToObj(
            id ->
                new Report.GatewayCounts(id, gateways[id].outcomeCount, gateways[id].refusalCount))
        .toList();
  }

  ServedShareCheck getServedShares() {
    return servedShares;
  }

  /** An order of the warm-up that never gets an outcome is unresolved in both results. */
  Report.Orders summarizeMeasuredOrders() {
    return summarizeCounts(measured, measured.unresolved + warmUp.unresolved);
  }

  Report.Orders summarizeWarmUpOrders() {
    return summarizeCounts(warmUp, warmUp.unresolved);
  }

  @Nullable Double getRefusalShare(Predicate<RunDescription.Gateway> filter) {
    long refusalCount = 0;
    long outcomeCount = 0;
    for (int i = 0; i < gateways.length; i++) {
      if (filter.test(run.gateways().get(i))) {
        refusalCount += gateways[i].refusalCount;
        outcomeCount += gateways[i].outcomeCount;
      }
    }
    return Ratios.divide(refusalCount, outcomeCount);
  }

  @Nullable Double getMaxHealthyRefusalShare() {
    return getMaxRefusalShare(true);
  }

  /** Covers honest gateways with a clock event, while they are flagged. */
  @Nullable Double getMaxFlaggedRefusalShare() {
    return getMaxRefusalShare(false);
  }

  private @Nullable Double getMaxRefusalShare(boolean isHealthy) {
    List<Double> shares = new ArrayList<>();
    for (int i = 0; i < gateways.length; i++) {
      Gateway gateway = gateways[i];
      boolean isHonest = run.gateways().get(i).backdatingStartNs() == RunDescription.NEVER;
      if (gateway.isHealthy == isHealthy && isHonest && gateway.outcomeCount > 0) {
        shares.add((double) gateway.refusalCount / gateway.outcomeCount);
      }
    }
    return Ratios.findMax(shares);
  }

  /** Returns whether the outcome counts towards the gateway's refusal share. */
  private boolean recordOutcome(int gatewayId, long trueTimeNs, long nowNs, long[] countBySecond) {
    Gateway gateway = gateways[gatewayId];
    outages.recordOutcome(gatewayId, nowNs, gateway.ledger.hasOutstandingOrders());
    lastEventTimeNs = Math.max(lastEventTimeNs, nowNs);
    if (!periods.isMeasured(trueTimeNs)) {
      return false;
    }
    countBySecond[periods.getSecondIndex(trueTimeNs)]++;
    if (periods.isInFaultWindow(trueTimeNs)
        || !(gateway.isHealthy || gateway.flags.isFlaggedAt(trueTimeNs))) {
      return false;
    }
    gateway.outcomeCount++;
    return true;
  }

  private Counts getCounts(long trueTimeNs) {
    return trueTimeNs < run.measurementStartNs() ? warmUp : measured;
  }

  private static Report.Orders summarizeCounts(Counts counts, long unresolvedCount) {
    Map<String, Long> refusedByReason = new TreeMap<>();
    counts.refusedByReason.forEach((reason, count) -> refusedByReason.put(reason, count.get()));
    return new Report.Orders(
        counts.submitted,
        counts.acknowledged,
        counts.refused,
        unresolvedCount,
        counts.fenced,
        refusedByReason);
  }
}
