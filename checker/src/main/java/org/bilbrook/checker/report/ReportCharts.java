package org.bilbrook.checker.report;

import static org.bilbrook.checker.report.Chart.BLUE;
import static org.bilbrook.checker.report.Chart.GREY;
import static org.bilbrook.checker.report.Chart.ORANGE;
import static org.bilbrook.checker.report.Chart.RED;
import static org.bilbrook.checker.report.Chart.toPoints;

import java.util.List;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.bilbrook.checker.report.Report.CalibrationBin;
import org.bilbrook.checker.report.Report.ClockError;
import org.bilbrook.checker.report.Report.ClockPoint;
import org.bilbrook.checker.report.Report.ClockTrace;
import org.bilbrook.checker.report.Report.Percentiles;
import org.bilbrook.checker.report.Report.Second;
import org.bilbrook.checker.report.Report.WinRatio;
import org.jspecify.annotations.Nullable;

/** Builds the charts of the HTML page from a report's details. */
record ReportCharts(Report.Details details) {
  private static final String TIME_LABEL = "seconds after warm-up";

  List<Chart> createTimeCharts() {
    var latency =
        new Chart(
            "Latency",
            "From an order's true time until the last healthy participant has it. A triangle means"
                + " infinite: refused or never delivered.",
            TIME_LABEL,
            "milliseconds");
    var spread =
        new Chart(
            "Delivery spread",
            "Time between the first and the last healthy participant to receive a batch.",
            TIME_LABEL,
            "milliseconds");
    var outcomes =
        new Chart(
                "Outcomes",
                "By the second in which the order was placed. Shaded intervals are injected"
                    + " faults.",
                TIME_LABEL,
                "thousand orders a second")
            .addLine("acknowledged", BLUE, toSecondPoints(second -> second.acknowledged() / 1e3))
            .addLine("refused", RED, toSecondPoints(second -> second.refused() / 1e3));
    List<Chart> charts =
        List.of(
            addPercentiles(latency, Second::latencyUs),
            addPercentiles(spread, Second::spreadUs),
            outcomes);
    for (Chart chart : charts) {
      chart.setMagnitudeAxis();
      for (int i = 0; i < details.faults().size(); i++) {
        Report.Fault fault = details.faults().get(i);
        chart.addBand(fault.startSeconds(), fault.endSeconds(), "F" + (i + 1), fault.description());
      }
    }
    return charts;
  }

  List<Chart> createFairnessCharts() {
    List<WinRatio> all = details.winRatios();
    List<WinRatio> regular = all.stream().filter(each -> !each.degraded()).toList();
    List<WinRatio> degraded = all.stream().filter(WinRatio::degraded).toList();
    List<Double> leadsUs = details.leadsUs();
    List<Integer> indexes = IntStream.range(0, leadsUs.size()).boxed().toList();
    return List.of(
        new Chart(
                "Races won",
                "Each gateway's first positions over those that it earned in true time. 1 is fair.",
                "gateway",
                "wins / true wins")
            .addDots("by raw stamps", GREY, toPoints(all, WinRatio::gatewayId, WinRatio::rawRatio))
            .addDots("sequenced", BLUE, toPoints(regular, WinRatio::gatewayId, WinRatio::ratio))
            .addDots(
                "degraded clock", RED, toPoints(degraded, WinRatio::gatewayId, WinRatio::ratio))
            .setReference(0, 1),
        new Chart(
                "Published probabilities",
                "How often an order really came first, against the probability that the feed"
                    + " published. The diagonal is exact.",
                "published probability",
                "observed frequency")
            .addDots(
                "tenths of the range",
                BLUE,
                toPoints(
                    details.calibration(), CalibrationBin::published, CalibrationBin::observed))
            .setReference(1, 0),
        new Chart(
                "Who receives first",
                "Each participant's median lead over the median participant. 0 is fair.",
                "healthy participant",
                "lead, microseconds")
            .addDots("median lead", BLUE, toPoints(indexes, index -> index, leadsUs::get))
            .setReference(0, 0));
  }

  Chart createLearnedErrorChart() {
    return new Chart(
            "Learned and true clock error",
            "Means over the run. On the diagonal the correction removes the whole error.",
            "true error, microseconds",
            "learned error, microseconds")
        .addDots(
            "healthy gateways",
            BLUE,
            toPoints(details.clockErrors(), ClockError::trueUs, ClockError::learnedUs))
        .setReference(1, 0);
  }

  static Chart createTraceChart(ClockTrace trace) {
    List<ClockPoint> points = trace.points();
    boolean isEverFlagged = points.stream().anyMatch(ClockPoint::flagged);
    Chart chart =
        new Chart(
                "Clock of gateway " + trace.gatewayId(),
                isEverFlagged ? "Shaded while the service flagged it." : "Never flagged.",
                TIME_LABEL,
                "microseconds")
            .addLine(
                "declared bound",
                GREY,
                toPoints(points, ClockPoint::seconds, ClockPoint::declaredBoundUs))
            .addDots(
                "true error", ORANGE, toPoints(points, ClockPoint::seconds, ClockPoint::trueUs))
            .addLine("learned", BLUE, toPoints(points, ClockPoint::seconds, ClockPoint::learnedUs));
    int startIndex = 0;
    for (int i = 0; i < points.size(); i++) {
      if (!points.get(i).flagged()) {
        startIndex = i + 1;
      } else if (i + 1 == points.size() || !points.get(i + 1).flagged()) {
        chart.addBand(points.get(startIndex).seconds(), points.get(i).seconds(), "", "flagged");
      }
    }
    return chart;
  }

  private Chart addPercentiles(Chart chart, Function<Second, Percentiles> getter) {
    return chart
        .addLine("median", BLUE, toSecondPoints(second -> toMillis(getter.apply(second).p50())))
        .addLine(
            "99th percentile",
            ORANGE,
            toSecondPoints(second -> toMillis(getter.apply(second).p99())));
  }

  private List<Chart.Point> toSecondPoints(ToDoubleFunction<Second> getter) {
    return toPoints(details.seconds(), second -> second.second() + 0.5, getter);
  }

  private static double toMillis(@Nullable Double micros) {
    if (micros == null) {
      return Double.NaN;
    }
    return micros >= Report.INFINITE_US ? Double.POSITIVE_INFINITY : micros / 1e3;
  }
}
