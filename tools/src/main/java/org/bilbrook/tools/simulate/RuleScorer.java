package org.bilbrook.tools.simulate;

import java.util.Arrays;
import java.util.Collection;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.bilbrook.tools.simulate.SimulationReport.Interval;
import org.bilbrook.tools.simulate.SimulationReport.RuleResult;

/** Runs one rule over successive windows and compares its ranks with true time. */
final class RuleScorer {
  private static final long CLOSE_PAIR_NS = 50_000;
  private static final double MIN_EXPECTED_WINS = 100;

  private final String name;
  private final OrderingRule rule;
  private final int windowStride;
  private final GatewayHealth health;
  private final double[] wins;
  private final double[] expectedWins;
  private final PairCounts racePairs = new PairCounts();
  private final PairCounts closePairs = new PairCounts();
  private final PairCounts blockPairs = new PairCounts();
  private int[] ranks = new int[0];
  private int[] groupSizes = new int[0];
  private int windowCount;
  private int largestGroup;
  private long orderCount;
  private long durationNs;

  /** Creates a scorer of every {@code windowStride}-th window; above 1 for slow rules. */
  RuleScorer(String name, OrderingRule rule, int windowStride, GatewayHealth health) {
    this.name = name;
    this.rule = rule;
    this.windowStride = windowStride;
    this.health = health;
    wins = new double[health.getGatewayCount()];
    expectedWins = new double[health.getGatewayCount()];
  }

  /**
   * Scores a window that is not empty.
   *
   * @param races the order indices of each race that lies wholly in the window
   * @param block the indices of orders that are consecutive in true time, in that order
   */
  void scoreWindow(OrderWindow window, Collection<int[]> races, int[] block) {
    if (windowCount++ % windowStride != 0) {
      return;
    }
    int count = window.getCount();
    if (ranks.length < count) {
      ranks = new int[2 * count];
      groupSizes = new int[2 * count];
    }
    long startNs = System.nanoTime();
    rule.rankOrders(window, ranks);
    durationNs += System.nanoTime() - startNs;
    orderCount += count;
    Arrays.fill(groupSizes, 0, count, 0);
    for (int index = 0; index < count; index++) {
      largestGroup = Math.max(largestGroup, ++groupSizes[ranks[index]]);
    }
    races.forEach(race -> scoreRace(window, race));
    scoreBlock(window, block);
  }

  RuleResult createResult() {
    return new RuleResult(
        name,
        racePairs.getAccuracy(),
        closePairs.getAccuracy(),
        (double) (blockPairs.rightCount - blockPairs.wrongCount) / blockPairs.pairCount,
        largestGroup,
        createInterval(health::isHealthy, health::isHealthy),
        createInterval(
            id -> !health.isHealthy(id) && !health.isBackdater(id), id -> !health.isHealthy(id)),
        (double) durationNs / orderCount);
  }

  /** Returns NaN if the gateway had too few true first positions for a meaningful ratio. */
  double getWinRatio(int gatewayId) {
    return expectedWins[gatewayId] < MIN_EXPECTED_WINS
        ? Double.NaN
        : wins[gatewayId] / expectedWins[gatewayId];
  }

  private void scoreRace(OrderWindow window, int[] race) {
    for (int first : race) {
      for (int second : race) {
        if (window.trueTimesNs.getLong(first) < window.trueTimesNs.getLong(second)
            && health.isHealthy(window.gatewayIds.getInt(first))
            && health.isHealthy(window.gatewayIds.getInt(second))) {
          racePairs.addPair(ranks[first], ranks[second]);
        }
      }
    }
    shareFirstPosition(window, race, index -> ranks[index], wins);
    shareFirstPosition(window, race, window.trueTimesNs::getLong, expectedWins);
  }

  private void shareFirstPosition(
      OrderWindow window, int[] race, IntToLongFunction key, double[] totals) {
    long minKey = Arrays.stream(race).mapToLong(key).min().orElseThrow();
    int[] winners = Arrays.stream(race).filter(index -> key.applyAsLong(index) == minKey).toArray();
    for (int index : winners) {
      int gatewayId = window.gatewayIds.getInt(index);
      totals[gatewayId] += health.isRaceCounted(gatewayId) ? 1.0 / winners.length : 0;
    }
  }

  private void scoreBlock(OrderWindow window, int[] block) {
    long[] timesNs = Arrays.stream(block).mapToLong(window.trueTimesNs::getLong).toArray();
    int[] blockRanks = Arrays.stream(block).map(index -> ranks[index]).toArray();
    for (int first = 0; first < block.length; first++) {
      for (int second = first + 1; second < block.length; second++) {
        long gapNs = timesNs[second] - timesNs[first];
        if (gapNs > 0) {
          blockPairs.addPair(blockRanks[first], blockRanks[second]);
          if (gapNs < CLOSE_PAIR_NS) {
            closePairs.addPair(blockRanks[first], blockRanks[second]);
          }
        }
      }
    }
  }

  private Interval createInterval(IntPredicate isInMinimum, IntPredicate isInMaximum) {
    return new Interval(
        streamWinRatios(isInMinimum).min().orElse(Double.NaN),
        streamWinRatios(isInMaximum).max().orElse(Double.NaN));
  }

  private DoubleStream streamWinRatios(IntPredicate isIncluded) {
    return IntStream.range(0, wins.length)
        .filter(isIncluded)
        .mapToDouble(this::getWinRatio)
        .filter(Double::isFinite);
  }

  private static final class PairCounts {
    private long pairCount;
    private long rightCount;
    private long wrongCount;

    void addPair(int trulyEarlierRank, int trulyLaterRank) {
      pairCount++;
      rightCount += trulyEarlierRank < trulyLaterRank ? 1 : 0;
      wrongCount += trulyEarlierRank > trulyLaterRank ? 1 : 0;
    }

    double getAccuracy() {
      return (double) rightCount / pairCount;
    }
  }
}
