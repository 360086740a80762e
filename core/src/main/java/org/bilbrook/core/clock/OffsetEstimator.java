package org.bilbrook.core.clock;

/**
 * Estimates a stamping clock's error: the leader's estimate at the {@link Baseline}, plus the
 * <i>shift</i> since then. The shift is the sum of the steps, which the host's own clocks show, the
 * slew, which the {@link OffsetFilter} tracks, and what earlier sessions had measured.
 *
 * <p>An <i>offset</i> is from market time. An <i>error</i> is net of the market offset, and so
 * comparable to a reported bound. Transits are measured on the <i>base clock</i>: the gateway's raw
 * clock if its probes have one, and otherwise its monotonic clock.
 */
final class OffsetEstimator {
  /** A smaller change between two probes is noise or slew. */
  private static final double MIN_JUMP_NS = 20_000;

  /** A gateway has a baseline, and a vote, after this many blocks. */
  private static final int SETTLING_BLOCK_COUNT = 16;

  /**
   * A step that is signalled sooner after another must show in the readings, or it hides jitter.
   */
  private static final int MIN_STEP_INTERVAL_PROBE_COUNT = 64;

  /** The deviation of a synchronized clock's rate from that of market time. */
  private static final double RATE_DEVIATION = 3e-6;

  /** A host's two clocks differ by at most this rate, unless one is stepped or slewed. */
  private static final double MAX_OSCILLATOR_RATE = 200e-6;

  /** The filters' variances cover a restless clock. The mean square error is this share of them. */
  private static final double TYPICAL_VARIANCE_SHARE = 0.2;

  /** An extent, in deviations, that jitter of any usual shape reaches and a true bound includes. */
  private static final double CERTAIN_EXTENT = 1.7;

  /** At this error, a clock is as likely to have lost its synchronization as not. */
  private static final double MAX_SYNCHRONIZED_ERROR_NS = 6 * ErrorModel.TYPICAL_ERROR_NS;

  /** Allowance for the estimate's own error before it contradicts a report. */
  private static final double REPORT_SLACK_NS = 10_000;

  final JitterModel jitter = new JitterModel();
  final ReadingTracker readings = new ReadingTracker(jitter);
  final JumpHold jumpHold;

  private final OffsetFilter filter = new OffsetFilter();
  private final Baseline baseline = new Baseline();
  private final StepSum steps = new StepSum();
  private final RepairLimit repairLimit = new RepairLimit();
  private final PreStepOffset preStepOffset = new PreStepOffset();
  private final ConfirmedError confirmedError = new ConfirmedError();
  private final CausalBracket bracket = new CausalBracket(CausalBracket.MAX_RATE_ERROR);
  private final CausalBracket slewProofBracket = new CausalBracket(CausalBracket.MAX_SLEW_RATE);
  private final int gatewayId;
  private final WorkerClocks worker;

  private MarketFit fit = MarketFit.NONE;
  private long probeCount;
  private boolean isRaw;

  /** Whether the filter has yet to apply a jump. */
  private boolean isJumpPending;

  private boolean hasBlockJumped;
  private boolean hasNewBlock;
  private int stepCount;
  private boolean wasStepSignalled;
  private long nextStepProbeCount;
  private long echoNs;
  private long previousBaseNs;
  private long previousReadingNs;

  /** The time that the base clock has measured since the first probe. */
  private double timeNs;

  /** What the base clock needs added to be near market time. */
  private long originNs;

  /** The first reading minus its monotonic time. */
  private long firstDifferenceNs;

  /** The stamping clock, without jitter, minus the base clock and {@link #originNs}. */
  private double localOffsetNs;

  // The time and the local offset without steps at the end of the last block.
  private double blockTimeNs;
  private double blockLocalOffsetNs;

  private double readingJitterNs;
  private double boundNs = Double.POSITIVE_INFINITY;
  private double baselineBoundNs = Double.POSITIVE_INFINITY;

  /** The jitter's lowest deviation since the baseline settled. */
  private double baselineJitterNs;

