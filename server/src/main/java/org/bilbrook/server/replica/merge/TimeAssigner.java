package org.bilbrook.server.replica.merge;

import static java.util.Objects.requireNonNull;

import org.bilbrook.core.ordering.IsotonicTimes;
import org.bilbrook.core.ordering.PreparedModel;
import org.bilbrook.core.ordering.SequenceRule;
import org.bilbrook.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Writes a new run's {@link OrderIndex} entries, with the times of its gateway's {@link
 * SequenceRule}. An averaging rule can also lower the times of that gateway's pending runs.
 */
final class TimeAssigner {
  // By gateway. A sequence is null unless the rule is averaging.
  private final SequenceRule[] rules = new SequenceRule[Limits.MAX_GATEWAY_COUNT];
  private final @Nullable IsotonicTimes[] sequences = new IsotonicTimes[Limits.MAX_GATEWAY_COUNT];
  private final @Nullable Run[] lastRuns = new Run[Limits.MAX_GATEWAY_COUNT];

  private final RunBuffer runs;
  private final RunScanner scanner;
  private final PendingTimes times;

  TimeAssigner(RunBuffer runs, RunScanner scanner, PendingTimes times) {
    this.runs = runs;
    this.scanner = scanner;
    this.times = times;
  }

  void setModel(PreparedModel model) {
    for (int gatewayId = 0; gatewayId < rules.length; gatewayId++) {
      rules[gatewayId] = model.getSequenceRule(gatewayId);
      if (!rules[gatewayId].isAveraging()) {
        sequences[gatewayId] = null;
      } else if (sequences[gatewayId] == null) {
        sequences[gatewayId] = new IsotonicTimes();
      }
    }
  }

  /**
   * Sets the times and the bound of {@code run}, which was scanned last and is not pending yet.
   *
   * @param baseTimeNs the time of a record whose time offset is 0
   * @param boundNs the bound of the records' own times
   */
  void assignTimes(Run run, GatewayQueue queue, long baseTimeNs, int boundNs) {
    long minTimeNs = baseTimeNs + scanner.getMinNewTimeOffsetNs();
    long previousNs = queue.startTimes(minTimeNs);
    IsotonicTimes sequence = sequences[run.gatewayId];
    if (sequence == null) {
      run.boundNs = queue.recordTimes(minTimeNs, raiseTimes(run, baseTimeNs, previousNs), boundNs);
      return;
    }
    SequenceRule rule = rules[run.gatewayId];
    if (times.hasOrders(run.gatewayId) && rule.equals(sequence.getRule())) {
      run.previous = lastRuns[run.gatewayId];
    } else {
      sequence.restartSequence(rule, previousNs);
    }
    lastRuns[run.gatewayId] = run;
    int roundedBoundNs = boundNs + rule.getMaxRoundingNs();
    long maxTimeNs = averageTimes(run, sequence, baseTimeNs, roundedBoundNs);
    run.boundNs = queue.recordTimes(minTimeNs, Math.max(previousNs, maxTimeNs), roundedBoundNs);
  }

  /** Writes the running maximum, and returns the last time. */
  private long raiseTimes(Run run, long baseTimeNs, long previousNs) {
    long[] descriptors = scanner.getDescriptors();
    byte[] bytes = runs.getBytes();
    int offset = runs.getOffset(run);
    long timeNs = previousNs;
    for (int i = 0, count = run.queuedCount; i < count; i++) {
      timeNs = Math.max(timeNs, baseTimeNs + OrderIndex.getTimeOffsetNs(descriptors[i]));
      OrderIndex.writeEntry(bytes, offset + i * OrderIndex.ENTRY_LENGTH, timeNs, descriptors[i]);
    }
    return timeNs;
  }

  /** Writes the times of {@code sequence}, and returns the latest time before or after it. */
  private long averageTimes(Run run, IsotonicTimes sequence, long baseTimeNs, int boundNs) {
    long[] descriptors = scanner.getDescriptors();
    byte[] bytes = runs.getBytes();
    int offset = runs.getOffset(run);
    int count = run.queuedCount;
    long maxTimeNs = Long.MIN_VALUE;
    for (int start = 0; start < count; start += IsotonicTimes.MAX_ADDED_COUNT) {
      int end = Math.min(count, start + IsotonicTimes.MAX_ADDED_COUNT);
      for (int i = start; i < end; i++) {
        long timeNs = baseTimeNs + OrderIndex.getTimeOffsetNs(descriptors[i]);
        maxTimeNs = Math.max(maxTimeNs, timeNs);
        sequence.addStamp(timeNs);
      }
      int firstIndex = end - sequence.startReading();
      for (int i = end - 1; i >= Math.max(0, firstIndex); i--) {
        OrderIndex.writeEntry(
            bytes,
            offset + i * OrderIndex.ENTRY_LENGTH,
            sequence.readPreviousTimeNs(),
            descriptors[i]);
      }
      if (firstIndex < 0) {
        lowerPendingTimes(requireNonNull(run.previous), -firstIndex, sequence, boundNs);
      }
    }
    return Math.max(
        maxTimeNs, OrderIndex.getTimeNs(bytes, offset + (count - 1) * OrderIndex.ENTRY_LENGTH));
  }

  /**
   * Rewrites the last {@code count} times up to the end of {@code lastRun}, except those that are
   * already in a batch. They now depend on stamps with {@code boundNs}.
   */
  private void lowerPendingTimes(Run lastRun, int count, IsotonicTimes sequence, int boundNs) {
    int remainingCount = count;
    for (Run run = lastRun; ; run = requireNonNull(run.previous)) {
      run.boundNs = Math.max(run.boundNs, boundNs);
      int offset = runs.getOffset(run);
      for (int i = run.queuedCount - 1; i >= 0 && remainingCount > 0; i--, remainingCount--) {
        OrderIndex.setTimeNs(
            runs.getBytes(), offset + i * OrderIndex.ENTRY_LENGTH, sequence.readPreviousTimeNs());
      }
      if (times.tryRefreshHeadTime(run) || remainingCount == 0) {
        return;
      }
    }
  }
}
