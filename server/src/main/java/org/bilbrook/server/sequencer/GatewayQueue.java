package org.bilbrook.server.sequencer;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.OrderRecord;
import org.bilbrook.protocol.OutcomeBlock;
import org.bilbrook.protocol.RefusalReason;
import org.jspecify.annotations.Nullable;

/**
 * The leader's queue of one gateway's orders without an outcome, in gateway sequence. The orders'
 * times are sorted apart from them, in {@link PendingTimes}, and each sorted time takes the head of
 * this queue. That keeps the gateway's sequence without making it late.
 *
 * <p>If each time is within {@code b} of its order's true time, and true times follow the sequence,
 * then the k-th smallest time is within {@code b} of the k-th true time. The bound of a handed time
 * is therefore at least the largest bound among the runs that still have an order or a time
 * pending.
 */
final class GatewayQueue {
  /** With more runs than this in use, neighbouring refusals merge even if their reasons differ. */
  private static final int MAX_DISTINCT_RUN_COUNT = 8192;

  private final int gatewayId;
  private final RunPool runPool;
  private final ByteQueue records = new ByteQueue();
  private @Nullable Run firstRun;
  private @Nullable Run lastRun;
  private @Nullable Run currentRun;
  private long nextInputSequence;
  private long nextOutcomeSequence;
  private long confirmedSequence;
  private short[] batchIndexes = new short[16];
  private int takenCount;
  private int declaredBoundNs;

  // A sliding maximum in constant time: the runs form two generations, and the older one's maximum
  // is forgotten when its last run is removed.
  private @Nullable Run lastOlderRun;
  private int olderBoundNs;
  private int newerBoundNs;

  GatewayQueue(int gatewayId, long nextGatewaySequence, RunPool runPool) {
    this.gatewayId = gatewayId;
    this.runPool = runPool;
    nextInputSequence = nextGatewaySequence;
    nextOutcomeSequence = nextGatewaySequence;
  }

  int getGatewayId() {
    return gatewayId;
  }

  boolean hasTakenOrders() {
    return takenCount > 0;
  }

  boolean isEmpty() {
    return firstRun == null;
  }

  /** Returns the gateway sequence number of the first order that has not been queued. */
  long getNextInputSequence() {
    return nextInputSequence;
  }

  /** Returns the length of the queued order records. */
  int getQueuedBytes() {
    return records.getLength();
  }

  void confirmOutcomes(long gatewaySequence) {
    confirmedSequence = Math.max(confirmedSequence, gatewaySequence);
  }

  /** Queues accepted orders, and returns their run for the caller to complete. */
  Run addAccepted(
      int count, int boundNs, DirectBuffer buffer, int recordsOffset, int recordsLength) {
    records.appendBytes(buffer, recordsOffset, recordsLength);
    newerBoundNs = Math.max(newerBoundNs, boundNs);
    Run run = appendRun(null, count);
    run.queuedCount = count;
    return run;
  }

  /** Queues refusals; returns their run for the caller to complete, or null if they extend one. */
  @Nullable Run addRefused(int count, RefusalReason reason) {
    Run last = lastRun;
    boolean canMerge =
        last != null
            && last.refusalReason != null
            && last.undecidedCount > 0
            && last.undecidedCount <= Integer.MAX_VALUE - count
            && (last.refusalReason == reason || runPool.getUsedCount() > MAX_DISTINCT_RUN_COUNT);
    if (last == null || !canMerge) {
      return appendRun(reason, count);
    }
    last.refusalReason = last.refusalReason == reason ? reason : RefusalReason.OVERLOADED;
    last.undecidedCount += count;
    nextInputSequence += count;
    return null;
  }

  /** Discards every order without an outcome. */
  void clear() {
    while (firstRun != null) {
      removeFirstRun(firstRun);
    }
    records.removeBytes(records.getLength());
    records.trim();
    nextInputSequence = nextOutcomeSequence;
  }

  /**
   * Prepares for a batch in which the ordering may move this gateway's times by {@code extraNs}.
   */
  void startBatch(long extraNs) {
    long maxBoundNs = Math.max(olderBoundNs, newerBoundNs);
    declaredBoundNs = Math.clamp(maxBoundNs + extraNs, 0, Integer.MAX_VALUE);
    currentRun = firstRun;
  }

