package org.bilbrook.server.replica.merge;

import static java.util.Objects.requireNonNull;

import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OrderRecord;
import org.jspecify.annotations.Nullable;

/** Reads each publisher's queued results in sequence. */
final class ResultReader {
  private final GatewayQueue[] queues;
  private final RunBuffer runs;

  // By gateway; valid if the gateway's pass number is the current one.
  private final long[] passNumbers = new long[Limits.MAX_GATEWAY_COUNT];
  private final @Nullable Run[] currentRuns = new Run[Limits.MAX_GATEWAY_COUNT];
  private final int[] remainingCounts = new int[Limits.MAX_GATEWAY_COUNT];
  private final int[] offsets = new int[Limits.MAX_GATEWAY_COUNT];
  private long passNumber;

  ResultReader(GatewayQueue[] queues, RunBuffer runs) {
    this.queues = queues;
    this.runs = runs;
  }

  /** Returns to each gateway's first queued result. A pass ends when a run is added or removed. */
  void startPass() {
    passNumber++;
  }

  /**
   * Returns the offset in the runs' buffer of the next result, which {@code gatewayId} must have.
   */
  int readOffset(int gatewayId) {
    if (passNumbers[gatewayId] != passNumber) {
      passNumbers[gatewayId] = passNumber;
      startRun(gatewayId, queues[gatewayId].getFirstRun());
    }
    while (remainingCounts[gatewayId] == 0) {
      startRun(gatewayId, requireNonNull(currentRuns[gatewayId]).next);
    }
    int offset = offsets[gatewayId];
    remainingCounts[gatewayId]--;
    offsets[gatewayId] += OrderRecord.getRecordLength(runs.getRecords(), offset);
    return offset;
  }

  /** Like {@link #readOffset}, and moves the result from its run to the batch. */
  int takeOffset(int gatewayId) {
    int offset = readOffset(gatewayId);
    Run run = requireNonNull(currentRuns[gatewayId]);
    run.position += offsets[gatewayId] - offset;
    run.queuedCount--;
    queues[gatewayId].queuedResultCount--;
    queues[gatewayId].addTakenRecords(1);
    return offset;
  }

  private void startRun(int gatewayId, @Nullable Run run) {
    currentRuns[gatewayId] = requireNonNull(run);
    remainingCounts[gatewayId] = run.queuedCount;
    offsets[gatewayId] = runs.getOffset(run);
  }
}
