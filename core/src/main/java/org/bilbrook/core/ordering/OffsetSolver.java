package org.bilbrook.core.ordering;

import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * Finds the integer locations of the gateways' shapes that minimize the highest probability that a
 * sort can override.
 *
 * <p>With residual {@code shape[g] + location[g]}, a sort overrides no probability above {@code p}
 * exactly when {@code location[h] - location[g] <= Q[g][h](p)} for all pairs, where {@code Q} is
 * the quantile of {@code shape[g] - shape[h]}. Bellman-Ford either satisfies these constraints or
 * finds a negative cycle; {@code p} then rises to the lowest level at which that cycle is not
 * negative. Each level is therefore a proven lower bound, and the first feasible one is optimal.
 *
 * <p>An exact quantile is computed only where a cheap lower bound on it is violated, which is a
 * small share of the pairs. See journal/minimax-solver.md.
 */
final class OffsetSolver {
  /** Resolution of the threshold. */
  static final double LEVEL_STEP = 1.0 / 8192;

  /** Equal locations satisfy 0.75 for any shapes, because each has median zero. */
  private static final int MAX_LEVEL = (int) (0.25 / LEVEL_STEP) + 1;

  private static final int LEAST_SQUARES_SWEEP_COUNT = 4;

  /** Keeps a quantile that is an integer, up to rounding error, from being floored below it. */
  private static final double ROUNDING_TOLERANCE_NS = 1e-3;

  /**
   * A solution.
   *
   * @param locationsNs the median of each residual after its shape offset is subtracted
   * @param threshold no sort by corrected time overrides a higher probability
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or hashed.
  record Solution(int[] locationsNs, double threshold) {}

  private final MedianTable table;
  private final int count;

  /**
   * Per pair, a lower bound on the quantile at {@link #quantileLevels}. Levels only rise, and
   * quantiles with them.
   */
  private final float[] minQuantilesNs;

  private final short[] quantileLevels;
  private final int[] parents;
  private final boolean[] isPending;
  private int level;

  private OffsetSolver(MedianTable table) {
    this.table = table;
    count = table.getShapeCount();
    minQuantilesNs = new float[count * count];
    quantileLevels = new short[count * count];
    parents = new int[count];
    isPending = new boolean[count];
    for (int row = 0; row < count; row++) {
      for (int column = 0; column < count; column++) {
        minQuantilesNs[row * count + column] = table.getMedianNs(row, column);
      }
    }
  }

  /**
   * Solves for the shapes of {@code table}.
   *
   * @param weights positive importance of each shape; selects among the optimal solutions
   */
  static Solution solveOffsets(MedianTable table, double[] weights) {
    return new OffsetSolver(table).solveConstraints(weights);
  }

  private Solution solveConstraints(double[] weights) {
    int[] start = fitLeastSquares(weights);
    // The first relaxation finds the level. It also drags locations around cycles, so it is redone.
    relaxConstraints(start.clone(), false);
    int[] lower = start.clone();
    relaxConstraints(lower, false);
    // Relaxation only lowers locations. The mirrored problem only raises them, and the floored
    // midpoint of two solutions of integer difference constraints is a solution without that bias.
    int[] negatedUpper = Arrays.stream(start).map(location -> -location).toArray();
    relaxConstraints(negatedUpper, true);
    int[] locations = new int[count];
    Arrays.setAll(locations, i -> (lower[i] - negatedUpper[i]) >> 1);
    int[] sorted = locations.clone();
    Arrays.sort(sorted);
    Arrays.setAll(locations, i -> locations[i] - sorted[count / 2]);
    return new Solution(locations, 0.5 + level * LEVEL_STEP);
  }

  /**
   * Returns the locations that bring exact ties closest to even odds on weighted average. The
   * threshold binds only a few gateways, and this start decides the accuracy of all the others.
   */
  private int[] fitLeastSquares(double[] weights) {
    double[] locations = new double[count];
    for (int sweep = 0; sweep < LEAST_SQUARES_SWEEP_COUNT; sweep++) {
      for (int row = 0; row < count; row++) {
        Shape shape = table.getShape(row);
        double sum = 0;
        double weightSum = 0;
        for (int column = 0; column < count; column++) {
          double weight = weights[column] / shape.getMinDifferenceSlopeNs(table.getShape(column));
          sum += weight * (locations[column] - table.getMedianNs(row, column));
          weightSum += weight;
        }
        locations[row] = sum / weightSum;
      }
    }
    return Arrays.stream(locations).mapToInt(location -> (int) Math.round(location)).toArray();
  }

