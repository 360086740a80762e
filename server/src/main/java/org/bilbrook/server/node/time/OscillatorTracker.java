package org.bilbrook.server.node.time;

import java.util.Arrays;

/**
 * Tracks a peer's raw monotonic clock against this node's.
 *
 * <p>An oscillator does not jump, whereas a path does. So the offset advances at the learned rate,
 * and measurements only limit it: if the round trip exceeds its minimum by {@code 2 * excessNs},
 * the offset is within {@code excessNs} of the value that a symmetric path would give. Added delay,
 * in either direction or both, therefore does not move it. See journal/market-time.md.
 *
 * <p>Offsets are remote minus local time, relative to the first exchange.
 */
final class OscillatorTracker {
  private static final long BLOCK_NS = 100_000_000;

  /**
   * A prediction that contradicts causality by this much beyond its bound shows a jump of a clock.
   */
  private static final double MIN_JUMP_NS = 1e6;

  /** Until then the rate is too uncertain for a block's minima to give the round trip. */
  private static final int MIN_SETTLING_BLOCK_COUNT = 5;

  private static final int MAX_SETTLING_BLOCK_COUNT = 24;

  /** A cold process has slow, uneven probes, whose error would have to be slewed off later. */
  private static final double SETTLED_NOISE_NS = 15_000;

  private static final double MIN_NOISE_NS = 500;
  private static final int NOISE_BLOCK_COUNT = 9;

  /** A round trip that has moved by this many times its noise shows a change of the path. */
  private static final double PATH_CHANGE_NOISE_RATIO = 4;

  /** The growth of the minimum half round trip, by which a permanent detour is adopted. */
  private static final double MINIMUM_AGING_RATE = 0.05e-6;

  /** The largest change of an oscillator's rate that the filter has not followed yet. */
  private static final double MAX_UNTRACKED_RATE = 1e-6;

  private final RateFilter filter = new RateFilter();
  private final RateChangeDetector rateChanges = new RateChangeDetector();
  private final long localOriginNs;
  private final long remoteOriginNs;

  /** The latest changes of the half round trip from one block to the next, as magnitudes. */
  private final double[] changesNs = new double[NOISE_BLOCK_COUNT];

  // The open block's lowest transit times, net of the predicted offset.
  private long blockStartNs;
  private double outboundNs = Double.POSITIVE_INFINITY;
  private double inboundNs = Double.POSITIVE_INFINITY;

  private long blockCount;
  private boolean isSettled;
  private double previousHalfRoundTripNs;
  private double pathHalfRoundTripNs;
  private double minHalfRoundTripNs;
  private double noiseNs;
  private double offsetNs;
  private double driftBoundNs;

  /** The total magnitude of the open block's calls of {@link #stepOffset}. */
  private double stepNs;

  /** A probe that was sent earlier can precede the last step. */
  private long minSendTimeNs;

  OscillatorTracker(long localOriginNs, long remoteOriginNs) {
    this.localOriginNs = localOriginNs;
    this.remoteOriginNs = remoteOriginNs;
    blockStartNs = localOriginNs;
  }

  /**
   * Adds one probe of each direction.
   *
   * @return false if they contradict the estimate, which is then unusable
   */
  boolean addExchange(long sendNs, long remoteReceiveNs, long remoteSendNs, long receiveNs) {
    double outboundTransitNs = (double) (remoteReceiveNs - toRemoteTimeNs(sendNs));
    double inboundTransitNs = (double) (toRemoteTimeNs(receiveNs) - remoteSendNs);
    if (blockCount > 0
        && Math.min(outboundTransitNs, inboundTransitNs) < -MIN_JUMP_NS - getBoundNs()) {
      return false;
    }
    if (sendNs - minSendTimeNs < 0 && stepNs != 0) {
      return true;
    }
    if (isSettled && Math.min(outboundTransitNs, inboundTransitNs) < -driftBoundNs) {
      stepOffset(
          outboundTransitNs < inboundTransitNs ? outboundTransitNs : -inboundTransitNs, receiveNs);
      return true;
    }
    outboundNs = Math.min(outboundNs, outboundTransitNs);
    inboundNs = Math.min(inboundNs, inboundTransitNs);
    if (receiveNs - blockStartNs >= BLOCK_NS) {
      closeBlock(receiveNs);
    }
    return true;
  }

  /** Returns whether the other methods may be used. */
  boolean isSettled() {
    return isSettled;
  }

  long toRemoteTimeNs(long localTimeNs) {
    return remoteOriginNs
        + (localTimeNs - localOriginNs)
        + Math.round(offsetNs + getRate() * (localTimeNs - blockStartNs));
  }

