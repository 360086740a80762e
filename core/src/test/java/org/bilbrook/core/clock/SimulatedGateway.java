package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToDoubleFunction;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A gateway, its path and its estimator in virtual time. Each frame carries one order. Parameters
 * are in microseconds, and functions take the time in seconds.
 */
final class SimulatedGateway {
  static final long EPOCH_NS = 1_800_000_000_000_000_000L;

  /** The widest report of the good clocks with which the tests surround a gateway. */
  private static final double PEER_REPORT_US = 45;

  final Random random;
  final int gatewayId;
  WorkerClocks worker;
  GatewayClockEstimator estimator;

  /** Whether the gateway ends its worker's blocks itself, as the only one there. */
  boolean isAlone = true;

  /** Whether it is fitted regularly, among the baselines of good clocks on its first path. */
  boolean isFitted;

  /** Whether its probes have raw time. */
  boolean hasRawTime;

  private double fitDueS;

  DoubleUnaryOperator offsetUs = timeS -> 20;
  DoubleUnaryOperator jitterUs = timeS -> 3;
  DoubleUnaryOperator reportedBoundUs = timeS -> 45;
  DoubleUnaryOperator backdatingUs = timeS -> 0;
  DoubleUnaryOperator uplinkUs = timeS -> 60;
  DoubleUnaryOperator downlinkUs = timeS -> 60;
  DoubleUnaryOperator uplinkQueueingUs = timeS -> 40;
  DoubleUnaryOperator downlinkQueueingUs = timeS -> 40;
  ToDoubleFunction<Random> jitterShape = source -> Numbers.clampMagnitude(source.nextGaussian(), 4);
  double frameIntervalUs = 1_000;

  /** The share of each frame interval, from its start, in which the order occurs. */
  double maxOrderPhase = 1;

  /** The probability that a frame carries its order. */
  double orderProbability = 1;

  double monotonicRateError = 37e-6;
  long monotonicOriginNs = 123_456_789_000L;

  /** Whether the monotonic clock follows the offset, as Linux's does under a slewing daemon. */
  boolean isMonotonicDisciplined;

  int stepCount;
  boolean isStepAlwaysSignalled;

  /** The ingress's market time error, and its bound. */
  long nodeErrorNs;

  long nodeBoundNs;

  /** The part of that error which the ingress knows of, and is correcting. */
  long nodeCorrectionNs;

  /** Statuses and statistics of the orders since {@link #clearStatistics()}. */
  final Set<ClockStatus> statuses = EnumSet.noneOf(ClockStatus.class);

  long violationCount;
  long flaggedViolationCount;
  long belowWatermarkCount;
  double maxResidualUs;
  double firstFlagTimeS = Double.NaN;

  /** The intersection of the orders' declared intervals, each relative to its market time. */
  long maxIntervalStartNs = Long.MIN_VALUE;

  long minIntervalEndNs = Long.MAX_VALUE;
  private double squaredErrorSum;
  private double boundSumUs;
  private long orderCount;

  private final Probe probe = new Probe();
  private double timeS;
  private double replyTimeS = -1e-3;
  private double echoTimeS;
  private double echoArrivalS;
  private double replyArrivalS = -0.5e-3;
  private double arrivalS;

  // How far the clock can be from the ends of the last two probes' own brackets.
  private double probeRadiusNs;
  private double previousProbeRadiusNs;

  private long watermarkNs = Long.MIN_VALUE;

  SimulatedGateway(long seed) {
    this(seed, ClockSettings.DEFAULTS);
  }

  SimulatedGateway(long seed, ClockSettings settings) {
    random = new Random(seed);
    gatewayId = (int) (seed & 0x7ff);
    logOn(new WorkerClocks(0, settings), gatewayId);
  }

  void logOn(WorkerClocks newWorker, int firmId) {
    worker = newWorker;
    estimator = worker.createEstimator(gatewayId, firmId);
  }

  /** Starts a new session from the encoded summary of the current one. */
  void reconnect() {
    byte[] bytes = estimator.createSummary().encode();
    logOn(worker, estimator.firmId);
    estimator.restoreState(ClockSummary.decode(new UnsafeBuffer(bytes), 0, bytes.length));
  }

  /** Returns a function that moves linearly from {@code from} to {@code to}. */
  static DoubleUnaryOperator createRamp(double from, double to, double startS, double durationS) {
    return timeS -> from + (to - from) * Numbers.clamp((timeS - startS) / durationS, 0, 1);
  }

  double getTimeS() {
    return timeS;
  }

