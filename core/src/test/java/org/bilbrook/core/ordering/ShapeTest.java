package org.bilbrook.core.ordering;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ShapeTest {
  @Property(tries = 300, seed = "1")
  void differenceProbabilityEqualsTheSumOverAllBinPairs(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var first = new Shape(TestClocks.drawIrregularKnots(random));
    var second = new Shape(TestClocks.drawIrregularKnots(random));
    double differenceNs = random.nextGaussian() * 150_000;

    double expected = 0;
    for (int i = 0; i < Shape.BIN_COUNT; i++) {
      for (int j = 0; j < Shape.BIN_COUNT; j++) {
        expected +=
            computeUniformProbability(
                first.getKnotNs(i),
                first.getKnotNs(i + 1),
                second.getKnotNs(j) + differenceNs,
                second.getKnotNs(j + 1) + differenceNs);
      }
    }

    assertEquals(
        expected / (Shape.BIN_COUNT * Shape.BIN_COUNT),
        first.getDifferenceProbability(second, differenceNs),
        1e-8);
  }

  @Property(tries = 1000, seed = "2")
  void quantileInvertsTheProbabilityAndRespectsTheSlopeBound(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var first = new Shape(TestClocks.drawIrregularKnots(random));
    var second = new Shape(TestClocks.drawKnots(random, Math.pow(10, random.nextDouble(1, 6))));
    double probability = random.nextDouble(0.003, 0.997);

    double quantileNs = first.getDifferenceQuantileNs(second, probability);

    assertEquals(probability, first.getDifferenceProbability(second, quantileNs), 1e-5);
    double distanceNs = Math.abs(quantileNs - first.getDifferenceQuantileNs(second, 0.5));
    assertTrue(
        distanceNs + 0.5 >= Math.abs(probability - 0.5) * first.getMinDifferenceSlopeNs(second));
  }

  /** Returns P(X <= Y) for X uniform on [lowX, highX] and Y uniform on [lowY, highY]. */
  private static double computeUniformProbability(
      double lowX, double highX, double lowY, double highY) {
    double area =
        integrateRamp(highY - lowX)
            - integrateRamp(lowY - lowX)
            - integrateRamp(highY - highX)
            + integrateRamp(lowY - highX);
    return area / ((highX - lowX) * (highY - lowY));
  }

  private static double integrateRamp(double value) {
    return value > 0 ? value * value / 2 : 0;
  }
}
