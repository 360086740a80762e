package org.bilbrook.core.clock;

/**
 * Learns a gateway's clock in one session. For each frame call {@link #addProbe}, then {@link
 * #observeOrders} if it has new orders; the getters then apply to that frame. None of these
 * allocates. Not thread-safe.
 *
 * <p>The bound always covers both the causal bracket and the report, so it holds if either is
 * right, whatever was learned and whatever the status. See journal/declared-bounds.md.
 */
public final class GatewayClockEstimator {
  /** How often an ingress sends a timestamp on a standby connection. */
  public static final long STANDBY_INTERVAL_NS = 100_000_000;

  /** Bounds saturate here, far above the largest bound with which an order is accepted. */
  private static final long MAX_BOUND_NS = 2_000_000_000;

  /** Until the market offset is known, a clock that agrees with UTC can be corrected by this. */
  private static final long MAX_UNFITTED_OFFSET_NS = 1_000_000_000;

  private static final int WARM_PROBE_COUNT = 16;

  private static final double STAMP_POSITION_GAIN = 1.0 / 64;
  private static final double ORDER_RATE_TIME_CONSTANT_NS = 500e6;

  /** The one-way delay is the least of the last one to two of these periods. */
  private static final long DELAY_PERIOD_NS = 1_000_000_000;

  final int firmId;
  final OffsetEstimator estimator;

  /** The worker's block in which the latest probe arrived. */
  long blockNumber = -1;

  private final int gatewayId;
  private final WorkerClocks worker;
  private final ClockSettings settings;
  private final DegradationDetector degradation;
  private final BackdatingDetector backdating;
  private final OrderGaps orderGaps = new OrderGaps();

  private ClockStatus status = ClockStatus.COLD;
  private boolean hasProbe;
  private long nowNs;
  private long meanReadingNs;
  private long previousMeanReadingNs;

  /** Whether the frames of the previous probe should have carried every order before it. */
  private boolean wasCaughtUp;

  private boolean isBacklogged;
  private long correctionNs;
  private long boundNs;
  private double errorNs;

  // The offsets that the clock can have had when the first order of the next frame was stamped.
  private double earlierMinOffsetNs = Double.POSITIVE_INFINITY;
  private double earlierMaxOffsetNs = Double.NEGATIVE_INFINITY;

  // The corrections under which that order stays within its report, for strict_reported_bounds.
  private double earlierMinCorrectionNs = Double.NEGATIVE_INFINITY;
  private double earlierMaxCorrectionNs = Double.POSITIVE_INFINITY;
  private int stepCount;
  private long previousDifferenceNs;
  private double previousReportedNs;
  private long repairStepNs;

  private double decayedOrderCount;
  private double stampPosition = 0.5;
  private long fittedOffsetNs;

  /** The part of {@link #fittedOffsetNs} that the correction includes. */
  private long marketOffsetNs;

  private long maxUplinkDelayNs = -1;
  private long excessDelayNs;
  private long delayPeriodEndNs;
  private long delayNs = Long.MAX_VALUE;
  private long previousDelayNs = Long.MAX_VALUE;

  GatewayClockEstimator(int gatewayId, int firmId, WorkerClocks worker) {
    this.gatewayId = gatewayId;
    this.firmId = firmId;
    this.worker = worker;
    settings = worker.settings;
    estimator = new OffsetEstimator(gatewayId, worker);
    degradation = new DegradationDetector((double) settings.maxClockDeviationNs());
    backdating = new BackdatingDetector((double) settings.maxWindowNs());
  }

  /** Resumes from a summary that any ingress created. Call it before the first probe. */
  public void restoreState(ClockSummary summary) {
    ClockHistory history = summary.history();
    degradation.restoreState(history);
    backdating.restoreState(history.backdatingExcessNs(), history.backdatingMinShiftNs());
    estimator.readings.outliers.restoreState(history);
    estimator.inheritError(summary.path().errorNs(), history.knownError());
    if (summary.status() == ClockStatus.COLD) {
      return;
    }
    estimator.jitter.restoreState(summary.jitterKnotsNs());
    decayedOrderCount = summary.ordersPerSecond() * ORDER_RATE_TIME_CONSTANT_NS / 1e9;
    status = summary.status();
  }