  private double marketBoundNs;
  private KnownError inherited = KnownError.NONE;
  private double inheritedShiftNs;
  private boolean hasEarlyStep;

  /** Whether the clock slewed while the baseline formed, so that this absorbed a part. */
  private boolean hasEarlyDrift;

  /** The movement after an early step that the baseline has absorbed. */
  private double absorbedShiftNs;

  /** The part of the shift that has repaired the clock, and so counts as part of the baseline. */
  private double repairNs;

  /** The baseline's error in the previous session if no synchronized clock has it, or 0. */
  private double inheritedFaultNs;

  /** The worker's common error when the baseline settled, or NaN. */
  private double settledCommonErrorNs = Double.NaN;

  /** Identifies this session's baseline in a fit. */
  private long baselineId;

  private double baselineErrorNs;
  private double baselineDeviationNs = ErrorModel.TYPICAL_ERROR_NS;

  OffsetEstimator(int gatewayId, WorkerClocks worker) {
    this.gatewayId = gatewayId;
    this.worker = worker;
    jumpHold = new JumpHold(worker);
    baselineErrorNs = (double) worker.getFit().getCommonShiftNs();
  }

  /** Continues from an earlier session, whose correction was {@code previousErrorNs}, or 0. */
  void inheritError(double previousErrorNs, KnownError knownError) {
    inherited = knownError;
    if (knownError.halfRoundTripNs() > 0) {
      baseline.inheritError(knownError);
    }
    double maxWindowNs = (double) worker.settings.maxWindowNs();
    if (Math.abs(knownError.shiftNs()) < maxWindowNs && Math.abs(previousErrorNs) < maxWindowNs) {
      inheritedShiftNs = knownError.shiftNs();
      baselineErrorNs += previousErrorNs == 0 ? 0 : previousErrorNs - inheritedShiftNs;
      double faultNs = baselineErrorNs - (double) worker.getFit().getCommonShiftNs();
      inheritedFaultNs = Math.abs(faultNs) > MAX_SYNCHRONIZED_ERROR_NS ? baselineErrorNs : 0;
    }
  }

  /** Adds a probe that has an echo. */
  void addProbe(Probe probe, long receiveTimeNs, long nodeBoundNs) {
    marketBoundNs = (double) nodeBoundNs;
    isRaw = probe.getRawMonotonicNs() != Probe.NO_RAW_TIME;
    long baseNs = isRaw ? probe.getRawMonotonicNs() : probe.getMonotonicNs();
    double previousTimeNs = timeNs;
    double previousKnownNs = steps.getSumNs() - (double) fit.getCommonShiftNs();
    if (probeCount++ == 0) {
      baselineId = receiveTimeNs;
      jumpHold.recordLogon(receiveTimeNs);
      originNs = probe.getReadingNs() - baseNs;
      firstDifferenceNs = probe.getReadingNs() - probe.getMonotonicNs();
    } else {
      advanceTime(probe, baseNs, receiveTimeNs);
    }
    previousBaseNs = baseNs;
    previousReadingNs = probe.getReadingNs();
    addTransits(probe, baseNs + originNs, receiveTimeNs);
    addReading(probe, baseNs, timeNs - previousTimeNs);
    if (!isSettled()) {
      recordEarlyProbe(probe, baseNs + originNs, receiveTimeNs);
    }
    applyFit();
    confirmedError.addChange(steps.getSumNs() - (double) fit.getCommonShiftNs() - previousKnownNs);
    if (probeCount == 1) {
      // Until a bracket is usable, the error that the session has inherited stands.
      confirmedError.updateError(getErrorNs(), 0);
    }

    // No clock is exact, so a bound of zero says as little as no bound.
    long reportedNs = probe.getReportedBoundNs();
    boundNs = reportedNs > 0 ? (double) reportedNs : Double.POSITIVE_INFINITY;
    double shiftNs = getShiftNs();
    baselineBoundNs =
        isSettled() ? Math.min(baselineBoundNs, boundNs + Math.abs(shiftNs)) : boundNs;
    baselineJitterNs =
        isSettled() ? Math.min(baselineJitterNs, jitter.getDeviationNs()) : jitter.getDeviationNs();
    repairLimit.addReport(boundNs, shiftNs, timeNs);
    if (repairLimit.getLimitNs() > 2 * boundNs && isRepaired()) {
      restartAtRepair();
    }
  }

