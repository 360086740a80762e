package org.bilbrook.server.release;

/** A moving average of the duration of one socket write, which a stall moves only slightly. */
public final class SendCost {
  private static final long INITIAL_COST_NS = 8_000;
  private static final double MIN_CLIP_NS = 20_000;
  private static final double WEIGHT = 1.0 / 256;

  private double meanNs = INITIAL_COST_NS;

  public void addSample(long durationNs) {
    meanNs += WEIGHT * (Math.min((double) durationNs, Math.max(MIN_CLIP_NS, 3 * meanNs)) - meanNs);
  }

  /** Returns the mean, which is positive. */
  public long getMeanNs() {
    return Math.max(1, (long) meanNs);
  }
}