  /**
   * Lowers {@code locations} until all constraints hold, and raises the level past each negative
   * cycle. A constraint that holds still holds at a higher level, so no work is repeated.
   */
  private void relaxConstraints(int[] locations, boolean isMirrored) {
    Arrays.fill(parents, -1);
    Arrays.fill(isPending, true);
    int idleCount = 0;
    for (int source = 0; idleCount < count; source = (source + 1) % count) {
      idleCount = isPending[source] ? 0 : idleCount + 1;
      if (isPending[source]) {
        isPending[source] = false;
        relaxEdges(source, locations, isMirrored);
        int[] cycle = findParentCycle(source);
        if (cycle.length > 0) {
          raiseLevel(cycle, isMirrored);
          Arrays.fill(parents, -1);
        }
      }
    }
  }

  private void relaxEdges(int source, int[] locations, boolean isMirrored) {
    for (int target = 0; target < count; target++) {
      int differenceNs = locations[target] - locations[source];
      int limitNs =
          isMirrored
              ? limitDifference(target, source, differenceNs)
              : limitDifference(source, target, differenceNs);
      if (limitNs < differenceNs) {
        locations[target] = locations[source] + limitNs;
        parents[target] = source;
        isPending[target] = true;
      }
    }
  }

  /** Returns the lesser of {@code differenceNs} and the pair's floored quantile at the level. */
  private int limitDifference(int row, int column, int differenceNs) {
    int pair = row * count + column;
    if (differenceNs <= minQuantilesNs[pair]) {
      return differenceNs;
    }
    Shape rowShape = table.getShape(row);
    Shape columnShape = table.getShape(column);
    double slopeNs = rowShape.getMinDifferenceSlopeNs(columnShape);
    double minRiseNs = (level - quantileLevels[pair]) * LEVEL_STEP * slopeNs;
    if (differenceNs <= minQuantilesNs[pair] + minRiseNs) {
      return differenceNs;
    }
    quantileLevels[pair] = (short) level;
    double slack =
        0.5 + level * LEVEL_STEP - rowShape.getDifferenceProbability(columnShape, differenceNs);
    if (slack >= 0) {
      minQuantilesNs[pair] = (float) (differenceNs + slack * slopeNs);
      return differenceNs;
    }
    minQuantilesNs[pair] = computeQuantileNs(row, column, level);
    return Math.min(differenceNs, floorQuantile(minQuantilesNs[pair]));
  }

  /**
   * Returns the cycle of the parent graph through {@code source}, which has negative weight, or an
   * empty array. Every new cycle passes through the source that was relaxed last.
   */
  private int[] findParentCycle(int source) {
    IntArrayList cycle = new IntArrayList();
    int node = source;
    do {
      cycle.addInt(node);
      node = parents[node];
    } while (node >= 0 && node != source);
    return node == source ? cycle.toIntArray() : new int[0];
  }

  private void raiseLevel(int[] cycle, boolean isMirrored) {
    if (computeCycleWeightNs(cycle, isMirrored, level) >= 0) {
      return;
    }
    if (level == MAX_LEVEL) {
      throw new IllegalStateException("negative cycle above 0.75: " + Arrays.toString(cycle));
    }
    int infeasibleLevel = level;
    level = MAX_LEVEL;
    while (level - infeasibleLevel > 1) {
      int middle = (infeasibleLevel + level) / 2;
      if (computeCycleWeightNs(cycle, isMirrored, middle) < 0) {
        infeasibleLevel = middle;
      } else {
        level = middle;
      }
    }
  }

  private long computeCycleWeightNs(int[] cycle, boolean isMirrored, int atLevel) {
    long weightNs = 0;
    for (int node : cycle) {
      weightNs +=
          floorQuantile(
              isMirrored
                  ? computeQuantileNs(node, parents[node], atLevel)
                  : computeQuantileNs(parents[node], node, atLevel));
    }
    return weightNs;
  }

  private float computeQuantileNs(int row, int column, int atLevel) {
    if (atLevel == 0) {
      return table.getMedianNs(row, column);
    }
    double probability = 0.5 + atLevel * LEVEL_STEP;
    return (float) table.getShape(row).getDifferenceQuantileNs(table.getShape(column), probability);
  }

  private static int floorQuantile(float quantileNs) {
    return (int) Math.floor(quantileNs + ROUNDING_TOLERANCE_NS);
  }
}
