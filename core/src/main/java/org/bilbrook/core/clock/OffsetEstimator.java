package org.bilbrook.core.clock;

/**
 * Estimates a stamping clock's error: the leader's estimate at the baseline ({@link MarketFit}),
 * plus the shift since then ({@link ShiftTracker}), within what causality allows.
 *
 * <p>An <i>offset</i> is from market time. An <i>error</i> is net of the market offset, and so
 * comparable to a reported bound.
 */
final class OffsetEstimator {
  /** A monotonic clock that contradicts causality by more than this has jumped. */
  private static final double MIN_JUMP_NS = 1e6;

  /** A larger rate between a host's two clocks is the stamping clock's, not the oscillator's. */
  private static final double MAX_OSCILLATOR_RATE = 100e-6;

  /** An extent, in deviations, that jitter of any usual shape reaches and a true bound includes. */
  private static final double CERTAIN_EXTENT = 1.7;

  private static final double RESOLVED_DEVIATION_NS = 8_000;

  final JitterModel jitter = new JitterModel();
  final ReadingTracker readings = new ReadingTracker(jitter);
  final ShiftTracker shift = new ShiftTracker();

  private final CausalBracket bracket = new CausalBracket(CausalBracket.MAX_RATE_ERROR);
  private final CausalBracket slewProofBracket = new CausalBracket(CausalBracket.MAX_SLEW_RATE);

  /** An unsignalled step is detected a few probes after the report has changed. */
  private final SampleWindow recentBoundsNs = new SampleWindow(8);

  private final int gatewayId;
  private final WorkerClocks worker;

  private MarketFit fit = MarketFit.NONE;
  private long probeCount;
  private long nowNs;

  /** The first reading minus its monotonic time. Transits use the monotonic clock plus this. */
  private long originOffsetNs;

  private long originMonotonicNs;
  private long previousMonotonicNs;
  private long echoNs;
  private double jumpNs;
  private int stepCount;

  /** How far the stamping clock has moved from the monotonic one through the latter's rate. */
  private double oscillatorErrorNs;

  private double differenceNs;
  private double boundNs = Double.POSITIVE_INFINITY;
  private double baselineBoundNs = Double.POSITIVE_INFINITY;
  private double marketBoundNs;
  private KnownError inherited = KnownError.NONE;

  /** The error at the baseline that follows from {@link #inherited}, or 0. */
  private double inferredErrorNs;

  private boolean hasUncorrectedError;

  /**
   * The error that the fit is given: the inherited one, unless the inferred one clearly differs.
   */
  private double inheritedErrorNs;

  /** The baseline to which {@link #inferredErrorNs} applies. */
  private long inferredBaselineId = PathEvidence.NO_BASELINE;

  /** The value of {@link #getCommonErrorNs()} when that baseline settled. */
  private double baselineCommonErrorNs;

  private long fittedBaselineId = PathEvidence.NO_BASELINE;
  private double baselineErrorNs;
  private double baselineDeviationNs = ErrorModel.TYPICAL_ERROR_NS;
  private double outlierDeviationNs = ErrorModel.TYPICAL_ERROR_NS;

  OffsetEstimator(int gatewayId, WorkerClocks worker) {
    this.gatewayId = gatewayId;
    this.worker = worker;
  }

  /**
   * Corrects for an earlier session's error until the first fit. {@code knownError} also enters the
   * fit, so that reconnecting does not make it asymmetry.
   */
  void inheritError(double previousErrorNs, KnownError knownError) {
    inherited = knownError;
    inheritedErrorNs = knownError.errorNs();
    double errorNs = inheritedErrorNs == 0 ? previousErrorNs : inheritedErrorNs;
    baselineErrorNs = Math.abs(errorNs) < (double) worker.settings.maxWindowNs() ? errorNs : 0;
  }

