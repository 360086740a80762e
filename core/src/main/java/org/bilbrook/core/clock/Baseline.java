package org.bilbrook.core.clock;

/**
 * Divides the offset that an {@link OffsetFilter} tracks into a long-run mean on the shortest path
 * seen, the <i>baseline</i>, the clock's <i>slew</i> from it, and the path's change. The leader
 * divides the baseline between clock and path. The slew needs no such division, so it is corrected
 * on any path.
 *
 * <p>A queue moves the offset by no more than it moves the half round trip, here the <i>delay</i>.
 * The slew is therefore measured while the delay is the usual one. Otherwise it follows the host's
 * own clocks, within the range that the change of the delay leaves.
 */
final class Baseline {
  /** The variance of a synchronized clock around its baseline. */
  private static final double WANDER_VARIANCE = Numbers.square(3_500);

  /** At this many deviations of wander and noise, a drift is as likely as they are. */
  private static final double DRIFT_SCORE = 5;

  /**
   * The filter assumes independent blocks, and so understates its variance by about this factor.
   */
  private static final double VARIANCE_FACTOR = 3;

  /** The range of the slew is widened by this many of the filter's deviations. */
  private static final double RANGE_SCORE = 8;

  /** A lower rate between a host's clocks, beyond the usual one, can be its oscillator's. */
  private static final double MIN_LOCAL_DRIFT_RATE = 10e-6;

  /** Jitter and wander at the two ends of the span, which limit the usual rate's precision. */
  private static final double MAX_LOCAL_OFFSET_ERROR_NS = 40_000;

  private static final double MIN_USUAL_RATE_SPAN_NS = 0.4e9;
  private static final double MAX_USUAL_RATE_SPAN_NS = 50e9;

  /** A drift between the host's clocks that transits do not show becomes usual in about this. */
  private static final double RATE_CORRECTION_TIME_NS = 3e9;

  /**
   * A larger slew, most of which the host's clocks confirm, is a drift, however noisy the path is.
   */
  private static final double MAX_LOCAL_WANDER_NS = 50_000;

  /** No daemon adjusts a raw clock, so a larger sudden change against it is the path's. */
  private static final double MAX_RAW_CHANGE_NS = 12_000;

  /** A moving clock shortens one direction at once, and the other's floor follows within this. */
  private static final int MIN_SHORTER_BLOCK_COUNT = 8;

  /** A baseline whose error is known this precisely is kept when the route becomes shorter. */
  private static final double MAX_RESOLVED_DEVIATION_NS = 5_000;

  /** A longer delay that is steady for this long is a route's. */
  private static final int MIN_ROUTE_BLOCK_COUNT = 200;

  /** A block whose delay is this many deviations from the usual one does not measure the slew. */
  private static final double USUAL_DELAY_SCORE = 6;

  /** Keeps a slew in the first blocks from passing for noise. */
  private static final int PRIOR_SCATTER_BLOCK_COUNT = 12;

  /**
   * The filter's rate can be that of a brief change of the path. Even without raw time, it
   * therefore advances the slew for only about two blocks.
   */
  private static final double MAX_EXTRAPOLATION_NS = 110e6;

  /** What a drift of 150 ppm adds in one block. */
  private static final double MAX_UNCONFIRMED_CHANGE_NS = 7_500;

  private static final double RECENT_GAIN = 1.0 / 8;
  private static final double LONG_RUN_GAIN = 1.0 / 64;

  private final DelayGrowth delayGrowth = new DelayGrowth();

  // Weighted means of the filter's outputs, and of the envelope's distance from them.
  private double offsetNs;
  private double delayNs;
  private double queueingNs;
  private double softnessNs;
  private double noiseVariance;
  private double offsetBiasNs;
  private double delayBiasNs;
  private double weightSum;
  private double gain;
  private double inheritedDelayNs = Double.POSITIVE_INFINITY;
  private double inheritedShiftNs;

  // The distance of the latest other route from the baseline's.
  private double routeOffsetNs;
  private double routeDelayNs;

  private double slewNs;
  private double slewNoiseVariance;

  /** The part of the slew that the host's own clocks have shown. */
  private double localSlewNs;

  /** How far the clock can have moved unobserved since the slew was last measured. */
  private double unobservedNs;

