package org.bilbrook.core.ordering;

import static org.bilbrook.core.ordering.BatchOrderer.getGatewayId;
import static org.bilbrook.core.ordering.BatchOrderer.getKeyOffsetNs;
import static org.bilbrook.core.ordering.BatchOrderer.packEntry;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.bilbrook.protocol.GatewayModel;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.Model;
import org.junit.jupiter.api.Test;

class BatchOrdererTest {
  private static final int LISTED_COUNT = 24;

  /** The last two gateways use the default entry. */
  private static final int GATEWAY_COUNT = LISTED_COUNT + 2;

  private static final long BASE_TIME_NS = 1_800_000_000_000_000_000L;
  private static final PreparedModel MODEL =
      TestClocks.buildModel(
          TestClocks.drawMarket(new SplittableRandom(1), LISTED_COUNT, 5_000, 40_000).stream()
              .map(s -> TestClocks.createSummary(s.gatewayId(), s.status(), s.jitterKnotsNs()))
              .toList());

  private final BatchOrderer orderer = new BatchOrderer();

  @Property(tries = 200, seed = "5")
  void neighboursAreInTheirLikelierOrderAndGatewaysStaySorted(@ForAll long seed) {
    long[] input = drawEntries(new SplittableRandom(seed), 3000);

    long[] output = orderEntries(input, MODEL, seed);

    assertArrayEquals(
        LongStream.of(input).sorted().toArray(), LongStream.of(output).sorted().toArray());
    long[] lastKeysNs = new long[GATEWAY_COUNT];
    for (int i = 0; i < output.length; i++) {
      assertTrue(i == 0 || computeProbability(output[i], output[i - 1]) <= 0.50001);
      assertTrue(getKeyOffsetNs(output[i]) >= lastKeysNs[getGatewayId(output[i])]);
      lastKeysNs[getGatewayId(output[i])] = getKeyOffsetNs(output[i]);
    }
  }

  /** Stored batches are recomputed, so no shortcut may change the result of the definition. */
  @Property(tries = 400, seed = "11")
  void equalsSortByKeyAndHashThenInsertionOfEachEntry(@ForAll long seed) {
    long[] input = drawEntries(new SplittableRandom(seed), 3000);
    long[] expected =
        LongStream.of(input)
            .boxed()
            .sorted(
                Comparator.comparingLong(BatchOrderer::getKeyOffsetNs)
                    .thenComparingLong(
                        entry ->
                            BatchOrderer.computeTieHash(
                                seed, BASE_TIME_NS + getKeyOffsetNs(entry), getGatewayId(entry))))
            .mapToLong(Long::longValue)
            .toArray();
    for (int index = 1; index < expected.length; index++) {
      long entry = expected[index];
      int target = index;
      for (; target > 0; target--) {
        long previous = expected[target - 1];
        int marginNs = MODEL.getMarginNs(getGatewayId(previous), getGatewayId(entry));
        if (getKeyOffsetNs(entry) - getKeyOffsetNs(previous) >= marginNs) {
          break;
        }
        expected[target] = previous;
      }
      expected[target] = entry;
    }

    assertArrayEquals(expected, orderEntries(input, MODEL, seed));
  }

  @Test
  void everyOverriddenPairIsBelowTheThresholdAndLiesOnACycle() {
    int overriddenCount = 0;
    for (int seed = 0; seed < 40; seed++) {
      long[] output = orderEntries(drawEntries(new SplittableRandom(seed), 120), MODEL, seed);
      int count = output.length;
      boolean[][] isReachable = new boolean[count][count];
      for (int i = 0; i < count; i++) {
        for (int j = 0; j < count; j++) {
          isReachable[i][j] = computeProbability(output[i], output[j]) >= 0.49999;
        }
      }
      closeTransitively(isReachable);
      for (int i = 0; i < count; i++) {
        for (int j = i + 1; j < count; j++) {
          double overridden = computeProbability(output[j], output[i]);
          if (overridden > 0.50001) {
            overriddenCount++;
            assertTrue(overridden <= MODEL.getModel().getThreshold() + 1e-5);
            assertTrue(isReachable[i][j], "seed " + seed);
          }
        }
      }
    }
    assertTrue(overriddenCount > 100, "the model must have cycles: " + overriddenCount);
  }

