package org.bilbrook.core.clock;

/**
 * Tracks how far one clock has moved from its baseline, against the other gateways of its worker.
 *
 * <p>The half round trip, here the <i>delay</i>, has the same path noise as the offset and nothing
 * of the clock. It passes through the same filter, and its movement says how much of the offset's
 * is noise. The filter detects a shift, and the {@link Envelope} refines that of a steady clock.
 * See journal/offset-estimation.md.
 */
final class ShiftTracker {
  /** Movement of a healthy clock around its baseline, at twice the typical deviation. */
  private static final double WANDER_VARIANCE = Numbers.square(5_000);

  /** A shift is significant beyond this plus {@link #SIGNIFICANT_SCORE} deviations of noise. */
  private static final double MIN_SHIFT_NS = 15_000;

  private static final double SIGNIFICANT_SCORE = 4;

  /** Wander up to this is followed even if queueing could explain it. */
  private static final double MAX_UNPROVEN_SHIFT_NS = 5_000;

  /** Small shifts are the commonest false ones and the least harmful, so they need this score. */
  private static final double STRICT_SCORE = 6;

  private static final double MAX_STRICT_SHIFT_NS = 170_000;

  /** The share of a block's nominal variance that its offset really has. */
  private static final double NOISE_SHARE = 0.15;

  /** Blocks in which the peers disagree are the noisiest, whatever their own delay. */
  private static final double PEER_SCATTER_WEIGHT = 3;

  /** A moving clock can stop or turn, and the filter needs about this long to follow. */
  private static final double RATE_HORIZON_NS = 150e6;

  /** A delay above this multiple of the least one is a queue's or a much longer route's. */
  private static final double MIN_QUEUED_DELAY_RATIO = 1.5;

  /** Up to this interdecile range of the delays, every proven movement changes a deferred step. */
  private static final double MAX_QUIET_DELAY_SPREAD_NS = 300_000;

  private static final double MIN_NOISE_GAIN = 1.0 / 150;
  private static final int SETTLING_BLOCK_COUNT = 16;
  private static final int MATURE_BLOCK_COUNT = 5 * SETTLING_BLOCK_COUNT;

  /** A clock that never stops slewing still gets a baseline. */
  private static final int MAX_SETTLING_RESTART_COUNT = 4;

  final ProbeBlock block = new ProbeBlock();
  final Baseline baseline = new Baseline();
  final Envelope envelope = new Envelope();
  final ProvenShift proven = new ProvenShift();

  private final RouteTracker routes = new RouteTracker();
  private final TrendFilter offsetFilter = new TrendFilter();
  private final TrendFilter delayFilter = new TrendFilter();
  private final SampleWindow recentDelaysNs = new SampleWindow(16);
  private final StandbyFlow standby = new StandbyFlow();
  private final ExcludedMovement excluded = new ExcludedMovement();

  private int settlingRestartCount;
  private long startTimeNs;
  private long nowNs;
  private double localOffsetNs;
  private double marketBoundNs;
  private boolean hasPeers;

  /** The sum of the shifts that the standby flow has shown to be the path's. */
  private double pathShiftNs;

  /** The least distance between the baseline and one that is comparable with the peers'. */
  private double baselineMismatchNs;

  /**
   * The sum of the steps that {@link #localOffsetNs} omits, since the baseline would absorb them.
   */
  private double deferredStepNs;

  /** The sum of the steps that were deferred, and are now part of a significant shift. */
  private double releasedStepNs;

  private boolean isDeferredStepContradicted;
  private double lastDelayNs;
  private double delayChangeNs;
  private double meanDelayChangeNs;

  /** The filter's noise, by this gateway's delay. */
  private double ownNoiseNs;

  /** The noise against which a shift is judged, which also covers that of the peers. */
  private double noiseNs;

  private double thresholdNs;

  // The envelope's weight against the filter's, and the error variance of their weighted mean.
  private double envelopeWeight;
  private double shiftVariance;

  private double previousOffsetNs;
  private boolean isSignificant;
  private boolean wasBlockAccepted;

