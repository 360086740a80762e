package org.bilbrook.core.clock;

/**
 * Weighted long-run means of a gateway's blocks. A block counts only after up to 4 s, so that the
 * start of a drift can still be discarded when it is detected.
 */
final class Baseline {
  private static final int MAX_PERIOD_BLOCK_COUNT = 40;

  /** Beyond this, the floor is known too poorly for the bias to be worth removing. */
  private static final double MAX_QUEUEING_NS = 50_000;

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
    double floorDelay;
    double commonDelay;
    double squaredDelay;
    double delayTimesOffset;
    double variance;

    void moveTo(Sums target) {
      target.weight += weight;
      target.offset += offset;
      target.delay += delay;
      target.medianDelay += medianDelay;
      target.commonDelay += commonDelay;
      target.floorDelay += floorDelay;
      target.squaredDelay += squaredDelay;
      target.delayTimesOffset += delayTimesOffset;
      target.variance += variance;
      clear();
    }

    void clear() {
      weight = 0;
      offset = 0;
      delay = 0;
      medianDelay = 0;
      commonDelay = 0;
      floorDelay = 0;
      squaredDelay = 0;
      delayTimesOffset = 0;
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
    currentPeriod.floorDelay += weight * routes.getFirstUnqueuedDelayNs();
    currentPeriod.squaredDelay += weight * delayNs * delayNs;
    currentPeriod.delayTimesOffset += weight * delayNs * offsetNs;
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

  long getBlockCount() {
    return blockCount;
  }

  double getOffsetNs() {
    return counted.offset / counted.weight;
  }

  /**
   * Returns the part of the offset that is due to queueing. How offset and delay vary together
   * shows which direction queues more, and the delay's distance from its floor shows how much.
   */
  double computeQueueingBiasNs() {
    double delayVariance = counted.squaredDelay / counted.weight - Numbers.square(getDelayNs());
    double covariance = counted.delayTimesOffset / counted.weight - getDelayNs() * getOffsetNs();
    double slope = Numbers.clampMagnitude(covariance / Math.max(1, delayVariance), 1);
    double queueingNs = Math.max(0, getDelayNs() - counted.floorDelay / counted.weight);
    return slope * queueingNs / (1 + Math.pow(queueingNs / MAX_QUEUEING_NS, 4));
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