  /** Errors are exactly plus or minus the ingress's bound, and times are reassigned in sequence. */
  @Property(tries = 300, seed = "6")
  void ordersBeyondTheirDeclaredBoundsFollowTrueTime(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    int count = 400;
    int[] ingressBoundsNs = random.ints(GATEWAY_COUNT, 0, 1 << random.nextInt(15)).toArray();
    long[] trueTimesNs = random.longs(count, 100_000, 250_000).sorted().toArray();
    int[] gatewayIds = random.ints(count, 0, GATEWAY_COUNT).toArray();
    long[] entries = new long[count];
    for (int i = 0; i < count; i++) {
      int gatewayId = gatewayIds[i];
      long errorNs = ingressBoundsNs[gatewayId] * (random.nextBoolean() ? 1L : -1L);
      entries[i] =
          packEntry(trueTimesNs[i] + errorNs - MODEL.getShapeOffsetNs(gatewayId), gatewayId);
    }

    int[] nextIndices = new int[GATEWAY_COUNT];
    long latestLowerLimitNs = Long.MIN_VALUE;
    for (long entry : orderEntries(entries, MODEL, seed)) {
      int gatewayId = getGatewayId(entry);
      while (gatewayIds[nextIndices[gatewayId]] != gatewayId) {
        nextIndices[gatewayId]++;
      }
      long trueTimeNs = trueTimesNs[nextIndices[gatewayId]++];
      long declaredBoundNs =
          (long) ingressBoundsNs[gatewayId]
              + Math.abs(MODEL.getShapeOffsetNs(gatewayId))
              + MODEL.getMovementBoundNs(gatewayId);
      assertTrue(trueTimeNs + declaredBoundNs >= latestLowerLimitNs);
      latestLowerLimitNs = Math.max(latestLowerLimitNs, trueTimeNs - declaredBoundNs);
    }
  }

  @Property(tries = 200, seed = "7")
  void passExchangesOnlyKeysWithinTheMovementBounds(@ForAll long seed) {
    long latestLowerLimitNs = Long.MIN_VALUE;
    for (long entry : orderEntries(drawEntries(new SplittableRandom(seed), 3000), MODEL, seed)) {
      int boundNs = MODEL.getMovementBoundNs(getGatewayId(entry));
      assertTrue(getKeyOffsetNs(entry) + boundNs >= latestLowerLimitNs);
      latestLowerLimitNs = Math.max(latestLowerLimitNs, getKeyOffsetNs(entry) - boundNs);
    }
  }

  @Property(tries = 200, seed = "8")
  void arrivalOrderAndBaseTimeDoNotChangeTheResult(@ForAll long seed) {
    long[] input = drawEntries(new SplittableRandom(seed), 3000);
    List<Long> shuffled = LongStream.of(input).boxed().collect(Collectors.toList());
    Collections.shuffle(shuffled, new Random(seed));
    long shift = packEntry(777, 0);
    long[] rebased = shuffled.stream().mapToLong(entry -> entry + shift).toArray();

    orderer.orderKeys(rebased, rebased.length, MODEL, BASE_TIME_NS - 777, seed);

    assertArrayEquals(
        orderEntries(input, MODEL, seed), LongStream.of(rebased).map(e -> e - shift).toArray());
  }

  @Property(tries = 50, seed = "9")
  void relabellingGatewaysDoesNotChangeTheOrderOfDistinctKeys(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    int mask = random.nextInt(Limits.MAX_GATEWAY_COUNT);
    Model model = MODEL.getModel();
    Map<Integer, GatewayModel> entries = new HashMap<>();
    model.getEntries().forEach((gatewayId, entry) -> entries.put(gatewayId ^ mask, entry));
    var relabelled =
        PreparedModel.prepareModel(
            new Model(model.getThresholdPpm(), model.getDefaultEntry(), entries));
    long[] input =
        LongStream.range(0, 1000)
            .map(i -> packEntry(50 * i, random.nextInt(GATEWAY_COUNT)))
            .toArray();

    long[] output = orderEntries(LongStream.of(input).map(e -> e ^ mask).toArray(), relabelled, 1);

    assertArrayEquals(
        orderEntries(input, MODEL, 2), LongStream.of(output).map(e -> e ^ mask).toArray());
  }

