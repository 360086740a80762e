package org.bilbrook.core.clock;

import java.util.Arrays;
import org.bilbrook.protocol.Limits;

/** One value from each firm of a worker, and their median. Only the constructor allocates. */
final class FirmVotes {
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

  /**
   * Removes the votes, and returns the value between the middle two nearest to {@code tieValue}.
   */
  double takeMedian(double tieValue) {
    double median = findMedian(tieValue);
    count = 0;
    return median;
  }

  /** Removes the votes, and returns their median absolute deviation. */
  double takeScatter() {
    double median = findMedian(0);
    for (int index = 0; index < count; index++) {
      values[index] = Math.abs(values[index] - median);
    }
    return takeMedian(Math.abs(median));
  }

  private double findMedian(double tieValue) {
    if (count < 2) {
      return tieValue;
    }
    Arrays.sort(values, 0, count);
    return Numbers.clamp(tieValue, values[(count - 1) / 2], values[count / 2]);
  }
}