  /** Returns the largest error of {@link #toRemoteTimeNs}, however asymmetric the path is. */
  long getBoundNs() {
    return Math.round(minHalfRoundTripNs + driftBoundNs);
  }

  /** Returns how fast the offset grows, in nanoseconds per nanosecond. */
  double getRate() {
    return filter.getRate();
  }

  /**
   * Returns the largest error of {@link #getRate}. The filter assumes independent noise, but the
   * asymmetry of a cold process's probes can change steadily across the whole round trip.
   */
  double getRateBound() {
    return getFilterRateBound() + 2.0 * getBoundNs() / (double) (blockStartNs - localOriginNs);
  }

  JumpDetector.Baseline createBaseline(long nowNs) {
    return new JumpDetector.Baseline(
        new TimeMapping(nowNs, toRemoteTimeNs(nowNs), getRate()),
        Math.round(minHalfRoundTripNs),
        Math.round(driftBoundNs + PATH_CHANGE_NOISE_RATIO * noiseNs),
        getFilterRateBound());
  }

  private double getFilterRateBound() {
    return MAX_UNTRACKED_RATE + 3 * filter.getRateDeviation();
  }

  /**
   * Follows a jump below {@link #MIN_JUMP_NS}. Minima from both sides of it would understate the
   * round trip, and with it the bound.
   *
   * @param distanceNs the smallest correction that makes the transit time nonnegative. It excludes
   *     {@code minHalfRoundTripNs}, which is stale if the path's delay has just decreased
   */
  private void stepOffset(double distanceNs, long nowNs) {
    offsetNs += distanceNs;
    stepNs += Math.abs(distanceNs);
    // The probe's one-way delay hides part of the jump until the block ends.
    driftBoundNs += Math.abs(distanceNs);
    minSendTimeNs = nowNs + (long) MIN_JUMP_NS;
    outboundNs = Double.POSITIVE_INFINITY;
    inboundNs = Double.POSITIVE_INFINITY;
  }

  private void closeBlock(long nowNs) {
    double elapsedNs = (double) (nowNs - blockStartNs);
    double halfRoundTripNs = Math.max(0, outboundNs + inboundNs) / 2;
    double predictedNs = offsetNs + getRate() * elapsedNs;
    double symmetricNs = predictedNs + (outboundNs - inboundNs) / 2;
    noiseNs = updateNoiseNs(halfRoundTripNs);
    double pathChangeNs = Math.abs(halfRoundTripNs - pathHalfRoundTripNs);
    boolean isNewPath = blockCount == 0 || pathChangeNs > PATH_CHANGE_NOISE_RATIO * noiseNs;
    if (isNewPath) {
      pathHalfRoundTripNs = halfRoundTripNs;
    }
    // The minima are half a block old on average, and the filter must not see its own rate.
    double measuredNs = symmetricNs - getRate() * BLOCK_NS / 2;
    filter.widenRate(
        rateChanges.addOffset(measuredNs, elapsedNs, getRate(), halfRoundTripNs, noiseNs));
    filter.addOffset(measuredNs, elapsedNs, noiseNs, stepNs + (isNewPath ? pathChangeNs : 0));
    stepNs = 0;

    blockCount++;
    minHalfRoundTripNs =
        blockCount < MIN_SETTLING_BLOCK_COUNT
            ? halfRoundTripNs
            : Math.min(halfRoundTripNs, minHalfRoundTripNs + MINIMUM_AGING_RATE * elapsedNs);
    double excessNs = halfRoundTripNs - minHalfRoundTripNs;
    offsetNs = Math.clamp(predictedNs, symmetricNs - excessNs, symmetricNs + excessNs);
    driftBoundNs =
        Math.min(
            driftBoundNs + getFilterRateBound() * elapsedNs,
            excessNs + Math.abs(offsetNs - symmetricNs));
    isSettled |=
        blockCount
            >= (noiseNs < SETTLED_NOISE_NS ? MIN_SETTLING_BLOCK_COUNT : MAX_SETTLING_BLOCK_COUNT);

    blockStartNs = nowNs;
    outboundNs = Double.POSITIVE_INFINITY;
    inboundNs = Double.POSITIVE_INFINITY;
  }

  /**
   * Returns the noise of the half round trip, which equals that of the symmetric offset if the
   * directions are independent.
   */
  private double updateNoiseNs(double halfRoundTripNs) {
    changesNs[(int) (blockCount % NOISE_BLOCK_COUNT)] =
        Math.abs(halfRoundTripNs - previousHalfRoundTripNs);
    previousHalfRoundTripNs = halfRoundTripNs;
    int count = (int) Math.min(blockCount + 1, NOISE_BLOCK_COUNT);
    return MIN_NOISE_NS + RobustStatistics.computeMedian(Arrays.copyOf(changesNs, count));
  }
}
