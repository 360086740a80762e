package org.bilbrook.checker;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.HdrHistogram.Histogram;
import org.bilbrook.checker.report.Report;

/** The stages of latency that clients can observe, per measured batch outside fault windows. */
final class StageStatistics {
  private static final int MAX_SLOW_BATCH_COUNT = 1000;
  private static final Comparator<Report.SlowBatch> BY_LATENCY =
      Comparator.comparingLong(Report.SlowBatch::getLatencyNs);

  private final RunPeriods periods;
  private final PriorityQueue<Report.SlowBatch> slowestBatches = new PriorityQueue<>(BY_LATENCY);
  private final Histogram batchSpan = DurationSeries.createHistogram(3);
  private final Histogram newestOrderToRelease = DurationSeries.createHistogram(3);
  private final Histogram releaseToFirstDelivery = DurationSeries.createHistogram(3);
  private final Histogram releaseToMedianDelivery = DurationSeries.createHistogram(3);
  private final Histogram releaseToCoreDelivery = DurationSeries.createHistogram(3);
  private final Histogram releaseToLastDelivery = DurationSeries.createHistogram(3);
  private long batchCount;

  StageStatistics(RunPeriods periods) {
    this.periods = periods;
  }

  /** The release time and the delivery times are {@link RunDescription#NEVER} if unknown. */
  void recordBatch(
      long batchNumber,
      long oldestOrderNs,
      long newestOrderNs,
      long releaseTimeNs,
      long firstDeliveryNs,
      SpreadStatistics.Completion completion) {
    long lastDeliveryNs = completion.lastDeliveryNs();
    if (!periods.isMeasured(oldestOrderNs)) {
      return;
    }
    batchCount++;
    if (releaseTimeNs == RunDescription.NEVER
        || lastDeliveryNs == RunDescription.NEVER
        || periods.measureOutsideFaultWindows(oldestOrderNs, lastDeliveryNs)
            < lastDeliveryNs - oldestOrderNs) {
      return;
    }
    slowestBatches.add(
        new Report.SlowBatch(
            batchNumber,
            oldestOrderNs,
            releaseTimeNs,
            firstDeliveryNs,
            lastDeliveryNs,
            completion.lastParticipantIndex()));
    if (slowestBatches.size() > MAX_SLOW_BATCH_COUNT) {
      slowestBatches.remove();
    }
    batchSpan.recordValue(DurationSeries.clampDuration(newestOrderNs - oldestOrderNs));
    newestOrderToRelease.recordValue(DurationSeries.clampDuration(releaseTimeNs - newestOrderNs));
    releaseToFirstDelivery.recordValue(
        DurationSeries.clampDuration(firstDeliveryNs - releaseTimeNs));
    releaseToMedianDelivery.recordValue(
        DurationSeries.clampDuration(completion.medianDeliveryNs() - releaseTimeNs));
    releaseToCoreDelivery.recordValue(
        DurationSeries.clampDuration(completion.coreDeliveryNs() - releaseTimeNs));
    releaseToLastDelivery.recordValue(DurationSeries.clampDuration(lastDeliveryNs - releaseTimeNs));
  }

  long getBatchCount() {
    return batchCount;
  }

  List<Report.SlowBatch> listSlowestBatches() {
    return slowestBatches.stream()
        .sorted(BY_LATENCY.reversed())
        .limit(Math.ceilDiv(batchSpan.getTotalCount(), 100))
        .toList();
  }

  Map<String, Report.Percentiles> summarizeStages() {
    Map<String, Report.Percentiles> stages = new LinkedHashMap<>();
    stages.put("oldest_to_newest_order", DurationSeries.summarizeDurations(batchSpan));
    stages.put("newest_order_to_release", DurationSeries.summarizeDurations(newestOrderToRelease));
    stages.put(
        "release_to_first_delivery", DurationSeries.summarizeDurations(releaseToFirstDelivery));
    stages.put(
        "release_to_median_delivery", DurationSeries.summarizeDurations(releaseToMedianDelivery));
    stages.put(
        "release_to_core_delivery", DurationSeries.summarizeDurations(releaseToCoreDelivery));
    stages.put(
        "release_to_last_delivery", DurationSeries.summarizeDurations(releaseToLastDelivery));
    return stages;
  }
}
