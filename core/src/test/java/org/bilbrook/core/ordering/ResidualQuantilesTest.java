package org.bilbrook.core.ordering;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ResidualQuantilesTest {
  private static final int ORDER_COUNT = 400_000;

  @Property(tries = 16, seed = "10")
  void quantilesMatchASimulationOfReassignedTimes(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    int[] jitterKnotsNs = TestClocks.drawKnots(random, random.nextDouble(5_000, 125_000));
    double ordersPerSecond = Math.pow(10, random.nextDouble(2, 6));
    int offsetDeviationNs = random.nextInt(300, 5_000);
    double[] trueTimesNs = new double[ORDER_COUNT];
    long[] stampsNs = new long[ORDER_COUNT];
    for (int i = 1; i < ORDER_COUNT; i++) {
      trueTimesNs[i] = trueTimesNs[i - 1] + random.nextExponential() * 1e9 / ordersPerSecond;
      stampsNs[i] = Math.round(trueTimesNs[i] + TestClocks.drawValueNs(random, jitterKnotsNs));
    }
    var rule = SequenceRule.selectRule(new Shape(jitterKnotsNs).getDeviationNs(), ordersPerSecond);
    long[] timesNs = IsotonicTimesTest.assignTimesNs(rule, 10, stampsNs);
    double[] residualsNs = new double[ORDER_COUNT];
    Arrays.setAll(
        residualsNs, i -> timesNs[i] + random.nextGaussian() * offsetDeviationNs - trueTimesNs[i]);

    int[] knotsNs =
        ResidualQuantiles.addOffsetError(
            ResidualQuantiles.reassignJitter(jitterKnotsNs, ordersPerSecond, rule),
            offsetDeviationNs);

    for (int i = 0; i < knotsNs.length; i++) {
      int knotNs = knotsNs[i];
      double share =
          (double) Arrays.stream(residualsNs).filter(r -> r <= knotNs).count() / ORDER_COUNT;
      assertEquals((double) i / Shape.BIN_COUNT, share, 0.02, "knot " + i);
    }
  }
}
