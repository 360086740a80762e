package org.bilbrook.core.ordering;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class IsotonicTimesTest {
  /** Returns the times of {@code stampsNs}, which are added in runs of {@code runLength}. */
  static long[] assignTimesNs(SequenceRule rule, int runLength, long... stampsNs) {
    var sequence = new IsotonicTimes();
    sequence.restartSequence(rule, SequenceRule.NO_TIME_NS);
    long[] timesNs = new long[stampsNs.length];
    for (int index = 0; index < stampsNs.length; index++) {
      sequence.addStamp(stampsNs[index]);
      if ((index + 1) % runLength == 0 || index == stampsNs.length - 1) {
        int changedCount = sequence.startReading();
        for (int distance = 0; distance < changedCount; distance++) {
          timesNs[index - distance] = sequence.readPreviousTimeNs();
        }
      }
    }
    return timesNs;
  }

  @Test
  void stampsOutOfSequenceGetTheirMean() {
    assertArrayEquals(
        new long[] {10, 200, 200, 200, 500},
        assignTimesNs(new SequenceRule(1_000, 0), 1, 10, 250, 260, 90, 500));
  }

  @Test
  void timeIsLoweredByAtMostLimit() {
    assertArrayEquals(new long[] {970, 970}, assignTimesNs(new SequenceRule(30, 0), 1, 1_000, 0));
  }

  @Test
  void basketCountsAsOneReading() {
    assertArrayEquals(
        new long[] {50, 50, 50, 50}, assignTimesNs(new SequenceRule(1_000, 0), 1, 100, 0, 0, 0));
  }

  @Test
  void descendingStampsChangeLimitedNumberOfTimes() {
    var sequence = new IsotonicTimes();
    sequence.restartSequence(new SequenceRule(1_000_000, 0), SequenceRule.NO_TIME_NS);
    for (int index = 0; index < 10_000; index++) {
      sequence.addStamp(-index);
      assertTrue(sequence.startReading() <= 256);
    }
  }

  @Property(tries = 200, seed = "11")
  void timesAscendBetweenLowestLaterAndHighestEarlierStamp(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    var rule = new SequenceRule(random.nextInt(5_000), random.nextInt(2) * random.nextInt(4_000));
    double intervalNs = Math.pow(10, random.nextDouble(-1, 4));
    int basketSize = random.nextInt(1, 4);
    long[] readingsNs =
        LongStream.range(0, 1_000)
            .map(index -> Math.round(index * intervalNs + 1_000 * random.nextGaussian()))
            .toArray();
    long[] stampsNs = new long[basketSize * readingsNs.length];
    Arrays.setAll(stampsNs, index -> readingsNs[index / basketSize]);

    long[] timesNs =
        assignTimesNs(rule, random.nextInt(1, IsotonicTimes.MAX_ADDED_COUNT + 1), stampsNs);

    long[] maximaNs = stampsNs.clone();
    Arrays.parallelPrefix(maximaNs, Math::max);
    long minLaterNs = Long.MAX_VALUE;
    for (int index = stampsNs.length - 1; index >= 0; index--) {
      minLaterNs = Math.min(minLaterNs, stampsNs[index]);
      long lowestNs = Math.max(minLaterNs, stampsNs[index] - rule.maxLoweringNs());
      assertTrue(timesNs[index] >= lowestNs - rule.getMaxRoundingNs(), "index " + index);
      assertTrue(timesNs[index] <= maximaNs[index] + rule.getMaxRoundingNs(), "index " + index);
      assertTrue(index == 0 || timesNs[index - 1] <= timesNs[index], "index " + index);
      assertEquals(0, timesNs[index] % Math.max(1, rule.resolutionNs()));
    }
  }
}
