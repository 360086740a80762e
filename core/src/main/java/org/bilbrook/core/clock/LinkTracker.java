package org.bilbrook.core.clock;

import java.util.Arrays;

/**
 * Tracks a remote monotonic clock against the local clock, from the lower envelope of each
 * direction's transit times. Queueing only adds delay, and the two directions are rarely fast in
 * the same probe, so each is filtered by itself.
 *
 * <p>A free-running oscillator is best fitted over many seconds, a disciplined one that wanders
 * over a fraction of a second, and a slewing one over a few blocks. Several horizons are therefore
 * fitted at the end of each block, and the longest one that predicts about as well as any is used.
 * See journal/offset-estimation.md.
 *
 * <p>Offsets are remote minus local time, and include the path's asymmetry. They are relative to an
 * origin fixed by the first probe, which keeps them exact in a double. Not thread-safe.
 */
public final class LinkTracker {
  private static final double BLOCK_NS = 50e6;
  private static final int FINE_BLOCK_COUNT = 16;
  private static final int COARSE_BLOCK_COUNT = 32;
  private static final int FINE_BLOCKS_PER_COARSE_BLOCK = 8;
  private static final int MIN_RATE_BLOCK_COUNT = 4;

  /** A remote clock that contradicts causality by more than this has jumped. */
  private static final double MIN_JUMP_NS = 1e6;

  private static final double MIN_CONTRADICTION_NS = 10_000;
  private static final double LOSS_SCALE_NS = 2_000;
  private static final double LOSS_GAIN = 1.0 / 32;
  private static final double LOSS_RATIO = 0.7;
  private static final double LOSS_MARGIN = 0.02;

  // The horizons, longest first. The first three share the long-term rate.
  private static final int LONG_TERM = 0;
  private static final int SLOW_WANDER = 1;
  private static final int FAST_WANDER = 2;
  private static final int SLOW_SLEW = 3;
  private static final int FAST_SLEW = 4;
  private static final int HORIZON_COUNT = 5;

  private final CausalBracket bracket = new CausalBracket();
  private final TransitHistory fineHistory = new TransitHistory(FINE_BLOCK_COUNT);
  private final TransitHistory coarseHistory = new TransitHistory(COARSE_BLOCK_COUNT);
  private final MinimumHistory blockHalfRoundTrips = new MinimumHistory(COARSE_BLOCK_COUNT);
  private final double[] offsetsNs = new double[HORIZON_COUNT];
  private final double[] rates = new double[HORIZON_COUNT];
  private final double[] halfRoundTripsNs = new double[HORIZON_COUNT];
  private final double[] losses = new double[HORIZON_COUNT];

  private boolean hasOrigin;
  private long localOriginNs;
  private long remoteOriginNs;
  private double nowNs;
  private double blockStartNs;
  private double fitTimeNs;
  private long blockCount;
  private int horizon;
  private double deviationNs;
  private double queueingNs;
  private double congestionNs;
  private double previousHalfRoundTripNs;

  /** Forgets everything, as for a new connection. */
  public void reset() {
    hasOrigin = false;
    blockCount = 0;
    horizon = LONG_TERM;
    bracket.clear();
    fineHistory.truncate(0);
    coarseHistory.truncate(0);
    blockHalfRoundTrips.truncate(0);
    Arrays.fill(rates, 0);
    Arrays.fill(losses, 0);
  }

  /**
   * Adds one exchange. Any values are safe.
   *
   * @param sendTimeNs local time at which the echoed message was sent
   * @param remoteTimeNs remote monotonic time at which the answer was sent
   * @param heldNs remote time between the receipt of the message and the answer
   * @param receiveTimeNs local time at which the answer was received
   * @return whether the origin was set, by the first exchange or because either clock jumped
   */
  public boolean addExchange(long sendTimeNs, long remoteTimeNs, long heldNs, long receiveTimeNs) {
    boolean isNewOrigin = !hasOrigin;
    if (isNewOrigin) {
      hasOrigin = true;
      localOriginNs = receiveTimeNs;
      remoteOriginNs = remoteTimeNs;
    }
    nowNs = (double) (receiveTimeNs - localOriginNs);
    double remoteNs = (double) (remoteTimeNs - remoteOriginNs);
    double sentNs = (double) (sendTimeNs - localOriginNs);
    double validHeldNs = (double) Math.max(0, heldNs);
    double uplinkNs = nowNs - remoteNs;
    double downlinkNs = remoteNs - validHeldNs - sentNs;
    if (bracket.addProbe(remoteNs, uplinkNs, downlinkNs, validHeldNs) > MIN_JUMP_NS) {
      reset();
      return addExchange(sendTimeNs, remoteTimeNs, heldNs, receiveTimeNs);
    }
    if (isNewOrigin || nowNs - blockStartNs >= BLOCK_NS) {
      if (!isNewOrigin) {
        closeBlock();
      }
      blockStartNs = nowNs;
      fineHistory.uplink.startBlock(nowNs, uplinkNs);
      fineHistory.downlink.startBlock(sentNs, downlinkNs);
    } else {
      fineHistory.uplink.addSample(nowNs, uplinkNs, -rates[horizon]);
      fineHistory.downlink.addSample(sentNs, downlinkNs, rates[horizon]);
    }
    if (blockCount == 0) {
      fitTimeNs = nowNs;
      fitHorizon(LONG_TERM, fineHistory, 1, 0);
      deviationNs = getHalfRoundTripNs() / 2;
      queueingNs = deviationNs;
      congestionNs = 0;
    }
    return isNewOrigin;
  }