  /** Whether the shift was seen on the gateway's host alone, as a step is. */
  private boolean isLocalShift;

  /** Starts a new baseline, which {@code timeNs} identifies. */
  void reset(long timeNs) {
    startTimeNs = timeNs;
    pathShiftNs = 0;
    releasedStepNs = 0;
    baselineMismatchNs = 0;
    // The empty envelope must not enter the new baseline with a weight of 0.
    wasBlockAccepted = false;
    isSignificant = false;
    block.clear();
    baseline.reset();
    envelope.reset();
    routes.reset();
    offsetFilter.reset();
    delayFilter.reset();
    standby.reset();
  }

  /**
   * Sets the stamping clock's offset from the clock on which the block's transits are measured. A
   * step beyond {@code maxReportedStepNs} is deferred until the baseline is precise enough for it.
   */
  void setLocalOffset(long timeNs, double totalOffsetNs, double maxReportedStepNs) {
    double stepNs = totalOffsetNs - deferredStepNs - localOffsetNs;
    if (Math.abs(stepNs) > (deferredStepNs == 0 ? maxReportedStepNs : MIN_SHIFT_NS)) {
      deferredStepNs += stepNs;
    }
    boolean isResolvable =
        baseline.getBlockCount() >= MATURE_BLOCK_COUNT
            && (isSignificant
                || Math.abs(deferredStepNs)
                    > Math.max(thresholdNs, 2 * (noiseNs + delayChangeNs))
                        + MIN_SHIFT_NS
                        + Math.abs(getShiftNs()));
    boolean isNegligible = isSettled() && Math.abs(deferredStepNs) < 2 * MIN_SHIFT_NS;
    if (isResolvable || isDeferredStepContradicted || isNegligible) {
      releasedStepNs = isDeferredStepContradicted ? 0 : releasedStepNs + deferredStepNs;
      deferredStepNs = 0;
      isDeferredStepContradicted = false;
      excluded.clearSums();
    }
    double offsetNs = totalOffsetNs - deferredStepNs;
    boolean isStep = Math.abs(offsetNs - localOffsetNs) > MIN_SHIFT_NS;
    if (isStep && !isSettled()) {
      // The two baselines weight their blocks differently, and so would disagree about a mixture.
      baseline.moveOffset(offsetNs - localOffsetNs);
      envelope.baseline.moveOffset(offsetNs - localOffsetNs);
    }
    proven.addShift(offsetNs - localOffsetNs);
    nowNs = timeNs;
    localOffsetNs = offsetNs;
    if (isSettled()) {
      isSignificant =
          Math.abs(getShiftNs())
              > (isSignificant
                  ? thresholdNs / 2
                  : Math.max(thresholdNs, MIN_SHIFT_NS + 2 * (noiseNs + delayChangeNs)));
      isSignificant &= !isContradictedByEnvelope();
      isLocalShift = isSignificant && (isLocalShift || isStep);
    }
    if (!isSignificant) {
      deferUnreversedStep();
    }
  }

  /** Queues can hide a released step from the filter, and the baseline would then absorb it. */
  private void deferUnreversedStep() {
    if (Math.abs(releasedStepNs) >= 2 * MIN_SHIFT_NS
        && proven.getShiftNs() / releasedStepNs > 0.5) {
      deferredStepNs += releasedStepNs;
      localOffsetNs -= releasedStepNs;
      proven.addShift(-releasedStepNs);
    }
    releasedStepNs = 0;
  }

  /** Returns the steps that the shift does not include yet, or 0. */
  double getDeferredStepNs() {
    return deferredStepNs;
  }

  /** Makes the deferred steps part of the next local offset. */
  void releaseDeferredStep() {
    isDeferredStepContradicted = true;
  }

  /** Records a change of the market offset, which shows that the peers have a new consensus. */
  void addMarketOffsetChange(double changeNs) {
    // A fit can show the peers' step before their votes do, and before this clock steps.
    excluded.addMarketOffsetChange(changeNs);
    if (deferredStepNs != 0) {
      applyExclusion();
    }
  }

