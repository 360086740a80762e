package org.bilbrook.core.clock;

import java.util.Arrays;

/**
 * One direction of a path: the fastest transit of the open block, and the learned distribution of
 * the queueing delay that such a transit still has. A transit time is the receiver's time minus the
 * sender's. The distribution is a mixture over geometric scales, so it is one-sided and
 * heavy-tailed.
 */
final class TransitModel {
  static final int SCALE_COUNT = 10;

  /** The mean of each component. Its standard deviation is half of that. */
  static final double[] SCALES_NS = new double[SCALE_COUNT];

  /** The pseudo-count of each scale, in blocks. */
  private static final double PRIOR_COUNT = 0.02;

  private static final double RETENTION = 0.98;

  private static final int ENVELOPE_BLOCK_COUNT = 32;

  static {
    Arrays.setAll(SCALES_NS, index -> 500 * Math.pow(3, index));
  }

  /** The coefficient of the clock's offset in a transit time: -1 up and 1 down. */
  final int sign;

  /** The index of this direction's delay floor in a {@link Hypothesis}. */
  final int floorIndex;

  final double[] scaleCounts = new double[SCALE_COUNT];

  /** The fastest transit and the gateway's time at it. */
  double transitNs;

  double timeNs;

  /** The recent blocks' transits, net of the clock's offset. */
  final SampleWindow recentDelaysNs = new SampleWindow(ENVELOPE_BLOCK_COUNT);

  private int transitCount;
  private double delaySumNs;
  private double minDelayNs = Double.POSITIVE_INFINITY;

  TransitModel(int sign, int floorIndex) {
    this.sign = sign;
    this.floorIndex = floorIndex;
    Arrays.fill(scaleCounts, 5 * PRIOR_COUNT);
  }

  /** Transits are compared net of {@code predictedOffsetNs}, which removes the clock's rate. */
  void addTransit(double newTransitNs, double newTimeNs, double predictedOffsetNs) {
    double delayNs = newTransitNs - sign * predictedOffsetNs;
    transitCount++;
    delaySumNs += delayNs;
    if (delayNs < minDelayNs) {
      minDelayNs = delayNs;
      transitNs = newTransitNs;
      timeNs = newTimeNs;
    }
  }

  boolean hasTransit() {
    return minDelayNs < Double.POSITIVE_INFINITY;
  }

  /** Returns a generous limit on the fastest transit's queueing, from the others in its block. */
  double estimateMaxQueueingNs() {
    return transitCount < 3
        ? Double.POSITIVE_INFINITY
        : SCALES_NS[1] + 3 * (delaySumNs / transitCount - minDelayNs) / (transitCount - 1);
  }

  void clearTransit() {
    transitCount = 0;
    delaySumNs = 0;
    minDelayNs = Double.POSITIVE_INFINITY;
  }

  /** Learns from the probability of each scale, given the last block. */
  void addScaleShares(double[] shares) {
    for (int index = 0; index < SCALE_COUNT; index++) {
      scaleCounts[index] =
          PRIOR_COUNT + RETENTION * (scaleCounts[index] - PRIOR_COUNT) + shares[index];
    }
  }
}
