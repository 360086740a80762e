package org.bilbrook.server.relay;

import java.util.Arrays;

/**
 * Estimates about the 99th percentile of a delay over the last few hundred batches, as a high
 * quantile of block maxima. One stall delays many consecutive batches but spoils only one or two
 * blocks, so it does not postpone the releases that follow, as it would under a plain percentile.
 *
 * <p>The estimate is at most twice the recent median plus an allowance. On a host with frequent
 * stalls, waiting for the true tail would add a stall to every batch.
 */
final class DelayTail {
  private static final int BLOCK_LENGTH = 32;
  private static final int BLOCK_COUNT = 16;

  private final long[] blockMaximaNs = new long[BLOCK_COUNT];
  private final long[] recentNs = new long[BLOCK_LENGTH];
  private final long[] sortedNs = new long[Math.max(BLOCK_COUNT, BLOCK_LENGTH)];
  private final long allowanceNs;
  private long sampleCount;

  DelayTail(long allowanceNs) {
    this.allowanceNs = allowanceNs;
  }

  void addSample(long delayNs) {
    recentNs[(int) (sampleCount % BLOCK_LENGTH)] = Math.max(0, delayNs);
    int blockIndex = (int) (sampleCount / BLOCK_LENGTH % BLOCK_COUNT);
    boolean isNewBlock = sampleCount++ % BLOCK_LENGTH == 0;
    blockMaximaNs[blockIndex] = Math.max(isNewBlock ? 0 : blockMaximaNs[blockIndex], delayNs);
  }

  /** Returns the capped upper quartile of the block maxima, or 0 without a sample. */
  long computeTailNs() {
    int blockCount = (int) Math.min(BLOCK_COUNT, Math.ceilDiv(sampleCount, BLOCK_LENGTH));
    if (blockCount == 0) {
      return 0;
    }
    long medianNs = selectQuantile(recentNs, (int) Math.min(BLOCK_LENGTH, sampleCount), 0.5);
    return Math.min(selectQuantile(blockMaximaNs, blockCount, 0.75), 2 * medianNs + allowanceNs);
  }

  private long selectQuantile(long[] valuesNs, int count, double probability) {
    System.arraycopy(valuesNs, 0, sortedNs, 0, count);
    Arrays.sort(sortedNs, 0, count);
    return sortedNs[(int) ((count - 1) * probability)];
  }
}
