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

  /** Removes the votes, and returns their median absolute deviation. */
  double takeScatter() {
    double median = findMedian(0);
    for (int index = 0; index < count; index++) {
      values[index] = Math.abs(values[index] - median);
    }
    double scatter = findMedian(0);
    count = 0;
    return scatter;
  }

  /** Returns the value between the middle two votes that is nearest to {@code tieValue}. */
  double findMedian(double tieValue) {
    if (count < 2) {
      return tieValue;
    }
    Arrays.sort(values, 0, count);
    return Numbers.clamp(tieValue, values[(count - 1) / 2], values[count / 2]);
  }
}
