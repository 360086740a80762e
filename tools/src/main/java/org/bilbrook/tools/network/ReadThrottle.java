package org.bilbrook.tools.network;

/** Measures the inbound byte rate of one network and, on request, limits it to a tenth of that. */
final class ReadThrottle {
  private static final long WINDOW_NS = 1_000_000_000;
  static final int SLOWDOWN_FACTOR = 10;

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
  void setThrottling(boolean isThrottling, long nowNs) {
    if (!isThrottling) {
      costPerByteNs = 0;
    } else if (costPerByteNs == 0) {
      long byteCount = Math.max(1, previousWindowByteCount + windowByteCount);
      costPerByteNs = (double) SLOWDOWN_FACTOR * (nowNs - previousWindowStartNs) / byteCount;
      nextReadTimeNs = nowNs;
    }
  }

  /**
   * Accounts for one message and returns the time before which its connection must not be read
   * again. All connections draw on one budget, in turn.
   */
  long recordRead(int length, boolean isReadSlow, long nowNs) {
    if (isReadSlow) {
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
