package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Frames that are further apart than max_window, as under overload. */
class LongFrameBackdatingTest {
  private static final double MAX_WINDOW_NS = 5e6;
  private static final double JITTER_TAIL_NS = 10_000;
  private static final int NOT_FLAGGED = Integer.MAX_VALUE;

  @ParameterizedTest
  @CsvSource({"10, 20, 100", "20, 20, 200", "20, 100, 200"})
  void backdaterIsFlagged(double frameIntervalMs, double ordersPerSecond, int maxMedianOrderCount) {
    long[] orderCounts =
        LongStream.range(0, 41)
            .map(seed -> countOrdersUntilFlag(seed, frameIntervalMs, ordersPerSecond, 1, 0))
            .sorted()
            .toArray();

    assertTrue(orderCounts[20] <= maxMedianOrderCount, "median order count " + orderCounts[20]);
  }

  @ParameterizedTest
  @CsvSource({"10, 20", "20, 20", "20, 100"})
  void applicationThatStallsIsRarelyFlagged(double frameIntervalMs, double ordersPerSecond) {
    long flaggedCount =
        LongStream.range(0, 400)
            .map(seed -> countOrdersUntilFlag(seed, frameIntervalMs, ordersPerSecond, 0, 0.02))
            .filter(orderCount -> orderCount != NOT_FLAGGED)
            .count();

    assertTrue(flaggedCount <= 4, "flaggedCount " + flaggedCount);
  }

  /**
   * Sends about 2,000 orders. Each is submitted {@code backdatingMs} after its stamp, and with
   * {@code stallProbability} up to 8 ms later still.
   */
  static int countOrdersUntilFlag(
      long seed,
      double frameIntervalMs,
      double ordersPerSecond,
      double backdatingMs,
      double stallProbability) {
    var random = new SplittableRandom(seed);
    var detector = new BackdatingDetector(MAX_WINDOW_NS);
    double intervalNs = 1e6 * frameIntervalMs;
    double submissionNs = random.nextExponential() * 1e9 / ordersPerSecond;
    int orderCount = 0;
    for (double frameNs = intervalNs; orderCount < 2_000; frameNs += intervalNs) {
      detector.closeDueInterval((long) frameNs);
      if (detector.getExcessNs() > 0) {
        assertTrue(detector.getExcessNs() >= 1e6 * backdatingMs);
        return orderCount;
      }
      double minStampNs = Double.POSITIVE_INFINITY;
      double maxStampNs = Double.NEGATIVE_INFINITY;
      for (; submissionNs < frameNs; orderCount++) {
        double stallNs = random.nextDouble() < stallProbability ? random.nextDouble(8e6) : 0;
        minStampNs = Math.min(minStampNs, submissionNs - 1e6 * backdatingMs - stallNs);
        maxStampNs = Math.max(maxStampNs, submissionNs - 1e6 * backdatingMs - stallNs);
        submissionNs += random.nextExponential() * 1e9 / ordersPerSecond;
      }
      if (minStampNs <= maxStampNs) {
        detector.addFrame(
            (long) frameNs,
            frameNs - maxStampNs,
            frameNs - intervalNs - minStampNs,
            JITTER_TAIL_NS);
      }
    }
    return NOT_FLAGGED;
  }
}
