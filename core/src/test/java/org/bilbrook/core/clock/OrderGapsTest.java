package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** 20,000 orders a second, from a clock whose probes have uniform jitter of up to 200 us. */
class OrderGapsTest {
  private static final double ORDERS_PER_SECOND = 20_000;
  private static final int MAX_JITTER_NS = 200_000;

  @ParameterizedTest
  @CsvSource({"1, 1, 18000, 20000", "100, 1, 150, 250", "1, 0, 0, 150"})
  void steadyRateOmitsBurstsAndOrdersThatJitterDoesNotDelay(
      int burstLength, double jitterShare, double minRate, double maxRate) {
    var random = new SplittableRandom(1);
    var gaps = new OrderGaps();
    for (double timeNs = 0;
        timeNs < 10e9;
        timeNs += random.nextExponential() * burstLength * 1e9 / ORDERS_PER_SECOND) {
      for (int index = 0; index < burstLength; index++) {
        gaps.addTime((long) (timeNs + jitterShare * random.nextInt(-MAX_JITTER_NS, MAX_JITTER_NS)));
      }
    }
    int[] knotsNs = new int[ClockSummary.KNOT_COUNT];
    Arrays.setAll(knotsNs, index -> (index - 16) * MAX_JITTER_NS / 16);

    double rate = gaps.estimateSteadyRate(ORDERS_PER_SECOND, knotsNs);

    assertTrue(minRate <= rate && rate <= maxRate, "rate " + rate);
  }
}
