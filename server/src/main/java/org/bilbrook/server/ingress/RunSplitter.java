package org.bilbrook.server.ingress;

import org.agrona.DirectBuffer;
import org.bilbrook.protocol.FragmentWriter;
import org.bilbrook.protocol.OrderRecord;
import org.bilbrook.protocol.RefusalReason;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the runs of equal decisions in a frame, until the rate limit's tokens are used up.
 * An accepted order takes one token. So does a run that is refused for its stamps directly after
 * another refused run, which bounds the leader's work. Mutable and reused.
 */
final class RunSplitter {
  /** Decides one order, without side effects. */
  @FunctionalInterface
  interface Rule {
    @Nullable RefusalReason findRefusalReason(DirectBuffer records, int offset);
  }

  private final Rule rule;
  private long tokenCount;

  // The current run. Its reason is null if it is accepted.
  @Nullable RefusalReason reason;
  int orderCount;
  int offset;
  int length;
  int minTimeOffsetNs;
  int maxTimeOffsetNs;

  /** The orders after the current run. After the last run, they exceed the rate limit. */
  int remainingCount;

  int takenTokenCount;

  RunSplitter(Rule rule) {
    this.rule = rule;
  }

  /** Returns the length that the runs of {@code frame} would add to a fragment. */
  int measureRuns(Frame frame, long availableTokenCount) {
    int totalLength = 0;
    startFrame(frame, availableTokenCount);
    while (advanceRun(frame)) {
      totalLength += FragmentWriter.RUN_HEADER_LENGTH + (reason == null ? length : 0);
    }
    return totalLength;
  }

  void startFrame(Frame frame, long availableTokenCount) {
    tokenCount = availableTokenCount;
    reason = null;
    offset = frame.recordsOffset;
    length = 0;
    remainingCount = frame.orderCount;
    takenTokenCount = 0;
  }

  /** Moves to the next run of {@code frame}, and returns whether there is one. */
  boolean advanceRun(Frame frame) {
    if (remainingCount == 0) {
      return false;
    }
    DirectBuffer buffer = frame.buffer;
    int position = offset + length;
    RefusalReason nextReason = rule.findRefusalReason(buffer, position);
    boolean needsToken =
        nextReason == null || (reason != null && nextReason != RefusalReason.SUSPENDED);
    if (needsToken && takenTokenCount >= tokenCount) {
      return false;
    }
    reason = nextReason;
    offset = position;
    long maxCount =
        reason == null ? Math.min(remainingCount, tokenCount - takenTokenCount) : remainingCount;
    minTimeOffsetNs = Integer.MAX_VALUE;
    maxTimeOffsetNs = Integer.MIN_VALUE;
    orderCount = 0;
    do {
      int timeOffsetNs = OrderRecord.getTimeOffsetNs(buffer, position);
      minTimeOffsetNs = Math.min(minTimeOffsetNs, timeOffsetNs);
      maxTimeOffsetNs = Math.max(maxTimeOffsetNs, timeOffsetNs);
      position += OrderRecord.getRecordLength(buffer, position);
    } while (++orderCount < maxCount && rule.findRefusalReason(buffer, position) == reason);
    length = position - offset;
    remainingCount -= orderCount;
    if (needsToken) {
      takenTokenCount += reason == null ? orderCount : 1;
    }
    return true;
  }
}
