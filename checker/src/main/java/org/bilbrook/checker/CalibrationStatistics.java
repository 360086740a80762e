package org.bilbrook.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.bilbrook.checker.report.Report;
import org.jspecify.annotations.Nullable;

/**
 * Compares published probabilities with observed frequencies, for pairs of healthy base-load orders
 * under one model. At 2 million orders a second each order has 1,000 earlier partners, so pairs are
 * drawn at random, by published times only, up to a fixed rate. Their probabilities are computed in
 * the background, one group of pairs at a time.
 */
final class CalibrationStatistics {
  private static final long MAX_PAIR_DISTANCE_NS = 500_000;
  private static final long STRIDE_PERIOD_NS = 10_000_000;
  private static final long SAMPLED_PAIRS_PER_PERIOD = 2_500;
  private static final int BIN_COUNT = 10;
  private static final long MIN_BIN_PAIR_COUNT = 1_000;
  private static final int WINDOW_LENGTH = 1 << 14;
  private static final int PAIRS_PER_GROUP = 4096;

  /** {@code observed} is 1 if the later-placed order was first in true time, and 0.5 for a tie. */
  private record Pair(
      ResidualDistribution later, ResidualDistribution earlier, long gapNs, double observed) {}

  private final long[] correctedTimesNs = new long[WINDOW_LENGTH];
  private final long[] trueTimesNs = new long[WINDOW_LENGTH];
  private final int[] gatewayIds = new int[WINDOW_LENGTH];
  private final long[] pairCounts = new long[BIN_COUNT];
  private final double[] publishedSums = new double[BIN_COUNT];
  private final double[] observedSums = new double[BIN_COUNT];
  private final SplittableRandom random = new SplittableRandom(0);
  private ResidualDistribution @Nullable [] distributions;
  private List<Pair> pairs = new ArrayList<>();
  private CompletableFuture<Void> evaluation = CompletableFuture.completedFuture(null);
  private long windowStart;
  private long windowEnd;
  private int skipCount;
  private int meanStride = 1;
  private long periodStartNs;
  private long periodPairCount;

  void setModel(ResidualDistribution[] distributions) {
    this.distributions = distributions;
    windowStart = windowEnd;
  }

  void recordOrder(SequencedOrder order) {
    ResidualDistribution[] current = distributions;
    if (current == null) {
      return;
    }
    windowStart = Math.max(windowStart, windowEnd - WINDOW_LENGTH);
    while (windowStart < windowEnd
        && order.correctedNs - correctedTimesNs[toIndex(windowStart)] >= MAX_PAIR_DISTANCE_NS) {
      windowStart++;
    }
    int partnerCount = (int) (windowEnd - windowStart);
    for (; skipCount < partnerCount; skipCount += 1 + random.nextInt(2 * meanStride - 1)) {
      recordPair(current, order, toIndex(windowStart + skipCount));
    }
    skipCount -= partnerCount;
    updateStride(order.correctedNs, partnerCount);
    int index = toIndex(windowEnd++);
    correctedTimesNs[index] = order.correctedNs;
    trueTimesNs[index] = order.trueTimeNs;
    gatewayIds[index] = order.gatewayId;
  }

  List<Report.CalibrationBin> getBins() {
    startEvaluation();
    evaluation.join();
    List<Report.CalibrationBin> bins = new ArrayList<>();
    for (int i = 0; i < BIN_COUNT; i++) {
      long count = pairCounts[i];
      if (count >= MIN_BIN_PAIR_COUNT) {
        bins.add(
            new Report.CalibrationBin(publishedSums[i] / count, observedSums[i] / count, count));
      }
    }
    return bins;
  }

  @Nullable Double getError() {
    return Ratios.findMax(
        getBins().stream().map(bin -> Math.abs(bin.published() - bin.observed())).toList());
  }

  /** The stride depends only on the last period, so all pairs of a period are equally likely. */
  private void updateStride(long timeNs, int partnerCount) {
    periodPairCount += partnerCount;
    if (timeNs - periodStartNs >= STRIDE_PERIOD_NS) {
      meanStride = (int) Math.max(1, periodPairCount / SAMPLED_PAIRS_PER_PERIOD);
      periodStartNs = timeNs;
      periodPairCount = 0;
    }
  }

  private void recordPair(ResidualDistribution[] current, SequencedOrder order, int index) {
    long gapNs = order.correctedNs - correctedTimesNs[index];
    if (gatewayIds[index] == order.gatewayId || Math.abs(gapNs) >= MAX_PAIR_DISTANCE_NS) {
      return;
    }
    double observed = 0.5 + 0.5 * Long.signum(trueTimesNs[index] - order.trueTimeNs);
    pairs.add(new Pair(current[order.gatewayId], current[gatewayIds[index]], gapNs, observed));
    if (pairs.size() == PAIRS_PER_GROUP) {
      startEvaluation();
    }
  }

  private void startEvaluation() {
    List<Pair> group = pairs;
    pairs = new ArrayList<>(PAIRS_PER_GROUP);
    evaluation.join();
    evaluation = CompletableFuture.runAsync(() -> group.forEach(this::evaluatePair));
  }

  private void evaluatePair(Pair pair) {
    double published = pair.later().computeProbabilityFirst(pair.earlier(), pair.gapNs());
    addToBin(published, pair.observed());
    addToBin(1 - published, 1 - pair.observed());
  }

  private void addToBin(double published, double observed) {
    int bin = Math.clamp((long) (published * BIN_COUNT), 0, BIN_COUNT - 1);
    pairCounts[bin]++;
    publishedSums[bin] += published;
    observedSums[bin] += observed;
  }

  private static int toIndex(long position) {
    return (int) position & (WINDOW_LENGTH - 1);
  }
}