  @Test
  void exactTiesFavourNoIdentifierAndNoBasketSize() {
    int[] gatewayIds = {0, 1, 2, 4095, 4095, 4095, 4095, 4095};
    long[] input = Arrays.stream(gatewayIds).mapToLong(id -> packEntry(5, id)).toArray();
    PreparedModel model = PreparedModel.createInitial();
    int trialCount = 40_000;

    Map<Integer, Long> winCounts =
        LongStream.range(0, trialCount)
            .mapToObj(seed -> getGatewayId(orderEntries(input, model, seed)[0]))
            .collect(Collectors.groupingBy(gatewayId -> gatewayId, Collectors.counting()));

    assertEquals(4, winCounts.size());
    winCounts.values().forEach(wins -> assertEquals(0.25, (double) wins / trialCount, 0.01));
  }

  @Test
  void ordersTheLargestBatchAtTheWidestAndNarrowestSpan() {
    var random = new SplittableRandom(3);
    PreparedModel model = PreparedModel.createInitial();
    for (long spanNs : new long[] {1, 1L << 31}) {
      long[] input =
          random
              .longs(Limits.MAX_BATCH_RECORD_COUNT, 0, spanNs)
              .map(sortKeyNs -> packEntry(sortKeyNs, random.nextInt(Limits.MAX_GATEWAY_COUNT)))
              .toArray();

      long[] output = orderEntries(input, model, 4);

      assertArrayEquals(
          LongStream.of(input).map(BatchOrderer::getKeyOffsetNs).sorted().toArray(),
          LongStream.of(output).map(BatchOrderer::getKeyOffsetNs).toArray());
      assertEquals(LongStream.of(input).sum(), LongStream.of(output).sum());
    }
  }

  @Test
  void rejectsAnOversizedBatch() {
    long[] input = new long[Limits.MAX_BATCH_RECORD_COUNT + 1];

    assertThrows(IllegalArgumentException.class, () -> orderEntries(input, MODEL, 0));
  }

  /** The hash is part of the published rule, so a change would invalidate recorded histories. */
  @Test
  void tieHashIsStable() {
    assertEquals(87987495158200L, BatchOrderer.computeTieHash(42, BASE_TIME_NS, 7));
  }

  /** Draws a batch whose density ranges from many exact ties to well-separated keys. */
  private static long[] drawEntries(SplittableRandom random, int maxCount) {
    long spanNs = 1L << random.nextInt(2, 22);
    long[] entries = new long[random.nextInt(1, maxCount)];
    for (int i = 0; i < entries.length; i++) {
      boolean isBasket = i > 0 && random.nextInt(4) == 0;
      entries[i] =
          isBasket
              ? entries[i - 1]
              : packEntry(random.nextLong(spanNs), random.nextInt(GATEWAY_COUNT));
    }
    return entries;
  }

  private long[] orderEntries(long[] input, PreparedModel model, long seed) {
    long[] entries = input.clone();
    orderer.orderKeys(entries, entries.length, model, BASE_TIME_NS, seed);
    return entries;
  }

  private static double computeProbability(long first, long second) {
    // A key already includes the penalty.
    return PairProbability.computeProbabilityFirst(
        MODEL.getModel().getEntry(getGatewayId(first)),
        getKeyOffsetNs(first),
        MODEL.getModel().getEntry(getGatewayId(second)),
        getKeyOffsetNs(second));
  }

  private static void closeTransitively(boolean[][] isReachable) {
    for (int via = 0; via < isReachable.length; via++) {
      for (boolean[] row : isReachable) {
        for (int to = 0; row[via] && to < row.length; to++) {
          row[to] |= isReachable[via][to];
        }
      }
    }
  }
}