  /** Ends the filter's block, and returns whether {@link #computeVoteNs} can vote. */
  boolean closeBlock() {
    hasNewBlock = filter.closeBlock(timeNs);
    long blockCount = filter.getBlockCount();
    if (hasNewBlock
        && blockCount <= 4 * SETTLING_BLOCK_COUNT
        && Long.bitCount(blockCount) == 1
        && timeNs > 0) {
      // The stamping clock is probably synchronized, and then shows the base clock's rate sooner
      // than a noisy path does.
      filter.addRate(
          (steps.getSumNs() - localOffsetNs) / timeNs,
          Numbers.square(RATE_DEVIATION + jitter.getExtentNs() / timeNs));
    }
    if (hasNewBlock) {
      baseline.predictSlew(
          localOffsetNs - steps.getSumNs() - blockLocalOffsetNs,
          Math.sqrt(readings.getOffsetVariance()),
          jitter.getDeviationNs(),
          timeNs - blockTimeNs);
      blockLocalOffsetNs = localOffsetNs - steps.getSumNs();
      blockTimeNs = timeNs;
    }
    return hasNewBlock
        && isSettled()
        && Double.isFinite(filter.getSymmetricVariance() + getSymmetricOffsetNs());
  }

  /** Returns the slew for the worker's vote on its common offset. */
  double computeVoteNs(boolean isLocalSlewCounted) {
    return baseline.computeVoteNs(filter, getSymmetricOffsetNs(), isLocalSlewCounted);
  }

  /** Completes {@link #closeBlock()} after the worker has updated its common offset. */
  void updateBaseline(double peerDeviationNs, double commonMovementNs) {
    if (!hasNewBlock) {
      return;
    }
    baseline.addBlock(
        filter,
        commonMovementNs,
        getSymmetricOffsetNs(),
        peerDeviationNs,
        isRaw && !hasBlockJumped);
    hasBlockJumped = false;
    absorbedShiftNs = hasEarlyStep && isSettled() ? preStepOffset.computeAbsorbedNs(baseline) : 0;
    if (fit.isFitted()) {
      if (baseline.isForming() || Double.isNaN(settledCommonErrorNs)) {
        settledCommonErrorNs = getCommonErrorNs();
      }
      hasEarlyDrift |= baseline.isForming() && Math.abs(estimateSlewNs()) > MIN_JUMP_NS;
    }
    if (fit.isFitted() && jumpHold.isLogonVerified()) {
      inheritedShiftNs =
          inherited.inferShiftNs(
              baseline.getOffsetNs() - absorbedShiftNs + settledCommonErrorNs,
              baseline.getOffsetNs() - absorbedShiftNs + getCommonErrorNs(),
              baseline.getDelayNs(),
              2 * (marketBoundNs + 2 * baseline.getNoiseNs()),
              hasEarlyDrift);
    }
  }

  /** Returns the number of probes with an echo. */
  long getProbeCount() {
    return probeCount;
  }

  /** Returns whether the offset from market time can refute a report. */
  boolean isMarketTimeComparable() {
    return !worker.isFitOverdue();
  }

  /** Returns whether the slew is measured against other firms, and not against market time. */
  boolean hasPeers() {
    return worker.hasPeers();
  }

  /** Returns the reported bound, or infinity. */
  double getReportedBoundNs() {
    return boundNs;
  }

  /** Returns the best estimate of the clock's error without jitter. */
  double getErrorNs() {
    return baselineErrorNs + getShiftNs() - fit.getCommonShiftNs();
  }