  /** Adds a probe that has an echo. */
  void addProbe(Probe probe, long receiveTimeNs, long nodeBoundNs) {
    // Receive times would add the frame's queueing, during which the readings did not advance.
    double elapsedNs = Math.max(0, (double) (probe.getMonotonicNs() - previousMonotonicNs));
    previousMonotonicNs = probe.getMonotonicNs();
    nowNs = receiveTimeNs;
    marketBoundNs = (double) nodeBoundNs;
    shift.setMarketBound(marketBoundNs);
    if (probeCount++ == 0) {
      shift.reset(nowNs);
      setOrigin(probe);
    }
    applyFit();
    oscillatorErrorNs +=
        Numbers.clampMagnitude(readings.getRate(), MAX_OSCILLATOR_RATE) * elapsedNs;
    jumpNs = addTransits(probe);
    if (jumpNs > MIN_JUMP_NS) {
      setOrigin(probe);
      addTransits(probe);
    }
    if (probe.getStepCount() != stepCount) {
      stepCount = probe.getStepCount();
      readings.reset();
    }
    differenceNs = (double) (probe.getReadingNs() - probe.getMonotonicNs() - originOffsetNs);
    readings.addReading((double) (probe.getMonotonicNs() - originMonotonicNs), differenceNs);

    // No clock is exact, so a bound of zero says as little as no bound.
    long reportedNs = probe.getReportedBoundNs();
    boundNs = reportedNs > 0 ? (double) reportedNs : Double.POSITIVE_INFINITY;
    recentBoundsNs.addValue(boundNs);
    updateLocalOffset();
    if (!shift.isSettled() || (boundNs < baselineBoundNs && !shift.isShifted())) {
      baselineBoundNs = boundNs;
    }
    if (inherited.errorNs() != 0 && shift.isSettled() && fit.isFitted()) {
      updateInheritedError();
    }
  }

  /** Adds a timestamp of another ingress, and the monotonic time at which the gateway got it. */
  void addStandbyEcho(long sendTimeNs, long receiveMonotonicNs) {
    double transitNs = (double) (receiveMonotonicNs + originOffsetNs - sendTimeNs);
    shift.addStandbyTransit(transitNs + oscillatorErrorNs - worker.common.getSteadyOffsetNs());
  }

  /** Returns the number of probes with an echo. */
  long getProbeCount() {
    return probeCount;
  }

  /** Returns by how much the last probe contradicted the causal bracket, or 0. */
  double getJumpNs() {
    return jumpNs;
  }

  /** Returns whether an inherited error probably remains, but is too uncertain to correct. */
  boolean hasUncorrectedError() {
    return hasUncorrectedError;
  }

  /** Returns whether the offset from market time can refute a report. */
  boolean isMarketTimeComparable() {
    return !worker.isFitOverdue();
  }

  /** Returns whether the shift is measured against other firms, and not against market time. */
  boolean hasPeers() {
    return worker.common.hasPeers();
  }

  /** Returns the reported bound, or infinity. */
  double getReportedBoundNs() {
    return boundNs;
  }

  /** Returns the best estimate of the clock's error without jitter. */
  double getErrorNs() {
    // Beside an unresolved offset, following wander would only exchange one error for another.
    double unresolvedOdds =
        Numbers.square(Numbers.square(baselineDeviationNs / RESOLVED_DEVIATION_NS));
    return baselineErrorNs
        + shift.getDeferredStepNs()
        + shift.getClockShiftNs() / (shift.isShifted() ? 1 : 1 + unresolvedOdds);
  }

  /** Returns the clock's movement since the baseline, without wander. */
  double getSignificantShiftNs() {
    return shift.getDeferredStepNs() + (shift.isShifted() ? shift.getClockShiftNs() : 0);
  }

  /** Returns the error that the clock has if its path is symmetric. */
  double getSymmetricErrorNs() {
    if (!shift.isSettled()) {
      return (getMinErrorNs() + getMaxErrorNs()) / 2;
    }
    double baselineNs = shift.envelope.baseline.getOffsetNs() + getCommonErrorNs();
    // Under jitter, part of a repair can be attributed to a route change.
    return baselineNs + getSignificantShiftNs() + Math.max(0, shift.getPathMovementNs());
  }

  /** Returns the standard deviation of the estimated error's own error. */
  double getDeviationNs() {
    return addTrackingError(baselineDeviationNs);
  }

  /** Returns {@link #getDeviationNs()} for the case that the path hides an outlier. */
  double getOutlierDeviationNs() {
    return addTrackingError(outlierDeviationNs);
  }

  /**
   * Returns the nearest error that causality allows, with at most {@code maxUncertaintyNs} of the
   * market offset's uncertainty.
   */
  double clampToBracket(double errorNs, double maxUncertaintyNs) {
    double excessNs = Math.max(0, getMarketUncertaintyNs() - maxUncertaintyNs);
    return Numbers.clamp(errorNs, getMinErrorNs() + excessNs, getMaxErrorNs() - excessNs);
  }

  /** Returns the latest reading's deviation from the clock's mean. */
  double getReadingJitterNs() {
    return differenceNs - readings.getOffsetNs();
  }

  /** Returns the lowest error without jitter that causality allows. */
  double getMinErrorNs() {
    return getMinOffsetNs() - fit.getMarketOffsetNs() - getMarketUncertaintyNs();
  }

  /** Returns the highest error without jitter that causality allows. */
  double getMaxErrorNs() {
    return getMaxOffsetNs() - fit.getMarketOffsetNs() + getMarketUncertaintyNs();
  }