  void runUntil(double endS) {
    while (timeS < endS) {
      if (isFitted && timeS >= fitDueS) {
        fitDueS = timeS + (timeS < 2 ? 0.5 : timeS < 16 ? 2 : 10);
        fitAmongGoodClocks();
      }
      sendFrame();
    }
  }

  /** Sends nothing until {@code endS}; the next frame's order is from the time in between. */
  void stallUntil(double endS) {
    double intervalUs = frameIntervalUs;
    frameIntervalUs = (endS - timeS) * 1e6;
    sendFrame();
    frameIntervalUs = intervalUs;
  }

  /** Has no frames or orders until {@code endS}, when the reply to a logon arrives. */
  void skipUntil(double endS) {
    timeS = Math.max(timeS, endS);
    replyArrivalS = timeS;
    replyTimeS = timeS - drawDelayS(downlinkUs, downlinkQueueingUs);
  }

  void clearStatistics() {
    statuses.clear();
    violationCount = 0;
    flaggedViolationCount = 0;
    belowWatermarkCount = 0;
    maxResidualUs = 0;
    maxIntervalStartNs = Long.MIN_VALUE;
    minIntervalEndNs = Long.MAX_VALUE;
    firstFlagTimeS = Double.NaN;
    squaredErrorSum = 0;
    boundSumUs = 0;
    orderCount = 0;
  }

  /** Returns the root mean square of the correction's error. */
  double getCorrectionErrorUs() {
    return Math.sqrt(squaredErrorSum / orderCount);
  }

  double getMeanBoundUs() {
    return boundSumUs / orderCount;
  }

  /**
   * Asserts {@link #assertBoundIsNarrow(double)} in a market whose firms agree with market time.
   */
  void assertBoundIsNarrow() {
    assertBoundIsNarrow(0);
  }

  /**
   * Asserts that the bound is within 25% of what the report and the last two probes prove, with a
   * correction of at most the clock's error. The limit uses only injected values.
   *
   * @param firmsOffsetUs the injected offset of the firms' time from market time
   */
  void assertBoundIsNarrow(double firmsOffsetUs) {
    double errorNs = 1e3 * Math.abs(offsetUs.applyAsDouble(timeS) - firmsOffsetUs);
    double causalNs =
        Math.max(probeRadiusNs, previousProbeRadiusNs) + 8e3 * jitterUs.applyAsDouble(timeS);
    // This clock's own path and report confine the firms' time.
    double reportUs = Math.max(0, reportedBoundUs.applyAsDouble(timeS));
    double marginUs =
        Math.max(uplinkUs.applyAsDouble(timeS), downlinkUs.applyAsDouble(timeS))
            + Math.min(reportUs, PEER_REPORT_US);
    double limitNs =
        1.25 * (Math.max(causalNs, 1e3 * (reportUs + marginUs)) + errorNs + nodeBoundNs);
    assertTrue(
        estimator.getBoundNs() <= limitNs,
        "bound " + estimator.getBoundNs() + " ns exceeds " + limitNs + " ns");
  }

  private void fitAmongGoodClocks() {
    ClockSummary own = estimator.createSummary();
    double peerDelayNs = own.path().halfRoundTripNs();
    List<ClockSummary> summaries = new ArrayList<>(List.of(own));
    // Without baselines a fit is fast, which tests with many short runs need.
    long baselineId = own.path().baselineId();
    for (int index = 0; index <= 20; index++) {
      int id = 0x800 + index;
      double errorNs = index % 2 == 0 ? 3_000 * (index - 10) : 0;
      double boundNs = Math.abs(errorNs) + 15_000;
      var path =
          new PathEvidence(
              0,
              id,
              baselineId,
              0,
              5_000_000,
              errorNs - 60_000,
              errorNs + 60_000,
              boundNs,
              errorNs,
              100,
              peerDelayNs,
              boundNs,
              0,
              0,
              0,
              0);
      summaries.add(new ClockSummary(id, ClockStatus.HEALTHY, own.jitterKnotsNs(), 0, 0, 0, path));
    }
    // The worker has had its first fit well before the gateway logs on.
    worker.setFit(MarketFit.fitMarket(summaries, 0), toNs(timeS == 0 ? -5 : timeS));
  }

