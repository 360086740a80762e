package org.bilbrook.tools.simulate;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import org.bilbrook.tools.simulate.SimulationReport.Interval;
import org.bilbrook.tools.simulate.SimulationReport.ModelResult;
import org.bilbrook.tools.simulate.SimulationReport.RuleResult;

/**
 * The service's fairness in one kind of market. Counts are totals over the seeds, the win ratios
 * are the extremes, and the other figures are means; {@link SimulationReport} describes them.
 *
 * @param pooledCalibration the pairs of all markets together, in which the errors that a few
 *     gateways have by chance average out
 */
public record SweepResult(
    Market.Kind kind,
    double accuracy,
    double rawAccuracy,
    double referenceAccuracy,
    double calibrationError,
    Calibration pooledCalibration,
    Interval degradedWinRatios,
    double medianBoundUs,
    long confidentPairCount,
    long wrongConfidentPairCount,
    long falseFlagCount,
    long outOfBoundCount) {
  /** The accuracy that the service may lose against raw stamps, or against a baseline. */
  public static final double MAX_ACCURACY_LOSS = 0.01;

  /** The limit on the median over all kinds of market. */
  public static final double MAX_MEDIAN_CALIBRATION_ERROR = 0.04;

  private static final double MAX_CALIBRATION_ERROR = 0.08;
  private static final Interval FAIR_WIN_RATIOS = new Interval(0.7, 1.3);

  /** A limit on each kind of market; see docs/reference/benchmark.md. */
  public enum Limit {
    BOUND,
    ACCURACY,
    BASELINE,
    CALIBRATION,
    WIN_RATIO,
    FALSE_FLAG
  }

  /** Simulates {@code seedCount} markets of {@code kind} in parallel. */
  public static SweepResult simulateKind(Market.Kind kind, long firstSeed, int seedCount) {
    List<SimulationReport> reports =
        LongStream.range(0, seedCount)
            .parallel()
            .mapToObj(i -> ScenarioSimulation.runWithoutBaselines(kind.drawMarket(firstSeed + i)))
            .toList();
    var pooledCalibration = new Calibration();
    reports.forEach(each -> pooledCalibration.addPairs(each.model().calibration()));
    return new SweepResult(
        kind,
        computeMean(reports, each -> getService(each).accuracy()),
        computeMean(reports, each -> each.getRule(ScenarioSimulation.RAW_RULE).accuracy()),
        computeMean(reports, each -> each.getRule(ScenarioSimulation.REFERENCE_RULE).accuracy()),
        computeMean(reports, each -> each.model().calibration().computeError()),
        pooledCalibration,
        new Interval(
            streamValues(reports, each -> getService(each).degradedWinRatios().min())
                .min()
                .orElse(Double.NaN),
            streamValues(reports, each -> getService(each).degradedWinRatios().max())
                .max()
                .orElse(Double.NaN)),
        computeMean(reports, each -> each.model().medianBoundUs()),
        computeSum(reports, ModelResult::confidentPairCount),
        computeSum(reports, ModelResult::wrongConfidentPairCount),
        computeSum(reports, ModelResult::falseFlagCount),
        computeSum(reports, ModelResult::outOfBoundCount));
  }

  /** Returns 0 at the accuracy of raw stamps, and 1 at that of the reference. */
  public double computeGain() {
    return (accuracy - rawAccuracy) / (referenceAccuracy - rawAccuracy);
  }

  /**
   * Returns the limits that are missed. A figure without data misses its limit.
   *
   * @param baselineAccuracy another build's accuracy in the same markets, or 0
   */
  public Set<Limit> findMisses(double baselineAccuracy) {
    Set<Limit> misses = EnumSet.allOf(Limit.class);
    misses.removeIf(
        limit ->
            switch (limit) {
              case BOUND -> outOfBoundCount == 0;
              case ACCURACY -> accuracy >= rawAccuracy - MAX_ACCURACY_LOSS;
              case BASELINE -> accuracy >= baselineAccuracy - MAX_ACCURACY_LOSS;
              case CALIBRATION -> calibrationError <= MAX_CALIBRATION_ERROR;
              case WIN_RATIO ->
                  !kind.limitsWinRatios()
                      || (degradedWinRatios.min() >= FAIR_WIN_RATIOS.min()
                          && degradedWinRatios.max() <= FAIR_WIN_RATIOS.max());
              case FALSE_FLAG -> falseFlagCount == 0;
            });
    return misses;
  }

  private static RuleResult getService(SimulationReport report) {
    return report.getRule(ScenarioSimulation.SERVICE_RULE);
  }

  private static DoubleStream streamValues(
      List<SimulationReport> reports, ToDoubleFunction<SimulationReport> getValue) {
    return reports.stream().mapToDouble(getValue).filter(Double::isFinite);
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
