package org.bilbrook.tools.simulate;

import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.agrona.collections.LongArrayList;
import org.bilbrook.core.clock.ClockSettings;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.core.clock.GatewayClockEstimator;
import org.bilbrook.core.clock.MarketFit;
import org.bilbrook.core.clock.MarketSlewTracker;
import org.bilbrook.core.clock.Probe;
import org.bilbrook.core.clock.WorkerClocks;
import org.bilbrook.core.ordering.IsotonicTimes;
import org.bilbrook.core.ordering.ModelBuilder;
import org.bilbrook.core.ordering.PreparedModel;
import org.bilbrook.core.ordering.SequenceRule;
import org.bilbrook.tools.scenario.Workload;

/** The service's learning under one set of settings: every estimator, the fit and the model. */
final class ClockLearner {
  private static final long MODEL_INTERVAL_NS = 500_000_000;

  private final Market market;
  private final GatewayClockEstimator[] estimators;
  private final ClockStatus[] modelledStatuses;
  private final Set<Integer> referenceIds;
  private final long[] floorsNs;
  private final IsotonicTimes[] sequences;
  private final long[] maxTimesNs;
  private final long[] maxTimeBoundsNs;
  private final ModelBuilder builder = new ModelBuilder();
  private final MarketSlewTracker slewTracker = new MarketSlewTracker();
  private final LongArrayList timesNs = new LongArrayList();
  private final LongArrayList assignedTimesNs = new LongArrayList();
  private final LongArrayList boundsNs = new LongArrayList();
  private final List<VirtualIngress> ingresses;
  private final WorkerClocks[] workers;
  private PreparedModel model = PreparedModel.createInitial();
  private long nextBuildNs = Long.MIN_VALUE;
  private long maxBuildDurationNs;

  ClockLearner(
      Market market, Workload workload, List<VirtualIngress> ingresses, ClockSettings settings) {
    this.market = market;
    int gatewayCount = workload.getScenario().load().gatewayCount();
    referenceIds = workload.findReferenceIds();
    estimators = new GatewayClockEstimator[gatewayCount];
    this.ingresses = ingresses;
    workers = new WorkerClocks[ingresses.size()];
    Arrays.setAll(workers, index -> new WorkerClocks(index, settings));
    Arrays.setAll(estimators, this::createEstimator);
    modelledStatuses = new ClockStatus[gatewayCount];
    floorsNs = new long[gatewayCount];
    sequences = new IsotonicTimes[gatewayCount];
    Arrays.setAll(sequences, _ -> new IsotonicTimes());
    maxTimesNs = new long[gatewayCount];
    maxTimeBoundsNs = new long[gatewayCount];
  }

  /** Replaces the gateway's estimator with one that resumes from its summary, as a logon does. */
  void restartSession(int gatewayId) {
    ClockSummary summary = estimators[gatewayId].createSummary();
    estimators[gatewayId] = createEstimator(gatewayId);
    estimators[gatewayId].restoreState(summary);
  }

  /** Learns from a frame that holds the orders of {@code window} from {@code firstIndex} on. */
  void observeFrame(
      int gatewayId,
      Probe probe,
      VirtualIngress ingress,
      long timeNs,
      OrderWindow window,
      int firstIndex) {
    GatewayClockEstimator estimator = estimators[gatewayId];
    estimator.addProbe(probe, ingress.toMarketTimeNs(timeNs), ingress.getBoundNs(timeNs));
    long minStampNs = Long.MAX_VALUE;
    long maxStampNs = Long.MIN_VALUE;
    int stampCount = 0;
    for (int index = firstIndex; index < window.getCount(); index++) {
      long stampNs = window.stampsNs.getLong(index);
      minStampNs = Math.min(minStampNs, stampNs);
      maxStampNs = Math.max(maxStampNs, stampNs);
      stampCount += index == firstIndex || stampNs != window.stampsNs.getLong(index - 1) ? 1 : 0;
    }
    if (stampCount > 0) {
      estimator.observeOrders(stampCount, minStampNs, maxStampNs);
    }
  }