  /** Sets the error bound of the worker's market time. */
  void setMarketBound(double boundNs) {
    marketBoundNs = boundNs;
  }

  /** Keeps the shift when transits are measured from a new origin, at a local offset of 0. */
  void moveOrigin() {
    double distanceNs = localOffsetNs + deferredStepNs;
    offsetFilter.moveValue(distanceNs);
    envelope.moveOffset(distanceNs);
    proven.moveOffset(distanceNs);
    localOffsetNs -= distanceNs;
    block.clear();
  }

  /** Returns how far the complete block's offset is from the baseline. */
  double getOffsetVoteNs() {
    return getBlockOffsetNs() + localOffsetNs - routes.getAsymmetryNs() - baseline.getOffsetNs();
  }

  /** Returns how far the complete block's delay is from the usual one. */
  double getDelayVoteNs() {
    return block.getHalfRoundTripNs() - routes.getExtraDelayNs() - baseline.getMedianDelayNs();
  }

  /** Returns how far the complete block's delay is from that of the latest blocks. */
  double getDelayDeviationNs() {
    return block.getHalfRoundTripNs() - getRecentDelayNs();
  }

  /** Ends the block whose middle is at {@code timeNs}. */
  void closeBlock(long timeNs, CommonShift common) {
    wasBlockAccepted = false;
    hasPeers = common.hasPeers();
    if (block.isComplete()) {
      proven.addBlock(getBlockOffsetNs(), block.getHalfRoundTripNs());
      addBlock(timeNs, common);
    }
    if (!isSettled()) {
      updateDeferredStep();
      proven.clearShift();
    } else if (wasBlockAccepted && !isSignificant) {
      proven.decayShift(getShiftNs(), 2 * ownNoiseNs);
    }
    block.clear();
  }

  /**
   * Adds a proven movement, which the unsettled baseline would absorb, to the deferred step. Its
   * cause is a slew, or a step that was the monotonic clock's.
   */
  private void updateDeferredStep() {
    double movementNs = proven.getShiftNs();
    if (deferredStepNs == 0 || canDelaySpreadExplain(movementNs)) {
      return;
    }
    deferredStepNs += movementNs;
    localOffsetNs -= movementNs;
    excluded.addMovements(movementNs + proven.getCommonShiftNs(), proven.getCommonShiftNs());
    applyExclusion();
    if (Math.abs(movementNs) > 2 * MIN_SHIFT_NS) {
      reset(nowNs);
    }
  }

  /** Removes the peers' repair of a common error from the deferred step, and keeps the shift. */
  private void applyExclusion() {
    double changeNs = excluded.updateExclusion(deferredStepNs);
    deferredStepNs += changeNs;
    localOffsetNs -= changeNs;
    baseline.moveOffset(-changeNs);
    envelope.baseline.moveOffset(-changeNs);
  }

  /** A proof takes the least delay for the path's, which is false while every block is queued. */
  private boolean canDelaySpreadExplain(double movementNs) {
    double spreadNs = recentDelaysNs.getQuantile(0.9) - recentDelaysNs.getQuantile(0.1);
    return spreadNs > Math.max(MAX_QUIET_DELAY_SPREAD_NS, Math.abs(movementNs) / 2);
  }

  /** Returns whether the last block was complete and took a known route. */
  boolean wasBlockAccepted() {
    return wasBlockAccepted;
  }

  void addEnvelopeVote(Envelope.Common common) {
    common.addVote(envelope, localOffsetNs);
  }

  /** Completes {@link #closeBlock} after the worker's envelopes have voted. */
  void updateEnvelope(Envelope.Common common) {
    if (!wasBlockAccepted) {
      return;
    }
    envelope.subtractCommon(common);
    if (isSignificant) {
      envelope.baseline.discardRecentBlocks();
    } else {
      envelope.addToBaseline(localOffsetNs, routes, common);
    }
    updateEnvelopeWeight();
  }

