package org.bilbrook.checker;

import java.util.ArrayList;
import java.util.List;
import org.HdrHistogram.Histogram;
import org.bilbrook.checker.report.Report;
import org.jspecify.annotations.Nullable;

/** Bound ratios, and the clock errors that the service learned beside the true ones. */
final class ClockStatistics {
  private static final long RATIO_SCALE = 1_000;
  private static final long MAX_SCALED_RATIO = 1_000_000_000;
  private static final int TRACE_POINT_COUNT = 120;
  private static final int MIN_TRACE_COUNT = 3;
  private static final int MAX_TRACE_COUNT = 9;

  private static final class ErrorSums {
    long orderCount;
    long trueErrorNs;
    long learnedErrorNs;
    long declaredBoundNs;
  }

  private final RunDescription run;
  private final RunPeriods periods;
  private final Histogram boundRatios = new Histogram(MAX_SCALED_RATIO, 3);
  private final ErrorSums[] totals;
  private final ErrorSums[] @Nullable [] traces;
  private final long traceIntervalNs;

  ClockStatistics(RunDescription run) {
    this.run = run;
    this.periods = new RunPeriods(run);
    int gatewayCount = run.gateways().size();
    totals = createSums(gatewayCount);
    traces = new ErrorSums[gatewayCount][];
    traceIntervalNs =
        Math.ceilDiv(run.measurementEndNs() - run.measurementStartNs(), TRACE_POINT_COUNT);
    // The gateways with clock events are traced, and then the busiest.
    int traceCount = 0;
    for (int i = 0; i < gatewayCount && traceCount < MAX_TRACE_COUNT; i++) {
      if (run.gateways().get(i).namedByClockEvent()) {
        traces[i] = createSums(TRACE_POINT_COUNT);
        traceCount++;
      }
    }
    for (int i = 0; i < gatewayCount && traceCount < MIN_TRACE_COUNT; i++) {
      if (traces[i] == null) {
        traces[i] = createSums(TRACE_POINT_COUNT);
        traceCount++;
      }
    }
  }

  /** Records a measured order. */
  void recordOrder(SequencedOrder order) {
    if (order.isHealthy && order.reportedBoundNs > 0) {
      long scaledRatio = order.declaredBoundNs * RATIO_SCALE / order.reportedBoundNs;
      boundRatios.recordValue(Math.clamp(scaledRatio, 0, MAX_SCALED_RATIO));
    }
    addOrder(totals[order.gatewayId], order);
    ErrorSums[] trace = traces[order.gatewayId];
    if (trace != null) {
      addOrder(
          trace[(int) ((order.trueTimeNs - run.measurementStartNs()) / traceIntervalNs)], order);
    }
  }

  /** Takes over the figures of {@code gatewayIds}, which only {@code other} has recorded. */
  void mergeStatistics(ClockStatistics other, int[] gatewayIds) {
    boundRatios.add(other.boundRatios);
    for (int gatewayId : gatewayIds) {
      totals[gatewayId] = other.totals[gatewayId];
      traces[gatewayId] = other.traces[gatewayId];
    }
  }

  @Nullable Double getBoundRatio(double percentile) {
    return boundRatios.getTotalCount() == 0
        ? null
        : (double) boundRatios.getValueAtPercentile(percentile) / RATIO_SCALE;
  }

  /** Returns each healthy gateway's means over the run. */
  List<Report.ClockError> getMeanErrors() {
    List<Report.ClockError> errors = new ArrayList<>();
    for (int i = 0; i < totals.length; i++) {
      ErrorSums sums = totals[i];
      if (run.gateways().get(i).healthy() && sums.orderCount > 0) {
        errors.add(
            new Report.ClockError(
                i, toMeanUs(sums.trueErrorNs, sums), toMeanUs(sums.learnedErrorNs, sums)));
      }
    }
    return errors;
  }

  List<Report.ClockTrace> getTraces(GatewayAudit gateways) {
    List<Report.ClockTrace> results = new ArrayList<>();
    for (int gatewayId = 0; gatewayId < traces.length; gatewayId++) {
      ErrorSums[] trace = traces[gatewayId];
      if (trace == null) {
        continue;
      }
      List<Report.ClockPoint> points = new ArrayList<>();
      for (int i = 0; i < trace.length; i++) {
        ErrorSums sums = trace[i];
        long timeNs = run.measurementStartNs() + i * traceIntervalNs + traceIntervalNs / 2;
        if (sums.orderCount > 0) {
          points.add(
              new Report.ClockPoint(
                  periods.toSeconds(timeNs),
                  toMeanUs(sums.trueErrorNs, sums),
                  toMeanUs(sums.learnedErrorNs, sums),
                  toMeanUs(sums.declaredBoundNs, sums),
                  gateways.getFlags(gatewayId).isFlaggedAt(timeNs)));
        }
      }
      results.add(new Report.ClockTrace(gatewayId, points));
    }
    return results;
  }

  private void addOrder(ErrorSums sums, SequencedOrder order) {
    sums.orderCount++;
    sums.trueErrorNs += order.stampNs - order.trueTimeNs;
    sums.learnedErrorNs += order.stampNs - order.correctedNs + run.marketTimeOffsetNs();
    sums.declaredBoundNs += order.declaredBoundNs;
  }

  private static double toMeanUs(long sumNs, ErrorSums sums) {
    return Math.round(sumNs / 10.0 / sums.orderCount) / 100.0;
  }

  private static ErrorSums[] createSums(int count) {
    var sums = new ErrorSums[count];
    for (int i = 0; i < count; i++) {
      sums[i] = new ErrorSums();
    }
    return sums;
  }
}