  /** Returns how far from {@code errorNs} the error can be, even during the fastest slew. */
  double getCausalRadiusNs(double errorNs) {
    return slewProofBracket.getRadiusNs(errorNs + fit.getMarketOffsetNs() - readings.getOffsetNs())
        + marketBoundNs
        + worker.getCommonJumpNs();
  }

  /** Returns the error that the next session inherits, or {@link KnownError#NONE}. */
  KnownError createKnownError() {
    boolean isBaselineFitted = shift.isSettled() && fittedBaselineId == shift.getStartTimeNs();
    if (hasUncorrectedError || (!isBaselineFitted && inherited.errorNs() != 0)) {
      return inherited;
    }
    double errorNs = getErrorNs();
    // A fit finds a small steady error again, but not the sum of small shifts.
    boolean hasMoved =
        shift.isShiftConfirmed() || shift.getDeferredStepNs() != 0 || inheritedErrorNs != 0;
    double minErrorNs =
        hasMoved ? ErrorModel.TYPICAL_ERROR_NS : (double) worker.settings.maxClockDeviationNs();
    if (!shift.isSettled() || !(Math.abs(errorNs) > minErrorNs)) {
      return KnownError.NONE;
    }
    double offsetNs = shift.envelope.baseline.getOffsetNs() + getCommonErrorNs();
    // While the fit confirms an inherited error, its small bias must not add up over sessions.
    boolean isConfirmed =
        inheritedErrorNs != 0
            && Math.abs(baselineErrorNs - inheritedErrorNs) < ErrorModel.TYPICAL_ERROR_NS;
    return new KnownError(
        errorNs + (isConfirmed ? inheritedErrorNs - baselineErrorNs : 0),
        offsetNs - (isConfirmed ? inferredErrorNs : baselineErrorNs),
        getBaselineDelayNs());
  }

  PathEvidence createEvidence(int firmId) {
    if (probeCount == 0) {
      return PathEvidence.NONE;
    }
    boolean isSettled = shift.isSettled();
    double limitNs =
        Math.max(baselineBoundNs / 4, baselineBoundNs - CERTAIN_EXTENT * jitter.getDeviationNs());
    return new PathEvidence(
        worker.workerId,
        firmId,
        isSettled ? shift.getStartTimeNs() : PathEvidence.NO_BASELINE,
        fit.getMarketOffsetNs(),
        worker.settings.maxWindowNs(),
        getMinOffsetNs(),
        getMaxOffsetNs(),
        boundNs,
        isSettled ? shift.envelope.baseline.getOffsetNs() : 0,
        isSettled ? shift.getBaselineNoiseNs() : 0,
        isSettled ? getBaselineDelayNs() : shift.proven.getMinDelayNs(),
        limitNs,
        worker.getCommonOffsetNs(),
        marketBoundNs,
        getSignificantShiftNs(),
        inheritedErrorNs,
        getErrorNs());
  }

  private void updateLocalOffset() {
    double stepNs = shift.getDeferredStepNs();
    if (stepNs != 0) {
      double errorNs = getErrorNs();
      double excessNs = errorNs - Numbers.clamp(errorNs, getMinErrorNs(), getMaxErrorNs());
      if (excessNs / stepNs > 0.5) {
        // Causality shows that the step was a repair, or that the market offset has followed it.
        shift.releaseDeferredStep();
      }
    }
    double maxReportedStepNs =
        recentBoundsNs.isFull()
            ? 2 * (recentBoundsNs.getMax() + jitter.getExtentNs())
                + DegradationDetector.HARMLESS_DEVIATION_COUNT
                    * worker.settings.maxClockDeviationNs()
            : Double.POSITIVE_INFINITY;
    shift.setLocalOffset(nowNs, readings.getOffsetNs() - oscillatorErrorNs, maxReportedStepNs);
  }

  /** Compares the baseline with the previous session's, since the clock may have been set since. */
  private void updateInheritedError() {
    if (inferredBaselineId != shift.getStartTimeNs()) {
      inferredBaselineId = shift.getStartTimeNs();
      baselineCommonErrorNs = getCommonErrorNs();
    }
    double harmlessNs =
        DegradationDetector.HARMLESS_DEVIATION_COUNT * worker.settings.maxClockDeviationNs();
    double offsetNs = shift.envelope.baseline.getOffsetNs() + baselineCommonErrorNs;
    double toleranceNs = harmlessNs + Math.min(2 * marketBoundNs, harmlessNs);
    if (hasUncorrectedError
        && shift.getDeferredStepNs() + shift.getClockShiftNs() < -inherited.errorNs() / 2) {
      // The clock is being repaired, which confirms that it had the error at this baseline.
      inherited =
          new KnownError(inherited.errorNs(), offsetNs - inherited.errorNs(), getBaselineDelayNs());
    }
    inferredErrorNs = inherited.inferErrorNs(offsetNs, getBaselineDelayNs(), toleranceNs);
    hasUncorrectedError =
        inferredErrorNs == 0 && inherited.isLikelyStillFast(offsetNs, toleranceNs);
    if (inferredErrorNs == 0) {
      inherited = hasUncorrectedError ? inherited : KnownError.NONE;
      inheritedErrorNs = 0;
      baselineErrorNs = 0;
      return;
    }
    // A smaller change can be the difference between two ingresses' market times.
    boolean hasChanged = Math.abs(inferredErrorNs - inherited.errorNs()) > 2 * marketBoundNs;
    inheritedErrorNs = hasChanged ? inferredErrorNs : inherited.errorNs();
  }