  /**
   * Sets the operator's limit on the uplink delay, or a negative value for none. A gateway that
   * appears to be further away has its times moved later by the excess.
   */
  public void setMaxUplinkDelay(long limitNs) {
    maxUplinkDelayNs = limitNs;
  }

  /**
   * Adds a frame's probe. Any field values are safe.
   *
   * @param receiveTimeNs market time of the socket read
   * @param marketBoundNs this node's market time error bound
   */
  public void addProbe(Probe probe, long receiveTimeNs, long marketBoundNs) {
    advanceTime(receiveTimeNs);
    if (probe.getEchoNs() == Probe.NO_ECHO) {
      applyProbeWithoutEcho(probe);
      return;
    }
    worker.recordProbe(this);
    estimator.addProbe(probe, receiveTimeNs, marketBoundNs);
    boolean isFirstProbe = estimator.getProbeCount() == 1;
    boolean isJumpUnverified = estimator.jumpHold.isJumpUnverified();
    boolean isMarketTimeSuspect = isJumpUnverified || !estimator.jumpHold.isLogonVerified();
    degradation.addProbe(estimator, nowNs, worker.getFit().isFitted() && !isMarketTimeSuspect);
    backdating.closeDueInterval(nowNs);
    status = classifyClock(probe, marketBoundNs);

    // An estimate from stalled probes can lie outside the bracket, and so put orders in the future.
    errorNs =
        isMarketTimeSuspect
            ? estimator.getConfirmedErrorNs()
            : estimator.limitEstimate(selectErrorNs());
    if (settings.strictReportedBounds()) {
      measureRepairStep(probe, isFirstProbe);
      errorNs = limitErrorToReports(probe, isFirstProbe);
    }
    if (isFirstProbe || Integer.compareUnsigned(probe.getStepCount() - stepCount, 1) > 0) {
      coverUnprobedSteps();
    }
    stepCount = probe.getStepCount();
    long readingNs = probe.getReadingNs() - Math.round(estimator.getReadingJitterNs());
    updateDelay(nowNs - (readingNs - marketOffsetNs - Math.round(errorNs)));
    excessDelayNs = computeExcessDelayNs(marketBoundNs);
    errorNs -= (double) excessDelayNs;
    long previousCorrectionNs = correctionNs;
    correctionNs = marketOffsetNs + Math.round(errorNs);
    // The previous bound holds if market time has jumped, and the causal one if the clock has.
    double heldBoundNs = boundNs + Math.abs((double) correctionNs - (double) previousCorrectionNs);
    boundNs =
        Math.max(
            isJumpUnverified ? (long) Math.min(heldBoundNs, (double) MAX_BOUND_NS) : 0,
            updateBoundNs());

    wasCaughtUp = !isFirstProbe && !isBacklogged;
    previousMeanReadingNs = meanReadingNs;
    meanReadingNs = readingNs;
  }

  /** Records the raw stamps of the frame's orders, for the order rate and backdating detection. */
  public void observeOrders(int orderCount, long minStampNs, long maxStampNs) {
    decayedOrderCount += orderCount;
    orderGaps.updatePauseThreshold(estimator.jitter.getDeviationNs(), getOrdersPerSecond());
    if (wasCaughtUp && meanReadingNs - previousMeanReadingNs > 0) {
      double middleNs = (minStampNs - previousMeanReadingNs) + (maxStampNs - minStampNs) / 2.0;
      double position = Numbers.clamp(middleNs / (meanReadingNs - previousMeanReadingNs), 0, 1);
      stampPosition += STAMP_POSITION_GAIN * (position - stampPosition);
    }
    if (estimator.getProbeCount() >= WARM_PROBE_COUNT) {
      double overlapNs =
          (double) (previousMeanReadingNs - minStampNs) - estimator.jitter.getDeviationNs();
      backdating.addFrame(
          nowNs,
          (double) (meanReadingNs - maxStampNs),
          wasCaughtUp ? overlapNs : 0,
          getExtentNs() - estimator.jitter.getDeviationNs());
    }
  }

