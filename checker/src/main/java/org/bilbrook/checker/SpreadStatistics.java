package org.bilbrook.checker;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.bilbrook.checker.report.Report;
import org.jspecify.annotations.Nullable;

/** Spread, lead and late marks of the healthy participants. */
final class SpreadStatistics {
  private static final int CORE_PERCENTILE = 90;

  /** When a batch reached the median participant, the 90th percentile and the last, or NEVER. */
  record Completion(
      long medianDeliveryNs, long coreDeliveryNs, long lastDeliveryNs, int lastParticipantIndex) {
    static final Completion NONE =
        new Completion(RunDescription.NEVER, RunDescription.NEVER, RunDescription.NEVER, -1);
  }

  final DurationSeries spread;
  final DurationSeries coreSpread;

  /** From a batch's first healthy delivery to that of each threaded participant. */
  final DurationSeries threadedSpread;

  final LeadStatistics leads;

  private final RunPeriods periods;
  private final boolean[] isThreaded;
  private final long[] sortedTimesNs;
  private final long[] lateBySecond;
  private final int[] participantIndexes;
  private final long[] lastCounts;
  private final long[] lateCounts;
  private long deliveryCount;
  private long threadedDeliveryCount;
  private long threadedLateCount;

  /** Slots number the healthy participants from 0, in the order of their indexes. */
  SpreadStatistics(RunDescription run) {
    periods = new RunPeriods(run);
    var healthy = run.participants().stream().filter(RunDescription.Participant::healthy).toList();
    isThreaded = new boolean[healthy.size()];
    for (int slot = 0; slot < isThreaded.length; slot++) {
      isThreaded[slot] = healthy.get(slot).threaded();
    }
    sortedTimesNs = new long[healthy.size()];
    participantIndexes =
        IntStream.range(0, run.participants().size())
            .filter(index -> run.participants().get(index).healthy())
            .toArray();
    lastCounts = new long[healthy.size()];
    lateCounts = new long[healthy.size()];
    spread = new DurationSeries(periods, true);
    coreSpread = new DurationSeries(periods, false);
    threadedSpread = new DurationSeries(periods, false);
    leads = new LeadStatistics(healthy.size());
    lateBySecond = new long[periods.getSecondCount()];
  }

  void recordDelivery(int slot, boolean isLate, long nowNs) {
    if (periods.isMeasured(nowNs)) {
      deliveryCount++;
      lateCounts[slot] += isLate ? 1 : 0;
      lateBySecond[periods.getSecondIndex(nowNs)] += isLate ? 1 : 0;
      threadedDeliveryCount += isThreaded[slot] ? 1 : 0;
      threadedLateCount += isThreaded[slot] && isLate ? 1 : 0;
    }
  }

  /** Takes a non-empty batch's delivery times by slot, with NEVER for a missing one. */
  Completion recordBatch(long[] deliveryTimesNs) {
    int count = sortedTimesNs.length;
    System.arraycopy(deliveryTimesNs, 0, sortedTimesNs, 0, count);
    Arrays.sort(sortedTimesNs);
    if (count == 0 || sortedTimesNs[0] == RunDescription.NEVER) {
      return Completion.NONE;
    }
    long firstNs = sortedTimesNs[0];
    long lowerMedianNs = sortedTimesNs[(count - 1) / 2];
    long coreNs = sortedTimesNs[Math.ceilDiv(CORE_PERCENTILE * count, 100) - 1];
    long lastNs = sortedTimesNs[count - 1];
    spread.recordDuration(firstNs, lastNs);
    coreSpread.recordDuration(firstNs, coreNs);
    int lastSlot = 0;
    for (int slot = 0; slot < count; slot++) {
      if (deliveryTimesNs[slot] == lastNs) {
        lastCounts[slot]++;
        lastSlot = slot;
      }
      if (isThreaded[slot]) {
        threadedSpread.recordDuration(firstNs, deliveryTimesNs[slot]);
      }
    }
    if (lastNs != RunDescription.NEVER
        && periods.isMeasured(firstNs)
        && !periods.isInFaultWindow(firstNs)) {
      leads.recordBatch(
          deliveryTimesNs, lowerMedianNs + (sortedTimesNs[count / 2] - lowerMedianNs) / 2);
    }
    return new Completion(lowerMedianNs, coreNs, lastNs, participantIndexes[lastSlot]);
  }

  long getLateCount(int secondIndex) {
    return lateBySecond[secondIndex];
  }

  @Nullable Double getLateShare() {
    return Ratios.divide(Arrays.stream(lateBySecond).sum(), deliveryCount);
  }

  @Nullable Double getThreadedLateShare() {
    return Ratios.divide(threadedLateCount, threadedDeliveryCount);
  }

  List<Report.ParticipantCounts> listParticipants() {
    return IntStream.range(0, lastCounts.length)
        .mapToObj(
            slot ->
                new Report.ParticipantCounts(
                    participantIndexes[slot], lastCounts[slot], lateCounts[slot]))
        .toList();
  }
}
