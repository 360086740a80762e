package org.bilbrook.checker;

import java.util.Arrays;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.GatewayModel;
import org.bilbrook.protocol.Model;
import org.jspecify.annotations.Nullable;

/**
 * Reads the one recorded copy of the feed. It passes each delivered batch to a {@link FeedWindow},
 * and then the window's joined orders to the checks and statistics that need the total order.
 */
final class FeedAudit {
  private final RunPeriods periods;
  private final ViolationLog violations;
  private final DeliveryAudit deliveries;
  private final @Nullable SampleWriter sample;
  private final TrueTimeCheck trueTime;
  private final WindowCheck windows;
  private final BoundWidthCheck boundWidths;
  private final HashChainCheck hashChain;

  private final @Nullable ExactFeedChecks exactChecks;
  private final RaceStatistics races;
  private final WinRatioCheck winRatios;
  private final CalibrationStatistics calibration = new CalibrationStatistics();
  private final StageStatistics stages;
  private final SequencedOrder order = new SequencedOrder();
  private final boolean[] isHealthy;
  private final boolean[] isPublisher;
  private final int[] penaltiesNs;
  private final FlagHistory[] publishedFlags;

  // Batches are added one window before their orders are checked.
  private @Nullable Model latestAddedModel;
  private @Nullable Model currentModel;

  private long firstSequence = Long.MAX_VALUE;
  private long nextSequence;
  private long nextBatchNumber;
  private long lastOrderTimeNs;
  private double threshold = -1;
  private double maxThreshold = -1;
  private long modelCount;

  FeedAudit(
      RunDescription run,
      ViolationLog violations,
      HostCapacity capacity,
      DeliveryAudit deliveries,
      @Nullable SampleWriter sample) {
    this.periods = new RunPeriods(run);
    this.violations = violations;
    this.deliveries = deliveries;
    this.sample = sample;
    trueTime = new TrueTimeCheck(run, violations, capacity);
    windows = new WindowCheck(run, violations);
    boundWidths = new BoundWidthCheck(run, violations, capacity);
    hashChain = new HashChainCheck(violations);

    exactChecks =
        run.exactChecks() == null
            ? null
            : new ExactFeedChecks(
                run.exactChecks(), run.gateways().size(), violations, deliveries.getReleaseTimes());
    races = new RaceStatistics(run);
    winRatios = new WinRatioCheck(run, violations, capacity);
    stages = new StageStatistics(periods);
    isHealthy = new boolean[run.gateways().size()];
    isPublisher = new boolean[isHealthy.length];
    penaltiesNs = new int[isHealthy.length];
    publishedFlags =
        run.gateways().stream().map(_ -> new FlagHistory()).toArray(FlagHistory[]::new);
    for (int i = 0; i < isHealthy.length; i++) {
      isHealthy[i] = run.gateways().get(i).healthy();
      isPublisher[i] = run.gateways().get(i).role() == RunDescription.Gateway.Role.PUBLISHER;
    }
    lastOrderTimeNs = run.loadStartNs();
  }

  /** Returns whether {@code batch} needs no further delivery before {@link #addBatch}. */
  boolean isDelivered(BatchView batch) {
    return batch.getRecordCount() == 0 || deliveries.isDelivered(batch.getBatchNumber());
  }

  /** Adds the feed's next batch to {@code window}; a missing delivery is missing permanently. */
  void addBatch(BatchView batch, long digest, FeedWindow window) {
    long batchNumber = batch.getBatchNumber();
    if (deliveries.compareCopy(batchNumber, batch.getRecordCount(), digest)) {
      checkContinuity(batch);
      hashChain.checkBatch(batch);

      if (exactChecks != null) {
        exactChecks.checkPayloads(batch);
      }
      window.addBatch(
          batch,
          batch.getRecordCount() > 0
              ? deliveries.closeBatch(batchNumber)
              : SpreadStatistics.Completion.NONE,
          deliveries.getBatchIndex(batchNumber));
      Model model = window.getBatches().getLast().model();
      latestAddedModel = model == null ? latestAddedModel : model;
      if (latestAddedModel != null && DeliveryEvent.hasFirstPair(batch)) {
        deliveries.compareProbability(batchNumber, computeFirstPairPpb(batch, latestAddedModel));
      }
    }
  }

