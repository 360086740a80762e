package org.bilbrook.tools.network;

/** Measures the inbound byte rate of one network and, on request, limits it to a tenth of that. */
final class ReadThrottle {
  private static final long WINDOW_NS = 1_000_000_000;
  private static final int SLOWDOWN_FACTOR = 10;

  private long previousWindowStartNs;
  private long previousWindowByteCount;
  private long windowStartNs;
  private long windowByteCount;
  private double costPerByteNs;
  private long nextReadTimeNs;

  ReadThrottle(long nowNs) {
    previousWindowStartNs = nowNs;
    windowStartNs = nowNs;
  }

  /** Limits reads to a tenth of the mean rate of the last one to two seconds. */
  void startThrottling(long nowNs) {
    long byteCount = Math.max(1, previousWindowByteCount + windowByteCount);
    costPerByteNs = (double) SLOWDOWN_FACTOR * (nowNs - previousWindowStartNs) / byteCount;
    nextReadTimeNs = nowNs;
  }

  void stopThrottling() {
    costPerByteNs = 0;
  }

  /**
   * Accounts for one message and returns the time before which its connection must not be read
   * again. All connections draw on one budget, in turn.
   */
  long recordRead(int length, long nowNs) {
    if (costPerByteNs > 0) {
      nextReadTimeNs = Math.max(nextReadTimeNs, nowNs) + (long) (length * costPerByteNs);
      return nextReadTimeNs;
    }
    if (nowNs - windowStartNs > WINDOW_NS) {
      previousWindowStartNs = windowStartNs;
      previousWindowByteCount = windowByteCount;
      windowStartNs = nowNs;
      windowByteCount = 0;
    }
    windowByteCount += length;
    return nowNs;
  }
}
