package org.bilbrook.core.ordering;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.core.clock.ClockSummary;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** Time per model for six mixed shapes with deviations of 5 to 40 µs. */
@State(Scope.Thread)
@BenchmarkMode(Mode.SingleShotTime)
@OutputTimeUnit(TimeUnit.MILLISECONDS)
@Warmup(iterations = 1)
@Measurement(iterations = 3)
@Fork(1)
public class ModelBuilderBenchmark {
  @Param({"600", "2000"})
  public int gatewayCount;

  private List<ClockSummary> summaries;
  private List<ClockSummary> summariesWithFlag;
  private PreparedModel model;

  @Setup
  public void createInput() {
    var random = new SplittableRandom(1);
    summaries = TestClocks.drawMarket(random, gatewayCount, 5_000, 40_000);
    model = TestClocks.buildModel(summaries);
    summariesWithFlag = new ArrayList<>(summaries);
    int[] knotsNs = TestClocks.drawKnots(random, 125_000);
    summariesWithFlag.set(3, TestClocks.createSummary(3, ClockStatus.HIGH_DEVIATION, knotsNs));
  }

  @Benchmark
  public PreparedModel buildFirstModel() {
    return TestClocks.buildModel(summaries);
  }

  @Benchmark
  public PreparedModel buildAfterOneFlag() {
    return new ModelBuilder().buildModel(model, summariesWithFlag).orElseThrow();
  }

  @Benchmark
  public boolean findNoChange() {
    return new ModelBuilder().buildModel(model, summaries).isEmpty();
  }

  @Benchmark
  public PreparedModel prepareModel() {
    return PreparedModel.prepareModel(model.getModel());
  }
}