  /** Returns the remote clock's estimated reading at a local time since the latest exchange. */
  public long toRemoteTimeNs(long localTimeNs) {
    long elapsedNs = localTimeNs - localOriginNs;
    return remoteOriginNs + elapsedNs + Math.round(getOffsetNs() + getRate() * (elapsedNs - nowNs));
  }

  /** Returns the largest error of {@link #toRemoteTimeNs} that causality allows. */
  public long getBoundNs(long localTimeNs) {
    double radiusNs = Math.max(getMaxOffsetNs() - getOffsetNs(), getOffsetNs() - getMinOffsetNs());
    return Math.round(
        radiusNs + CausalBracket.MAX_RATE_ERROR * (localTimeNs - localOriginNs - nowNs));
  }

  /** Returns the local time that corresponds to {@code remoteTimeNs} at an offset of zero. */
  long toLocalOriginNs(long remoteTimeNs) {
    return remoteTimeNs - remoteOriginNs + localOriginNs;
  }

  /** Returns the estimated offset at the latest exchange. */
  double getOffsetNs() {
    return Numbers.clamp(predictOffsetNs(horizon, nowNs), bracket.getMinNs(), bracket.getMaxNs());
  }

  /** Returns the lowest offset that causality allows. */
  double getMinOffsetNs() {
    return bracket.getMinNs();
  }

  /** Returns the highest offset that causality allows. */
  double getMaxOffsetNs() {
    return bracket.getMaxNs();
  }

  /** Returns how fast the offset grows, in nanoseconds per nanosecond. */
  public double getRate() {
    return rates[horizon];
  }

  /** Returns half the round trip without queueing, over the horizon in use. */
  double getHalfRoundTripNs() {
    return Math.max(0, halfRoundTripsNs[horizon]);
  }

  /** Returns how much of the offset may reflect a change of the path that no horizon shows yet. */
  double getUnsettledNs() {
    return Math.abs(getOffsetNs() - predictOffsetNs(horizon, nowNs)) + congestionNs;
  }

  /** Returns how far from {@code offsetNs} the latest exchange alone allows the offset to be. */
  double getProbeRadiusNs(double offsetNs) {
    return bracket.getProbeRadiusNs(offsetNs);
  }

  /** Returns the standard deviation of the offset's error that is due to queueing. */
  double getDeviationNs() {
    return deviationNs;
  }

  /** Returns the number of blocks since the origin was set. Estimates change only with it. */
  long getBlockCount() {
    return blockCount;
  }

  private double predictOffsetNs(int horizonIndex, double timeNs) {
    return offsetsNs[horizonIndex] + rates[horizonIndex] * (timeNs - fitTimeNs);
  }

  private void closeBlock() {
    mergeIntoCoarseHistory();
    if (blockCount >= 2 * MIN_RATE_BLOCK_COUNT) {
      scoreHorizons();
    }
    blockCount++;
    fitTimeNs = nowNs;

    int fineCount = fineHistory.getSize();
    int coarseCount = coarseHistory.getSize();
    boolean hasRate = fineCount >= MIN_RATE_BLOCK_COUNT;
    double slowRate = hasRate ? fineHistory.fitRate(fineCount, rates[SLOW_SLEW]) : 0;
    double fastRate = hasRate ? fineHistory.fitRate(MIN_RATE_BLOCK_COUNT, slowRate) : 0;
    double longTermRate =
        coarseCount >= MIN_RATE_BLOCK_COUNT
            ? coarseHistory.fitRate(coarseCount, rates[LONG_TERM])
            : slowRate;
    fitHorizon(LONG_TERM, coarseHistory, coarseCount, longTermRate);
    fitHorizon(SLOW_WANDER, coarseHistory, Math.min(coarseCount, 4), longTermRate);
    fitHorizon(FAST_WANDER, fineHistory, Math.min(fineCount, 8), longTermRate);
    fitHorizon(SLOW_SLEW, fineHistory, fineCount, slowRate);
    fitHorizon(FAST_SLEW, fineHistory, Math.min(fineCount, MIN_RATE_BLOCK_COUNT), fastRate);

    selectHorizon();

    congestionNs =
        Math.max(
            0,
            fineHistory.getHalfRoundTripNs(Math.min(fineCount, 8), rates[SLOW_SLEW])
                - getHalfRoundTripNs()
                - MIN_CONTRADICTION_NS);

    // The more the envelopes still fall with a longer history, the less certain they are.
    double recentHalfRoundTripNs =
        fineHistory.getHalfRoundTripNs(Math.min(fineCount, 4), rates[horizon]);
    double excessNs =
        Math.min(Math.abs(recentHalfRoundTripNs - getHalfRoundTripNs()), getHalfRoundTripNs());
    deviationNs += Math.max(LOSS_GAIN, 2.0 / (blockCount + 2)) * (0.4 * excessNs - deviationNs);
  }