  /** Records the raw stamp of an order that was refused as late, for backdating detection. */
  public void observeRefusedOrder(long stampNs) {
    if (wasCaughtUp && estimator.getProbeCount() >= WARM_PROBE_COUNT) {
      double deviationNs = estimator.jitter.getDeviationNs();
      backdating.addRefusedOrder(
          nowNs,
          (double) (meanReadingNs - stampNs),
          (double) (previousMeanReadingNs - stampNs) - deviationNs,
          getExtentNs() - deviationNs);
    }
  }

  /**
   * Records whether the frame left orders unsent for lack of room. The next probe's orders then
   * predate this one without being backdated.
   */
  public void setBacklogged(boolean newIsBacklogged) {
    isBacklogged = newIsBacklogged;
  }

  /** Returns the learned error: an order's time is its stamp minus this. */
  public long getCorrectionNs() {
    return correctionNs;
  }

  /**
   * Returns how far an order of this frame may be lowered to the stamp of a later one. That is 0,
   * except under strict_reported_bounds at a signalled backward step that exceeds the jitter and
   * widens no report.
   */
  public long getRepairStepNs() {
    return repairStepNs;
  }

  /** Returns the correction less the market offset. */
  public long getErrorNs() {
    return correctionNs - marketOffsetNs;
  }

  /** Returns a typical recent round trip with little queueing, or 0 just after the logon. */
  public long getRoundTripNs() {
    return Math.round(2 * estimator.getDelayNs());
  }

  /** Returns the recent stamps' mean position between two frames, from 0 to 1. */
  public double getStampPosition() {
    return stampPosition;
  }

  /** Returns the radius around an order's time that contains its true time. */
  public long getBoundNs() {
    return boundNs;
  }

  /** Returns how much earlier than the previous frame's reading an honest stamp can be. */
  public long getJitterExtentNs() {
    return Math.round(2 * getExtentNs());
  }

  /**
   * Returns the lowest time (stamp minus correction) that an honest order in a later frame can
   * have. It rests on the reading without its jitter, so it needs half of {@link
   * #getJitterExtentNs()}.
   */
  public long getWatermarkNs() {
    return meanReadingNs - correctionNs - Math.round(getExtentNs());
  }

  /**
   * Returns the uplink delay without queueing: the least that an arrival follows an order's time.
   */
  public long getOneWayDelayNs() {
    return estimator.getProbeCount() == 0 ? 0 : Math.min(delayNs, previousDelayNs) - excessDelayNs;
  }

  /** Returns what must be given the time of each accepted order. */
  public OrderGaps getOrderGaps() {
    return orderGaps;
  }

  public BackdatingDetector getBackdatingDetector() {
    return backdating;
  }

  public ClockStatus getStatus() {
    return status;
  }

  /** Returns the measurements behind the status, for a log. Allocates. */
  public String describeOffsets() {
    PathEvidence path = estimator.createEvidence(firmId);
    return estimator.getProbeCount() == 0
        ? "no probe has an echo"
        : "%d to %d us ahead of market time; the market offset is %d us"
            .formatted(
                Math.round(path.minOffsetNs() / 1e3),
                Math.round(path.maxOffsetNs() / 1e3),
                marketOffsetNs / 1000);
  }

  /** Creates a summary. Allocates and takes microseconds, so call it a few times a second. */
  public ClockSummary createSummary() {
    double deviationNs =
        estimator.getProbeCount() == 0
            ? settings.maxClockDeviationNs() / 4.0
            : estimator.getDeviationNs();
    ClockStatus underlyingStatus = status.isBeyondWindow() ? classifyDegradation() : status;
    int[] knotsNs = createKnots();
    return new ClockSummary(
        gatewayId,
        status,
        underlyingStatus,
        knotsNs,
        (int) Math.min(deviationNs, (double) settings.maxWindowNs()),
        (int) Math.min(estimator.getFaultDeviationNs(), (double) settings.maxWindowNs()),
        estimateSteadyRate(knotsNs),
        underlyingStatus == ClockStatus.BACKDATING ? (int) backdating.getExcessNs() : 0,
        isPenaltyWaived(),
        estimator.createEvidence(firmId),
        createHistory());
  }

  /** The leader shifts and rounds a busy gateway's times, which strict mode must not allow. */
  private double estimateSteadyRate(int[] knotsNs) {
    return settings.strictReportedBounds()
        ? 0
        : orderGaps.estimateSteadyRate(getOrdersPerSecond(), knotsNs);
  }

