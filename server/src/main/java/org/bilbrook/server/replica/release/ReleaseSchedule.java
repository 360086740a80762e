package org.bilbrook.server.replica.release;

import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.server.node.release.SendCost;
import org.bilbrook.server.node.release.TreeTiming;

/** Derives release times, the send window and the batch interval from the tree's measurements. */
final class ReleaseSchedule {
  /** Keeps the send times of different firms distinct even when sending costs nothing. */
  private static final long MIN_SEND_WINDOW_NS = 10_000;

  /** Keeps the relays below their capacity, so that they and their readers recover from a stall. */
  private static final double INTERVAL_PER_COST = 1.6;

  /** Covers the variation of a round's duration, and the last participants' reads. */
  private static final double ROUND_MARGIN = 1.3;

  private static final double LENGTH_WEIGHT = 1.0 / 64;

  /** From this batch length on, fewer batches would save under a tenth of a link's bytes. */
  private static final int MAX_COALESCED_LENGTH = 4096;

  private final ReleaseSettings settings;
  private TreeTiming timing = TreeTiming.EMPTY;
  private long earliestReleaseTimeNs;
  private long lastReleaseTimeNs;
  private double meanBatchLength;

  ReleaseSchedule(ReleaseSettings settings) {
    this.settings = settings;
  }

  void setTiming(TreeTiming newTiming) {
    timing = newTiming;
  }

  /** Postpones all releases until {@code timeNs}. */
  void postponeUntil(long timeNs) {
    earliestReleaseTimeNs = Math.max(earliestReleaseTimeNs, timeNs);
  }

  /**
   * Returns the release time of the next batch: when both its key and its ciphertext should have
   * reached every edge, and the previous batch's keys have left. The cap relative to the proposal
   * is what lets a new leader outwait every key of its predecessors, however long those paused.
   *
   * @param verifiedTimeNs the cap starts no later than this, since {@code proposeTimeNs} can
   *     include a jump of this host's clock
   */
  long selectReleaseTimeNs(
      long proposeTimeNs, long commitTimeNs, long verifiedTimeNs, int batchLength) {
    long maxTreeDelayNs = settings.getMaxTreeDelayNs();
    meanBatchLength += LENGTH_WEIGHT * (batchLength - meanBatchLength);
    long roundCostNs = Math.min(computeRoundCostNs(batchLength), maxTreeDelayNs);
    long dataSentTimeNs =
        proposeTimeNs
            + Math.min(timing.dataDelayNs(), maxTreeDelayNs)
            + (long) (ROUND_MARGIN * roundCostNs);
    // A round that cannot end before the previous window starts after it.
    if (dataSentTimeNs > lastReleaseTimeNs - timing.pathCompensationNs()) {
      dataSentTimeNs =
          Math.max(dataSentTimeNs, lastReleaseTimeNs + getSendWindowNs() + roundCostNs);
    }
    long readyTimeNs =
        Math.max(commitTimeNs + Math.min(timing.keyDelayNs(), maxTreeDelayNs), dataSentTimeNs);
    long releaseTimeNs =
        Math.min(
            Math.max(readyTimeNs + timing.pathCompensationNs(), earliestReleaseTimeNs),
            Math.min(proposeTimeNs, verifiedTimeNs) + settings.maxReleaseDelayNs());
    lastReleaseTimeNs = releaseTimeNs;
    postponeUntil(releaseTimeNs + getSendWindowNs());
    return releaseTimeNs;
  }

  /** Returns how long before a release time a relay may send the key. */
  int getMaxLeadNs() {
    return Math.clamp(timing.maxLeadNs(), 0, (int) settings.spreadTargetNs());
  }

  /** Returns the period after a release time over which every worker spreads its keys. */
  long getSendWindowNs() {
    return Math.clamp(
        timing.sendWindowNs(),
        MIN_SEND_WINDOW_NS,
        Math.max(MIN_SEND_WINDOW_NS, settings.getMaxTreeDelayNs()));
  }

  /**
   * A longer interval saves no cost per byte. That cost therefore counts only once and within a
   * limit, or intervals and batches would grow each other as soon as bytes take half of a worker's
   * time.
   */
  long getMinBatchIntervalNs() {
    long roundCostNs = computeRoundCostNs(meanBatchLength);
    long fixedCostNs = Math.min(roundCostNs, timing.roundCostNs());
    long byteCostNs = roundCostNs - fixedCostNs;
    long intervalNs = (long) (INTERVAL_PER_COST * (timing.keyCostNs() + fixedCostNs));
    return Math.min(
        Math.max(intervalNs + Math.min(byteCostNs, intervalNs), computeLinkIntervalNs()),
        settings.maxBatchIntervalNs());
  }

  /**
   * Short batches are mostly headers, so fewer of them relieve a link on which the stripes queue.
   * The edges' delay shows such a queue long before the kernel's socket buffer is full, and with
   * one batch for each delay no queue stands.
   */
  private long computeLinkIntervalNs() {
    return meanBatchLength < MAX_COALESCED_LENGTH ? timing.dataDelayNs() : 0;
  }

  private long computeRoundCostNs(double batchLength) {
    return batchLength <= FeedCodec.MAX_INLINE_LENGTH
        ? 0
        : (long) (timing.roundCostNs() * SendCost.getLengthFactor(batchLength));
  }
}