  private void mergeIntoCoarseHistory() {
    double uplinkTimeNs = fineHistory.uplink.getTimeNs(0);
    double downlinkTimeNs = fineHistory.downlink.getTimeNs(0);
    double uplinkNs = fineHistory.uplink.getTransitNs(0, 0, 0);
    double downlinkNs = fineHistory.downlink.getTransitNs(0, 0, 0);
    // One block can span a jump of the clock, so a lower round trip counts once it has repeated.
    double blockHalfRoundTripNs = fineHistory.getHalfRoundTripNs(1, rates[horizon]);
    double halfRoundTripNs =
        blockCount == 0
            ? blockHalfRoundTripNs
            : Math.max(blockHalfRoundTripNs, previousHalfRoundTripNs - queueingNs);
    previousHalfRoundTripNs = blockHalfRoundTripNs;
    if (blockCount % FINE_BLOCKS_PER_COARSE_BLOCK == 0) {
      coarseHistory.uplink.startBlock(uplinkTimeNs, uplinkNs);
      coarseHistory.downlink.startBlock(downlinkTimeNs, downlinkNs);
      blockHalfRoundTrips.startBlock(nowNs, halfRoundTripNs);
    } else {
      coarseHistory.uplink.addSample(uplinkTimeNs, uplinkNs, -rates[horizon]);
      coarseHistory.downlink.addSample(downlinkTimeNs, downlinkNs, rates[horizon]);
      blockHalfRoundTrips.addSample(nowNs, halfRoundTripNs, 0);
    }
  }

  /**
   * Charges each horizon for how far its prediction puts the new minima below the path's delay.
   * Queueing cannot do that, so a burst of load never favours a horizon that follows it.
   */
  private void scoreHorizons() {
    double delayNs = getBlockDelayNs();
    for (int index = 0; index < HORIZON_COUNT; index++) {
      double uplinkNs =
          fineHistory.uplink.getTransitNs(0, -rates[index], fitTimeNs) + offsetsNs[index];
      double downlinkNs =
          fineHistory.downlink.getTransitNs(0, rates[index], fitTimeNs) - offsetsNs[index];
      double deficitNs = Math.max(0, delayNs - Math.min(uplinkNs, downlinkNs));
      losses[index] +=
          LOSS_GAIN * (Math.log1p(Numbers.square(deficitNs / LOSS_SCALE_NS)) - losses[index]);
    }
    double excessNs = fineHistory.getHalfRoundTripNs(1, rates[horizon]) - delayNs;
    queueingNs +=
        LOSS_GAIN * (Math.min(excessNs, 4 * queueingNs + MIN_CONTRADICTION_NS) - queueingNs);
  }

  /**
   * A horizon whose round trip is well below that of any single block spans a change of the clock:
   * one envelope is from before it and one from after.
   */
  private void selectHorizon() {
    double minHalfRoundTripNs = getBlockDelayNs() - MIN_CONTRADICTION_NS - queueingNs;
    horizon = LONG_TERM;
    if (blockCount <= 2 * MIN_RATE_BLOCK_COUNT) {
      return;
    }
    for (int index = 1; index < HORIZON_COUNT; index++) {
      if (halfRoundTripsNs[horizon] < minHalfRoundTripNs
          || (halfRoundTripsNs[index] >= minHalfRoundTripNs
              && losses[index] < LOSS_RATIO * losses[horizon] - LOSS_MARGIN)) {
        horizon = index;
      }
    }
    if (halfRoundTripsNs[SLOW_WANDER] < minHalfRoundTripNs) {
      coarseHistory.truncate(1);
      Arrays.fill(losses, 0);
    }
  }

  /** Returns the lowest half round trip within one block, which a moving clock hardly affects. */
  private double getBlockDelayNs() {
    return blockHalfRoundTrips.getLowestNs(blockHalfRoundTrips.getSize(), 0, 0);
  }

  private void fitHorizon(int index, TransitHistory history, int historyBlockCount, double rate) {
    rates[index] = rate;
    offsetsNs[index] = history.computeOffsetNs(historyBlockCount, rate, nowNs);
    halfRoundTripsNs[index] = history.getHalfRoundTripNs(historyBlockCount, rate);
  }
}