  private double usualLocalRate;
  private double usualRateSpanNs;
  private double localDeviationNs;
  private double previousLocalDeviationNs;

  /** The error of the offsets between the host's clocks from which the usual rate was measured. */
  private double usualRateErrorNs;

  private double recentLocalRate;

  /** How far the recent rate between the host's clocks is taken for a drift, from 0 to 1. */
  private double driftShare;

  private double recentDelayNs;
  private double delayScatterNs;
  private int shorterBlockCount;

  // The least half round trip of a block, before and during the latest run of shorter blocks.
  private double minBlockDelayNs = Double.POSITIVE_INFINITY;
  private double minShorterDelayNs = Double.POSITIVE_INFINITY;

  /** Whether the leader has measured the clock's error at this baseline. */
  private boolean isResolved;

  private int steadyBlockCount;

  // The last block's offset, and its weight as a measurement of the slew.
  private double blockOffsetNs;
  private double blockWeight;

  /**
   * Continues from the previous session. For a time, any excess over its delay may be a queue, and
   * a clock that has moved can still be drifting.
   */
  void inheritError(KnownError previous) {
    inheritedDelayNs = previous.halfRoundTripNs();
    inheritedShiftNs = previous.shiftNs();
  }

  /** Records the leader's estimate of the clock's error at this baseline. */
  void setEstimate(double errorNs, double deviationNs) {
    isResolved = deviationNs < Math.min(MAX_RESOLVED_DEVIATION_NS, Math.abs(errorNs) / 3);
  }

  /** Returns how much of the baseline's delay may be a standing queue. */
  double getSuspectedQueueNs() {
    return Math.max(0, delayNs - inheritedDelayNs - MAX_RAW_CHANGE_NS);
  }

  /** Returns whether the last block had the usual delay, and that has a sharp floor. */
  boolean isPrecise() {
    return blockWeight > 0.5 && slewNoiseVariance < Numbers.square(MAX_RAW_CHANGE_NS);
  }

  /** Returns whether the means rest on only a few blocks. */
  boolean isForming() {
    return gain > LONG_RUN_GAIN;
  }

  /**
   * Advances the slew by {@code localChangeNs}, the stamping clock's against the base clock.
   *
   * @param newLocalDeviationNs the deviation that jitter leaves in the difference of those clocks
   * @param jitterDeviationNs the deviation of one reading, such as the first
   */
  void predictSlew(
      double localChangeNs,
      double newLocalDeviationNs,
      double jitterDeviationNs,
      double elapsedNs) {
    previousLocalDeviationNs = localDeviationNs;
    localDeviationNs = newLocalDeviationNs;
    if (!(elapsedNs > 0)) {
      return;
    }
    double rate = localChangeNs / elapsedNs;
    // The first block can be very short, and its rate only jitter.
    double usualSpanNs = usualRateSpanNs;
    if (usualSpanNs < MIN_USUAL_RATE_SPAN_NS) {
      usualRateErrorNs =
          Math.max(MAX_LOCAL_OFFSET_ERROR_NS, JitterModel.EXTENT_SCORE * jitterDeviationNs);
    }
    usualRateSpanNs = Math.min(usualSpanNs + elapsedNs, MAX_USUAL_RATE_SPAN_NS);
    double usualGain = Math.min(1, elapsedNs / usualRateSpanNs);
    recentLocalRate += Math.max(RECENT_GAIN, usualGain) * (rate - recentLocalRate);
    driftShare =
        usualSpanNs < MIN_USUAL_RATE_SPAN_NS
            ? 0
            : 1
                - Numbers.computeInlierWeight(
                    recentLocalRate - usualLocalRate,
                    2 * MIN_LOCAL_DRIFT_RATE
                        + usualRateErrorNs / usualSpanNs
                        + 2 * localDeviationNs / MIN_USUAL_RATE_SPAN_NS);
    usualLocalRate += (1 - driftShare) * usualGain * (rate - usualLocalRate);
    // Over a pause, a small error of the usual rate would add up to a large slew.
    double changeNs =
        driftShare * (rate - usualLocalRate) * Math.min(elapsedNs, MIN_USUAL_RATE_SPAN_NS);
    slewNs += changeNs;
    localSlewNs += changeNs;
    unobservedNs += MIN_LOCAL_DRIFT_RATE * elapsedNs;
  }