  private void addBlock(long timeNs, CommonShift common) {
    lastDelayNs = block.getHalfRoundTripNs();
    recentDelaysNs.addValue(lastDelayNs);
    if (canRestart() && (common.wereBaselinesCongested() || wasBaselineCongested())) {
      reset(nowNs);
      return;
    }
    if (hasMovedWhileSettling() && settlingRestartCount < MAX_SETTLING_RESTART_COUNT) {
      settlingRestartCount++;
      reset(nowNs);
      return;
    }
    double offsetNs = getBlockOffsetNs() - common.getOffsetNs();
    double delayNs = block.getHalfRoundTripNs() - common.getDelayNs();
    // A slewing clock has its two minima at opposite ends of the block, which shortens the delay.
    if (routes.isBelowRoute(delayNs)) {
      delayNs = Math.min(routes.getFloorNs(), delayNs + Math.abs(offsetNs - previousOffsetNs) / 2);
    }
    previousOffsetNs = offsetNs;
    if (!routes.addBlock(delayNs, offsetNs - offsetFilter.getValueNs(timeNs))) {
      offsetFilter.holdValue(timeNs);
      delayFilter.holdValue(timeNs);
    } else if (routes.wasFirstRouteCongested() && canRestart()) {
      reset(nowNs);
    } else {
      double variance =
          Numbers.square(routes.getScatterNs())
              + Numbers.square(PEER_SCATTER_WEIGHT * common.getScatterNs())
              + Numbers.square(delayNs - routes.getFloorNs());
      offsetNs -= routes.getAsymmetryNs();
      delayNs -= routes.getExtraDelayNs();
      offsetFilter.addMeasurement(timeNs, offsetNs, variance);
      delayFilter.addMeasurement(timeNs, delayNs, variance);
      wasBlockAccepted = true;
      envelope.addBlock(offsetNs + common.getOffsetNs(), delayNs + common.getDelayNs());
      double share = 0;
      if (isSignificant) {
        baseline.discardRecentBlocks();
      } else {
        share =
            baseline.addBlock(
                offsetNs + localOffsetNs, delayNs, variance, routes, common.getDelayNs());
      }
      updateNoise(Math.max(MIN_NOISE_GAIN, share), common);
    }
  }

  /** Adds a downlink transit of the standby flow, net of the common shift. */
  void addStandbyTransit(double transitNs) {
    if (!isSettled()) {
      return;
    }
    double shiftNs = getShiftNs();
    standby.addTransit(nowNs, transitNs + localOffsetNs - shiftNs, isSignificant);
    // This is final, so noise must not be able to cause it.
    if (isSignificant
        && !isShifted()
        && standby.isConclusive()
        && Math.abs(shiftNs) > 3 * SIGNIFICANT_SCORE * noiseNs) {
      pathShiftNs += shiftNs;
      offsetFilter.moveValue(-shiftNs);
      envelope.moveOffset(-shiftNs);
      proven.moveOffset(-shiftNs);
      proven.addShift(-Numbers.clampToward(shiftNs, proven.getShiftNs(), 0));
    }
  }

  /** Returns the movement of the offset since the baseline that is attributed to the path. */
  double getPathMovementNs() {
    return pathShiftNs + routes.getAsymmetryNs();
  }

  double getRecentDelayNs() {
    return recentDelaysNs.getMedian();
  }

  long getStartTimeNs() {
    return startTimeNs;
  }

  /** Returns whether there is a baseline from which a shift can be judged. */
  boolean isSettled() {
    return baseline.getBlockCount() >= SETTLING_BLOCK_COUNT;
  }

  /** Returns whether the clock has moved by more than wander, noise and the path explain. */
  boolean isShifted() {
    return isSignificant && (isLocalShift || !standby.contradictsShift(nowNs, getShiftNs()));
  }

  /** Returns {@link #isShifted()} once the standby flow has enough samples. */
  boolean isShiftConfirmed() {
    return isShifted() && (isLocalShift || !standby.isPending(nowNs, getShiftNs()));
  }

