package org.bilbrook.core.clock;

/**
 * Estimates a remote stamping clock's offset from market time: its offset from its own monotonic
 * clock ({@link ReadingTracker}), plus that clock's apparent offset ({@link LinkTracker}), less the
 * path's asymmetry ({@link AsymmetryEstimator}). Gateways and participants share it.
 *
 * <p>An <i>error</i> here is net of the market-wide offset, and so comparable to a reported bound.
 */
final class OffsetEstimator {
  private static final int POSTERIOR_INTERVAL_BLOCK_COUNT = 4;

  /** A larger move of the prior's centre invalidates a baseline that is net of the old centre. */
  private static final long MAX_CENTRE_SHIFT_NS = 15_000;

  /** A report that tightens by more than this could contradict the split in force. */
  private static final double MAX_BOUND_DECREASE_NS = 5_000;

  /** Typical movement of a healthy clock around its baseline. */
  private static final double WANDER_DEVIATION_NS = 5_000;

  /** The link's deviation errs on the high side, for safety. Published probabilities must not. */
  private static final double TYPICAL_NOISE_SHARE = 0.45;

  /** A node whose market time has at most this bound tracks it too well to move any gateway. */
  private static final double STEADY_MARKET_BOUND_NS = 100_000;

  /** The share of a wider bound by which the node's market time can move within seconds. */
  private static final double MARKET_WANDER_SHARE = 0.5;

  /** Typical error of a synchronized clock, for one without a usable report. */
  private static final double UNREPORTED_DEVIATION_NS = 30_000;

  private static final double WARM_SAMPLE_COUNT = 32;

  private static final double MIN_EVEN_PATH_SHARE = 0.8;

  final JitterModel jitter = new JitterModel();
  final LinkTracker link = new LinkTracker();
  final ReadingTracker readings = new ReadingTracker(jitter);
  final AsymmetryEstimator asymmetry = new AsymmetryEstimator();

  private AsymmetryPrior prior = AsymmetryPrior.INITIAL;
  private boolean isRefuted;
  private long originNs;
  private int stepCount;
  private long probeCount;
  private long blockCount;
  private double boundNs = Double.POSITIVE_INFINITY;
  private double posteriorBoundNs;
  private double marketBoundNs;
  private double differenceNs;

  /** Forgets the path and the monotonic clock, and keeps the jitter model. */
  void reset() {
    link.reset();
    asymmetry.reset();
    probeCount = 0;
  }

  /** Records that the clock has left its reported bound, or has recovered. */
  void setRefuted(boolean newIsRefuted) {
    isRefuted = newIsRefuted;
  }

  /** Sets the prior. A refuted clock keeps its baseline, which would otherwise absorb the error. */
  void setPrior(AsymmetryPrior newPrior) {
    boolean keepsBaseline = isRefuted && newPrior.getMarketOffsetNs() == prior.getMarketOffsetNs();
    if (!keepsBaseline
        && Math.abs(newPrior.getCentreNs() - prior.getCentreNs()) > MAX_CENTRE_SHIFT_NS) {
      asymmetry.reset();
      blockCount = -1;
    }
    prior = newPrior;
  }

  AsymmetryPrior getPrior() {
    return prior;
  }

