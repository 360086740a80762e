package org.bilbrook.core.clock;

/** A ring of one direction's minimum transit times, one per block of time. Age 0 is the newest. */
final class MinimumHistory {
  private final double[] timesNs;
  private final double[] transitsNs;
  private final int mask;
  private int newestIndex;
  private int size;

  /** Creates an empty history; {@code capacity} must be a power of two. */
  MinimumHistory(int capacity) {
    timesNs = new double[capacity];
    transitsNs = new double[capacity];
    mask = capacity - 1;
  }

  int getSize() {
    return size;
  }

  double getTimeNs(int age) {
    return timesNs[(newestIndex - age) & mask];
  }

  /** Returns the transit time at {@code age}, moved along {@code slope} to {@code nowNs}. */
  double getTransitNs(int age, double slope, double nowNs) {
    int index = (newestIndex - age) & mask;
    return transitsNs[index] + slope * (nowNs - timesNs[index]);
  }

  /** Starts a block with its first sample. */
  void startBlock(double timeNs, double transitNs) {
    newestIndex = (newestIndex + 1) & mask;
    size = Math.min(size + 1, mask + 1);
    timesNs[newestIndex] = timeNs;
    transitsNs[newestIndex] = transitNs;
  }

  /** Replaces the newest block's minimum if the sample lies below it, net of {@code slope}. */
  void addSample(double timeNs, double transitNs, double slope) {
    if (transitNs < getTransitNs(0, slope, timeNs)) {
      timesNs[newestIndex] = timeNs;
      transitsNs[newestIndex] = transitNs;
    }
  }

  /** Keeps only the newest {@code blockCount} blocks. */
  void truncate(int blockCount) {
    size = Math.min(size, blockCount);
  }

  /** Returns the age of the lowest of the newest {@code blockCount} minima, net of the slope. */
  int findLowestAge(int blockCount, double slope) {
    int lowestAge = 0;
    double lowestNs = Double.POSITIVE_INFINITY;
    for (int age = 0; age < blockCount; age++) {
      double transitNs = getTransitNs(age, slope, 0);
      if (transitNs < lowestNs) {
        lowestNs = transitNs;
        lowestAge = age;
      }
    }
    return lowestAge;
  }

  /** Returns the lowest of the newest {@code blockCount} minima, moved to time 0. */
  double getLowestNs(int blockCount, double slope) {
    return getTransitNs(findLowestAge(blockCount, slope), slope, 0);
  }
}
