package org.bilbrook.server.relay;

import java.util.Arrays;

/**
 * Estimates about the 99th percentile of a delay over the last few hundred batches, as a high
 * quantile of block maxima. One stall delays many consecutive batches but spoils only one or two
 * blocks, so it does not postpone the releases that follow, as it would under a plain percentile.
 */
final class DelayTail {
  private static final int BLOCK_LENGTH = 32;
  private static final int BLOCK_COUNT = 16;

  private final long[] blockMaximaNs = new long[BLOCK_COUNT];
  private final long[] sortedNs = new long[BLOCK_COUNT];
  private long sampleCount;

  void addSample(long delayNs) {
    int blockIndex = (int) (sampleCount / BLOCK_LENGTH % BLOCK_COUNT);
    boolean isNewBlock = sampleCount++ % BLOCK_LENGTH == 0;
    blockMaximaNs[blockIndex] = Math.max(isNewBlock ? 0 : blockMaximaNs[blockIndex], delayNs);
  }

  /** Returns the upper quartile of the block maxima, or 0 without a sample. */
  long computeTailNs() {
    int blockCount = (int) Math.min(BLOCK_COUNT, Math.ceilDiv(sampleCount, BLOCK_LENGTH));
    if (blockCount == 0) {
      return 0;
    }
    System.arraycopy(blockMaximaNs, 0, sortedNs, 0, blockCount);
    Arrays.sort(sortedNs, 0, blockCount);
    return sortedNs[(blockCount - 1) * 3 / 4];
  }
}
