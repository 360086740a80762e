package org.bilbrook.server.node.time;

/**
 * Sums the gaps between periodic readings of one clock. A gap is a stall of the reader or a forward
 * jump of the clock, so the sum limits such jumps.
 */
final class ClockGaps {
  /** Twice the longest period of the readings. A shorter jump is not counted. */
  static final long MAX_INTERVAL_NS = 2 * PeerLink.MAX_PROBE_INTERVAL_NS;

  private long lastReadingNs;
  private long gapEndNs;
  private long sumNs;

  /** Discards all gaps, and continues from {@code readingNs}. */
  void restartAt(long readingNs) {
    lastReadingNs = readingNs;
    gapEndNs = readingNs;
    sumNs = 0;
  }

  /** Ignores a {@code readingNs} that precedes the last one. */
  void addReading(long readingNs) {
    long intervalNs = readingNs - lastReadingNs;
    if (intervalNs > MAX_INTERVAL_NS) {
      gapEndNs = readingNs;
      sumNs += intervalNs;
    }
    lastReadingNs += Math.max(0, intervalNs);
  }

  boolean hasGapAfter(long readingNs) {
    return gapEndNs - readingNs > 0;
  }

  long getSumNs() {
    return sumNs;
  }

  void clearSum() {
    sumNs = 0;
  }
}
