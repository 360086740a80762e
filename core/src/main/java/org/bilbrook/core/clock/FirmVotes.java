package org.bilbrook.core.clock;

import java.util.Arrays;
import org.bilbrook.protocol.Limits;

/** One value from each firm of a worker, and their median. Only the constructor allocates. */
final class FirmVotes {
  /** Among more firms, a majority is unlikely to drift together, and queues delay some votes. */
  private static final int MAX_SMALL_COUNT = 8;

  private final double[] values = new double[Limits.MAX_GATEWAY_COUNT];
  private int count;

  void addVote(double value) {
    if (count < values.length) {
      values[count++] = value;
    }
  }

  int getCount() {
    return count;
  }

  /** Removes the votes, and returns their median absolute deviation. */
  double takeScatter() {
    double median = findMedian();
    for (int index = 0; index < count; index++) {
      values[index] = Math.abs(values[index] - median);
    }
    double scatter = findMedian();
    count = 0;
    return scatter;
  }

  /**
   * Returns the value nearest to 0 that over two thirds of a few votes reach, and otherwise the
   * median. A movement of the worker's clock is in every vote, so two firms of three do not show
   * one.
   */
  double findSharedValue() {
    return count == 0 ? 0 : findValueNearZero((count - 1) / (count > MAX_SMALL_COUNT ? 2 : 3));
  }

  private double findMedian() {
    return count < 2 ? 0 : findValueNearZero((count - 1) / 2);
  }

  /** Clamps 0 to the range of the votes, without {@code excludedCount} at each end. */
  private double findValueNearZero(int excludedCount) {
    Arrays.sort(values, 0, count);
    return Numbers.clamp(0, values[excludedCount], values[count - 1 - excludedCount]);
  }
}