  private void sendFrame() {
    double orderTimeS = timeS + maxOrderPhase * random.nextDouble() * frameIntervalUs / 1e6;
    timeS += frameIntervalUs / 1e6;
    if (replyArrivalS <= timeS) {
      echoTimeS = replyTimeS;
      echoArrivalS = replyArrivalS;
    }
    double boundUs = reportedBoundUs.applyAsDouble(timeS);
    long monotonicNs = readMonotonicNs(timeS);
    probe.set(
        readClockNs(timeS),
        monotonicNs,
        toNs(echoTimeS) + nodeErrorNs,
        hasRawTime
            ? readRawNs(timeS) - readRawNs(echoArrivalS)
            : monotonicNs - readMonotonicNs(echoArrivalS),
        boundUs < 0 ? Probe.NO_BOUND : Math.round(boundUs * 1e3),
        isStepAlwaysSignalled ? ++stepCount : stepCount);
    probe.setRawMonotonicNs(hasRawTime ? readRawNs(timeS) : Probe.NO_RAW_TIME);
    arrivalS = Math.max(arrivalS, timeS + drawDelayS(uplinkUs, uplinkQueueingUs));
    previousProbeRadiusNs = probeRadiusNs;
    probeRadiusNs =
        1e9 * Math.max(arrivalS - timeS, echoArrivalS - echoTimeS)
            + (hasRawTime ? CausalBracket.MAX_RATE_ERROR : CausalBracket.MAX_SLEW_RATE)
                * probe.getHeldNs();
    if (echoTimeS == replyTimeS) {
      replyTimeS = arrivalS + 10e-6;
      replyArrivalS = replyTimeS + drawDelayS(downlinkUs, downlinkQueueingUs);
    }
    long stampNs =
        readClockNs(orderTimeS) + Math.round(backdatingUs.applyAsDouble(orderTimeS) * 1e3);
    if (isAlone) {
      worker.advanceTo(toNs(arrivalS) + nodeErrorNs, nodeBoundNs);
    }
    worker.setPendingCorrectionNs(nodeCorrectionNs);
    estimator.addProbe(probe, toNs(arrivalS) + nodeErrorNs, nodeBoundNs);
    if (orderProbability < 1 && random.nextDouble() >= orderProbability) {
      return;
    }
    estimator.observeOrders(1, stampNs, stampNs);
    recordOrder(orderTimeS, stampNs - estimator.getCorrectionNs());
  }

  private void recordOrder(double orderTimeS, long correctedNs) {
    ClockStatus status = estimator.getStatus();
    statuses.add(status);
    if (status.isFlagged() && Double.isNaN(firstFlagTimeS)) {
      firstFlagTimeS = timeS;
    }
    if (status.isBeyondWindow()) {
      watermarkNs = Long.MIN_VALUE;
      return;
    }
    long errorNs = correctedNs - toNs(orderTimeS);
    maxIntervalStartNs = Math.max(maxIntervalStartNs, errorNs - estimator.getBoundNs());
    minIntervalEndNs = Math.min(minIntervalEndNs, errorNs + estimator.getBoundNs());
    long residualNs = Math.abs(errorNs);
    maxResidualUs = Math.max(maxResidualUs, residualNs / 1e3);
    if (residualNs > estimator.getBoundNs()) {
      violationCount++;
      flaggedViolationCount += Double.isNaN(firstFlagTimeS) ? 0 : 1;
    }
    belowWatermarkCount += correctedNs < watermarkNs ? 1 : 0;
    watermarkNs = estimator.getWatermarkNs();
    squaredErrorSum +=
        Numbers.square(estimator.getCorrectionNs() / 1e3 - offsetUs.applyAsDouble(orderTimeS));
    boundSumUs += estimator.getBoundNs() / 1e3;
    orderCount++;
  }

  private double drawDelayS(DoubleUnaryOperator baseUs, DoubleUnaryOperator queueingUs) {
    double stallUs = random.nextInt(500) == 0 ? 2_000 * random.nextDouble() : 0;
    return (baseUs.applyAsDouble(timeS)
            + queueingUs.applyAsDouble(timeS) * random.nextExponential()
            + stallUs)
        / 1e6;
  }

  private long readClockNs(double atS) {
    return toNs(atS)
        + Math.round(
            1e3
                * (offsetUs.applyAsDouble(atS)
                    + jitterUs.applyAsDouble(atS) * jitterShape.applyAsDouble(random)));
  }

  private long readMonotonicNs(double atS) {
    return isMonotonicDisciplined
        ? monotonicOriginNs + Math.round(atS * 1e9 + 1e3 * offsetUs.applyAsDouble(atS))
        : readRawNs(atS);
  }

  private long readRawNs(double atS) {
    return monotonicOriginNs + Math.round(atS * 1e9 + 1e9 * atS * monotonicRateError);
  }

  static long toNs(double atS) {
    return EPOCH_NS + Math.round(atS * 1e9);
  }
}