  /** Checks the orders of a window that every shard has joined. */
  void checkWindow(FeedWindow window) {
    int firstIndex = 0;
    for (FeedWindow.Batch batch : window.getBatches()) {
      startBatch(batch);
      checkOrders(window, firstIndex, batch);
      firstIndex = batch.endIndex();
    }
  }

  /** Completes the audits of the feed and the deliveries once every event is processed. */
  void finishAudit() {
    races.finishRaces();
    winRatios.checkWins(races.listWins());
    boundWidths.checkBoundWidths();
    trueTime.finishCheck();
    if (exactChecks != null) {
      exactChecks.finishChecks();
    }
    deliveries.finishAudit(firstSequence, nextSequence);
    deliveries.getSpreads().finishCheck();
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

  long getModelCount() {
    return modelCount;
  }

  @Nullable Double getMaxThreshold() {
    return maxThreshold < 0 ? null : maxThreshold;
  }

  private void checkContinuity(BatchView batch) {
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
  }

  private static int computeFirstPairPpb(BatchView batch, Model model) {
    GatewayModel first = model.getEntry(batch.getGatewayId(0));
    GatewayModel second = model.getEntry(batch.getGatewayId(1));
    long gapNs =
        batch.getCorrectedTimeNs(0)
            + first.getPenaltyNs()
            - batch.getCorrectedTimeNs(1)
            - second.getPenaltyNs();
    return DeliveryEvent.convertToPpb(
        new ResidualDistribution(first)
            .computeProbabilityFirst(new ResidualDistribution(second), gapNs));
  }

  private void startBatch(FeedWindow.Batch batch) {
    Model model = batch.model();
    if (model != null) {
      long deliveryNs = deliveries.getFirstDeliveryNs(batch.batchNumber());
      windows.startModel(batch.baseTimeNs(), penaltiesNs);
      loadModel(model, deliveryNs == RunDescription.NEVER ? lastOrderTimeNs : deliveryNs);
    }
    if (sample != null) {
      sample.startBatch(lastOrderTimeNs);
    }
    order.modelVersion = batch.modelVersion();
  }

  private void loadModel(Model model, long publicationTimeNs) {
    modelCount++;
    currentModel = model;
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

  private void checkOrders(FeedWindow window, int firstIndex, FeedWindow.Batch batch) {
    long oldestOrderNs = Long.MAX_VALUE;
    long newestOrderNs = Long.MIN_VALUE;
    for (int index = firstIndex; index < batch.endIndex(); index++) {
      if (!window.readOrder(index, order)) {
        continue;
      }
      boolean isResult = index >= batch.endIndex() - batch.resultCount();
      if (isResult != isPublisher[order.gatewayId]) {
        violations.addViolation(
            Violation.RESULT,
            "sequence %d of gateway %d is among the %s",
            order.sequence,
            order.gatewayId,
            isResult ? "results" : "orders");
      } else if (!isResult) {
        oldestOrderNs = Math.min(oldestOrderNs, order.trueTimeNs);
        newestOrderNs = Math.max(newestOrderNs, order.trueTimeNs);
        checkOrder();
      }
    }
    if (oldestOrderNs <= newestOrderNs) {
      lastOrderTimeNs = newestOrderNs;
      if (exactChecks != null) {
        exactChecks.finishBatch(batch.batchNumber(), newestOrderNs);
      }
      maxThreshold = Math.max(maxThreshold, periods.isMeasured(newestOrderNs) ? threshold : -1);
      stages.recordBatch(
          batch.batchNumber(),
          oldestOrderNs,
          newestOrderNs,
          deliveries.getReleaseTimes().getTrueReleaseTimeNs(batch.batchNumber()),
          deliveries.getFirstDeliveryNs(batch.batchNumber()),
          batch.completion());
    }
  }

  private void checkOrder() {
    order.isHealthy = isHealthy[order.gatewayId];
    order.penaltyNs = penaltiesNs[order.gatewayId];
    trueTime.checkOrder(order);
    windows.checkOrder(order);
    boundWidths.checkOrder(order);
    if (exactChecks != null) {
      exactChecks.checkOrder(order, currentModel);
    }
    boolean isBaseLoad = order.raceId == GatewayRecorder.NO_RACE;
    boolean isInMeasuredRace = !isBaseLoad && races.recordOrder(order);
    if (sample != null) {
      sample.writeSample(order, isInMeasuredRace);
    }
    if (isBaseLoad && order.isHealthy && periods.isMeasured(order.trueTimeNs)) {
      calibration.recordOrder(order);
    }
  }
}
