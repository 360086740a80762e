package org.bilbrook.server.relay;

/** The mean of the lags since the last report. */
final class MeanLag {
  private long totalNs;
  private int sampleCount;

  /** A negative {@code lagNs} counts as 0. */
  void addSample(long lagNs) {
    totalNs += Math.max(0, lagNs);
    sampleCount++;
  }

  /** Returns the mean, or 0 without a sample, and starts the next period. */
  long takeMeanNs() {
    long meanNs = totalNs / Math.max(1, sampleCount);
    totalNs = 0;
    sampleCount = 0;
    return meanNs;
  }
}
