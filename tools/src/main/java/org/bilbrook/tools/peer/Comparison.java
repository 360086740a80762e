package org.bilbrook.tools.peer;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.commons.math3.stat.descriptive.rank.Median;
import org.bilbrook.checker.report.Report;
import org.bilbrook.tools.run.LocalRun;
import org.bilbrook.tools.run.RunOptions;
import org.bilbrook.tools.run.RunResult;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.ScenarioParser;
import org.jspecify.annotations.Nullable;

/** Runs the service and the peer alternately on a scenario's load, without its faults. */
public final class Comparison {

  /** One system's runs at the scenario's rate, its searches' results and all of their trials. */
  public record SystemResult(
      List<TrialResult> latencyRuns, List<Double> highestRates, List<TrialResult> throughputRuns) {}

  /**
   * The report. Ratios are of medians, the service's over the peer's, and null if a run at the
   * scenario's rate failed or a search found no rate.
   *
   * @param p99Ratio for the same job: the scenario's gateways and participants, timed to the last
   *     delivery
   * @param throughputRatio of the highest rates at which each does the same job with p99 under 20
   *     ms
   * @param bareP99Ratio the service's whole job against the peer with one session and no
   *     participants, both timed to the acknowledgement
   * @param bareThroughputRatio the service with one participant against that peer
   */
  public record Result(
      String scenario,
      @Nullable Double p99Ratio,
      @Nullable Double throughputRatio,
      @Nullable Double bareP99Ratio,
      @Nullable Double bareThroughputRatio,
      boolean promiseBroken,
      SystemResult bilbrook,
      SystemResult aeron,
      SystemResult bareBilbrook,
      SystemResult bareAeron) {
    /** Returns 1 if a promise was broken, otherwise 2 if a ratio is missing, otherwise 0. */
    public int computeExitStatus() {
      boolean hasFailedRun =
          Stream.of(p99Ratio, throughputRatio, bareP99Ratio, bareThroughputRatio)
              .anyMatch(Objects::isNull);
      return promiseBroken ? 1 : hasFailedRun ? 2 : 0;
    }
  }

  @FunctionalInterface
  private interface SystemRunner {
    TrialResult runAt(double ordersPerSecond, long durationNs)
        throws IOException, InterruptedException;
  }

  private final Path scenarioFile;
  private final Scenario scenario;
  private final PrintWriter output;
  private boolean isPromiseBroken;

  /** {@code output} receives a line for each run. */
  public Comparison(Path scenarioFile, PrintWriter output) {
    this.scenarioFile = scenarioFile;
    this.scenario = ScenarioParser.readScenario(scenarioFile);
    this.output = output;
  }

  /**
   * Measures each figure {@code repeatCount} times.
   *
   * @param trialDurationNs the measured time of each run of the throughput search
   */
  public Result compareSystems(int repeatCount, long trialDurationNs)
      throws IOException, InterruptedException {
    double rate = scenario.load().ordersPerSecond();
    List<SystemRunner> runners =
        List.of(
            (trialRate, durationNs) -> runService(trialRate, durationNs, false),
            (trialRate, durationNs) -> runPeer(trialRate, durationNs, false),
            (trialRate, durationNs) -> runService(trialRate, durationNs, true),
            (trialRate, durationNs) -> runPeer(trialRate, durationNs, true));
    List<RateSearch> searches =
        runners.stream()
            .map(
                system ->
                    new RateSearch(trialRate -> system.runAt(trialRate, trialDurationNs), rate))
            .toList();
    List<SystemResult> results =
        searches.stream()
            .map(
                search ->
                    new SystemResult(
                        new ArrayList<>(), search.getHighestRates(), search.getTrials()))
            .toList();
    for (int run = 0; run < repeatCount * runners.size(); run++) {
      int index = run % runners.size();
      results.get(index).latencyRuns().add(runners.get(index).runAt(rate, scenario.durationNs()));
    }
    for (int run = 0; run < repeatCount * searches.size(); run++) {
      searches.get(run % searches.size()).searchOnce();
    }
    SystemResult service = results.get(0);
    SystemResult peer = results.get(1);
    SystemResult bareService = results.get(2);
    SystemResult barePeer = results.get(3);
    return new Result(
        scenario.name(),
        computeP99Ratio(service, peer),
        computeThroughputRatio(service, peer),
        computeP99Ratio(bareService, barePeer),
        computeThroughputRatio(bareService, barePeer),
        isPromiseBroken,
        service,
        peer,
        bareService,
        barePeer);
  }

  static @Nullable Double computeP99Ratio(SystemResult service, SystemResult peer) {
    return Stream.concat(service.latencyRuns().stream(), peer.latencyRuns().stream())
            .allMatch(TrialResult::carriesLoad)
        ? computeMedian(service.latencyRuns().stream().map(TrialResult::p99Us))
            / computeMedian(peer.latencyRuns().stream().map(TrialResult::p99Us))
        : null;
  }

  static @Nullable Double computeThroughputRatio(SystemResult service, SystemResult peer) {
    return service.highestRates().contains(0.0) || peer.highestRates().contains(0.0)
        ? null
        : computeMedian(service.highestRates().stream())
            / computeMedian(peer.highestRates().stream());
  }

  private TrialResult runService(double rate, long durationNs, boolean isBare)
      throws IOException, InterruptedException {
    var load =
        new TrialLoad(
            rate,
            durationNs,
            scenario.load().gatewayCount(),
            isBare ? 1 : scenario.participants().count());
    RunResult run =
        new LocalRun(
                load.applyTo(scenario), RunOptions.DEFAULTS, new PrintWriter(Writer.nullWriter()))
            .run();
    Report report = run.report();
    isPromiseBroken |= report.hasViolation();
    return printResult(
        isBare ? "Bilbrook, bare" : "Bilbrook",
        new TrialResult(
            rate,
            Objects.requireNonNullElse(
                isBare ? report.ackLatencyUs().p50() : report.latencyUs().p50(),
                Report.INFINITE_US),
            Objects.requireNonNullElse(
                isBare ? report.ackLatencyUs().p99() : report.latencyUs().p99(),
                Report.INFINITE_US),
            Objects.requireNonNullElse(
                isBare ? report.ackLatencyUs().p999() : report.latencyUs().p999(),
                Report.INFINITE_US),
            Objects.requireNonNullElse(report.healthyRefusalShare(), 1.0),
            run.getExitStatus() == 0));
  }

  /**
   * A sum of Poisson processes is one Poisson process, so the bare job's one gateway has the same
   * arrivals.
   */
  private TrialResult runPeer(double rate, long durationNs, boolean isBare)
      throws IOException, InterruptedException {
    var load =
        new TrialLoad(
            rate,
            durationNs,
            isBare ? 1 : scenario.load().gatewayCount(),
            scenario.participants().count());
    return printResult(
        isBare ? "Aeron, bare" : "Aeron", AeronTrial.runTrial(scenarioFile, load, isBare));
  }

  private TrialResult printResult(String systemName, TrialResult result) {
    output.printf(
        Locale.ROOT,
        "%-14s %,11.0f orders/s  p50 %,9.0f us  p99 %,9.0f us  p99.9 %,9.0f us%s%n",
        systemName,
        result.ordersPerSecond(),
        result.p50Us(),
        result.p99Us(),
        result.p999Us(),
        result.carriesLoad() ? "" : "  (failed)");
    output.flush();
    return result;
  }

  private static double computeMedian(Stream<Double> values) {
    return new Median().evaluate(values.mapToDouble(Double::doubleValue).toArray());
  }
}