  /** Returns whether the shift is that of the worker's other firms against market time. */
  boolean havePeersMoved() {
    return Math.abs(proven.getShiftNs()) > 2 * MIN_SHIFT_NS && proven.havePeersMoved();
  }

  /** Returns the part of the shift that is the clock's. */
  double getClockShiftNs() {
    if (!isSettled()) {
      return 0;
    }
    double shiftNs = getShiftNs();
    double weight = isContradictedByEnvelope() ? 1 : envelopeWeight;
    return limitToProvenShift(
        getClockShare() * (shiftNs + weight * (envelope.getShiftNs(localOffsetNs) - shiftNs)));
  }

  /** Returns how much further the clock has provably fallen behind than the filter shows. */
  double getUnfollowedLeadNs() {
    return proven.getShiftNs() < 0
        ? Math.max(0, getClockShiftNs() - proven.getShiftNs() - MAX_UNPROVEN_SHIFT_NS)
        : 0;
  }

  /** Returns the variance of the error of {@link #getClockShiftNs()}. */
  double getClockShiftVariance() {
    return isShifted()
        ? shiftVariance + Numbers.square(offsetFilter.getRate() * RATE_HORIZON_NS)
        : (1 - getClockShare()) * WANDER_VARIANCE / 4;
  }

  /** Returns the standard deviation of the baseline offset's error. */
  double getBaselineNoiseNs() {
    // A standing queue can be steady, and all of it can be in one direction.
    double queueNs =
        proven.getQueueingNs(envelope.baseline.getDelayNs() + envelope.baseline.getCommonDelayNs());
    return Math.max(
        Math.max(Math.sqrt(NOISE_SHARE * baseline.getOffsetVariance()), baselineMismatchNs),
        queueNs - getProofMarginNs());
  }

  /**
   * Returns the common offset that the baseline is net of, by this gateway's own transits. It is
   * equal for all of a worker's gateways, unless the peers' queues moved it while a baseline
   * formed.
   */
  double getImpliedCommonOffsetNs() {
    return proven.getUnshiftedOffsetNs() + localOffsetNs - envelope.baseline.getOffsetNs();
  }

  /** Compares {@link #getImpliedCommonOffsetNs()} with its median over the worker's firms. */
  void updateBaselineMismatch(double medianOffsetNs) {
    // A route of about the shortest delay moves the proven offset, but not the baseline.
    boolean isQueued =
        Math.min(lastDelayNs, getRecentDelayNs()) > MIN_QUEUED_DELAY_RATIO * proven.getMinDelayNs();
    if (!isQueued && !wasBlockAccepted) {
      return;
    }
    double differenceNs = getImpliedCommonOffsetNs() - medianOffsetNs;
    double routeNs = Numbers.clampToward(differenceNs, isQueued ? 0 : routes.getAsymmetryNs(), 0);
    double distanceNs = Math.abs(differenceNs - routeNs);
    baselineMismatchNs = Math.max(0, distanceNs - proven.getOffsetToleranceNs() - MIN_SHIFT_NS);
  }

  /** Returns whether the round trip has since halved, and the baseline is noisy on that scale. */
  private boolean wasBaselineCongested() {
    if (baseline.getBlockCount() == 0) {
      return false;
    }
    double recentNs = getRecentDelayNs();
    return recentNs < (baseline.getMedianDelayNs() + baseline.getCommonDelayNs()) / 2
        && baseline.getOffsetVariance() * baseline.getBlockCount() > Numbers.square(recentNs / 2);
  }

  /**
   * Returns whether the clock slewed before a shift could be judged, and so entered the baselines.
   */
  private boolean hasMovedWhileSettling() {
    return isSignificant && !isLocalShift && baseline.getBlockCount() < 1.5 * SETTLING_BLOCK_COUNT;
  }

  /** A new baseline would hide a shift, but one from a young baseline means little. */
  private boolean canRestart() {
    return !isSignificant || baseline.getBlockCount() < MATURE_BLOCK_COUNT;
  }