  /** Returns the standard deviation of the estimated error's own error. */
  double getDeviationNs() {
    double baselineNs =
        Math.min(baselineDeviationNs, Math.max(baselineBoundNs, Math.abs(getErrorNs())) / 1.5);
    return Math.sqrt(
        TYPICAL_VARIANCE_SHARE * (readings.getOffsetVariance() + baseline.computeSlewVariance())
            + baselineNs * baselineNs);
  }

  /** Returns the part of {@link #getDeviationNs()} that is the slew's. */
  double getSlewDeviationNs() {
    return Math.sqrt(baseline.computeSlewVariance());
  }

  /**
   * Returns the part of {@link #getDeviationNs()} that a synchronized clock does not have: the
   * slew's, and the baseline's as far as that is far from market time.
   */
  double getFaultDeviationNs() {
    double errorNs = clampToBracket(getErrorNs(), Double.POSITIVE_INFINITY) - getShiftNs();
    double faultShare = 1 - Numbers.computeInlierWeight(errorNs, MAX_SYNCHRONIZED_ERROR_NS);
    return Math.hypot(getSlewDeviationNs(), faultShare * baselineDeviationNs);
  }

  /** Returns how far the clock has moved from its first baseline. */
  double getShiftNs() {
    return getBaselineShiftNs() + steps.getSumNs() + estimateSlewNs();
  }

  /** Returns half the current round trip without queueing, or 0 before the first block. */
  double getDelayNs() {
    return Math.max(0, filter.getDelayNs());
  }

  /**
   * Returns {@code errorNs} if causality allows it, with at most {@code maxUncertaintyNs} of the
   * market offset's uncertainty, and otherwise an error inside the bracket.
   */
  double clampToBracket(double errorNs, double maxUncertaintyNs) {
    double excessNs = Math.max(0, getMarketUncertaintyNs() - maxUncertaintyNs);
    double middleNs = (getMinErrorNs() + getMaxErrorNs()) / 2;
    double radiusNs = getMaxErrorNs() - excessNs - middleNs;
    return confirmedError.clampEstimate(errorNs, middleNs, radiusNs, getExcessRadiusNs());
  }

  /** Returns the error to correct for {@code estimateNs}. Records it as far as it is confirmed. */
  double limitEstimate(double estimateNs) {
    double errorNs = clampToBracket(estimateNs, worker.settings.maxWindowNs() / 2.0);
    confirmedError.updateError(errorNs, getExcessRadiusNs());
    return errorNs;
  }

  /** Returns the error to correct while market time, and so the bracket, may have jumped. */
  double getConfirmedErrorNs() {
    return confirmedError.getErrorNs();
  }

  /** Returns the latest reading's deviation from the clock's mean. */
  double getReadingJitterNs() {
    return readingJitterNs;
  }

  /** Returns the lowest error without jitter that causality allows. */
  double getMinErrorNs() {
    return getMinOffsetNs(bracket) - fit.getMarketOffsetNs() - getMarketUncertaintyNs();
  }

  /** Returns the highest error without jitter that causality allows. */
  double getMaxErrorNs() {
    return getMaxOffsetNs(bracket) - fit.getMarketOffsetNs() + getMarketUncertaintyNs();
  }

  /** Returns the lowest offset without jitter that is possible even during the fastest slew. */
  double getProvenMinOffsetNs() {
    return getMinOffsetNs(getProvenBracket());
  }

  /** Returns the highest such offset. */
  double getProvenMaxOffsetNs() {
    return getMaxOffsetNs(getProvenBracket());
  }

  /** Returns what the next session inherits. */
  KnownError createKnownError() {
    if (!isSettled() || !fit.isFitted() || !jumpHold.isLogonVerified()) {
      return inherited;
    }
    return baseline.getSuspectedQueueNs() > 0 || isInheritedFaultKept()
        ? new KnownError(
            getShiftNs(), inherited.baselineNs() + repairNs, inherited.halfRoundTripNs())
        : new KnownError(
            getShiftNs(),
            baseline.getOffsetNs() + getCommonErrorNs() - getBaselineShiftNs(),
            baseline.getDelayNs());
  }

