package org.bilbrook.server.relay;

import java.util.Arrays;

/**
 * Estimates about the 99th percentile of a delay over the last few hundred batches, as a high
 * quantile of block maxima. One stall delays many consecutive batches but spoils only one or two
 * blocks, so it does not postpone the releases that follow, as it would under a plain percentile.
 *
 * <p>The estimate is capped near the lower quartile, which measures the path even while the host
 * stalls half of the time. Waiting for the true tail would add one host's stalls to every batch.
 */
final class DelayTail {
  private static final int BLOCK_LENGTH = 32;
  private static final int BLOCK_COUNT = 16;
  private static final int RECENT_COUNT = 8 * BLOCK_LENGTH;

  private final long[] blockMaximaNs = new long[BLOCK_COUNT];
  private final long[] recentNs = new long[RECENT_COUNT];
  private final long[] sortedNs = new long[RECENT_COUNT];
  private final long allowanceNs;
  private long sampleCount;

  DelayTail(long allowanceNs) {
    this.allowanceNs = allowanceNs;
  }

  void addSample(long delayNs) {
    recentNs[(int) (sampleCount % RECENT_COUNT)] = Math.max(0, delayNs);
    int blockIndex = (int) (sampleCount / BLOCK_LENGTH % BLOCK_COUNT);
    boolean isNewBlock = sampleCount++ % BLOCK_LENGTH == 0;
    blockMaximaNs[blockIndex] = Math.max(isNewBlock ? 0 : blockMaximaNs[blockIndex], delayNs);
  }

  /**
   * Returns the upper quartile of the block maxima, or 0 without a sample. It is at most twice the
   * lower quartile of the delays plus the allowance.
   *
   * @param slackNs a delay that makes no delivery late. It replaces up to one lower quartile
   */
  long computeTailNs(long slackNs) {
    int blockCount = (int) Math.min(BLOCK_COUNT, Math.ceilDiv(sampleCount, BLOCK_LENGTH));
    if (blockCount == 0) {
      return 0;
    }
    long pathNs = selectQuantile(recentNs, (int) Math.min(RECENT_COUNT, sampleCount), 0.25);
    return Math.min(
        selectQuantile(blockMaximaNs, blockCount, 0.75),
        pathNs + allowanceNs + Math.max(0, pathNs - slackNs));
  }

  private long selectQuantile(long[] valuesNs, int count, double probability) {
    System.arraycopy(valuesNs, 0, sortedNs, 0, count);
    Arrays.sort(sortedNs, 0, count);
    return sortedNs[(int) ((count - 1) * probability)];
  }
}