  /** Moves the head order into the batch at {@code batchIndex}, and returns its stamp. */
  long takeOrder(BatchWriter batch, int batchIndex, long correctedTimeNs) {
    Run run = requireNonNull(currentRun);
    while (run.queuedCount == 0) {
      run = requireNonNull(run.next);
      currentRun = run;
    }
    run.queuedCount--;
    if (takenCount == batchIndexes.length) {
      batchIndexes = Arrays.copyOf(batchIndexes, 2 * takenCount);
    }
    batchIndexes[takenCount++] = (short) batchIndex;
    DirectBuffer buffer = records.getBuffer();
    int offset = records.getHeadOffset();
    int payloadLength = OrderRecord.getPayloadLength(buffer, offset);
    batch.addRecord(
        gatewayId,
        correctedTimeNs,
        declaredBoundNs,
        buffer,
        offset + OrderRecord.HEADER_LENGTH,
        payloadLength);
    records.removeBytes(OrderRecord.HEADER_LENGTH + payloadLength);
    return run.baseStampNs + OrderRecord.getTimeOffsetNs(buffer, offset);
  }

  /** Moves the head result into the batch at {@code batchIndex}. */
  void takeResult(BatchWriter batch, int batchIndex, long baseTimeNs) {
    declaredBoundNs = 0;
    takeOrder(batch, batchIndex, baseTimeNs);
  }

  /**
   * Writes outcome blocks for the taken orders, and for the refusals that no queued order precedes.
   *
   * @param refusalLimit the offset beyond which refusals that no taken order follows are deferred
   * @return the offset after the last block
   */
  int writeOutcomes(MutableDirectBuffer buffer, int offset, long baseSequence, int refusalLimit) {
    int limit = offset;
    int writtenCount = 0;
    int acknowledgedCount = 0;
    for (Run run = firstRun; run != null; run = run.next) {
      RefusalReason reason = run.refusalReason;
      if (reason == null) {
        acknowledgedCount += run.undecidedCount - run.queuedCount;
        run.undecidedCount = run.queuedCount;
      } else if (run.undecidedCount > 0
          && (acknowledgedCount < takenCount || limit < refusalLimit)) {
        limit +=
            writeAcknowledgements(buffer, limit, baseSequence, writtenCount, acknowledgedCount);
        writtenCount = acknowledgedCount;
        limit +=
            OutcomeBlock.writeRefusals(
                buffer,
                limit,
                gatewayId,
                nextOutcomeSequence,
                run.undecidedCount,
                confirmedSequence,
                reason);
        nextOutcomeSequence += run.undecidedCount;
        run.undecidedCount = 0;
      }
      if (run.undecidedCount > 0) {
        break;
      }
    }
    limit += writeAcknowledgements(buffer, limit, baseSequence, writtenCount, acknowledgedCount);
    takenCount = 0;
    return limit;
  }

  /**
   * Removes the runs that have all of their outcomes and no time from {@code minPendingTimeNs} on,
   * and marks the oldest fragment that must still be retained.
   */
  void removeFinishedRuns(long minPendingTimeNs) {
    while (firstRun != null
        && firstRun.undecidedCount == 0
        && firstRun.maxTimeNs < minPendingTimeNs) {
      removeFirstRun(firstRun);
    }
    records.trim();
    for (Run run = firstRun; run != null; run = run.next) {
      if (run.undecidedCount > 0) {
        requireNonNull(run.progress).retainFragment(run.fragmentNumber);
        return;
      }
    }
  }

  private int writeAcknowledgements(
      MutableDirectBuffer buffer, int offset, long baseSequence, int fromIndex, int toIndex) {
    int count = toIndex - fromIndex;
    if (count == 0) {
      return 0;
    }
    long firstSequence = nextOutcomeSequence;
    nextOutcomeSequence += count;
    return OutcomeBlock.writeAcknowledgements(
        buffer,
        offset,
        gatewayId,
        firstSequence,
        count,
        confirmedSequence,
        baseSequence,
        declaredBoundNs,
        batchIndexes,
        fromIndex);
  }

  private Run appendRun(@Nullable RefusalReason reason, int count) {
    Run run = runPool.acquireRun();
    run.refusalReason = reason;
    run.undecidedCount = count;
    run.queuedCount = 0;
    run.maxTimeNs = Long.MIN_VALUE;
    if (lastRun == null) {
      firstRun = run;
    } else {
      lastRun.next = run;
    }
    lastRun = run;
    nextInputSequence += count;
    return run;
  }

  private void removeFirstRun(Run run) {
    firstRun = run.next;
    if (firstRun == null) {
      lastRun = null;
    }
    if (lastOlderRun == null || run.equals(lastOlderRun)) {
      olderBoundNs = firstRun == null ? 0 : newerBoundNs;
      newerBoundNs = 0;
      lastOlderRun = lastRun;
    }
    runPool.releaseRun(run);
  }
}