  /** Returns the slew that the block shows, or the possible one nearest to {@code priorNs}. */
  private double measureSlewNs(OffsetFilter filter, double symmetricOffsetNs, double priorNs) {
    double measuredNs = symmetricOffsetNs - offsetNs - routeOffsetNs;
    double rangeNs =
        computeDelayChangeNs(filter)
            + 2 * getSuspectedQueueNs()
            + RANGE_SCORE * Math.sqrt(noiseVariance + filter.getSymmetricVariance());
    double pathNs = Numbers.clampMagnitude(measuredNs - priorNs, rangeNs);
    return measuredNs - (1 - computeBlockWeight(filter)) * pathNs;
  }

  /**
   * Adds a block.
   *
   * @param commonMovementNs what the worker has just added to its common offset
   * @param peerDeviationNs the deviation of the other firms' slews
   * @param isBaseSteady whether the base clock is raw, and causality has not shown it to jump
   */
  void addBlock(
      OffsetFilter filter,
      double commonMovementNs,
      double symmetricOffsetNs,
      double peerDeviationNs,
      boolean isBaseSteady) {
    if (filter.getBlockCount() == 1) {
      offsetNs = symmetricOffsetNs;
      delayNs = filter.getDelayNs();
      recentDelayNs = delayNs;
      noiseVariance = filter.getSymmetricVariance();
    }
    if (filter.getBlockCount() > 2 * MIN_ROUTE_BLOCK_COUNT) {
      inheritedDelayNs = Double.POSITIVE_INFINITY;
    }
    double growthNs =
        delayGrowth.addBlock(filter.getDelayNs() + filter.getQueueingNs() - routeDelayNs);
    selectRoute(filter, commonMovementNs, symmetricOffsetNs, isBaseSteady);
    double predictedNs = slewNs;
    slewNs = measureSlewNs(filter, symmetricOffsetNs, slewNs);
    blockOffsetNs = symmetricOffsetNs;
    blockWeight = computeBlockWeight(filter);
    double precision = Numbers.computeInlierWeight(Math.sqrt(slewNoiseVariance), MAX_RAW_CHANGE_NS);
    usualLocalRate +=
        driftShare
            * blockWeight
            * precision
            * Numbers.clampMagnitude(predictedNs - slewNs, MAX_RAW_CHANGE_NS)
            / RATE_CORRECTION_TIME_NS;
    localSlewNs +=
        LONG_RUN_GAIN * blockWeight * (Numbers.clampToward(localSlewNs, slewNs) - localSlewNs);
    unobservedNs *= 1 - blockWeight;
    double variance =
        Math.max(
            VARIANCE_FACTOR * filter.getSymmetricVariance()
                + noiseVariance
                + Numbers.square(3 * delayScatterNs)
                + Numbers.square(softnessNs / 2)
                // Without raw time, only transits can show a slew, so they keep their weight.
                + (isBaseSteady ? Numbers.square(growthNs) : 0),
            Numbers.square(peerDeviationNs) - 2 * WANDER_VARIANCE);
    slewNoiseVariance += blockWeight * (variance - slewNoiseVariance);
    updateMeans(filter, symmetricOffsetNs, isBaseSteady);
  }

  /**
   * Returns the posterior mean of the slew, which is either wander or a drift of any size.
   *
   * @param localChangeNs the stamping clock's change against the base clock since the last block
   * @param elapsedNs the time since the last block
   * @param isRaw whether the base clock is raw, so that the host's clocks show a new slew
   */
  double estimateSlewNs(
      double symmetricOffsetNs, double localChangeNs, double elapsedNs, boolean isRaw) {
    double changeNs = symmetricOffsetNs - blockOffsetNs;
    if (isRaw || elapsedNs > MAX_EXTRAPOLATION_NS) {
      double localNs = Numbers.clampToward(localChangeNs - usualLocalRate * elapsedNs, changeNs);
      // A drift that precedes the session is part of the usual rate.
      changeNs = localNs + Numbers.clampMagnitude(changeNs - localNs, MAX_UNCONFIRMED_CHANGE_NS);
    }
    double currentNs = slewNs + blockWeight * changeNs;
    return currentNs * computeGain(computeWanderProbability(currentNs, WANDER_VARIANCE));
  }

