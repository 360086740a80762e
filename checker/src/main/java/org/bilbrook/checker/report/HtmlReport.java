package org.bilbrook.checker.report;

import static org.bilbrook.checker.report.Figures.formatCount;
import static org.bilbrook.checker.report.Figures.formatMicros;
import static org.bilbrook.checker.report.Figures.formatMillis;
import static org.bilbrook.checker.report.Figures.formatNumber;
import static org.bilbrook.checker.report.Figures.formatPercent;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Writes a report as one page for a market supervisor, with no script and no external resource. */
public final class HtmlReport {
  private static final Map<String, String> PROMISE_BY_VIOLATION =
      Map.ofEntries(
          Map.entry("lost", "No acknowledged order is lost."),
          Map.entry("moved", "An order stays at the position that its acknowledgement names."),
          Map.entry("duplicated", "Each order has one outcome and appears at most once."),
          Map.entry("gap", "Each participant receives the whole feed, without a gap."),
          Map.entry("divergent", "All participants receive identical batches."),
          Map.entry("gateway_sequence", "A gateway's own orders keep their sequence."),
          Map.entry(
              "true_time", "Orders further apart than their declared bounds are in true order."),
          Map.entry("probability", "Closer orders follow the published probabilities."),
          Map.entry("refused_but_sequenced", "A refused order never appears in the feed."),
          Map.entry("early_release", "Nobody learns of a batch before its release time."),
          Map.entry("unmarked_late", "Every late delivery is marked as late."),
          Map.entry("spread", "Healthy participants receive each batch within the spread target."),
          Map.entry(
              "on_time_spread", "On-time deliveries are within the spread target of each other."),
          Map.entry("punctual_refusal", "No punctual order is refused without a cause."),
          Map.entry("clock_flag", "A degraded clock is flagged."),
          Map.entry("false_flag", "A good clock is not flagged."),
          Map.entry(
              "reported_bound",
              "Good clocks' orders beyond their reported bounds are in true order."));

  private final Report report;
  private final Report.Details details;
  private final Html html = new Html();

  private HtmlReport(Report report) {
    this.report = report;
    this.details = report.details();
  }

  public static void writeReport(Report report, Path file) throws IOException {
    Files.writeString(file, new HtmlReport(report).renderPage());
  }

  private String renderPage() throws IOException {
    html.append("<!DOCTYPE html>\n<html lang='en'><head><meta charset='utf-8'>");
    html.append("<meta name='viewport' content='width=device-width, initial-scale=1'>");
    html.append("<title>Bilbrook benchmark: %s</title><style>\n", report.scenario());
    try (InputStream style =
        Objects.requireNonNull(HtmlReport.class.getResourceAsStream("report.css"))) {
      html.appendTrusted(new String(style.readAllBytes(), StandardCharsets.UTF_8));
    }
    html.append("</style></head><body><main>\n");
    renderHeading();
    renderTiles();
    var charts = new ReportCharts(details);
    renderCharts("Speed", charts.createTimeCharts());
    renderFaults();
    renderCharts("Fairness", charts.createFairnessCharts());
    html.append("<h2>Clocks</h2><div class='charts'>");
    charts.createLearnedErrorChart().renderChart(html);
    details.clockTraces().forEach(trace -> ReportCharts.createTraceChart(trace).renderChart(html));
    html.append("</div>\n");
    renderDetections();
    renderPromises();
    html.append("</main></body></html>\n");
    return html.toString();
  }

  private void renderHeading() {
    html.append("<h1>Bilbrook benchmark: %s</h1>", report.scenario());
    html.append(
        "<p>%s orders from %s gateways, released to %s participants in %s batches over %s seconds."
            + " Clocks are simulated, so every order's true time is known.</p>",
        formatCount(report.orders().submitted()),
        formatCount(details.gatewayCount()),
        formatCount(details.participantCount()),
        formatCount(details.batchCount()),
        Axis.formatValue(details.durationSeconds()));
    html.append(
        "<div class='result %s'>%s</div>\n",
        report.hasFailed() || report.isVoid()
            ? "failed"
            : report.unjudged().isEmpty() ? "passed" : "unjudged",
        SummaryFormatter.describeResult(report));
  }

