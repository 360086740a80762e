package org.bilbrook.tools.peer;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.commons.math3.stat.descriptive.rank.Median;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.ScenarioParser;
import org.jspecify.annotations.Nullable;

/** Runs the service and the peer alternately on a scenario's load, without its faults. */
public final class Comparison {
  /** A ratio of medians, the service's over the peer's. */
  public enum Ratio {
    /** The same job: the scenario's gateways and participants, timed to the last delivery. */
    P99,

    /**
     * The service with one participant against the peer with one session and no participant, timed
     * to the acknowledgement.
     */
    BARE_P99,

    /** The highest rates at which each system does the same job with p99 under 20 ms. */
    THROUGHPUT,

    BARE_THROUGHPUT
  }

  /** One system's runs at the scenario's rate, its searches' results and all of their trials. */
  public record SystemResult(
      List<TrialResult> latencyRuns, List<Double> highestRates, List<TrialResult> throughputRuns) {}

  /**
   * The report. A ratio is null if it was not requested, if a run at the scenario's rate failed, if
   * the peer stalled in one, or if a search found no rate.
   *
   * @param trialSeconds the time for which the highest rates were held
   * @param runFailed whether a requested ratio is null
   */
  public record Result(
      String scenario,
      @Nullable Double p99Ratio,
      @Nullable Double throughputRatio,
      @Nullable Double bareP99Ratio,
      @Nullable Double bareThroughputRatio,
      double trialSeconds,
      boolean promiseBroken,
      boolean runFailed,
      SystemResult bilbrook,
      SystemResult aeron,
      SystemResult bareBilbrook,
      SystemResult bareAeron) {
    /** Returns 1 if a promise was broken, otherwise 2 if a run failed, otherwise 0. */
    public int computeExitStatus() {
      return promiseBroken ? 1 : runFailed ? 2 : 0;
    }
  }

  private final Scenario scenario;
  private final int repeatCount;
  private final long trialDurationNs;
  private final PrintWriter output;
  private final RunSeries service;
  private final RunSeries peer;
  private final RunSeries bareService;
  private final RunSeries barePeer;
  private boolean isPromiseBroken;

  Comparison(
      Scenario scenario,
      SystemRunner serviceRunner,
      SystemRunner peerRunner,
      int repeatCount,
      long trialDurationNs,
      PrintWriter output) {
    this.scenario = scenario;
    this.repeatCount = repeatCount;
    this.trialDurationNs = trialDurationNs;
    this.output = output;
    service = new RunSeries("Bilbrook", serviceRunner, false);
    peer = new RunSeries("Aeron", peerRunner, false);
    bareService = new RunSeries("Bilbrook, bare", serviceRunner, true);
    barePeer = new RunSeries("Aeron, bare", peerRunner, true);
  }

  /**
   * Returns a comparison that measures each figure {@code repeatCount} times.
   *
   * @param trialDurationNs the measured time of each run of a throughput search
   * @param output receives a line for each run
   */
  public static Comparison create(
      Path scenarioFile, int repeatCount, long trialDurationNs, PrintWriter output) {
    Scenario scenario = ScenarioParser.readScenario(scenarioFile);
    // A sum of Poisson processes is one Poisson process, so one gateway has the same arrivals.
    SystemRunner peerRunner =
        (load, isBare) ->
            AeronTrial.runTrial(scenarioFile, isBare ? load.withOneGateway() : load, isBare);
    return new Comparison(
        scenario, new ServiceTrial(scenario), peerRunner, repeatCount, trialDurationNs, output);
  }

  /** Measures {@code requestedRatios}. Call it once. */
  public Result compareSystems(Set<Ratio> requestedRatios) throws InterruptedException {
    Map<Ratio, Double> values = new EnumMap<>(Ratio.class);
    for (Ratio ratio : requestedRatios) {
      measureRatio(ratio).ifPresent(value -> values.put(ratio, value));
    }
    return new Result(
        scenario.name(),
        values.get(Ratio.P99),
        values.get(Ratio.THROUGHPUT),
        values.get(Ratio.BARE_P99),
        values.get(Ratio.BARE_THROUGHPUT),
        trialDurationNs / 1e9,
        isPromiseBroken,
        values.size() < requestedRatios.size(),
        service.createResult(),
        peer.createResult(),
        bareService.createResult(),
        barePeer.createResult());
  }

