package org.bilbrook.tools.peer;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import org.bilbrook.checker.report.Report;
import org.bilbrook.tools.run.LocalRun;
import org.bilbrook.tools.run.RunOptions;
import org.bilbrook.tools.run.RunResult;
import org.bilbrook.tools.scenario.Scenario;

/** Runs the service as {@code bench} does. Its bare job has all gateways and one participant. */
record ServiceTrial(Scenario scenario) implements SystemRunner {
  @Override
  public TrialResult runTrial(TrialLoad load, boolean isBare)
      throws IOException, InterruptedException {
    Scenario trialScenario = (isBare ? load.withOneParticipant() : load).applyTo(scenario);
    RunResult run =
        new LocalRun(trialScenario, RunOptions.DEFAULTS, new PrintWriter(Writer.nullWriter()))
            .run();
    Report report = run.report();
    var acknowledgementUs = report.ackLatencyUs();
    var deliveryUs = report.latencyUs();
    return new TrialResult(
        load.ordersPerSecond(),
        requireNonNullElse(isBare ? acknowledgementUs.p50() : deliveryUs.p50(), Report.INFINITE_US),
        requireNonNullElse(isBare ? acknowledgementUs.p99() : deliveryUs.p99(), Report.INFINITE_US),
        requireNonNullElse(
            isBare ? acknowledgementUs.p999() : deliveryUs.p999(), Report.INFINITE_US),
        requireNonNullElse(report.healthyRefusalShare(), 1.0),
        selectOutcome(report));
  }

  /** A trial has its own limits on latency and refusals, which the peer shares. */
  private static TrialResult.Outcome selectOutcome(Report report) {
    if (report.hasSafetyViolation()) {
      return TrialResult.Outcome.PROMISE_BROKEN;
    }
    return report.failures().isEmpty() && report.orders().unresolved() == 0 && !report.isVoid()
        ? TrialResult.Outcome.COMPLETE
        : TrialResult.Outcome.INCOMPLETE;
  }
}
