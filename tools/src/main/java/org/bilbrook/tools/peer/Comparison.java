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
  private static final int THROUGHPUT_PARTICIPANT_COUNT = 4;

  /** One system's runs at the scenario's rate, its searches' results and all of their trials. */
  public record SystemResult(
      List<TrialResult> latencyRuns, List<Double> highestRates, List<TrialResult> throughputRuns) {}

  /**
   * The report. Ratios are of medians, the service's over the peer's.
   *
   * @param p99Ratio the service's delivery latency over the peer's acknowledgement latency
   * @param throughputRatio of the highest rates held with p99 under 20 ms; null if the peer held
   *     none
   */
  public record Result(
      String scenario,
      double p99Ratio,
      @Nullable Double throughputRatio,
      boolean promiseBroken,
      SystemResult bilbrook,
      SystemResult aeron) {}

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
    List<TrialResult> serviceRuns = new ArrayList<>();
    List<TrialResult> peerRuns = new ArrayList<>();
    for (int i = 0; i < repeatCount; i++) {
      serviceRuns.add(runService(rate, scenario.durationNs(), scenario.participants().count()));
      peerRuns.add(runPeer(rate, scenario.durationNs()));
    }
    var serviceSearch =
        new RateSearch(
            trialRate -> runService(trialRate, trialDurationNs, THROUGHPUT_PARTICIPANT_COUNT),
            rate);
    var peerSearch = new RateSearch(trialRate -> runPeer(trialRate, trialDurationNs), rate);
    for (int i = 0; i < repeatCount; i++) {
      serviceSearch.searchOnce();
      peerSearch.searchOnce();
    }
    double peerRate = computeMedian(peerSearch.getHighestRates().stream());
    return new Result(
        scenario.name(),
        computeMedian(serviceRuns.stream().map(TrialResult::p99Us))
            / computeMedian(peerRuns.stream().map(TrialResult::p99Us)),
        peerRate == 0 ? null : computeMedian(serviceSearch.getHighestRates().stream()) / peerRate,
        isPromiseBroken,
        new SystemResult(serviceRuns, serviceSearch.getHighestRates(), serviceSearch.getTrials()),
        new SystemResult(peerRuns, peerSearch.getHighestRates(), peerSearch.getTrials()));
  }

  private TrialResult runService(double rate, long durationNs, int participantCount)
      throws IOException, InterruptedException {
    Scenario.Load load = scenario.load();
    var variant =
        new Scenario(
            scenario.name(),
            scenario.seed(),
            scenario.warmupNs(),
            durationNs,
            new Scenario.Load(
                rate,
                load.gatewayCount(),
                load.zipfExponent(),
                load.payloadBytes(),
                load.basketOrders(),
                load.surges(),
                load.races()),
            scenario.clockGroups(),
            scenario.clockEvents(),
            new Scenario.Participants(participantCount, scenario.participants().useClockGroups()),
            List.of());
    RunResult run =
        new LocalRun(variant, RunOptions.DEFAULTS, new PrintWriter(Writer.nullWriter())).run();
    isPromiseBroken |= run.report().hasViolation();
    Report.Latency latency = run.report().latencyUs();
    return printResult(
        "Bilbrook",
        new TrialResult(
            rate,
            Objects.requireNonNullElse(latency.p50(), Report.INFINITE_US),
            Objects.requireNonNullElse(latency.p99(), Report.INFINITE_US),
            Objects.requireNonNullElse(latency.p999(), Report.INFINITE_US),
            run.getExitStatus() == 0));
  }

  private TrialResult runPeer(double rate, long durationNs)
      throws IOException, InterruptedException {
    return printResult("Aeron", AeronTrial.runTrial(scenarioFile, rate, durationNs));
  }

  private TrialResult printResult(String systemName, TrialResult result) {
    output.printf(
        Locale.ROOT,
        "%-8s %,11.0f orders/s  p50 %,9.0f us  p99 %,9.0f us  p99.9 %,9.0f us%s%n",
        systemName,
        result.ordersPerSecond(),
        result.p50Us(),
        result.p99Us(),
        result.p999Us(),
        result.valid() ? "" : "  (void or promise broken)");
    output.flush();
    return result;
  }

  private static double computeMedian(Stream<Double> values) {
    return new Median().evaluate(values.mapToDouble(Double::doubleValue).toArray());
  }
}