  private OptionalDouble measureRatio(Ratio ratio) throws InterruptedException {
    return switch (ratio) {
      case P99 -> measureP99Ratio(service, peer);
      case BARE_P99 -> measureP99Ratio(bareService, barePeer);
      case THROUGHPUT -> measureThroughputRatio(service, peer);
      case BARE_THROUGHPUT -> measureThroughputRatio(bareService, barePeer);
    };
  }

  private OptionalDouble measureP99Ratio(RunSeries numerator, RunSeries denominator)
      throws InterruptedException {
    for (int run = 0; run < repeatCount; run++) {
      numerator.measureLatency();
      denominator.measureLatency();
    }
    if (!denominator.latencyRuns.stream().allMatch(TrialResult::holdsRate)) {
      output.println(
          denominator.name + ": a run failed or had a p99 of 20 ms or more, so there is no ratio");
      return OptionalDouble.empty();
    }
    return divideFigures(numerator.computeP99Us(), denominator.computeP99Us());
  }

  private OptionalDouble measureThroughputRatio(RunSeries numerator, RunSeries denominator)
      throws InterruptedException {
    for (int run = 0; run < repeatCount; run++) {
      numerator.search.searchOnce();
      denominator.search.searchOnce();
    }
    return divideFigures(numerator.computeHighestRate(), denominator.computeHighestRate());
  }

  private static OptionalDouble divideFigures(
      OptionalDouble numerator, OptionalDouble denominator) {
    return numerator.isPresent() && denominator.isPresent()
        ? OptionalDouble.of(numerator.getAsDouble() / denominator.getAsDouble())
        : OptionalDouble.empty();
  }

  private static OptionalDouble computeMedian(Stream<Double> values) {
    return OptionalDouble.of(
        new Median().evaluate(values.mapToDouble(Double::doubleValue).toArray()));
  }

  /** The runs of one system at one job. */
  private final class RunSeries {
    private final String name;
    private final SystemRunner runner;
    private final boolean isBare;
    private final List<TrialResult> latencyRuns = new ArrayList<>();
    private final RateSearch search =
        new RateSearch(rate -> runTrial(rate, trialDurationNs), scenario.load().ordersPerSecond());

    RunSeries(String name, SystemRunner runner, boolean isBare) {
      this.name = name;
      this.runner = runner;
      this.isBare = isBare;
    }

    void measureLatency() throws InterruptedException {
      latencyRuns.add(runTrial(scenario.load().ordersPerSecond(), scenario.durationNs()));
    }

    OptionalDouble computeP99Us() {
      return latencyRuns.stream().allMatch(TrialResult::carriesLoad)
          ? computeMedian(latencyRuns.stream().map(TrialResult::p99Us))
          : OptionalDouble.empty();
    }

    OptionalDouble computeHighestRate() {
      return search.getHighestRates().contains(0.0)
          ? OptionalDouble.empty()
          : computeMedian(search.getHighestRates().stream());
    }

    SystemResult createResult() {
      return new SystemResult(latencyRuns, search.getHighestRates(), search.getTrials());
    }

    private TrialResult runTrial(double rate, long durationNs) throws InterruptedException {
      var load =
          new TrialLoad(
              rate, durationNs, scenario.load().gatewayCount(), scenario.participants().count());
      try {
        TrialResult result = runner.runTrial(load, isBare);
        isPromiseBroken |= result.outcome() == TrialResult.Outcome.PROMISE_BROKEN;
        printLine(rate, result.formatFigures());
        return result;
      } catch (IOException e) {
        if (Thread.interrupted()) {
          throw new InterruptedException(e.getMessage());
        }
        printLine(rate, "failed: " + e.getMessage());
        return TrialResult.createError(rate);
      }
    }

    private void printLine(double rate, String text) {
      output.printf(Locale.ROOT, "%-14s %,11.0f orders/s  %s%n", name, rate, text);
      output.flush();
    }
  }
}
