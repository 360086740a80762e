package org.bilbrook.core.clock;

import java.util.Arrays;

/**
 * Fits the envelopes over several horizons, and selects the longest that predicts about as well as
 * any. A free-running oscillator is best fitted over many seconds, a disciplined one that wanders
 * over a fraction of a second, and a slewing one over a few blocks.
 */
final class HorizonSelector {
  private static final int COARSE_BLOCK_COUNT = 32;

  /** Coarse blocks grow to this many blocks, so that a young history has enough points too. */
  private static final int MAX_COARSE_BLOCK_LENGTH = 12;

  private static final int MIN_SCORED_BLOCK_COUNT = 16;
  private static final int SEARCH_BLOCK_COUNT = 8;
  private static final double OSCILLATOR_RATE_DEVIATION = 60e-6;
  private static final double SLEW_RATE_DEVIATION = 500e-6;
  private static final double MIN_CONTRADICTION_NS = 10_000;
  private static final double MAX_CONGESTION_NS = 15_000;
  private static final double LOSS_SCALE_NS = 2_000;
  private static final double LOSS_GAIN = 1.0 / 32;
  private static final double LOSS_RATIO = 0.7;
  private static final double LOSS_MARGIN = 0.04;

  // The horizons, longest first. The first three share the long-term rate.
  private static final int LONG_TERM = 0;
  private static final int SLOW_WANDER = 1;
  private static final int FAST_WANDER = 2;
  private static final int SLOW_SLEW = 3;
  private static final int FAST_SLEW = 4;
  private static final int HORIZON_COUNT = 5;

  private final TransitHistory coarseHistory = new TransitHistory(COARSE_BLOCK_COUNT);

  /** Round trips within single blocks, which a moving clock hardly affects. */
  private final MinimumHistory blockHalfRoundTrips = new MinimumHistory(COARSE_BLOCK_COUNT);

  private final EnvelopeFit[] fits = new EnvelopeFit[HORIZON_COUNT];
  private final double[] losses = new double[HORIZON_COUNT];
  private int horizon;
  private int horizonCount;
  private long searchEndBlock;
  private long blockCount;
  private long coarseBlockEnd;
  private long restartBlockCount;
  private double queueingNs;
  private double previousHalfRoundTripNs;
  private double congestionNs;

  HorizonSelector() {
    Arrays.setAll(
        fits,
        index ->
            new EnvelopeFit(index < SLOW_SLEW ? OSCILLATOR_RATE_DEVIATION : SLEW_RATE_DEVIATION));
    reset();
  }

  void reset() {
    horizon = LONG_TERM;
    blockCount = 0;
    restartBlockCount = 0;
    coarseBlockEnd = 0;
    congestionNs = 0;
    coarseHistory.truncate(0);
    blockHalfRoundTrips.truncate(0);
    Arrays.fill(losses, 0);
    for (EnvelopeFit fit : fits) {
      fit.reset();
    }
  }

  /** Fits the first block while it is still open. */
  void previewBlock(TransitHistory history, double nowNs) {
    fits[LONG_TERM].fitLine(history, 1, nowNs);
    queueingNs = Math.max(0, getFit().getHalfRoundTripNs()) / 2;
  }

  /** Takes in the newest block of {@code history}, which is complete, and refits every horizon. */
  void addBlock(TransitHistory history, double nowNs) {
    double halfRoundTripNs = history.getHalfRoundTripNs(1, getFit().getRate());
    mergeBlock(history, halfRoundTripNs, nowNs);
    double delayNs = blockHalfRoundTrips.getLowestNs(blockHalfRoundTrips.getSize(), 0);
    queueingNs +=
        LOSS_GAIN
            * (Numbers.clamp(halfRoundTripNs - delayNs, 0, 4 * queueingNs + MIN_CONTRADICTION_NS)
                - queueingNs);
    blockCount++;
    boolean isScored = blockCount > MIN_SCORED_BLOCK_COUNT;
    if (!isScored
        || scoreHorizons(history, delayNs) > MIN_CONTRADICTION_NS
        || horizon >= SLOW_SLEW) {
      searchEndBlock = blockCount + SEARCH_BLOCK_COUNT;
    }

    int fineCount = history.getSize();
    int coarseCount = coarseHistory.getSize();
    // Searching all rates costs most of the time, and a clock that stays on its line needs none.
    boolean isSearching = blockCount < searchEndBlock;
    horizonCount = isSearching ? HORIZON_COUNT : SLOW_SLEW;
    if (isSearching || blockCount % SEARCH_BLOCK_COUNT == 0) {
      fits[LONG_TERM].fitLine(coarseHistory, coarseCount, nowNs);
    } else {
      fits[LONG_TERM].refineLine(coarseHistory, coarseCount, nowNs);
    }
    fits[SLOW_WANDER].fitOffset(coarseHistory, Math.min(coarseCount, 5), nowNs, fits[LONG_TERM]);
    fits[FAST_WANDER].fitOffset(history, Math.min(fineCount, 10), nowNs, fits[LONG_TERM]);
    if (isSearching) {
      fits[SLOW_SLEW].fitLine(history, fineCount, nowNs);
      fits[FAST_SLEW].fitLine(history, Math.min(fineCount, 5), nowNs);
    }
    if (isScored) {
      selectHorizon(delayNs - MIN_CONTRADICTION_NS - queueingNs, delayNs + MAX_CONGESTION_NS);
    }
    congestionNs =
        Math.max(
            0,
            fits[FAST_WANDER].getHalfRoundTripNs()
                - getFit().getHalfRoundTripNs()
                - MIN_CONTRADICTION_NS);
  }

