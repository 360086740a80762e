package org.bilbrook.tools.acceptance;

/** The offsets from the recorder's clock that some orders' corrected times and bounds admit. */
final class BatchTiming {
  /** Market time slews by up to 100 ppm, and a node follows it by up to 300 ppm. */
  private static final double MAX_SLEW = 400e-6;

  private long minOffsetNs = Long.MIN_VALUE;
  private long maxOffsetNs = Long.MAX_VALUE;
  private long minOffsetSequence;
  private long maxOffsetSequence;
  private long firstTrueTimeNs = Long.MAX_VALUE;
  private long lastTrueTimeNs = Long.MIN_VALUE;
  private long firstAcknowledgementNs = Long.MAX_VALUE;

  void addOrder(long sequence, long trueTimeNs, long correctedTimeNs, long boundNs) {
    long offsetNs = correctedTimeNs - trueTimeNs;
    if (offsetNs - boundNs > minOffsetNs) {
      minOffsetNs = offsetNs - boundNs;
      minOffsetSequence = sequence;
    }
    if (offsetNs + boundNs < maxOffsetNs) {
      maxOffsetNs = offsetNs + boundNs;
      maxOffsetSequence = sequence;
    }
    firstTrueTimeNs = Math.min(firstTrueTimeNs, trueTimeNs);
    lastTrueTimeNs = Math.max(lastTrueTimeNs, trueTimeNs);
  }

  void addAcknowledgement(long timeNs) {
    firstAcknowledgementNs = Math.min(firstAcknowledgementNs, timeNs);
  }

  boolean hasOrders() {
    return firstTrueTimeNs <= lastTrueTimeNs;
  }

  /** Returns the true time of the last order, or {@link Long#MIN_VALUE}. */
  long getLastTrueTimeNs() {
    return lastTrueTimeNs;
  }

  /** Returns the time of the first acknowledgement, or {@link Long#MAX_VALUE}. */
  long getFirstAcknowledgementNs() {
    return firstAcknowledgementNs;
  }

  /** Returns how far the orders' bounds are from admitting one offset; positive is a conflict. */
  long getBoundConflictNs() {
    return getEarliestMarketTimeNs(lastTrueTimeNs) - getLatestMarketTimeNs(lastTrueTimeNs);
  }

  String describeConflict() {
    return "sequence "
        + minOffsetSequence
        + " (late) and sequence "
        + maxOffsetSequence
        + " (early)";
  }

  long getEarliestMarketTimeNs(long timeNs) {
    return timeNs + minOffsetNs - getUncertaintyNs(timeNs);
  }

  long getLatestMarketTimeNs(long timeNs) {
    return timeNs + maxOffsetNs + getUncertaintyNs(timeNs);
  }

  private long getUncertaintyNs(long timeNs) {
    return (long) (MAX_SLEW * Math.abs(timeNs - firstTrueTimeNs));
  }
}
