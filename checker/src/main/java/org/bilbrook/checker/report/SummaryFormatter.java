package org.bilbrook.checker.report;

import static org.bilbrook.checker.report.Figures.formatCount;
import static org.bilbrook.checker.report.Figures.formatMicros;
import static org.bilbrook.checker.report.Figures.formatMillis;
import static org.bilbrook.checker.report.Figures.formatNumber;
import static org.bilbrook.checker.report.Figures.formatPercent;
import static org.bilbrook.checker.report.Figures.formatRange;

import java.util.List;
import java.util.stream.Collectors;

/** Formats the plain-text summary that follows a run. */
final class SummaryFormatter {
  private final Report report;
  private final StringBuilder text = new StringBuilder();

  private SummaryFormatter(Report report) {
    this.report = report;
  }

  static String formatSummary(Report report) {
    var formatter = new SummaryFormatter(report);
    formatter.appendOrders();
    formatter.appendTimes();
    formatter.appendFairness();
    formatter.appendFaults();
    formatter.appendPromises();
    return formatter.text.toString();
  }

  static String describeResult(Report report) {
    if (report.hasViolation()) {
      return "A promise was broken";
    }
    if (report.hasFailed()) {
      return "A node or client failed";
    }
    if (report.isVoid()) {
      return "Void run: " + report.voidReason();
    }
    return report.unjudged().isEmpty()
        ? "No promise was broken"
        : "Could not judge "
            + String.join(", ", report.unjudged().keySet())
            + "; no other promise was broken";
  }

  private void appendOrders() {
    Report.Details details = report.details();
    appendLine(
        "Scenario",
        report.scenario() + ": " + formatCount(report.ordersPerSecond()) + " orders/s",
        formatCount(details.gatewayCount()) + " gateways",
        formatCount(details.participantCount()) + " participants",
        formatCount(details.batchCount()) + " batches",
        formatPercent(report.offeredShare(), 2) + " offered");
    appendLine("Orders", describeOrders(report.orders()));
    if (details.warmupOrders().refused() > 0) {
      appendLine("  in warm-up", describeOrders(details.warmupOrders()));
    }
    appendLine(
        "Refusals",
        "healthy " + formatPercent(report.healthyRefusalShare(), 4),
        "worst gateway " + formatPercent(report.maxGatewayRefusalShare(), 4));
  }

  private void appendTimes() {
    Report.Latency latency = report.latencyUs();
    appendLine(
        "Latency",
        describePercentiles(
            new Report.Percentiles(latency.p50(), latency.p99(), latency.p999(), latency.max())),
        "worst second's p99 " + formatMicros(latency.worstSecondP99()));
    report
        .details()
        .stagesUs()
        .forEach(
            (name, stage) ->
                appendLine("", name.replace('_', ' ') + ": " + describePercentiles(stage)));
    appendLine("Core latency", describePercentiles(report.coreLatencyUs()));
    appendLine("Ack latency", describePercentiles(report.ackLatencyUs()));
    appendLine(
        "Spread",
        describePercentiles(report.spreadUs()),
        "largest lead " + formatMicros(report.maxLeadUs()),
        "marked late " + formatPercent(report.healthyLateShare(), 3));
    appendLine("Core spread", describePercentiles(report.coreSpreadUs()));
    Report.ThreadedClients threaded = report.threadedClients();
    if (threaded.gatewayCount() + threaded.participantCount() > 0) {
      appendLine(
          "Threaded",
          threaded.gatewayCount()
              + " gateways: latency "
              + describePercentiles(threaded.latencyUs()),
          "refused " + formatPercent(threaded.refusalShare(), 4));
      appendLine(
          "",
          threaded.participantCount()
              + " participants: spread "
              + describePercentiles(threaded.spreadUs()),
          "marked late " + formatPercent(threaded.lateShare(), 3));
    }
    if (report.timeUncertaintyUs() > 0) {
      appendLine("True time", "known to " + formatMicros(report.timeUncertaintyUs()));
    }
  }

