package org.bilbrook.core.clock;

/**
 * The period in which a node corrects an error of its market time. Transits of that period would
 * put the error into baselines and the common offset, where it would outlast its correction.
 */
final class NodeCorrection {
  /** The noise of the time probes stays below this, and the firms' vote covers such an error. */
  private static final long MIN_START_ERROR_NS = 100_000;

  /** A baseline that includes a smaller error causes no flag. */
  private static final long MAX_END_ERROR_NS = 25_000;

  private long maxErrorNs;
  private long maxBlockErrorNs;

  /** Records the error that the node has yet to correct. */
  void recordError(long errorNs) {
    maxBlockErrorNs = Math.max(maxBlockErrorNs, errorNs);
    if (isActive() || errorNs > MIN_START_ERROR_NS) {
      maxErrorNs = Math.max(maxErrorNs, errorNs);
    }
  }

  /** The period ends only with a whole block, because a probe can echo a time before a step. */
  void closeBlock() {
    maxErrorNs = maxBlockErrorNs > MAX_END_ERROR_NS ? maxErrorNs : 0;
    maxBlockErrorNs = 0;
  }

  boolean isActive() {
    return maxErrorNs > 0;
  }

  /** Returns the largest error of the current period, or 0 outside one. */
  long getMaxErrorNs() {
    return maxErrorNs;
  }
}