  PathEvidence createEvidence(int firmId) {
    if (probeCount == 0) {
      return PathEvidence.NONE;
    }
    return new PathEvidence(
        worker.workerId,
        firmId,
        isSettled() ? baselineId : PathEvidence.NO_BASELINE,
        fit.getMarketOffsetNs(),
        worker.settings.maxWindowNs(),
        getMinOffsetNs(bracket),
        getMaxOffsetNs(bracket),
        boundNs,
        baseline.getOffsetNs() - getBaselineShiftNs(),
        baseline.getNoiseNs(),
        baseline.getDelayNs(),
        computeErrorLimitNs(),
        worker.getCommonOffsetNs(),
        marketBoundNs,
        getShiftNs(),
        getErrorNs());
  }

  /** Returns the largest error at the baseline that the report allows beside the jitter. */
  private double computeErrorLimitNs() {
    double limitNs = baselineBoundNs - CERTAIN_EXTENT * baselineJitterNs;
    // A report that does not even cover the jitter must not pass for that of an accurate clock.
    return limitNs < 0 ? baselineBoundNs : Math.max(baselineBoundNs / 4, limitNs);
  }

  private double estimateSlewNs() {
    return baseline.estimateSlewNs(
        getSymmetricOffsetNs(),
        localOffsetNs - steps.getSumNs() - blockLocalOffsetNs,
        timeNs - blockTimeNs,
        isRaw);
  }

  /** Returns by how much the bracket's radius exceeds the delay, or 0 before that is known. */
  private double getExcessRadiusNs() {
    double radiusNs = (bracket.getMaxNs() - bracket.getMinNs()) / 2;
    return filter.getBlockCount() == 0 ? 0 : Math.max(0, radiusNs - getDelayNs());
  }

  private boolean isSettled() {
    // Forged probes can overflow the filter, which must not reach the other gateways' fit.
    return filter.getBlockCount() >= SETTLING_BLOCK_COUNT
        && Double.isFinite(baseline.getOffsetNs() + baseline.getDelayNs());
  }

  /** Returns the part of the shift that {@link Baseline#getOffsetNs()} includes. */
  private double getBaselineShiftNs() {
    return inheritedShiftNs + absorbedShiftNs - repairNs;
  }

  /** Returns the error at the first baseline if the path is symmetric. */
  private double getSymmetricBaselineErrorNs() {
    return baseline.getOffsetNs() + getCommonErrorNs() - getBaselineShiftNs();
  }

  private void recordEarlyProbe(Probe probe, long remoteNs, long receiveTimeNs) {
    // A step in the first readings inflates the jitter, so the tracked offset follows it gradually.
    boolean isBeyondJitter = Math.abs(localOffsetNs) > 2 * jitter.getExtentNs();
    hasEarlyStep |= steps.getSumNs() != 0 || (steps.hasPossibleStep() && isBeyondJitter);
    if (!steps.hasPossibleStep() && jumpHold.areTransitsUsable()) {
      double offsetNs = localOffsetNs - worker.getCommonOffsetNs();
      preStepOffset.addBracket(
          offsetNs - (double) (receiveTimeNs - remoteNs),
          offsetNs + computeDownlinkNs(probe, remoteNs));
    }
  }

  /**
   * Returns whether the estimate contradicts the report, although all reports are true if the
   * baseline was the clock's error, and the shift is toward the true time of a symmetric path.
   */
  private boolean isRepaired() {
    if (!isSettled() || !fit.isFitted() || Math.abs(getErrorNs()) <= boundNs + REPORT_SLACK_NS) {
      return false;
    }
    double shiftNs = getShiftNs() - fit.getCommonShiftNs();
    double errorNs = getSymmetricBaselineErrorNs();
    double noiseNs = 3 * baseline.getNoiseNs();
    return Math.abs(shiftNs) > boundNs + REPORT_SLACK_NS
        && Math.abs(shiftNs) <= repairLimit.getLimitNs() + boundNs + REPORT_SLACK_NS + noiseNs
        && Math.abs(errorNs + shiftNs) + noiseNs < Math.abs(errorNs);
  }