  private double getOrdersPerSecond() {
    return decayedOrderCount * 1e9 / ORDER_RATE_TIME_CONSTANT_NS;
  }

  /** A penalty moves a time beyond its report, which strict mode allows only for a false one. */
  private boolean isPenaltyWaived() {
    return settings.strictReportedBounds()
        && Double.isFinite(estimator.getReportedBoundNs())
        && !degradation.isRefuted()
        && backdating.getExcessNs() == 0;
  }

  private ClockHistory createHistory() {
    OutlierModel outliers = estimator.readings.outliers;
    boolean hasOutliers = outliers.hasRecurringOutliers();
    return new ClockHistory(
        degradation.isRefuted(),
        degradation.isNoisy(),
        (int) backdating.getExcessNs(),
        (int) backdating.getMinShiftNs(),
        hasOutliers ? (int) outliers.getMaxSizeNs() : 0,
        hasOutliers ? (int) Math.ceil(outliers.getReadingsPerOutlier()) : 0,
        estimator.createKnownError());
  }

  /** A skewed shape makes the leader move times, which strict mode must not allow. */
  private int[] createKnots() {
    int[] knotsNs = estimator.jitter.createKnots();
    for (int low = 0, high = knotsNs.length - 1;
        settings.strictReportedBounds() && low <= high;
        low++, high--) {
      knotsNs[high] = (knotsNs[high] - knotsNs[low]) / 2;
      knotsNs[low] = -knotsNs[high];
    }
    return knotsNs;
  }

  private void updateDelay(long sampleNs) {
    if (nowNs >= delayPeriodEndNs) {
      delayPeriodEndNs = nowNs + DELAY_PERIOD_NS;
      previousDelayNs = delayNs;
      delayNs = Long.MAX_VALUE;
    }
    delayNs = Math.min(delayNs, Math.max(0, sampleNs));
  }

  private long computeExcessDelayNs(long marketBoundNs) {
    long apparentDelayNs = Math.min(Math.min(delayNs, previousDelayNs), MAX_BOUND_NS);
    return maxUplinkDelayNs < 0
        ? 0
        : Math.max(0, apparentDelayNs - marketBoundNs - maxUplinkDelayNs);
  }

  private void advanceTime(long receiveTimeNs) {
    if (hasProbe) {
      decayedOrderCount /= 1 + Math.max(0, receiveTimeNs - nowNs) / ORDER_RATE_TIME_CONSTANT_NS;
      orderGaps.decayGaps(Math.max(0, receiveTimeNs - nowNs));
    }
    hasProbe = true;
    nowNs = receiveTimeNs;
    fittedOffsetNs = worker.getFit().getMarketOffsetNs();
    marketOffsetNs = fittedOffsetNs - worker.getOffsetLagNs(nowNs);
  }

  /** Without an echo nothing limits how early the clock is, so the frame's orders are refused. */
  private void applyProbeWithoutEcho(Probe probe) {
    status = ClockStatus.BOUND_BEYOND_WINDOW;
    correctionNs = marketOffsetNs;
    boundNs = MAX_BOUND_NS;
    meanReadingNs = probe.getReadingNs();
  }

  private ClockStatus classifyClock(Probe probe, long marketBoundNs) {
    if (probe.getReportedBoundNs() > settings.maxWindowNs()) {
      return ClockStatus.BOUND_BEYOND_WINDOW;
    }
    // This probe's own bracket, so that the first frame after a large step is already refused.
    double readingNs = (double) (probe.getReadingNs() - nowNs) - marketOffsetNs;
    double heldNs = Math.max(0, probe.getHeldNs()) * (1 - CausalBracket.MAX_RATE_ERROR);
    double roundTripNs = Math.max(0, (double) (nowNs - probe.getEchoNs()) - heldNs);
    double minErrorNs = Math.max(readingNs - marketBoundNs, estimator.getMinErrorNs());
    double maxErrorNs =
        Math.min(readingNs + roundTripNs + marketBoundNs, estimator.getMaxErrorNs());
    // The first fit can elect an offset around market time or around UTC, and no other.
    double utcErrorNs = (double) worker.getUtcOffsetNs() - marketOffsetNs;
    boolean isUtcCandidate =
        !worker.getFit().isFitted() && Math.abs(utcErrorNs) <= MAX_UNFITTED_OFFSET_NS;
    return overlapsWindow(minErrorNs, maxErrorNs)
            || (isUtcCandidate && overlapsWindow(minErrorNs - utcErrorNs, maxErrorNs - utcErrorNs))
        ? classifyDegradation()
        : ClockStatus.OFFSET_BEYOND_WINDOW;
  }

