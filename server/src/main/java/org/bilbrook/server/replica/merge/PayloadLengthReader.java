package org.bilbrook.server.replica.merge;

import static java.util.Objects.requireNonNull;

import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OrderRecord;
import org.jspecify.annotations.Nullable;

/** Reads the payload lengths of each gateway's queued records in sequence, without taking them. */
final class PayloadLengthReader {
  private final GatewayQueue[] queues;
  private final RunBuffer runs;

  // By gateway; valid if the gateway's pass number is the current one.
  private final long[] passNumbers = new long[Limits.MAX_GATEWAY_COUNT];
  private final @Nullable Run[] nextRuns = new Run[Limits.MAX_GATEWAY_COUNT];
  private final int[] remainingCounts = new int[Limits.MAX_GATEWAY_COUNT];
  private final int[] offsets = new int[Limits.MAX_GATEWAY_COUNT];
  private long passNumber;

  PayloadLengthReader(GatewayQueue[] queues, RunBuffer runs) {
    this.queues = queues;
    this.runs = runs;
  }

  /** Returns an upper bound of the lengths of {@code gatewayId}. */
  int getMaxLength(int gatewayId) {
    return queues[gatewayId].getMaxPayloadLength();
  }

  /** Returns to each gateway's first queued record. A pass ends when any run changes. */
  void startPass() {
    passNumber++;
  }

  /** Returns the length of the next record of {@code gatewayId}, which must have one. */
  int readLength(int gatewayId) {
    return OrderRecord.getPayloadLength(runs.getRecords(), readOffset(gatewayId));
  }

  /** Like {@link #readLength}, and returns the record's offset in the runs' buffer. */
  int readOffset(int gatewayId) {
    if (passNumbers[gatewayId] != passNumber) {
      passNumbers[gatewayId] = passNumber;
      nextRuns[gatewayId] = queues[gatewayId].getFirstRun();
      remainingCounts[gatewayId] = 0;
    }
    while (remainingCounts[gatewayId] == 0) {
      Run run = requireNonNull(nextRuns[gatewayId]);
      nextRuns[gatewayId] = run.next;
      remainingCounts[gatewayId] = run.queuedCount;
      offsets[gatewayId] = runs.getRecordOffset(run);
    }
    int offset = offsets[gatewayId];
    remainingCounts[gatewayId]--;
    offsets[gatewayId] += OrderRecord.getRecordLength(runs.getRecords(), offset);
    return offset;
  }
}
