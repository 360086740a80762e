package org.bilbrook.tools.command;

import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.ScenarioParser;
import org.bilbrook.tools.simulate.ClockCase;
import org.bilbrook.tools.simulate.Market;
import org.bilbrook.tools.simulate.ScenarioSimulation;
import org.bilbrook.tools.simulate.SimulationReport;
import org.bilbrook.tools.simulate.SimulationReport.EventGateway;
import org.bilbrook.tools.simulate.SimulationReport.Interval;
import org.bilbrook.tools.simulate.SimulationReport.ModelResult;
import org.bilbrook.tools.simulate.SimulationReport.RuleResult;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Simulates a scenario and prints the service's fairness beside the baselines'. */
@Command(
    name = "simulate",
    description = "Compare ordering rules on a scenario, in virtual time and without sockets.")
final class SimulateCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%-25s %8s %6s %8s %7s %8s %10s %10s %8s%n";

  @Parameters(
      paramLabel = "SCENARIO",
      arity = "0..1",
      description = "A scenario file. Only its delay faults apply.")
  private @Nullable Path scenarioFile;

  @Option(names = "--case", paramLabel = "NAME", description = "A named case instead of a file.")
  private @Nullable String caseName;

  @Option(names = "--seed", description = "Replaces the scenario's seed.")
  private @Nullable Long seed;

  @Override
  public Integer call() {
    Market market = createMarket();
    Scenario scenario = market.scenario();
    System.out.printf(
        "Simulating %s: %.1f s of virtual time...%n",
        scenario.name(), (scenario.warmupNs() + scenario.durationNs()) / 1e9);
    SimulationReport report = ScenarioSimulation.runScenario(market);
    System.out.printf("%,d orders after warm-up%n%n", report.orderCount());
    printRules(report);
    printModel(report.model());
    return 0;
  }

  private Market createMarket() {
    if (scenarioFile != null && caseName == null) {
      Scenario scenario = ScenarioParser.readScenario(scenarioFile);
      return new Market(seed == null ? scenario : scenario.withSeed(seed));
    }
    if (scenarioFile != null || caseName == null) {
      throw new IllegalArgumentException("expected either SCENARIO or --case");
    }
    List<ClockCase> cases = ClockCase.findCases(caseName);
    if (cases.size() > 1) {
      throw new IllegalArgumentException("--case must name one case, but matches " + cases);
    }
    return cases.getFirst().drawMarket(seed == null ? 1 : seed);
  }

  private static void printRules(SimulationReport report) {
    System.out.printf(
        ROW_FORMAT, "", "race", "", "pairs", "rank", "largest", "win", "degraded", "ns per");
    System.out.printf(
        ROW_FORMAT,
        "rule",
        "accuracy",
        "gain",
        "< 50 us",
        "agree.",
        "group",
        "ratios",
        "win ratios",
        "order");
    for (RuleResult rule : report.rules()) {
      System.out.printf(
          ROW_FORMAT,
          rule.name(),
          formatNumber(rule.accuracy(), 4),
          formatNumber(report.computeGain(rule), 2),
          formatNumber(rule.closePairAccuracy(), 4),
          formatNumber(rule.rankAgreement(), 4),
          rule.largestGroup(),
          formatInterval(rule.winRatios()),
          formatInterval(rule.degradedWinRatios()),
          formatNumber(rule.nsPerOrder(), 0));
    }
  }

  private static void printModel(ModelResult model) {
    System.out.printf(
        "%nModels: %d, highest threshold %.4f, slowest build %.0f ms, calibration error %s%n",
        model.modelCount(),
        model.maxThreshold(),
        model.maxBuildMs(),
        formatNumber(model.calibration().computeError(), 3));
    System.out.printf(
        "Healthy gateways: bound ratio p50 %.2f, p99 %.2f;"
            + " %d reported-bound inversions; %d false flags%n",
        model.boundRatioP50(),
        model.boundRatioP99(),
        model.reportedBoundInversionCount(),
        model.falseFlagCount());
    System.out.printf("Honestly stamped orders outside their bound: %d%n", model.outOfBoundCount());
    System.out.printf(
        "Race pairs published at 0.9 to 0.999: %,d, of which %,d are wrong%n",
        model.confidentPairCount(), model.wrongConfidentPairCount());
    for (EventGateway gateway : model.eventGateways()) {
      System.out.printf(
          "Gateway %d: detection %s ms, win ratio %s; finally %s with penalty %.1f us%n",
          gateway.gatewayId(),
          formatNumber(gateway.detectionMs(), 0),
          formatNumber(gateway.winRatio(), 2),
          gateway.status(),
          gateway.penaltyUs());
    }
  }

  static String formatInterval(Interval interval) {
    return Double.isNaN(interval.max())
        ? "-"
        : formatNumber(interval.min(), 2) + "-" + formatNumber(interval.max(), 2);
  }

  private static String formatNumber(double value, int decimalCount) {
    String pattern = "%." + decimalCount + "f";
    return Double.isFinite(value) ? String.format(Locale.ROOT, pattern, value) : "-";
  }
}