  /**
   * Returns the slew as far as this block has measured it, which is about 0 behind a queue.
   *
   * @param isLocalSlewCounted whether to include what the host's own clocks have shown, which is no
   *     movement of the worker's clock
   */
  double computeVoteNs(OffsetFilter filter, double symmetricOffsetNs, boolean isLocalSlewCounted) {
    double voteNs = measureSlewNs(filter, symmetricOffsetNs, 0);
    voteNs -= isLocalSlewCounted ? 0 : Numbers.clampToward(localSlewNs, voteNs);
    return voteNs * computeGain(computeWanderProbability(voteNs, WANDER_VARIANCE));
  }

  /** Returns the posterior variance of the slew. */
  double computeSlewVariance() {
    double probability = computeWanderProbability(slewNs, WANDER_VARIANCE);
    return computeGain(probability) * slewNoiseVariance
        + probability * (1 - probability) * Numbers.square(slewNs * (1 - computeGain(1)));
  }

  double getOffsetNs() {
    return offsetNs + offsetBiasNs;
  }

  double getDelayNs() {
    return delayNs + delayBiasNs;
  }

  /** Returns the standard deviation of the error of {@link #getOffsetNs()}. */
  double getNoiseNs() {
    return Math.sqrt(noiseVariance);
  }

  /** Returns about 1 if the delay and its noise are the usual ones, and about 0 behind a queue. */
  private double computeBlockWeight(OffsetFilter filter) {
    double excessNs =
        computeDelayChangeNs(filter)
            + 2 * getSuspectedQueueNs()
            + Math.sqrt(filter.getSymmetricVariance());
    double ratio =
        Numbers.square(excessNs / USUAL_DELAY_SCORE) / (WANDER_VARIANCE / 4 + noiseVariance);
    return Math.max(0, 1 - ratio);
  }

  private double computeDelayChangeNs(OffsetFilter filter) {
    return Math.abs(filter.getDelayNs() - delayNs - routeDelayNs)
        + Math.max(0, Math.abs(filter.getQueueingNs()) - 3 * queueingNs);
  }

  private void selectRoute(
      OffsetFilter filter,
      double commonMovementNs,
      double symmetricOffsetNs,
      boolean isBaseSteady) {
    double deviationNs = Math.sqrt(filter.getSymmetricVariance());
    double delayChangeNs = filter.getDelayNs() - recentDelayNs;
    recentDelayNs += RECENT_GAIN * delayChangeNs;
    delayScatterNs +=
        Math.max(LONG_RUN_GAIN, 1.0 / (PRIOR_SCATTER_BLOCK_COUNT + filter.getBlockCount()))
            * (Math.min(Math.abs(delayChangeNs), 3 * (delayScatterNs + getNoiseNs()))
                - delayScatterNs);

    boolean isSteady = Math.abs(delayChangeNs) < RANGE_SCORE * deviationNs;
    steadyBlockCount = isSteady && blockWeight < 0.5 ? steadyBlockCount + 1 : 0;
    // A route that absorbed the common movement would repeat this clock's vote for it forever.
    double changeNs =
        Math.min(
            Math.abs(measureSlewNs(filter, symmetricOffsetNs, slewNs) - slewNs),
            Math.abs(measureSlewNs(filter, symmetricOffsetNs + commonMovementNs, slewNs) - slewNs));
    double pathNs = symmetricOffsetNs - offsetNs - slewNs;
    double excessNs = filter.getDelayNs() - delayNs;
    // When jitter ends, the tracked offset moves by the error that it had in the previous block.
    double localNoiseNs = Math.max(localDeviationNs, previousLocalDeviationNs);
    double toleranceNs =
        MAX_RAW_CHANGE_NS + unobservedNs + DRIFT_SCORE * Math.hypot(getNoiseNs(), localNoiseNs);
    if (Math.abs(pathNs) + Math.abs(excessNs) < toleranceNs
        || (Math.abs(excessNs) < toleranceNs
            && Math.abs(routeDelayNs) > 2 * toleranceNs
            && !isBaseSteady)) {
      routeOffsetNs = 0;
      routeDelayNs = 0;
    } else if (steadyBlockCount >= MIN_ROUTE_BLOCK_COUNT
        || (isBaseSteady && changeNs > toleranceNs)) {
      routeOffsetNs = pathNs;
      routeDelayNs = excessNs;
      steadyBlockCount = 0;
    }
    // Neither route is more uneven than its delay, so a larger change is a clock's or market
    // time's.
    if (Math.abs(routeOffsetNs) > 2 * delayNs + routeDelayNs + toleranceNs) {
      routeOffsetNs = 0;
      routeDelayNs = 0;
    }
  }

