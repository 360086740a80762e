package org.bilbrook.server.release;

/** Derives release times, the send window and the batch interval from the tree's measurements. */
final class ReleaseSchedule {
  /** Keeps the send times of different firms distinct even when sending costs nothing. */
  private static final long MIN_SEND_WINDOW_NS = 10_000;

  /**
   * The relays are kept at half their capacity, so that a ciphertext round rarely meets a window.
   */
  private static final long INTERVAL_PER_COST = 2;

  private final ReleaseSettings settings;
  private TreeTiming timing = TreeTiming.EMPTY;
  private long earliestReleaseTimeNs;
  private long lastReleaseTimeNs;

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
   */
  long selectReleaseTimeNs(long proposeTimeNs, long commitTimeNs) {
    long maxTreeDelayNs = settings.getMaxTreeDelayNs();
    long dataSentTimeNs = proposeTimeNs + Math.min(timing.dataDelayNs(), maxTreeDelayNs);
    // Keys go before ciphertext, so the previous window interrupts a round that it overlaps.
    long windowStartNs = lastReleaseTimeNs - timing.pathCompensationNs();
    if (dataSentTimeNs > windowStartNs) {
      long windowEndNs = lastReleaseTimeNs + getSendWindowNs();
      dataSentTimeNs += Math.max(0, windowEndNs - Math.max(windowStartNs, proposeTimeNs));
    }
    long readyTimeNs =
        Math.max(commitTimeNs + Math.min(timing.keyDelayNs(), maxTreeDelayNs), dataSentTimeNs);
    long releaseTimeNs =
        Math.min(
            Math.max(readyTimeNs + timing.pathCompensationNs(), earliestReleaseTimeNs),
            proposeTimeNs + settings.maxReleaseDelayNs());
    lastReleaseTimeNs = releaseTimeNs;
    postponeUntil(releaseTimeNs + getSendWindowNs());
    return releaseTimeNs;
  }

  /** Returns the period after a release time over which every worker spreads its keys. */
  long getSendWindowNs() {
    return Math.clamp(timing.sendWindowNs(), MIN_SEND_WINDOW_NS, settings.spreadTargetNs() * 3 / 4);
  }

  long getMinBatchIntervalNs() {
    return Math.min(INTERVAL_PER_COST * timing.batchCostNs(), settings.maxBatchIntervalNs());
  }
}
