package org.bilbrook.tools.scenario;

import static org.bilbrook.core.SplitMix64.GOLDEN_GAMMA;
import static org.bilbrook.core.SplitMix64.mixBits;

import java.util.random.RandomGenerator;

/**
 * A SplitMix64 generator whose stream depends only on the scenario's seed, a purpose and an index.
 * Every draw is therefore independent of how clients are divided among threads and processes.
 */
public final class SeededRandom implements RandomGenerator {
  private long state;

  /** Creates the stream for {@code purpose} of the client, event or fault at {@code index}. */
  public SeededRandom(long seed, String purpose, long index) {
    state = mixBits(mixBits(mixBits(seed + GOLDEN_GAMMA) + purpose.hashCode()) + index);
  }

  @Override
  public long nextLong() {
    state += GOLDEN_GAMMA;
    return mixBits(state);
  }

  /** Draws uniformly from {@code [low, high]} with one multiplication and no division. */
  public int drawInt(int low, int high) {
    return low + (int) (((nextLong() >>> 32) * (high - low + 1L)) >>> 32);
  }

  /** Draws a value whose logarithm is uniform between those of {@code low} and {@code high}. */
  public static long drawLogUniform(RandomGenerator random, double low, double high) {
    return (long) Math.exp(random.nextDouble(Math.log(low), Math.log(high)));
  }

  /** Returns the integers in {@code [0, count)} in random order. */
  public int[] drawPermutation(int count) {
    int[] values = new int[count];
    for (int index = 0; index < count; index++) {
      int otherIndex = drawInt(0, index);
      values[index] = values[otherIndex];
      values[otherIndex] = index;
    }
    return values;
  }
}
