package org.bilbrook.tools.simulate;

import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.bilbrook.tools.simulate.SimulationReport.ModelResult;

/**
 * The service's fairness in one kind of market. Accuracies and the calibration error are means over
 * the seeds, and counts are totals; {@link ModelResult} describes them.
 */
public record SweepResult(
    MarketKind kind,
    double accuracy,
    double rawAccuracy,
    double calibrationError,
    long confidentPairCount,
    long wrongConfidentPairCount,
    long falseFlagCount,
    long outOfBoundCount) {
  private static final double MAX_ACCURACY_LOSS = 0.01;
  private static final double MAX_WRONG_CONFIDENT_SHARE = 0.15;

  /** Simulates {@code seedCount} markets of {@code kind} in parallel. */
  public static SweepResult simulateKind(MarketKind kind, long firstSeed, int seedCount) {
    List<SimulationReport> reports =
        LongStream.range(firstSeed, firstSeed + seedCount)
            .parallel()
            .mapToObj(seed -> ScenarioSimulation.runWithoutBaselines(kind.createScenario(seed)))
            .toList();
    return new SweepResult(
        kind,
        computeMean(reports, each -> each.getRule(ScenarioSimulation.SERVICE_RULE).accuracy()),
        computeMean(reports, each -> each.getRule(ScenarioSimulation.RAW_RULE).accuracy()),
        computeMean(reports, each -> each.model().calibrationError()),
        computeSum(reports, ModelResult::confidentPairCount),
        computeSum(reports, ModelResult::wrongConfidentPairCount),
        computeSum(reports, ModelResult::falseFlagCount),
        computeSum(reports, ModelResult::outOfBoundCount));
  }

  /** Returns whether the limits hold. */
  public boolean meetsLimits() {
    boolean isAccurate =
        accuracy >= rawAccuracy - MAX_ACCURACY_LOSS
            && wrongConfidentPairCount <= MAX_WRONG_CONFIDENT_SHARE * confidentPairCount;
    return falseFlagCount == 0 && outOfBoundCount == 0 && isAccurate;
  }

  private static double computeMean(
      List<SimulationReport> reports, ToDoubleFunction<SimulationReport> getValue) {
    return reports.stream().mapToDouble(getValue).average().orElseThrow();
  }

  private static long computeSum(
      List<SimulationReport> reports, ToLongFunction<ModelResult> getCount) {
    return reports.stream().map(SimulationReport::model).mapToLong(getCount).sum();
  }
}