  /** Makes the clock's present state its first baseline, so that a later fault is a new shift. */
  private void restartAtRepair() {
    double shiftNs = getShiftNs() - fit.getCommonShiftNs();
    repairNs += shiftNs;
    repairLimit.subtractRepair(shiftNs, boundNs);
    baselineId++;
    baselineBoundNs = boundNs;
    // What remains of a known error stays corrected until the next fit.
    baselineErrorNs = Numbers.clampToward(baselineErrorNs + shiftNs, baselineErrorNs);
    inheritedFaultNs = Numbers.clampToward(inheritedFaultNs + shiftNs, inheritedFaultNs);
  }

  /**
   * Returns whether the baseline agrees with a fault that an earlier session measured on a shorter
   * path. The fit would take that error for the asymmetry of this session's longer path.
   */
  private boolean isInheritedFaultKept() {
    double errorNs = getSymmetricBaselineErrorNs();
    return inherited.halfRoundTripNs() > 0
        && baseline.getDelayNs() > inherited.halfRoundTripNs() + MIN_JUMP_NS
        && Math.abs(errorNs - inheritedFaultNs) < Math.abs(errorNs);
  }

  /** Returns the offset on a symmetric path, without steps and the worker's common offset. */
  private double getSymmetricOffsetNs() {
    return localOffsetNs
        - steps.getSumNs()
        + filter.getOffsetNs(timeNs)
        + filter.getAsymmetryNs()
        - worker.getCommonOffsetNs();
  }

  /** Returns what a baseline needs added to be an offset net of the market offset. */
  private double getCommonErrorNs() {
    return worker.getCommonOffsetNs() - (double) (fit.getMarketOffsetNs() - fit.getCommonShiftNs());
  }

  private double getMarketUncertaintyNs() {
    return fit.getMarketUncertaintyNs() + worker.getRecentMovementNs();
  }

  private CausalBracket getProvenBracket() {
    return isRaw ? bracket : slewProofBracket;
  }

  private double getMinOffsetNs(CausalBracket source) {
    return localOffsetNs + source.getMinNs() - marketBoundNs;
  }

  private double getMaxOffsetNs(CausalBracket source) {
    return localOffsetNs + source.getMaxNs() + marketBoundNs;
  }

  private void applyFit() {
    if (worker.getFit().equals(fit)) {
      return;
    }
    double commonErrorNs = getCommonErrorNs();
    boolean wasFitted = fit.isFitted();
    fit = worker.getFit();
    if (wasFitted
        && Math.abs(getCommonErrorNs() - commonErrorNs) > WorkerClocks.MAX_OFFSET_LAG_NS) {
      // The firms' clocks have stepped while they were logged off, so baselines are not comparable.
      inherited = KnownError.NONE;
    }
    MarketFit.Estimate estimate = fit.findEstimate(gatewayId);
    if (isSettled() && isInheritedFaultKept()) {
      baselineErrorNs = inheritedFaultNs;
    } else if (estimate != null && estimate.baselineId() == baselineId) {
      baselineErrorNs = (double) estimate.errorNs();
      baselineDeviationNs = estimate.deviationNs();
      baseline.setEstimate(baselineErrorNs, baselineDeviationNs);
    }
  }

  /** If the two clocks disagree and causality excludes the base clock's time, that has jumped. */
  private void advanceTime(Probe probe, long baseNs, long receiveTimeNs) {
    long elapsedNs = baseNs - previousBaseNs;
    long disagreementNs = probe.getReadingNs() - previousReadingNs - elapsedNs;
    if (Math.abs((double) disagreementNs) > MIN_JUMP_NS + 2 * jitter.getExtentNs()) {
      long remoteNs = baseNs + originNs;
      double gapNs = computeGapNs(probe, remoteNs, receiveTimeNs);
      if (gapNs > MIN_JUMP_NS + computeGapNs(probe, remoteNs + disagreementNs, receiveTimeNs)) {
        originNs += disagreementNs;
        elapsedNs += disagreementNs;
        readings.reset();
      }
    }
    timeNs += (double) elapsedNs;
  }