  private void appendFairness() {
    Report.Fairness fairness = report.fairness();
    appendLine(
        "Accuracy",
        formatPercent(fairness.accuracy(), 2)
            + " of "
            + formatCount(fairness.racePairCount())
            + " race pairs",
        "raw stamps " + formatPercent(fairness.rawAccuracy(), 2),
        "reference " + formatPercent(fairness.referenceAccuracy(), 2),
        "gain " + formatNumber(fairness.gain(), 2));
    appendLine(
        "Win ratios",
        formatRange(fairness.minWinRatio(), fairness.maxWinRatio()),
        "degraded " + formatRange(fairness.minDegradedWinRatio(), fairness.maxDegradedWinRatio()));
    appendLine(
        "Models",
        "calibration error " + formatNumber(fairness.calibrationError(), 3),
        "threshold " + formatNumber(fairness.maxThreshold(), 3),
        "bound ratio p50 " + formatNumber(fairness.boundRatioP50(), 2),
        "p99 " + formatNumber(fairness.boundRatioP99(), 2));
    if (fairness.unjudgedReason() != null) {
      appendLine(
          "Not judged", "accuracy, gain, win ratios and calibration: " + fairness.unjudgedReason());
    }
    appendLine(
        "Clocks",
        "longest detection " + formatMillis(report.maxDetectionMs()),
        formatCount(report.falseFlagCount()) + " false flags",
        formatCount(report.reportedBoundInversions()) + " reported-bound inversions",
        formatCount(report.exemptTrueTimeInversions()) + " exempt inversions");
  }

  private void appendFaults() {
    appendLine(
        "Outage",
        "longest " + formatMillis(report.maxOutageMs()),
        "full restart " + formatMillis(report.fullRestartMs()),
        "catch-up " + formatMillis(report.maxCatchUpMs()));
    for (Report.Fault fault : report.details().faults()) {
      appendLine(
          "",
          fault.description() + " at " + formatNumber(fault.startSeconds(), 1) + " s",
          "outage " + formatMillis(fault.outageMs()),
          "refused " + (fault.refusedByReason().isEmpty() ? "0" : fault.refusedByReason()));
    }
    if (report.details().participantsBehind() > 0) {
      appendLine(
          "", report.details().participantsBehind() + " participants were behind at the end");
    }
  }

  private void appendPromises() {
    appendLine(
        "Violations",
        report.violations().entrySet().stream()
            .map(entry -> entry.getKey() + " " + formatCount(entry.getValue()))
            .collect(Collectors.joining(", ")));
    report
        .details()
        .violationExamples()
        .forEach((key, examples) -> examples.forEach(each -> appendLine("", key + ": " + each)));
    if (report.details().ordersWithoutModel() > 0) {
      appendLine(
          "",
          formatCount(report.details().ordersWithoutModel())
              + " orders preceded the first recorded model; their probabilities were not checked");
    }
    report
        .unjudged()
        .forEach(
            (key, reasons) -> reasons.forEach(each -> appendLine("Not judged", key + ": " + each)));
    report.failures().forEach(failure -> appendLine("Failure", failure));
    appendLine("Result", describeResult(report));
  }

  private void appendLine(String label, String... parts) {
    text.append("%-13s%s\n".formatted(label, String.join(", ", List.of(parts))));
  }

  private static String describeOrders(Report.Orders orders) {
    return formatCount(orders.submitted())
        + " submitted, "
        + formatCount(orders.acknowledged())
        + " acknowledged, "
        + formatCount(orders.refused())
        + " refused"
        + (orders.refused() == 0 ? "" : " " + orders.refusedByReason())
        + (orders.fenced() == 0 ? "" : ", " + formatCount(orders.fenced()) + " fenced")
        + ", "
        + formatCount(orders.unresolved())
        + " unresolved";
  }

  private static String describePercentiles(Report.Percentiles percentiles) {
    return "p50 %s, p99 %s, p99.9 %s, max %s"
        .formatted(
            formatMicros(percentiles.p50()),
            formatMicros(percentiles.p99()),
            formatMicros(percentiles.p999()),
            formatMicros(percentiles.max()));
  }
}
