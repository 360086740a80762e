package org.bilbrook.server.node.release;

/** A moving average of the duration of one socket write, which a stall moves only slightly. */
public final class SendCost {
  private static final long INITIAL_COST_NS = 8_000;
  private static final double MIN_CLIP_NS = 20_000;
  private static final double WEIGHT = 1.0 / 256;

  /** Copying this many bytes costs as much as an empty write; see journal/fanout-cost.md. */
  private static final double BYTES_PER_WRITE_COST = 64 << 10;

  private double meanNs = INITIAL_COST_NS;

  /** Returns the cost of a write of {@code length} bytes relative to that of an empty one. */
  public static double getLengthFactor(double length) {
    return 1 + length / BYTES_PER_WRITE_COST;
  }

  public void addSample(long durationNs) {
    meanNs += WEIGHT * (Math.min((double) durationNs, Math.max(MIN_CLIP_NS, 3 * meanNs)) - meanNs);
  }

  /** Returns the mean, which is positive. */
  public long getMeanNs() {
    return Math.max(1, (long) meanNs);
  }
}
