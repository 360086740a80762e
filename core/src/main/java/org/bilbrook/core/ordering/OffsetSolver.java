package org.bilbrook.core.ordering;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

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
   * Per pair, the quantile at {@link #quantileLevels}. Levels only rise, and quantiles with them.
   */
  private final float[] quantilesNs;

  private final short[] quantileLevels;
  private final int[] parents;
  private int level;

  private OffsetSolver(MedianTable table) {
    this.table = table;
    count = table.getShapeCount();
    quantilesNs = new float[count * count];
    quantileLevels = new short[count * count];
    parents = new int[count];
    for (int row = 0; row < count; row++) {
      for (int column = 0; column < count; column++) {
        quantilesNs[row * count + column] = table.getMedianNs(row, column);
      }
    }
  }

  /**
   * Solves for the shapes of {@code table}.
   *
   * @param weights positive importance of each shape; selects among the optimal solutions
   */
  static Solution solveOffsets(MedianTable table, double[] weights) {
    return new OffsetSolver(table).solve(weights);
  }

  private Solution solve(double[] weights) {
    int[] start = fitLeastSquares(weights);
    int[] lower = start.clone();
    while (!relaxConstraints(lower, false)) {
      System.arraycopy(start, 0, lower, 0, count);
    }
    // Relaxation only lowers locations. The mirrored problem only raises them, and the floored
    // midpoint of two solutions of integer difference constraints is a solution without that bias.
    int[] negatedUpper = Arrays.stream(start).map(location -> -location).toArray();
    if (!relaxConstraints(negatedUpper, true)) {
      throw new IllegalStateException("mirrored constraints are infeasible at level " + level);
    }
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

  /** Returns true once all constraints hold, or raises the level past a cycle and returns false. */
  private boolean relaxConstraints(int[] locations, boolean isMirrored) {
    Arrays.fill(parents, -1);
    boolean[] isPending = new boolean[count];
    Arrays.fill(isPending, true);
    boolean hasChanged = true;
    while (hasChanged) {
      hasChanged = false;
      for (int source = 0; source < count; source++) {
        if (isPending[source]) {
          isPending[source] = false;
          hasChanged |= relaxEdges(source, locations, isPending, isMirrored);
        }
      }
      List<int[]> cycles = findParentCycles();
      if (!cycles.isEmpty()) {
        if (!isMirrored) {
          cycles.forEach(this::raiseLevel);
        }
        return false;
      }
    }
    return true;
  }

  private boolean relaxEdges(int source, int[] locations, boolean[] isPending, boolean isMirrored) {
    boolean hasChanged = false;
    Shape shape = table.getShape(source);
    for (int target = 0; target < count; target++) {
      int row = isMirrored ? target : source;
      int column = isMirrored ? source : target;
      int pair = row * count + column;
      int difference = locations[target] - locations[source];
      if (difference <= quantilesNs[pair]) {
        continue;
      }
      if (quantileLevels[pair] != level) {
        double minRiseNs =
            (level - quantileLevels[pair])
                * LEVEL_STEP
                * shape.getMinDifferenceSlopeNs(table.getShape(target));
        if (difference + 1 <= quantilesNs[pair] + minRiseNs) {
          continue;
        }
        quantilesNs[pair] = computeQuantileNs(row, column, level);
        quantileLevels[pair] = (short) level;
      }
      int limit = floorQuantile(quantilesNs[pair]);
      if (difference > limit) {
        locations[target] = locations[source] + limit;
        parents[target] = source;
        isPending[target] = true;
        hasChanged = true;
      }
    }
    return hasChanged;
  }

  /** Returns the cycles of the parent graph, each of which has negative weight. */
  private List<int[]> findParentCycles() {
    List<int[]> cycles = new ArrayList<>();
    int[] visitedFrom = new int[count];
    Arrays.fill(visitedFrom, -1);
    for (int origin = 0; origin < count; origin++) {
      int node = origin;
      while (node >= 0 && visitedFrom[node] < 0) {
        visitedFrom[node] = origin;
        node = parents[node];
      }
      if (node >= 0 && visitedFrom[node] == origin) {
        cycles.add(collectCycle(node));
      }
    }
    return cycles;
  }

  private int[] collectCycle(int firstNode) {
    int[] nodes = new int[count];
    int length = 0;
    int node = firstNode;
    do {
      nodes[length++] = node;
      node = parents[node];
    } while (node != firstNode);
    return Arrays.copyOf(nodes, length);
  }

  private void raiseLevel(int[] cycle) {
    if (computeCycleWeightNs(cycle, level) >= 0) {
      return;
    }
    if (level == MAX_LEVEL) {
      throw new IllegalStateException("negative cycle above 0.75: " + Arrays.toString(cycle));
    }
    int infeasibleLevel = level;
    level = MAX_LEVEL;
    while (level - infeasibleLevel > 1) {
      int middle = (infeasibleLevel + level) / 2;
      if (computeCycleWeightNs(cycle, middle) < 0) {
        infeasibleLevel = middle;
      } else {
        level = middle;
      }
    }
  }

  private long computeCycleWeightNs(int[] cycle, int atLevel) {
    long weightNs = 0;
    for (int node : cycle) {
      weightNs += floorQuantile(computeQuantileNs(parents[node], node, atLevel));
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