  private boolean overlapsWindow(double minErrorNs, double maxErrorNs) {
    return minErrorNs <= (double) settings.maxWindowNs()
        && maxErrorNs >= (double) -settings.maxWindowNs();
  }

  private ClockStatus classifyDegradation() {
    if (backdating.getExcessNs() > 0) {
      return ClockStatus.BACKDATING;
    }
    if (degradation.isRefuted()) {
      return ClockStatus.BOUND_REFUTED;
    }
    if (degradation.isNoisy()) {
      return ClockStatus.HIGH_DEVIATION;
    }
    return estimator.jitter.getSampleCount() < WARM_PROBE_COUNT
        ? ClockStatus.COLD
        : ClockStatus.HEALTHY;
  }

  private double selectErrorNs() {
    double reportedNs = estimator.getReportedBoundNs();
    double estimateNs = estimator.getErrorNs();
    return Double.isInfinite(reportedNs) || settings.strictReportedBounds()
        ? estimateNs
        : keepTailsWithinReport(estimateNs, reportedNs);
  }

  /** A probe reports the wider of the bounds before and after a step. */
  private void measureRepairStep(Probe probe, boolean isFirstProbe) {
    long differenceNs = probe.getReadingNs() - probe.getMonotonicNs();
    double reportedNs = estimator.getReportedBoundNs();
    double stepNs = (double) (previousDifferenceNs - differenceNs);
    // Any client can signal a step, and two readings differ by up to twice the jitter's extent.
    double noiseNs = 2 * Math.max(getExtentNs(), estimator.readings.outliers.getMaxSizeNs());
    boolean isRepair =
        !isFirstProbe
            && stepNs > noiseNs
            && probe.getStepCount() != stepCount
            && reportedNs <= previousReportedNs
            && isPenaltyWaived();
    repairStepNs = isRepair ? (long) Math.min(stepNs, 2 * reportedNs) : 0;
    previousDifferenceNs = differenceNs;
    previousReportedNs = reportedNs;
  }

  /**
   * Limits the correction so that no error that is still possible exceeds the report after it. The
   * frame's orders were stamped between two probes, so the limits of both apply. Across a step, or
   * before the first probe, only the stamps themselves are certain to be within their reports.
   */
  private double limitErrorToReports(Probe probe, boolean isFirstProbe) {
    double reportedNs = estimator.getReportedBoundNs();
    double lowNs = Double.NEGATIVE_INFINITY;
    double highNs = Double.POSITIVE_INFINITY;
    if (Double.isFinite(reportedNs) && !degradation.isRefuted()) {
      double jitterNs = 2 * getExtentNs();
      lowNs = Numbers.clampMagnitude(estimator.getMaxErrorNs() + jitterNs, reportedNs) - reportedNs;
      highNs =
          Numbers.clampMagnitude(estimator.getMinErrorNs() - jitterNs, reportedNs) + reportedNs;
      if (isFirstProbe || probe.getStepCount() != stepCount) {
        earlierMinCorrectionNs = 0;
        earlierMaxCorrectionNs = 0;
      }
    }
    double minNs = Math.max(earlierMinCorrectionNs, lowNs);
    double maxNs = Math.min(earlierMaxCorrectionNs, highNs);
    earlierMinCorrectionNs = isBacklogged ? minNs : lowNs;
    earlierMaxCorrectionNs = isBacklogged ? maxNs : highNs;
    return Numbers.clamp(errorNs, minNs, maxNs);
  }