  /** Returns the distance between the bracket and that of a probe sent at {@code remoteNs}. */
  private double computeGapNs(Probe probe, long remoteNs, long receiveTimeNs) {
    double earlyNs = (double) (remoteNs - receiveTimeNs) - bracket.getMaxNs();
    return Math.max(0, Math.max(earlyNs, bracket.getMinNs() - computeDownlinkNs(probe, remoteNs)));
  }

  private static double computeDownlinkNs(Probe probe, long remoteNs) {
    return (double) (remoteNs - probe.getEchoNs()) - (double) Math.max(0, probe.getHeldNs());
  }

  private void addTransits(Probe probe, long remoteNs, long receiveTimeNs) {
    double heldNs = (double) Math.max(0, probe.getHeldNs());
    double uplinkNs = (double) (receiveTimeNs - remoteNs);
    double downlinkNs = computeDownlinkNs(probe, remoteNs);
    slewProofBracket.addProbe(timeNs, uplinkNs, downlinkNs, heldNs);
    boolean hasJumped = bracket.addProbe(timeNs, uplinkNs, downlinkNs, heldNs) > MIN_JUMP_NS;
    // A jump that is shorter than the round trip leaves the bracket intact, but not its middle.
    double middleNs = filter.getOffsetNs(timeNs) + filter.getAsymmetryNs();
    boolean isMiddleExcluded =
        isSettled() && baseline.isPrecise() && (middleNs < -uplinkNs || middleNs > downlinkNs);
    // Unlike the end of a queue, it leaves the round trip as it was.
    double delayChangeNs = (uplinkNs + downlinkNs) / 2 - filter.getDelayNs();
    boolean isJumpMeasured =
        hasJumped || (isMiddleExcluded && Math.abs(delayChangeNs) < filter.getDelayNs() / 8);
    jumpHold.addProbe(hasJumped || isMiddleExcluded, receiveTimeNs);
    if (isJumpMeasured) {
      bracket.restartFromProbe();
      slewProofBracket.restartFromProbe();
      isJumpPending = true;
    }
    if (!jumpHold.areTransitsUsable()) {
      filter.clearBlock();
      echoNs = probe.getEchoNs();
      return;
    }
    if (isJumpPending) {
      isJumpPending = false;
      hasBlockJumped = true;
      filter.applyJump(uplinkNs, downlinkNs, timeNs);
      echoNs = probe.getEchoNs();
    }
    filter.addUplink(uplinkNs, timeNs);
    if (probe.getEchoNs() != echoNs) {
      echoNs = probe.getEchoNs();
      filter.addDownlink(downlinkNs, timeNs - heldNs);
    }
  }

  private void addReading(Probe probe, long baseNs, double elapsedNs) {
    boolean isStepSignalled = probe.getStepCount() != stepCount;
    // At least every second reading must count as jitter, whose scale decides what an outlier is.
    boolean isStepExpected = isStepSignalled && !wasStepSignalled;
    wasStepSignalled = isStepSignalled;
    if (isStepSignalled) {
      if (probeCount >= nextStepProbeCount) {
        readings.reset();
      }
      stepCount = probe.getStepCount();
      nextStepProbeCount = probeCount + MIN_STEP_INTERVAL_PROBE_COUNT;
    }
    long differenceNs = probe.getReadingNs() - probe.getMonotonicNs() - firstDifferenceNs;
    readings.addReading(timeNs, (double) differenceNs, isStepExpected);
    readingJitterNs = (double) differenceNs - readings.getOffsetNs();
    double offsetNs = (double) (probe.getReadingNs() - baseNs - originNs) - readingJitterNs;
    double changeNs = offsetNs - localOffsetNs;
    boolean isStep = Math.abs(changeNs) > MIN_JUMP_NS + MAX_OSCILLATOR_RATE * elapsedNs;
    steps.addProbe(isStep ? changeNs : 0, isStepExpected, probeCount, jitter.getExtentNs());
    localOffsetNs = offsetNs;
  }
}
