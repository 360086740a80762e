package org.bilbrook.core.ordering;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class OffsetSolverTest {
  @Property(tries = 100, seed = "3")
  void thresholdEqualsTheStrongestCycleFoundByBruteForce(
      @ForAll long seed, @ForAll @IntRange(min = 2, max = 5) int count) {
    var random = new SplittableRandom(seed);
    Shape[] shapes =
        Stream.generate(() -> new Shape(TestClocks.drawIrregularKnots(random)))
            .limit(count)
            .toArray(Shape[]::new);

    OffsetSolver.Solution solution = solveOffsets(shapes);

    double expected = findStrongestCycle(shapes, new ArrayList<>());
    assertEquals(expected, solution.threshold(), 4e-4);
    assertTrue(computeMaxOverridden(shapes, solution.locationsNs()) <= solution.threshold() + 1e-5);
  }

  @Property(tries = 30, seed = "4")
  void thresholdHoldsForEveryPairOfAMixedMarket(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    Shape[] shapes =
        Stream.generate(
                () ->
                    new Shape(TestClocks.drawKnots(random, Math.pow(10, random.nextDouble(1, 7)))))
            .limit(60)
            .toArray(Shape[]::new);

    OffsetSolver.Solution solution = solveOffsets(shapes);

    assertEquals(solution.threshold(), computeMaxOverridden(shapes, solution.locationsNs()), 2e-4);
    assertTrue(solution.threshold() <= computeMaxOverridden(shapes, new int[60]) + 2e-4);
  }

  @Test
  void symmetricShapesHaveNoCycle() {
    Shape[] shapes =
        Stream.of(1_000, 7_000, 40_000, 500_000)
            .map(deviationNs -> new Shape(ResidualQuantiles.computeNormalQuantiles(deviationNs)))
            .toArray(Shape[]::new);

    assertEquals(0.5, solveOffsets(shapes).threshold(), 2e-4);
  }

  @Test
  void intransitiveDiceSetTheThresholdToTheirCycle() {
    int[][] dice = {createDie(3, 3, 16), createDie(1, 4, 12), createDie(2, 5, 20)};
    Shape[] shapes = Arrays.stream(dice).map(Shape::new).toArray(Shape[]::new);
    double weakestEdge = 1;
    for (int i = 0; i < dice.length; i++) {
      int next = (i + 1) % dice.length;
      double medianGapNs = dice[next][Shape.MEDIAN_INDEX] - dice[i][Shape.MEDIAN_INDEX];
      weakestEdge =
          Math.min(weakestEdge, shapes[i].getDifferenceProbability(shapes[next], medianGapNs));
    }

    double threshold = solveOffsets(shapes).threshold();

    assertTrue(weakestEdge > 0.58, "the dice must form a cycle: " + weakestEdge);
    assertTrue(threshold >= weakestEdge, "no order can respect the whole cycle: " + threshold);
    assertTrue(threshold < (Math.sqrt(5) - 1) / 2, "three variables allow at most 0.618");
  }

  /** Returns a die with two faces, 100 µs per pip; {@code lowBinCount} bins show the lower one. */
  private static int[] createDie(int lowFace, int highFace, int lowBinCount) {
    return ResidualQuantiles.roundKnots(
        i -> 100_000 * (i <= lowBinCount ? lowFace : highFace) + 50 * i);
  }

  private static OffsetSolver.Solution solveOffsets(Shape[] shapes) {
    double[] weights = new double[shapes.length];
    Arrays.fill(weights, 1);
    return OffsetSolver.solveOffsets(MedianTable.EMPTY.deriveTable(shapes), weights);
  }

  private static double computeMaxOverridden(Shape[] shapes, int[] locationsNs) {
    double max = 0;
    for (int g = 0; g < shapes.length; g++) {
      for (int h = 0; h < shapes.length; h++) {
        double gapNs = locationsNs[h] - locationsNs[g];
        max = Math.max(max, shapes[g].getDifferenceProbability(shapes[h], gapNs));
      }
    }
    return max;
  }

  /** Returns the highest probability that all edges of a cycle extending {@code path} can have. */
  private static double findStrongestCycle(Shape[] shapes, List<Integer> path) {
    double strongest = path.size() < 3 ? 0.5 : computeCycleStrength(shapes, path);
    for (int next = path.isEmpty() ? 0 : path.get(0); next < shapes.length; next++) {
      if (!path.contains(next)) {
        List<Integer> extended = new ArrayList<>(path);
        extended.add(next);
        strongest = Math.max(strongest, findStrongestCycle(shapes, extended));
      }
    }
    return strongest;
  }

  private static double computeCycleStrength(Shape[] shapes, List<Integer> cycle) {
    double low = 0.5;
    double high = 0.75;
    while (high - low > 1e-5) {
      double middle = (low + high) / 2;
      double weightNs = 0;
      for (int i = 0; i < cycle.size(); i++) {
        Shape next = shapes[cycle.get((i + 1) % cycle.size())];
        weightNs += shapes[cycle.get(i)].getDifferenceQuantileNs(next, middle);
      }
      low = weightNs < 0 ? middle : low;
      high = weightNs < 0 ? high : middle;
    }
    return low;
  }
}
