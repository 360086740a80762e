package org.bilbrook.server.replica.merge;

import static java.util.Objects.requireNonNull;

import org.agrona.MutableDirectBuffer;
import org.bilbrook.core.ordering.SequenceRule;
import org.bilbrook.protocol.OutcomeBlock;
import org.bilbrook.protocol.PackedOutcomes;
import org.bilbrook.protocol.RefusalReason;
import org.jspecify.annotations.Nullable;

/**
 * The leader's list of one gateway's runs that lack outcomes, in gateway sequence. The {@link
 * SequenceRule} gives the orders ascending times, from which {@link PendingTimes} selects each
 * batch.
 *
 * <p>If each stamp is within {@code b} of its order's true time, and true times follow the
 * sequence, then so is the latest stamp up to that order. A run's bound therefore includes that of
 * the earlier run whose time one of its orders may have taken.
 */
final class GatewayQueue {
  private final int gatewayId;
  private @Nullable Run firstRun;
  private @Nullable Run lastRun;
  private long nextInputSequence;
  private long nextOutcomeSequence;
  private long confirmedSequence;

  /** Includes the confirmations of earlier clients, which must not be logged. */
  private long maxConfirmedSequence;

  // The latest time of a queued order, before or after the rule, and the bound of the run that it
  // came from.
  private long lastTimeNs = SequenceRule.NO_TIME_NS;
  private int lastTimeBoundNs;

  /** The number of records in the last batch that have no outcome block yet. */
  private int takenCount;

  /** The number of accepted results that are in no batch yet. */
  int queuedResultCount;

  /** Whether the merger lists this queue as having outcomes for the next entry. */
  boolean isListed;

  GatewayQueue(int gatewayId, long nextGatewaySequence) {
    this.gatewayId = gatewayId;
    nextInputSequence = nextGatewaySequence;
    nextOutcomeSequence = nextGatewaySequence;
  }

  int getGatewayId() {
    return gatewayId;
  }

  /** Returns the gateway sequence number of the first order that has not been queued. */
  long getNextInputSequence() {
    return nextInputSequence;
  }

  /** Returns the gateway sequence number of the first order whose outcome is in no entry. */
  long getNextOutcomeSequence() {
    return nextOutcomeSequence;
  }

  /** Returns the number of orders, with or without an outcome, after the last confirmed one. */
  long getUnconfirmedCount() {
    return nextInputSequence - 1 - maxConfirmedSequence;
  }

  long getConfirmedSequence() {
    return confirmedSequence;
  }

  @Nullable Run getFirstRun() {
    return firstRun;
  }

  boolean isEmpty() {
    return firstRun == null;
  }

  /** Returns whether refusals are at the head, and so need not wait for any order. */
  boolean hasDueRefusals() {
    return firstRun != null && firstRun.refusalReason != null;
  }

  /** Ignores the part of a confirmation that covers orders without an outcome. */
  void confirmOutcomes(long gatewaySequence) {
    confirmedSequence =
        Math.max(confirmedSequence, Math.min(gatewaySequence, nextOutcomeSequence - 1));
    maxConfirmedSequence = Math.max(maxConfirmedSequence, confirmedSequence);
  }

  void clearConfirmation() {
    confirmedSequence = 0;
  }

  /** Returns the time that precedes a new run, whose earliest time is {@code minTimeNs}. */
  long startTimes(long minTimeNs) {
    if (isEmpty() && minTimeNs < lastTimeNs) {
      // The horizon follows every sequenced order, and a clamp to it widens the bound.
      lastTimeNs = minTimeNs;
    }
    return lastTimeNs;
  }

  /**
   * Records a run's times, and returns their bound.
   *
   * @param minTimeNs the earliest time before the {@link SequenceRule}
   * @param maxTimeNs the latest time before or after it
   */
  int recordTimes(long minTimeNs, long maxTimeNs, int boundNs) {
    int runBoundNs = minTimeNs < lastTimeNs ? Math.max(boundNs, lastTimeBoundNs) : boundNs;
    if (maxTimeNs > lastTimeNs) {
      lastTimeNs = maxTimeNs;
      lastTimeBoundNs = boundNs;
    }
    return runBoundNs;
  }