  /**
   * An offset can cancel part of a skewed jitter's long tail, so that the stamps stay within a
   * report that the fully corrected times would leave. That part of the offset is not corrected.
   * The market's {@link TailShift} makes it smaller for a slow clock, and delays an early tail.
   */
  private double keepTailsWithinReport(double estimateNs, double reportedNs) {
    double tailNs =
        estimateNs < 0 ? estimator.jitter.getLateTailNs() : estimator.jitter.getEarlyTailNs();
    double marginNs = 2 * Math.sqrt(estimator.readings.getOffsetVariance());
    double excessNs = tailNs + marginNs - reportedNs;
    // No true report has a tail or an offset that exceeds these limits.
    double limitNs =
        Math.min(2 * Math.abs(estimateNs) - excessNs, 2 * reportedNs - Math.abs(estimateNs));
    double shiftNs = (double) worker.getFit().getTailShiftNs();
    double keptNs = Math.min(excessNs, limitNs) + Math.copySign(shiftNs, estimateNs);
    double keptErrorNs = Numbers.clampMagnitude(estimateNs, Math.max(0, keptNs));
    double earlyTailNs = estimator.jitter.getEarlyTailNs();
    double earlyExcessNs = earlyTailNs + marginNs + shiftNs - reportedNs - keptErrorNs;
    double maxDelayNs = Math.min(shiftNs, TailShift.computeMaxDelayNs(earlyTailNs));
    return estimateNs - keptErrorNs - Numbers.clamp(earlyExcessNs, 0, maxDelayNs);
  }

  /**
   * Widens the bracket for resent orders, whose clock can have had an offset that no probe of this
   * session shows. Their report includes that offset's distance from the current one.
   */
  private void coverUnprobedSteps() {
    double reportedNs = estimator.getReportedBoundNs();
    if (Double.isFinite(reportedNs)) {
      earlierMinOffsetNs =
          Math.min(earlierMinOffsetNs, estimator.getProvenMinOffsetNs() - reportedNs);
      earlierMaxOffsetNs =
          Math.max(earlierMaxOffsetNs, estimator.getProvenMaxOffsetNs() + reportedNs);
    }
  }

  /** The frame's orders were stamped between two probes, so the bound covers both brackets. */
  private long updateBoundNs() {
    double minOffsetNs = Math.min(earlierMinOffsetNs, estimator.getProvenMinOffsetNs());
    double maxOffsetNs = Math.max(earlierMaxOffsetNs, estimator.getProvenMaxOffsetNs());
    earlierMinOffsetNs = isBacklogged ? minOffsetNs : estimator.getProvenMinOffsetNs();
    earlierMaxOffsetNs = isBacklogged ? maxOffsetNs : estimator.getProvenMaxOffsetNs();
    double fittedErrorNs = (double) (correctionNs - fittedOffsetNs);
    // A stamp and the reading that restarted the filter can be outliers on opposite sides.
    double outlierNs =
        Math.max(
            3 * estimator.readings.getOutlierNs(), 2 * estimator.readings.outliers.getMaxSizeNs());
    double jitterNs =
        1.5 * getExtentNs()
            + Math.min(outlierNs, 3.0 * settings.maxWindowNs())
            + Math.abs(estimator.getReadingJitterNs());
    double causalRadiusNs =
        Math.max(maxOffsetNs - correctionNs, correctionNs - minOffsetNs) + jitterNs;
    // A report is relative to the firms' time, and a bound to market time.
    double reportedNs = estimator.getReportedBoundNs();
    double reportRadiusNs =
        Double.isFinite(reportedNs)
            ? reportedNs + Math.abs(fittedErrorNs) + worker.getFit().getBoundMarginNs()
            : 0;
    double totalNs =
        Math.ceil(Math.max(causalRadiusNs + backdating.getExcessNs(), reportRadiusNs)) + 1;
    return totalNs < MAX_BOUND_NS ? (long) totalNs : MAX_BOUND_NS;
  }

  /** Returns how far a stamp can be from the clock's estimated mean. */
  private double getExtentNs() {
    // A few samples can understate the jitter by any factor, but it cannot exceed a true bound.
    double coldExtentNs =
        estimator.jitter.getSampleCount() < WARM_PROBE_COUNT
            ? Math.min(estimator.getReportedBoundNs(), 4.0 * settings.maxClockDeviationNs())
            : 0;
    double extentNs =
        estimator.jitter.getExtentNs() + 3 * Math.sqrt(estimator.readings.getOffsetVariance());
    return Math.min((double) MAX_BOUND_NS, Math.max(coldExtentNs, extentNs));
  }
}