  /** Adds a probe that has an echo. */
  void addProbe(Probe probe, long receiveTimeNs, long nodeBoundNs) {
    boolean isNewOrigin =
        link.addExchange(
            probe.getEchoNs(), probe.getMonotonicNs(), probe.getHeldNs(), receiveTimeNs);
    if (isNewOrigin) {
      originNs = probe.getMonotonicNs();
    }
    if (isNewOrigin || probe.getStepCount() != stepCount) {
      readings.reset();
    }
    stepCount = probe.getStepCount();
    probeCount++;
    marketBoundNs = (double) nodeBoundNs;
    differenceNs = (double) (probe.getReadingNs() - link.toLocalOriginNs(probe.getMonotonicNs()));
    readings.addReading((double) (probe.getMonotonicNs() - originNs), differenceNs);

    // No clock is exact, so a bound of zero says as little as no bound.
    boundNs =
        probe.getReportedBoundNs() > 0
            ? (double) probe.getReportedBoundNs()
            : Double.POSITIVE_INFINITY;
    boolean isBoundTighter = boundNs < posteriorBoundNs - MAX_BOUND_DECREASE_NS;
    if (link.getBlockCount() != blockCount || Long.bitCount(probeCount) == 1 || isBoundTighter) {
      blockCount = link.getBlockCount();
      if (isBaselineDiscredited()) {
        asymmetry.reset();
      }
      boolean isNewBaseline =
          asymmetry.addBlock(
              getApparentOffsetNs() - prior.getCentreNs(),
              link.getHalfRoundTripNs(),
              getNoiseNs(),
              boundNs,
              getCertainExtentNs());
      if (blockCount % POSTERIOR_INTERVAL_BLOCK_COUNT == 0 || isNewBaseline || isBoundTighter) {
        posteriorBoundNs = boundNs;
        asymmetry.updatePosterior(
            prior,
            marketBoundNs + Math.abs(prior.getCentreNs() - prior.getMarketOffsetNs()),
            isRefuted);
      }
    }
  }

  /** Returns the number of probes with an echo since the last reset. */
  long getProbeCount() {
    return probeCount;
  }

  /** Returns the reported bound, or infinity. */
  double getReportedBoundNs() {
    return boundNs;
  }

  /** Returns the clock's offset from market time if both directions were equally fast. */
  double getApparentOffsetNs() {
    return readings.getOffsetNs() + link.getOffsetNs();
  }

  /** Returns the clock's error without jitter, including any shift since the baseline. */
  double getFollowedErrorNs() {
    return getApparentOffsetNs() - prior.getCentreNs() - asymmetry.getAsymmetryNs();
  }

  /**
   * Returns the best estimate of the clock's error without jitter. A shift from the baseline counts
   * to the extent that it stands out from noise and from a change of the path.
   */
  double getErrorNs() {
    double shiftNs = getApparentOffsetNs() - prior.getCentreNs() - asymmetry.getBaselineNs();
    double noiseNs = link.getDeviationNs();
    double doubtNs =
        Math.max(0, asymmetry.getPathChangeNs(link.getHalfRoundTripNs()) - WANDER_DEVIATION_NS)
            + link.getContradictionNs();
    double unexplainedNs = Math.max(0, Math.abs(shiftNs) - getPathChangeNs());
    double clockVariance = Numbers.square(WANDER_DEVIATION_NS) + Numbers.square(unexplainedNs);
    double clockShare = clockVariance / (clockVariance + noiseNs * noiseNs + doubtNs * doubtNs);
    double errorNs = getFollowedErrorNs() - (1 - clockShare) * shiftNs;
    // The first few readings can understate the jitter, and with it the noise, by any factor.
    double coldShare =
        Double.isInfinite(boundNs)
            ? 0
            : Math.max(0, 1 - jitter.getSampleCount() / WARM_SAMPLE_COUNT);
    return errorNs - coldShare * Numbers.clampMagnitude(errorNs, boundNs);
  }

  /** Returns {@link #getErrorNs()} for a clock that reports no bound. */
  double getUnreportedErrorNs() {
    return discountNoise(
        getErrorNs(), Math.max(link.getDeviationNs(), asymmetry.getBaselineNoiseNs()));
  }

  /** Returns {@link #getFollowedErrorNs()} for a clock whose report is refuted. */
  double getRefutedErrorNs() {
    // Until it settles, the split can rest on probes that were far slower than the latest.
    double splitNoiseNs = asymmetry.isSettled() ? 0 : asymmetry.getBaselineNoiseNs();
    return discountNoise(getFollowedErrorNs(), Math.max(link.getDeviationNs(), splitNoiseNs));
  }

  /**
   * Returns the nearest error that causality allows, with at most {@code maxUncertaintyNs} of the
   * market-wide offset's uncertainty.
   */
  double clampToBracket(double errorNs, double maxUncertaintyNs) {
    double excessNs = Math.max(0, prior.getMarketUncertaintyNs() - maxUncertaintyNs);
    return Numbers.clamp(errorNs, getMinErrorNs() + excessNs, getMaxErrorNs() - excessNs);
  }