  void addRun(Run run) {
    if (lastRun == null) {
      firstRun = run;
    } else {
      lastRun.next = run;
    }
    lastRun = run;
    nextInputSequence += run.undecidedCount;
  }

  /**
   * Adds refusals to the last run if that holds refusals of the same source, and returns whether it
   * did.
   *
   * @param isOverloaded merges refusals even if their reasons differ, as {@code OVERLOADED}, or if
   *     their rate limits differ, without a limit
   */
  boolean tryExtendRefusals(
      int count,
      RefusalReason reason,
      long maxOrdersPerSecond,
      int firmGatewayCount,
      FragmentProgress progress,
      boolean isOverloaded) {
    Run last = lastRun;
    if (last == null
        || last.refusalReason == null
        || !progress.equals(requireNonNull(last.fragment).progress)
        || last.undecidedCount > Integer.MAX_VALUE - count) {
      return false;
    }
    if (last.refusalReason != reason
        || last.maxOrdersPerSecond != maxOrdersPerSecond
        || last.firmGatewayCount != firmGatewayCount) {
      if (!isOverloaded) {
        return false;
      }
      last.refusalReason = last.refusalReason == reason ? reason : RefusalReason.OVERLOADED;
      last.maxOrdersPerSecond = 0;
      last.firmGatewayCount = 0;
    }
    last.undecidedCount += count;
    nextInputSequence += count;
    return true;
  }

  /** Discards every order without an outcome. */
  void clear() {
    for (; firstRun != null; firstRun = firstRun.next) {
      firstRun.finishRun();
    }
    lastRun = null;
    queuedResultCount = 0;
    nextInputSequence = nextOutcomeSequence;
    lastTimeNs = SequenceRule.NO_TIME_NS;
  }

  /** Notes that {@code count} more records of the batch are this gateway's. */
  void addTakenRecords(int count) {
    takenCount += count;
  }

  /**
   * Writes outcome blocks for the taken orders, and for the refusals that no queued order precedes.
   *
   * @param refusalLimit the offset beyond which refusals that no taken order follows are deferred
   * @return the offset after the last block
   */
  int writeOutcomes(MutableDirectBuffer buffer, int offset, int refusalLimit) {
    int limit = offset;
    int acknowledgedCount = 0;
    for (; firstRun != null; firstRun = firstRun.next) {
      Run run = firstRun;
      RefusalReason reason = run.refusalReason;
      if (reason == null) {
        acknowledgedCount += run.undecidedCount - run.queuedCount;
        run.undecidedCount = run.queuedCount;
      } else if (acknowledgedCount < takenCount || limit < refusalLimit) {
        limit = writeAcknowledgements(buffer, limit, acknowledgedCount);
        acknowledgedCount = 0;
        int blockLength =
            OutcomeBlock.writeRefusals(
                buffer,
                limit,
                gatewayId,
                nextOutcomeSequence,
                run.undecidedCount,
                confirmedSequence,
                reason);
        OutcomeBlock.writeRateLimit(buffer, limit, run.maxOrdersPerSecond, run.firmGatewayCount);
        limit += blockLength;
        nextOutcomeSequence += run.undecidedCount;
        run.undecidedCount = 0;
      }
      if (run.undecidedCount > 0) {
        break;
      }
      run.finishRun();
    }
    if (firstRun == null) {
      lastRun = null;
    }
    return writeAcknowledgements(buffer, limit, acknowledgedCount);
  }

  private int writeAcknowledgements(MutableDirectBuffer buffer, int offset, int count) {
    if (count == 0) {
      return offset;
    }
    int limit =
        PackedOutcomes.writeAcknowledgements(
            buffer, offset, gatewayId, nextOutcomeSequence, count, confirmedSequence);
    nextOutcomeSequence += count;
    takenCount -= count;
    return limit;
  }
}