  EnvelopeFit getFit() {
    return fits[horizon];
  }

  long getBlockCount() {
    return blockCount;
  }

  /** Returns how much longer recent round trips are than the selected fit's. */
  double getCongestionNs() {
    return congestionNs;
  }

  private void mergeBlock(TransitHistory history, double halfRoundTripNs, double nowNs) {
    MinimumHistory uplink = history.uplink();
    MinimumHistory downlink = history.downlink();
    // One block can span a jump of the clock, so a lower round trip counts once it has repeated.
    double repeatedNs =
        blockCount == 0
            ? halfRoundTripNs
            : Math.max(halfRoundTripNs, previousHalfRoundTripNs - queueingNs);
    previousHalfRoundTripNs = halfRoundTripNs;
    if (blockCount >= coarseBlockEnd) {
      coarseBlockEnd =
          blockCount + Math.min(MAX_COARSE_BLOCK_LENGTH, 1 + (blockCount - restartBlockCount) / 16);
      coarseHistory.uplink().startBlock(uplink.getTimeNs(0), uplink.getTransitNs(0, 0, 0));
      coarseHistory.downlink().startBlock(downlink.getTimeNs(0), downlink.getTransitNs(0, 0, 0));
      blockHalfRoundTrips.startBlock(nowNs, repeatedNs);
    } else {
      double rate = getFit().getRate();
      coarseHistory.uplink().addSample(uplink.getTimeNs(0), uplink.getTransitNs(0, 0, 0), -rate);
      coarseHistory
          .downlink()
          .addSample(downlink.getTimeNs(0), downlink.getTransitNs(0, 0, 0), rate);
      blockHalfRoundTrips.addSample(nowNs, repeatedNs, 0);
    }
  }

  /**
   * Charges each horizon for how far its prediction puts the new minima below the path's delay.
   * Queueing cannot do that, so a burst of load never favours a horizon that follows it.
   *
   * @return that distance for the selected horizon
   */
  private double scoreHorizons(TransitHistory history, double delayNs) {
    MinimumHistory uplink = history.uplink();
    MinimumHistory downlink = history.downlink();
    double selectedDeficitNs = 0;
    for (int index = 0; index < horizonCount; index++) {
      double uplinkNs = uplink.getTransitNs(0, 0, 0) + fits[index].getOffsetNs(uplink.getTimeNs(0));
      double downlinkNs =
          downlink.getTransitNs(0, 0, 0) - fits[index].getOffsetNs(downlink.getTimeNs(0));
      double deficitNs = Math.max(0, delayNs - Math.min(uplinkNs, downlinkNs));
      losses[index] +=
          LOSS_GAIN * (Math.log1p(Numbers.square(deficitNs / LOSS_SCALE_NS)) - losses[index]);
      selectedDeficitNs = index == horizon ? deficitNs : selectedDeficitNs;
    }
    Arrays.fill(losses, horizonCount, HORIZON_COUNT, losses[FAST_WANDER]);
    return selectedDeficitNs;
  }

  /**
   * A horizon whose round trip is well below that of any single block spans a change of the clock:
   * one envelope is from before it and one from after. One whose round trip is well above has seen
   * only congestion.
   */
  private void selectHorizon(double minHalfRoundTripNs, double maxHalfRoundTripNs) {
    horizon = LONG_TERM;
    for (int index = 1; index < horizonCount; index++) {
      boolean isBetter =
          fits[index].getHalfRoundTripNs() >= minHalfRoundTripNs
              && fits[index].getHalfRoundTripNs() <= maxHalfRoundTripNs
              && losses[index] < LOSS_RATIO * losses[horizon] - LOSS_MARGIN;
      if (isBetter || getFit().getHalfRoundTripNs() < minHalfRoundTripNs) {
        horizon = index;
      }
    }
    if (fits[SLOW_WANDER].getHalfRoundTripNs() < minHalfRoundTripNs
        && fits[LONG_TERM].getHalfRoundTripNs() < minHalfRoundTripNs) {
      coarseHistory.truncate(1);
      coarseBlockEnd = 0;
      restartBlockCount = blockCount;
      Arrays.fill(losses, 0);
    }
  }
}