  /** Appends the times and bounds of the frame that {@link #observeFrame} has just seen. */
  void correctOrders(int gatewayId, OrderWindow window, int firstIndex) {
    GatewayClockEstimator estimator = estimators[gatewayId];
    long floorNs = floorsNs[gatewayId];
    floorsNs[gatewayId] = estimator.getStatus().isBeyondWindow() ? 0 : estimator.getWatermarkNs();
    long correctionNs = estimator.getCorrectionNs();
    SequenceRule rule = model.getSequenceRule(gatewayId);
    IsotonicTimes sequence = sequences[gatewayId];
    if (!rule.equals(sequence.getRule())) {
      sequence.restartSequence(rule, maxTimesNs[gatewayId]);
    }
    for (int index = firstIndex; index < window.getCount(); index++) {
      long timeNs = window.stampsNs.getLong(index) - correctionNs;
      long floorShiftNs = Math.max(0, floorNs - timeNs);
      long boundNs = estimator.getBoundNs() + rule.getMaxRoundingNs() + floorShiftNs;
      estimator.getOrderGaps().addTime(timeNs);
      timeNs += floorShiftNs;
      timesNs.addLong(timeNs);
      assignedTimesNs.addLong(timeNs);
      boundsNs.addLong(0);
      sequence.addStamp(timeNs);
      copyChangedTimes(sequence, window, index, boundNs);
      timeNs = Math.max(timeNs, assignedTimesNs.getLong(index));
      if (timeNs > maxTimesNs[gatewayId]) {
        maxTimesNs[gatewayId] = timeNs;
        maxTimeBoundsNs[gatewayId] = boundNs;
      }
      boundsNs.setLong(index, Math.max(boundNs, maxTimeBoundsNs[gatewayId]));
    }
  }

  /** A gateway's orders are consecutive in the window. Those of earlier windows are final. */
  private void copyChangedTimes(
      IsotonicTimes sequence, OrderWindow window, int lastIndex, long boundNs) {
    int gatewayId = window.gatewayIds.getInt(lastIndex);
    int firstIndex = Math.max(0, lastIndex + 1 - sequence.startReading());
    for (int index = lastIndex;
        index >= firstIndex && window.gatewayIds.getInt(index) == gatewayId;
        index--) {
      assignedTimesNs.setLong(index, sequence.readPreviousTimeNs());
      boundsNs.setLong(index, Math.max(boundsNs.getLong(index), boundNs));
    }
  }

  /**
   * Ends a window, and rebuilds the model periodically or after a status change, as a leader does.
   */
  void finishWindow(long nowNs) {
    timesNs.clear();
    assignedTimesNs.clear();
    boundsNs.clear();
    for (int index = 0; index < workers.length; index++) {
      VirtualIngress ingress = ingresses.get(index);
      workers[index].startBlock(ingress.toMarketTimeNs(nowNs), ingress.getBoundNs(nowNs));
    }
    boolean hasStatusChange = false;
    for (int gatewayId = 0; gatewayId < estimators.length; gatewayId++) {
      hasStatusChange |= modelledStatuses[gatewayId] != getStatus(gatewayId);
      modelledStatuses[gatewayId] = getStatus(gatewayId);
    }
    if (!hasStatusChange && nowNs < nextBuildNs) {
      return;
    }
    nextBuildNs = nowNs + MODEL_INTERVAL_NS;
    List<ClockSummary> summaries =
        Arrays.stream(estimators).map(GatewayClockEstimator::createSummary).toList();
    long startNs = System.nanoTime();
    model = builder.buildModel(model, summaries).orElse(model);
    maxBuildDurationNs = Math.max(maxBuildDurationNs, System.nanoTime() - startNs);
    MarketFit fit = MarketFit.fitMarket(summaries, 0, referenceIds);
    OptionalLong slewNs = slewTracker.measureSlewNs(summaries);
    for (int index = 0; index < workers.length; index++) {
      long marketTimeNs = ingresses.get(index).toMarketTimeNs(nowNs);
      workers[index].setFit(fit, marketTimeNs);
      workers[index].confirmMarketSlew(slewNs, marketTimeNs);
    }
  }

  ClockStatus getStatus(int gatewayId) {
    return estimators[gatewayId].getStatus();
  }

  PreparedModel getModel() {
    return model;
  }

  /** Returns the stamp minus the learned error of the window's order at {@code index}. */
  long getTimeNs(int index) {
    return timesNs.getLong(index);
  }

  /** Returns that time after the {@link SequenceRule}. */
  long getAssignedTimeNs(int index) {
    return assignedTimesNs.getLong(index);
  }

  long getBoundNs(int index) {
    return boundsNs.getLong(index);
  }

  long getMaxBuildDurationNs() {
    return maxBuildDurationNs;
  }

  private GatewayClockEstimator createEstimator(int gatewayId) {
    return workers[market.getIngressIndex(gatewayId, workers.length)].createEstimator(
        gatewayId, gatewayId);
  }
}
