package org.bilbrook.core.ordering;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Time per order at 2 million orders a second from 600 Zipf gateways. The input is too long for the
 * branch predictor to learn.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@OperationsPerInvocation(BatchOrdererBenchmark.ORDER_COUNT)
@Warmup(iterations = 2, time = 400, timeUnit = TimeUnit.MILLISECONDS)
@Measurement(iterations = 3, time = 300, timeUnit = TimeUnit.MILLISECONDS)
@Fork(1)
public class BatchOrdererBenchmark {
  static final int ORDER_COUNT = 1 << 19;
  private static final int GATEWAY_COUNT = 600;
  private static final long MEAN_GAP_NS = 500;

  @Param({"128", "2048", "32768"})
  public int batchSize;

  /** Jitter is between an eighth of this and this; wide jitter makes the neighbour pass work. */
  @Param({"5000", "40000"})
  public int maxJitterNs;

  private final BatchOrderer orderer = new BatchOrderer();
  private final long[] input = new long[ORDER_COUNT];
  private long[] batch;
  private PreparedModel model;

  @Setup
  public void createInput() {
    var random = new SplittableRandom(1);
    model =
        TestClocks.buildModel(
            TestClocks.drawMarket(random, GATEWAY_COUNT, maxJitterNs / 8.0, maxJitterNs));
    batch = new long[batchSize];
    Arrays.setAll(
        input,
        i ->
            BatchOrderer.packEntry(
                random.nextLong(batchSize * MEAN_GAP_NS),
                (int) Math.pow(GATEWAY_COUNT + 1, random.nextDouble()) - 1));
  }

  @Benchmark
  public long[] orderKeys() {
    for (int from = 0; from < ORDER_COUNT; from += batchSize) {
      System.arraycopy(input, from, batch, 0, batchSize);
      orderer.orderKeys(batch, batchSize, model, 0, from);
    }
    return batch;
  }

  /** The library sort alone, as a baseline. */
  @Benchmark
  public long[] sortWithLibrary() {
    for (int from = 0; from < ORDER_COUNT; from += batchSize) {
      System.arraycopy(input, from, batch, 0, batchSize);
      Arrays.sort(batch);
    }
    return batch;
  }
}
