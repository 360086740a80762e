package org.bilbrook.server.replica.merge;

import org.agrona.DirectBuffer;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.replica.outcome.PositionedByteQueue;
import org.jspecify.annotations.Nullable;

/**
 * The runs of all gateways and their order records, in arrival order. One ring for all, rather than
 * a buffer per gateway, keeps the leader's working set within a few hundred pages; see
 * journal/merge-layout.md.
 */
final class RunBuffer {
  private static final int INITIAL_CAPACITY = 2048;

  private final PositionedByteQueue records = new PositionedByteQueue();
  private Run[] runs = new Run[0];
  private int headIndex;
  private int count;

  int getCount() {
    return count;
  }

  /** Returns the length of all records and index entries from the oldest unfinished run on. */
  int getRecordBytes() {
    return records.getLength();
  }

  /** Returns the run at {@code index}, where 0 is the oldest. */
  Run getRun(int index) {
    return runs[(headIndex + index) & (runs.length - 1)];
  }

  DirectBuffer getRecords() {
    return records.getBuffer();
  }

  /** Returns the array behind {@link #getRecords}, until the next change. */
  byte[] getBytes() {
    return records.getBuffer().byteArray();
  }

  /** Returns the offset in {@link #getBytes} of the run's position. */
  int getOffset(Run run) {
    return records.getOffset(run.position);
  }

  /** Appends a run without records. */
  Run addRun(int gatewayId, @Nullable RefusalReason reason, int orderCount) {
    if (count == runs.length) {
      growArrays();
    }
    Run run = getRun(count++);
    run.gatewayId = gatewayId;
    run.refusalReason = reason;
    run.undecidedCount = orderCount;
    run.queuedCount = reason == null ? orderCount : 0;
    run.position = records.getTailPosition();
    run.next = null;
    return run;
  }

  /** Appends the records of {@code run}, the last, after {@code indexLength} undefined bytes. */
  void addRecords(Run run, int indexLength, DirectBuffer buffer, int offset, int length) {
    int recordsOffset = records.claimBytes(indexLength + length) + indexLength;
    buffer.getBytes(offset, getBytes(), recordsOffset, length);
    run.recordsDistance = indexLength;
  }

  /** Frees the finished runs that no unfinished run precedes. */
  void removeFinishedRuns() {
    while (count > 0 && getRun(0).undecidedCount == 0) {
      headIndex = (headIndex + 1) & (runs.length - 1);
      count--;
    }
    records.removeBefore(count == 0 ? records.getTailPosition() : getRun(0).position);
  }

  private void growArrays() {
    Run[] larger = new Run[Math.max(INITIAL_CAPACITY, 2 * runs.length)];
    for (int i = 0; i < larger.length; i++) {
      larger[i] = i < count ? getRun(i) : new Run();
    }
    runs = larger;
    headIndex = 0;
  }
}
