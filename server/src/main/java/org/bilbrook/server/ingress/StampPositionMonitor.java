package org.bilbrook.server.ingress;

/**
 * Distinguishes stamps that follow the previous frame from periodic orders that happen to be in
 * phase with the frames. While a gateway's stamp position is low, its frame interval is slightly
 * shorter. That moves the frames relative to periodic orders, but not relative to backdated stamps.
 */
final class StampPositionMonitor {
  /** Orders that occur at random have a position of at least 0.5. */
  private static final double MIN_POSITION = 0.25;

  /** Four time constants of the mean position. */
  private static final int OUTLIER_FRAME_COUNT = 256;

  /** Not a simple fraction, so that no round order interval is a multiple of the result. */
  private static final double INTERVAL_FACTOR = 0.9271;

  private int lowFrameCount;

  /** Records the mean stamp position after a frame with orders. */
  void recordFrame(double meanPosition) {
    lowFrameCount =
        meanPosition < MIN_POSITION ? Math.min(lowFrameCount + 1, OUTLIER_FRAME_COUNT) : 0;
  }

  boolean isLow() {
    return lowFrameCount > 0;
  }

  /** Returns whether the position has stayed low although the phase of the frames has moved. */
  boolean isOutlier() {
    return lowFrameCount == OUTLIER_FRAME_COUNT;
  }

  /** Returns the gateway's frame interval, given the market's {@code intervalNs}. */
  long adjustIntervalNs(long intervalNs) {
    return isLow() ? (long) (INTERVAL_FACTOR * intervalNs) : intervalNs;
  }
}