  private void renderTiles() {
    html.append("<div class='tiles'>");
    renderTile(
        "Orders a second",
        formatCount(report.ordersPerSecond()),
        formatCount(report.orders().unresolved()) + " without an outcome");
    renderTile(
        "Latency, p99",
        formatMicros(report.latencyUs().p99()),
        "median " + formatMicros(report.latencyUs().p50()));
    renderTile(
        "Delivery spread, p99",
        formatMicros(report.spreadUs().p99()),
        "largest lead " + formatMicros(report.maxLeadUs()));
    renderTile(
        "Races in true order",
        formatPercent(report.fairness().accuracy(), 1),
        report.fairness().unjudgedReason() == null
            ? "by raw stamps " + formatPercent(report.fairness().rawAccuracy(), 1)
            : "not judged: " + report.fairness().unjudgedReason());
    renderTile(
        "Healthy orders refused",
        formatPercent(report.healthyRefusalShare(), 3),
        "worst gateway " + formatPercent(report.maxGatewayRefusalShare(), 3));
    renderTile(
        "Longest outage",
        formatMillis(report.maxOutageMs()),
        "injected faults: " + details.faults().size());
    html.append("</div>\n");
  }

  private void renderTile(String label, String value, String note) {
    html.append("<div><p>%s</p><b>%s</b><p>%s</p></div>", label, value, note);
  }

  private void renderCharts(String heading, List<Chart> charts) {
    html.append("<h2>%s</h2><div class='charts'>", heading);
    charts.forEach(chart -> chart.renderChart(html));
    html.append("</div>\n");
  }

  private void renderFaults() {
    if (details.faults().isEmpty()) {
      return;
    }
    html.append("<h2>Injected faults</h2><table>");
    renderRow(
        "th", "Mark", "Fault", "From", "Until", "Longest wait for an outcome", "Orders refused");
    for (int i = 0; i < details.faults().size(); i++) {
      Report.Fault fault = details.faults().get(i);
      renderRow(
          "td",
          "F" + (i + 1),
          fault.description(),
          formatNumber(fault.startSeconds(), 1) + " s",
          formatNumber(fault.endSeconds(), 1) + " s",
          formatMillis(fault.outageMs()),
          formatCount(fault.refusedByReason().values().stream().mapToLong(Long::longValue).sum()));
    }
    html.append("</table>\n");
  }

  private void renderDetections() {
    if (details.detections().isEmpty()) {
      return;
    }
    html.append("<h2>Unreported clock errors</h2><table>");
    renderRow("th", "Gateway", "Error passed 150 microseconds at", "Flagged after");
    for (Report.Detection detection : details.detections()) {
      renderRow(
          "td",
          Integer.toString(detection.gatewayId()),
          formatNumber(detection.startSeconds(), 2) + " s",
          describeDetection(detection));
    }
    html.append("</table><p>Flags on sound clocks: %d.</p>\n", report.falseFlagCount());
  }

  private static String describeDetection(Report.Detection detection) {
    if (!detection.flagged()) {
      return "not flagged";
    }
    return detection.detectionMs() == 0 ? "already flagged" : formatMillis(detection.detectionMs());
  }

  private void renderPromises() {
    html.append("<h2>Promises, checked for every order and every delivery</h2><table>");
    renderRow("th", "Promise", "Violations", "First example");
    report
        .violations()
        .forEach(
            (key, count) ->
                html.append(
                    "<tr class='%s'><td>%s</td><td>%s</td><td>%s</td></tr>",
                    count > 0 ? "failed" : "",
                    PROMISE_BY_VIOLATION.getOrDefault(key, key),
                    report.unjudged().containsKey(key) ? "Not judged" : formatCount(count),
                    details
                        .violationExamples()
                        .getOrDefault(key, report.unjudged().getOrDefault(key, List.of("")))
                        .getFirst()));
    html.append(
        "</table><p>Not counted above: %s pairs against true time that involve a backdated order or"
            + " an unreported clock error before it was flagged.</p>\n",
        formatCount(report.exemptTrueTimeInversions()));
  }

  private void renderRow(String tag, String... cells) {
    html.append("<tr>");
    for (String cell : cells) {
      html.append("<%s>%s</%s>", tag, cell, tag);
    }
    html.append("</tr>");
  }
}
