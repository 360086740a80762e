package org.bilbrook.bench.check;

import java.util.Arrays;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.GatewayModel;
import org.bilbrook.protocol.Model;
import org.jspecify.annotations.Nullable;

/**
 * Reads the one recorded copy of the feed order by order, joins each order with its submission and
 * its batch's deliveries, and passes it to the checks and statistics.
 */
final class FeedAudit {

  private final RunPeriods periods;
  private final ViolationLog violations;
  private final GatewayAudit gateways;
  private final DeliveryAudit deliveries;
  private final DurationSeries latency;
  private final @Nullable SampleWriter sample;
  private final TrueTimeCheck trueTime;
  private final RaceStatistics races;
  private final CalibrationStatistics calibration = new CalibrationStatistics();
  private final ClockStatistics clocks;
  private final StageStatistics stages;
  private final SequencedOrder order = new SequencedOrder();
  private final boolean[] isHealthy;
  private final int[] penaltiesNs;
  private final FlagHistory[] publishedFlags;

  private long firstSequence = Long.MAX_VALUE;
  private long nextSequence;
  private long nextBatchNumber;
  private long lastOrderTimeNs;
  private double threshold = -1;
  private double maxThreshold = -1;
  private long modelCount;

  // The batch in progress, which can be suspended at an order whose submission is not recorded yet.
  private boolean isBatchStarted;
  private int recordIndex;
  private int payloadOffset;
  private long lastDeliveryNs;
  private long oldestOrderNs;
  private long newestOrderNs;

  FeedAudit(
      RunFacts facts,
      ViolationLog violations,
      GatewayAudit gateways,
      DeliveryAudit deliveries,
      DurationSeries latency,
      @Nullable SampleWriter sample) {

    this.periods = new RunPeriods(facts);
    this.violations = violations;
    this.gateways = gateways;
    this.deliveries = deliveries;
    this.latency = latency;
    this.sample = sample;
    trueTime = new TrueTimeCheck(facts, violations);
    races = new RaceStatistics(facts);
    clocks = new ClockStatistics(facts);
    stages = new StageStatistics(periods);
    isHealthy = new boolean[facts.gateways().size()];
    penaltiesNs = new int[isHealthy.length];
    publishedFlags = facts.gateways().stream().map(FlagHistory::new).toArray(FlagHistory[]::new);
    for (int i = 0; i < isHealthy.length; i++) {
      isHealthy[i] = facts.gateways().get(i).healthy();
    }
    lastOrderTimeNs = facts.loadStartNs();
  }

  /**
   * Continues with {@code batch}. Returns false if it needs events that are not recorded yet; the
   * caller then passes the same batch again.
   *
   * @param isFinal true to treat missing events as missing for good
   */
  boolean processBatch(BatchView batch, long digest, boolean isFinal) {
    long batchNumber = batch.getBatchNumber();
    if (!isBatchStarted) {
      if (batch.getRecordCount() > 0 && !deliveries.isDelivered(batchNumber) && !isFinal) {
        return false;
      } else if (!deliveries.compareCopy(batchNumber, batch.getRecordCount(), digest)) {
        return true;
      }
      startBatch(batch);
    }
    for (long batchSequence = batch.getFirstSequence(); recordIndex < batch.getOrderCount(); ) {
      order.sequence = batchSequence + recordIndex;
      order.gatewayId = batch.getGatewayId(recordIndex);
      order.payloadOffset = payloadOffset;
      order.payloadLength = batch.getPayloadLength(recordIndex);
      order.correctedNs = batch.getCorrectedTimeNs(recordIndex);
      order.declaredBoundNs = batch.getDeclaredBoundNs(recordIndex);
      if (!joinOrder(batch, isFinal)) {
        return false;
      }
      payloadOffset += order.payloadLength;
      recordIndex++;
    }
    if (oldestOrderNs <= newestOrderNs) {
      lastOrderTimeNs = newestOrderNs;
      maxThreshold = Math.max(maxThreshold, periods.isMeasured(newestOrderNs) ? threshold : -1);
      stages.recordBatch(
          oldestOrderNs,
          newestOrderNs,
          deliveries.getReleaseTimeNs(batchNumber),
          deliveries.getFirstDeliveryNs(batchNumber),
          lastDeliveryNs);
    }
    isBatchStarted = false;
    return true;
  }

  /** Completes all audits once every event is processed. */
  void finishAudit() {
    races.finishRaces();
    gateways.finishAudit();
    deliveries.finishAudit(firstSequence, nextSequence);
  }

  TrueTimeCheck getTrueTime() {
    return trueTime;
  }

  RaceStatistics getRaces() {
    return races;
  }

  CalibrationStatistics getCalibration() {
    return calibration;
  }

  ClockStatistics getClocks() {
    return clocks;
  }