  /** A clock's shift shortens one direction, so the envelope shows at least half of it at once. */
  private boolean isContradictedByEnvelope() {
    double shiftNs = getShiftNs();
    return Math.abs(shiftNs) > MIN_SHIFT_NS
        && envelope.getOffsetChangeNs(localOffsetNs) / shiftNs < 0.25;
  }

  /** The filter and the envelope are relative to the peers, and so move with the peers' queues. */
  private double limitToProvenShift(double shiftNs) {
    double provenNs = proven.getShiftNs();
    if (!hasPeers && !isLocalShift && Math.abs(provenNs) <= marketBoundNs + MIN_SHIFT_NS) {
      // The error of the worker's market time explains the movement.
      return Numbers.clampMagnitude(shiftNs, MIN_SHIFT_NS);
    }
    // The proof lags a clock that moves fast.
    double lagNs = provenNs - Numbers.clampMagnitude(provenNs, MIN_SHIFT_NS);
    return Numbers.clampToward(shiftNs, provenNs + lagNs, getProofMarginNs());
  }

  /** A network that always queues allows no proof of a small shift. It also limits market time. */
  private double getProofMarginNs() {
    return MAX_UNPROVEN_SHIFT_NS + Math.min(marketBoundNs, proven.getResolutionNs());
  }

  private double getClockShare() {
    if (isSignificant) {
      return isShifted() ? 1 : 0;
    }
    double variance =
        Math.max(shiftVariance, isContradictedByEnvelope() ? envelope.getShiftVariance() : 0);
    return WANDER_VARIANCE / (WANDER_VARIANCE + variance);
  }

  /** Nearly all the weight goes to the more precise of the filter and the envelope. */
  private void updateEnvelopeWeight() {
    double filterVariance = Numbers.square(Math.max(ownNoiseNs, delayChangeNs));
    double envelopeVariance = envelope.getShiftVariance() + Numbers.square(ownNoiseNs / 4);
    envelopeWeight = 1 / (1 + Numbers.square(envelopeVariance / filterVariance));
    // Both come from the same probes, so their errors do not cancel.
    shiftVariance = envelopeWeight * envelopeVariance + (1 - envelopeWeight) * filterVariance;
  }

  double getShiftNs() {
    return localOffsetNs + offsetFilter.getValueNs(nowNs) - baseline.getOffsetNs();
  }

  private double getBlockOffsetNs() {
    return block.getOffsetNs() - pathShiftNs;
  }

  private void updateNoise(double gain, CommonShift common) {
    delayChangeNs = Math.abs(delayFilter.getValueNs(nowNs) - baseline.getDelayNs());
    meanDelayChangeNs += gain * (delayChangeNs - meanDelayChangeNs);
    double filterVariance =
        NOISE_SHARE * (offsetFilter.getVariance() + baseline.getOffsetVariance());
    // The factors convert a mean and a median magnitude to a normal deviation.
    ownNoiseNs =
        Math.max(1.25 * meanDelayChangeNs, Math.sqrt(filterVariance))
            + routes.getAsymmetryDeviationNs();
    noiseNs = Math.max(ownNoiseNs, 1.5 * common.getTypicalShiftNs());
    // Without peers, nothing shows a movement of the worker's market time or of its queues.
    noiseNs += common.hasPeers() ? 0 : common.getMarketBoundNs() / 2.0 / SIGNIFICANT_SCORE;
    // A young baseline can understate its noise.
    double startupFactor =
        1 + Numbers.square(1.5 * SETTLING_BLOCK_COUNT / Math.max(1, baseline.getBlockCount()));
    double strictNs = Math.min(STRICT_SCORE * noiseNs, MAX_STRICT_SHIFT_NS);
    thresholdNs =
        MIN_SHIFT_NS
            + startupFactor * Math.max(strictNs, SIGNIFICANT_SCORE * noiseNs)
            + (common.hasPeers() ? 0 : 2 * routes.getScatterNs());
  }
}
