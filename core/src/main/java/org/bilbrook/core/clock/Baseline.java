package org.bilbrook.core.clock;

/**
 * Weighted long-run means of a gateway's blocks. A block counts only after up to 4 s, so that the
 * start of a drift can still be discarded when it is detected.
 */
final class Baseline {
  private static final int MAX_PERIOD_BLOCK_COUNT = 40;

  private final Sums counted = new Sums();
  private final Sums previousPeriod = new Sums();
  private final Sums currentPeriod = new Sums();
  private long blockCount;
  private long periodEnd;

  private static final class Sums {
    double weight;
    double offset;
    double delay;
    double medianDelay;
    double commonDelay;
    double variance;

    void moveTo(Sums target) {
      target.weight += weight;
      target.offset += offset;
      target.delay += delay;
      target.medianDelay += medianDelay;
      target.commonDelay += commonDelay;
      target.variance += variance;
      clear();
    }

    void clear() {
      weight = 0;
      offset = 0;
      delay = 0;
      medianDelay = 0;
      commonDelay = 0;
      variance = 0;
    }
  }

  void reset() {
    counted.clear();
    discardRecentBlocks();
    blockCount = 0;
    periodEnd = 0;
  }

  void discardRecentBlocks() {
    previousPeriod.clear();
    currentPeriod.clear();
  }

  /**
   * Adds a block, whose offset and delay are net of the common shift and have {@code variance}.
   *
   * @return the block's share of the weight of all blocks
   */
  double addBlock(
      double offsetNs, double delayNs, double variance, RouteTracker routes, double commonDelayNs) {
    double weight = 1 / variance;
    currentPeriod.weight += weight;
    currentPeriod.offset += weight * offsetNs;
    currentPeriod.delay += weight * delayNs;
    currentPeriod.medianDelay += weight * routes.getFirstMedianNs();
    currentPeriod.commonDelay += weight * commonDelayNs;
    currentPeriod.variance += weight * weight * variance;
    double recentWeight = previousPeriod.weight + currentPeriod.weight;
    double share = weight / (counted.weight + recentWeight);
    blockCount++;
    if (recentWeight > 4 * counted.weight) {
      previousPeriod.moveTo(counted);
      currentPeriod.moveTo(counted);
    } else if (blockCount >= periodEnd) {
      periodEnd = blockCount + Math.min(MAX_PERIOD_BLOCK_COUNT, blockCount / 4);
      previousPeriod.moveTo(counted);
      currentPeriod.moveTo(previousPeriod);
    }
    return share;
  }

  /** Adds {@code distanceNs} to the offset of every block so far. */
  void moveOffset(double distanceNs) {
    counted.offset += counted.weight * distanceNs;
    previousPeriod.offset += previousPeriod.weight * distanceNs;
    currentPeriod.offset += currentPeriod.weight * distanceNs;
  }

  long getBlockCount() {
    return blockCount;
  }

  double getOffsetNs() {
    return counted.offset / counted.weight;
  }

  double getOffsetVariance() {
    return counted.variance / counted.weight / counted.weight;
  }

  /** Returns the half round trip, weighted like the offset and so with the same noise. */
  double getDelayNs() {
    return counted.delay / counted.weight;
  }

  /** Returns the part of the half round trip that the worker's gateways shared. */
  double getCommonDelayNs() {
    return counted.commonDelay / counted.weight;
  }

  /** Returns the half round trip of a typical block. */
  double getMedianDelayNs() {
    return counted.medianDelay / counted.weight;
  }
}