  private void updateMeans(OffsetFilter filter, double symmetricOffsetNs, boolean isBaseSteady) {
    double variance = filter.getSymmetricVariance();
    double excessNs = filter.getDelayNs() - delayNs;
    if (confirmShorterPath(filter) && !(isResolved && isBaseSteady)) {
      // The earlier blocks had a queue, whose changes of direction have passed for a slew.
      weightSum = 0;
      slewNs -= Numbers.clampMagnitude(slewNs - localSlewNs, -2 * excessNs);
      slewNs = isBaseSteady ? slewNs : measureSlewNs(filter, symmetricOffsetNs, slewNs);
      routeOffsetNs = 0;
      routeDelayNs = 0;
    }
    double offsetGapNs = filter.getEnvelopeAsymmetryNs() - filter.getAsymmetryNs();
    double delayGapNs = filter.getEnvelopeDelayNs() - filter.getDelayNs();
    double pathNs = symmetricOffsetNs - offsetNs - slewNs;
    double weight =
        1
            / (variance
                + WANDER_VARIANCE
                + Numbers.square(localDeviationNs)
                + Numbers.square(computeDelayChangeNs(filter))
                + pathNs * pathNs
                + Numbers.square(delayGapNs / 7));
    weightSum += weight;
    gain = routeOffsetNs == 0 ? weight / weightSum : 0;
    // A narrower limit than that of the posterior, so that the mean absorbs little of a slow drift.
    double wanderNs = slewNs * computeWanderProbability(slewNs, WANDER_VARIANCE / 3);
    offsetNs += gain * (pathNs + wanderNs);
    slewNs -= gain * wanderNs;
    delayNs += gain * excessNs;
    queueingNs += gain * (Math.abs(filter.getQueueingNs()) - queueingNs);
    softnessNs += gain * (filter.getSoftnessNs() - softnessNs);
    offsetBiasNs += gain * (offsetGapNs - offsetBiasNs);
    delayBiasNs += gain * (delayGapNs - delayBiasNs);
    noiseVariance += gain * (variance + Numbers.square(offsetGapNs / 4) - noiseVariance);
  }

  /**
   * Returns whether the path has become shorter than the baseline's. A fast slew also lowers the
   * filter's delay, but not the round trip of any block.
   */
  private boolean confirmShorterPath(OffsetFilter filter) {
    double savingNs = delayNs - filter.getDelayNs();
    minShorterDelayNs = Math.min(minShorterDelayNs, filter.getDelayNs() + filter.getQueueingNs());
    if (savingNs > 2 * Math.sqrt(filter.getSymmetricVariance() + WANDER_VARIANCE)
        && filter.getQueueingNs() - 2 * queueingNs < savingNs / 2) {
      return ++shorterBlockCount >= MIN_SHORTER_BLOCK_COUNT
          && minShorterDelayNs < Math.max(minBlockDelayNs, delayNs) - savingNs / 4;
    }
    shorterBlockCount = 0;
    minBlockDelayNs = Math.min(minBlockDelayNs, minShorterDelayNs);
    minShorterDelayNs = Double.POSITIVE_INFINITY;
    return false;
  }

  private double computeGain(double wanderProbability) {
    return 1 - wanderProbability * slewNoiseVariance / (WANDER_VARIANCE + slewNoiseVariance);
  }

  private double computeWanderProbability(double distanceNs, double wanderVariance) {
    return Numbers.computeInlierWeight(
            Math.abs(distanceNs) + Math.abs(inheritedShiftNs),
            DRIFT_SCORE * Math.sqrt(wanderVariance + slewNoiseVariance))
        * Numbers.computeInlierWeight(
            Numbers.clampToward(localSlewNs, distanceNs),
            Math.max(MAX_LOCAL_WANDER_NS, Math.abs(distanceNs) / 2));
  }
}