  /**
   * Returns how much of a shift in the followed error may be due to the path, noise or this node.
   */
  double getPathChangeNs() {
    return asymmetry.getPathChangeNs(link.getHalfRoundTripNs())
        + link.getUnsettledNs()
        + MARKET_WANDER_SHARE * Math.max(0, marketBoundNs - STEADY_MARKET_BOUND_NS)
        + 3 * (link.getDeviationNs() + asymmetry.getBaselineNoiseNs());
  }

  /** Returns the latest reading's deviation from the clock's mean. */
  double getReadingJitterNs() {
    return differenceNs - readings.getOffsetNs();
  }

  /** Returns the lowest error without jitter that causality allows. */
  double getMinErrorNs() {
    return readings.getOffsetNs()
        + link.getMinOffsetNs()
        - prior.getMarketOffsetNs()
        - getToleranceNs();
  }

  /** Returns the highest error without jitter that causality allows. */
  double getMaxErrorNs() {
    return readings.getOffsetNs()
        + link.getMaxOffsetNs()
        - prior.getMarketOffsetNs()
        + getToleranceNs();
  }

  /** Returns how far from {@code errorNs} causality allows the error without jitter to be. */
  double getCausalRadiusNs(double errorNs) {
    return link.getSlewProofRadiusNs(errorNs + prior.getMarketOffsetNs() - readings.getOffsetNs())
        + getToleranceNs();
  }

  /** Returns the standard deviation of the estimated error's own error. */
  double getDeviationNs() {
    double deviationNs =
        Math.sqrt(
            readings.getOffsetVariance()
                + Numbers.square(
                    Math.min(TYPICAL_NOISE_SHARE * link.getDeviationNs(), WANDER_DEVIATION_NS))
                + Math.max(
                    0,
                    Numbers.square(asymmetry.getDeviationNs())
                        - Numbers.square(
                            Math.min(asymmetry.getBaselineNoiseNs(), WANDER_DEVIATION_NS))));
    return Math.min(deviationNs, Math.max(boundNs, Math.abs(getErrorNs())) / 2);
  }

  PathEvidence createEvidence() {
    if (link.getBlockCount() < 2 || probeCount == 0) {
      return PathEvidence.NONE;
    }
    double limitNs = AsymmetryEstimator.getOffsetLimitNs(boundNs, getCertainExtentNs());
    return new PathEvidence(
        Math.round(getApparentOffsetNs()) - prior.getNodeShiftNs(),
        Math.round(getNoiseNs()),
        Math.round(link.getHalfRoundTripNs()),
        Double.isInfinite(boundNs) ? Probe.NO_BOUND : Math.round(limitNs),
        Math.round(asymmetry.getAsymmetryNs()));
  }

  /** Returns the standard deviation of the apparent offset's error. */
  private double getNoiseNs() {
    return Math.sqrt(Numbers.square(link.getDeviationNs()) + readings.getOffsetVariance());
  }

  /**
   * Returns whether only the baseline refutes a report that the probes themselves agree with. Where
   * nearly all paths are even, a wrong baseline is likelier than a clock error that cancels an
   * asymmetry.
   */
  private boolean isBaselineDiscredited() {
    return isRefuted
        && prior.getWeight(0) > MIN_EVEN_PATH_SHARE
        && Math.abs(asymmetry.getAsymmetryNs()) > boundNs
        && Math.abs(getApparentOffsetNs() - prior.getCentreNs()) < boundNs;
  }

  /** Returns an extent that jitter of any usual shape reaches, and so a true bound includes. */
  private double getCertainExtentNs() {
    return 1.7 * jitter.getDeviationNs();
  }

  private double getToleranceNs() {
    return marketBoundNs + prior.getMarketUncertaintyNs();
  }

  /**
   * Returns the part of {@code errorNs} that stands out from queueing. Without a usable report,
   * nothing else keeps half of a stalled probe's delay out of the correction.
   */
  private static double discountNoise(double errorNs, double noiseNs) {
    double clockVariance =
        Numbers.square(UNREPORTED_DEVIATION_NS)
            + Numbers.square(Math.max(0, Math.abs(errorNs) - 3 * noiseNs));
    return errorNs * clockVariance / (clockVariance + noiseNs * noiseNs);
  }
}