  /** Returns what a baseline needs added to be an offset net of the market offset. */
  private double getCommonErrorNs() {
    return worker.commonEnvelope.getOffsetNs() - fit.getMarketOffsetNs();
  }

  private double getBaselineDelayNs() {
    return shift.envelope.baseline.getDelayNs() + worker.commonDelayNs;
  }

  private double addTrackingError(double deviationNs) {
    double baselineNs =
        Math.min(deviationNs, Math.max(baselineBoundNs, Math.abs(getErrorNs())) / 2);
    return Math.sqrt(
        readings.getOffsetVariance() + shift.getClockShiftVariance() + baselineNs * baselineNs);
  }

  private double getMarketUncertaintyNs() {
    return fit.getMarketUncertaintyNs() + worker.getCommonJumpNs();
  }

  private double getMinOffsetNs() {
    return readings.getOffsetNs() + bracket.getMinNs() - marketBoundNs;
  }

  private double getMaxOffsetNs() {
    return readings.getOffsetNs() + bracket.getMaxNs() + marketBoundNs;
  }

  private void applyFit() {
    MarketFit newFit = worker.getFit();
    if (newFit.equals(fit)) {
      return;
    }
    // Without peers, the move of the whole market has been taken for this clock's shift.
    if (newFit.getMarketOffsetNs() != fit.getMarketOffsetNs() && !worker.common.hasPeers()) {
      shift.reset(nowNs);
    }
    if (newFit.getMarketOffsetNs() != fit.getMarketOffsetNs()) {
      inferredBaselineId = PathEvidence.NO_BASELINE;
    }
    if (fit.isFitted() && newFit.getMarketOffsetNs() != fit.getMarketOffsetNs()) {
      shift.addMarketOffsetChange((double) (newFit.getMarketOffsetNs() - fit.getMarketOffsetNs()));
    }
    if (shift.getDeferredStepNs() != 0
        && (newFit.getMarketOffsetNs() - fit.getMarketOffsetNs()) / shift.getDeferredStepNs()
            > 0.5) {
      shift.releaseDeferredStep();
    }
    fit = newFit;
    MarketFit.Estimate estimate = fit.findEstimate(gatewayId);
    if (estimate != null && estimate.baselineId() == shift.getStartTimeNs()) {
      fittedBaselineId = estimate.baselineId();
      baselineErrorNs = (double) estimate.errorNs();
      baselineDeviationNs = estimate.deviationNs();
      outlierDeviationNs = Math.max(baselineDeviationNs, estimate.outlierDeviationNs());
    }
  }

  private void setOrigin(Probe probe) {
    originOffsetNs = probe.getReadingNs() - probe.getMonotonicNs();
    originMonotonicNs = probe.getMonotonicNs();
    oscillatorErrorNs = 0;
    bracket.clear();
    slewProofBracket.clear();
    readings.reset();
    shift.moveOrigin();
  }

  /** Returns by how much the probe contradicts the causal bracket. */
  private double addTransits(Probe probe) {
    long remoteNs = probe.getMonotonicNs() + originOffsetNs;
    double heldNs = (double) Math.max(0, probe.getHeldNs());
    double uplinkNs = (double) (nowNs - remoteNs);
    double downlinkNs = (double) (remoteNs - probe.getEchoNs()) - heldNs;
    shift.block.addUplink(uplinkNs - oscillatorErrorNs);
    if (probe.getEchoNs() != echoNs) {
      echoNs = probe.getEchoNs();
      shift.block.addDownlink(downlinkNs + oscillatorErrorNs);
    }
    double monotonicNs = (double) (probe.getMonotonicNs() - originMonotonicNs);
    slewProofBracket.addProbe(monotonicNs, uplinkNs, downlinkNs, heldNs);
    return bracket.addProbe(monotonicNs, uplinkNs, downlinkNs, heldNs);
  }
}
