package org.bilbrook.core.clock;

/**
 * How much longer the fastest recent block's half round trip is than that of earlier blocks.
 *
 * <p>While a session's rate and queueing are still being learned, the {@link OffsetFilter} can
 * explain a gradual growth as a rate in one direction and as queueing in the other. Its delay then
 * stays the same. See journal/bugs/growing-delay-flags-good-clocks.md.
 */
final class DelayGrowth {
  private static final int RECENT_BLOCK_COUNT = 8;

  /** A growth that lasts is forgotten in about a minute. */
  private static final double REFERENCE_GAIN = 1.0 / 1024;

  private final SampleWindow recentDelaysNs = new SampleWindow(RECENT_BLOCK_COUNT);

  /** The least median of the window, which one block with a wrong delay cannot lower. */
  private double referenceNs = Double.POSITIVE_INFINITY;

  /** Adds a block's half round trip with its queueing, and returns the growth, or 0. */
  double addBlock(double delayNs) {
    recentDelaysNs.addValue(delayNs);
    double medianNs = recentDelaysNs.getMedian();
    referenceNs =
        medianNs < referenceNs ? medianNs : referenceNs + REFERENCE_GAIN * (medianNs - referenceNs);
    return Math.max(0, recentDelaysNs.getQuantile(0) - referenceNs);
  }
}