  StageStatistics getStages() {
    return stages;
  }

  /** Returns the flags in the published models, timed by their first delivery. */
  FlagHistory getPublishedFlags(int gatewayId) {
    return publishedFlags[gatewayId];
  }

  long getNextSequence() {
    return nextSequence;
  }

  /** After {@link #processBatch} returned false: whether it lacks an order, or else a delivery. */
  boolean isWaitingForOrder() {
    return isBatchStarted;
  }

  long getLastOrderTimeNs() {
    return lastOrderTimeNs;
  }

  long getModelCount() {
    return modelCount;
  }

  @Nullable Double getMaxThreshold() {
    return maxThreshold < 0 ? null : maxThreshold;
  }

  private void startBatch(BatchView batch) {
    long batchNumber = batch.getBatchNumber();
    if (firstSequence == Long.MAX_VALUE) {
      firstSequence = batch.getFirstSequence();
    } else if (batchNumber != nextBatchNumber || batch.getFirstSequence() != nextSequence) {
      violations.addViolation(
          Violation.GAP,
          "the feed has batch %d at sequence %d, expected batch %d at sequence %d",
          batchNumber,
          batch.getFirstSequence(),
          nextBatchNumber,
          nextSequence);
    }
    nextBatchNumber = batchNumber + 1;
    nextSequence = batch.getNextSequence();
    if (batch.hasModel()) {
      long deliveryNs = deliveries.getFirstDeliveryNs(batchNumber);
      loadModel(batch.decodeModel(), deliveryNs == RunFacts.NEVER ? lastOrderTimeNs : deliveryNs);
    }
    if (sample != null) {
      sample.startBatch(lastOrderTimeNs);
    }
    lastDeliveryNs =
        batch.getRecordCount() > 0 ? deliveries.closeBatch(batchNumber) : RunFacts.NEVER;
    order.earliestAcknowledgementNs = deliveries.getEarliestDisclosureNs(batchNumber);
    order.modelVersion = batch.getModelVersion();
    isBatchStarted = true;
    recordIndex = 0;
    payloadOffset = batch.getFirstPayloadOffset();
    oldestOrderNs = Long.MAX_VALUE;
    newestOrderNs = Long.MIN_VALUE;
  }

  private void loadModel(Model model, long publicationTimeNs) {
    modelCount++;
    threshold = model.getThreshold();
    calibration.setModel(ResidualDistribution.createAll(model, penaltiesNs.length));
    Arrays.setAll(penaltiesNs, gatewayId -> model.getEntry(gatewayId).getPenaltyNs());
    for (int i = 0; i < publishedFlags.length; i++) {
      int flags = model.getEntry(i).getFlags();
      publishedFlags[i].setFlagged(
          (flags & (GatewayModel.FLAG_DEGRADED | GatewayModel.FLAG_BACKDATING)) != 0,
          publicationTimeNs);
    }
  }

  private boolean joinOrder(BatchView batch, boolean isFinal) {
    if (order.gatewayId < isHealthy.length) {
      OrderLedger ledger = gateways.getLedger(order.gatewayId);
      long gatewaySequence = ledger.findOrder(order, batch.getBuffer(), isFinal);
      if (gatewaySequence != OrderLedger.NOT_FOUND) {
        if (ledger.addFeedRecord(gatewaySequence, order, batch.getBuffer())) {
          recordOrder();
        }
        return true;
      } else if (!isFinal) {
        return false;
      }
    }
    violations.addViolation(
        Violation.DUPLICATED,
        "sequence %d matches no recent order of gateway %d",
        order.sequence,
        order.gatewayId);
    return true;
  }

  private void recordOrder() {
    long trueTimeNs = order.trueTimeNs;
    order.isHealthy = isHealthy[order.gatewayId];
    order.penaltyNs = penaltiesNs[order.gatewayId];
    oldestOrderNs = Math.min(oldestOrderNs, trueTimeNs);
    newestOrderNs = Math.max(newestOrderNs, trueTimeNs);
    trueTime.checkOrder(order);
    boolean isBaseLoad = order.raceId == GatewayRecorder.NO_RACE;
    boolean isInMeasuredRace = !isBaseLoad && races.recordOrder(order);
    if (sample != null) {
      sample.writeSample(order, isInMeasuredRace);
    }
    if (!periods.isMeasured(trueTimeNs)) {
      return;
    }
    if (lastDeliveryNs != RunFacts.NEVER) {
      latency.recordDuration(trueTimeNs, lastDeliveryNs);
    } else if (deliveries.hasHealthyParticipants()) {
      latency.recordInfinite(trueTimeNs, trueTimeNs);
    }
    clocks.recordOrder(order);
    if (isBaseLoad && order.isHealthy) {
      calibration.recordOrder(order);
    }
  }
}
