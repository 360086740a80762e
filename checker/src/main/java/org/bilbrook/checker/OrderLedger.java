package org.bilbrook.checker;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Joins one gateway's submissions with their outcomes and their records in the feed, which may
 * arrive in either order. The last finished orders are kept, so that repeated outcomes and
 * duplicates can be compared with them.
 *
 * <p>The feed does not carry gateway sequence numbers. A record is identified by its payload, or by
 * the acknowledgement that names its sequence number if the payload is too short to be unique.
 */
final class OrderLedger {
  /** The result of a search that found no order. */
  static final long NOT_FOUND = Long.MIN_VALUE;

  private static final int MIN_UNIQUE_PAYLOAD_LENGTH = 6;

  /** After this long, a refused order is dropped although no later order has been sequenced. */
  private static final long REFUSAL_RETENTION_NS = 10 * RunPeriods.NANOS_PER_SECOND;

  // Bound the cost of searching when a broken service produces many unmatched records.
  private static final int MAX_FULL_SEARCH_FAILURES = 100;
  private static final int LIMITED_SEARCH_LENGTH = 256;

  private static final int ORDER_INDEX = 0;
  private static final int TRUE_TIME = 8;
  private static final int STAMP = 16;
  private static final int REPORTED_BOUND = 24;

  /** The sequence number, or the hash of the refusal's reason. */
  private static final int SEQUENCE = 32;

  /** The acknowledgement's time, or the batch's index if the feed record came first. */
  private static final int ACKNOWLEDGEMENT_TIME = 40;

  private static final int ERROR_BEYOND_MEAN = 48;
  private static final int RACE_ID = 52;
  private static final int DECLARED_BOUND = 56;
  private static final int PAYLOAD_LENGTH = 60;
  private static final int FLAGS = 62;

  private static final int ACKNOWLEDGED = 1;
  private static final int REFUSED = 2;
  private static final int SEQUENCED = 4;
  private static final int BACKDATED = 8;
  private static final int RESOLVED = ACKNOWLEDGED | REFUSED;

  private final int gatewayId;
  private final ViolationLog violations;
  private final RecordQueue orders;
  private final int historyLength;
  private final FirstAcknowledgements acknowledgements;
  private long feedCursor;
  private long outcomeCursor;
  private long repeatableOutcomeLimit = Long.MIN_VALUE;
  private int searchFailureCount;

  /** {@code historyLength} is the number of finished orders to keep. */
  OrderLedger(
      int gatewayId,
      int historyLength,
      ViolationLog violations,
      RecordPool pool,
      FirstAcknowledgements acknowledgements) {
    this.historyLength = historyLength;
    this.acknowledgements = acknowledgements;
    this.orders = new RecordQueue(pool);
    this.gatewayId = gatewayId;
    this.violations = violations;
  }

  long getStart() {
    return orders.getStart();
  }

  long getEnd() {
    return orders.getEnd();
  }

  boolean hasOutstandingOrders() {
    return outcomeCursor < orders.getEnd();
  }

  long getTrueTimeNs(long gatewaySequence) {
    return orders.getLong(gatewaySequence, TRUE_TIME);
  }

  boolean isResolved(long gatewaySequence) {
    return (getFlags(gatewaySequence) & RESOLVED) != 0;
  }

  boolean isSequenced(long gatewaySequence) {
    return (getFlags(gatewaySequence) & SEQUENCED) != 0;
  }

  void addSubmission(
      long gatewaySequence,
      long orderIndex,
      int payloadLength,
      long trueTimeNs,
      long stampNs,
      long meanErrorNs,
      long reportedBoundNs,
      int raceId,
      boolean isBackdated) {
    if (gatewaySequence != orders.getEnd()) {
      startAt(gatewaySequence);
    }
    if (gatewaySequence % RecordQueue.RECORDS_PER_PAGE == 0) {
      retireOrders(trueTimeNs);
    }
    orders.append();
    int offset = orders.getOffset(gatewaySequence);
    UnsafeBuffer buffer = orders.getBuffer(gatewaySequence);
    buffer.putLong(offset + ORDER_INDEX, orderIndex);
    buffer.putLong(offset + TRUE_TIME, trueTimeNs);
    buffer.putLong(offset + STAMP, stampNs);
    buffer.putLong(offset + REPORTED_BOUND, reportedBoundNs);
    buffer.putInt(
        offset + ERROR_BEYOND_MEAN,
        Math.clamp(stampNs - trueTimeNs - meanErrorNs, Integer.MIN_VALUE, Integer.MAX_VALUE));
    buffer.putInt(offset + RACE_ID, raceId);
    buffer.putShort(offset + PAYLOAD_LENGTH, (short) payloadLength);
    buffer.putShort(offset + FLAGS, (short) (isBackdated ? BACKDATED : 0));
  }

  /** Returns true if this is the order's first outcome. */
  boolean addAcknowledgement(long gatewaySequence, long sequence, int declaredBoundNs, long nowNs) {
    if (!addOutcome(gatewaySequence, ACKNOWLEDGED, sequence)) {
      return false;
    }
    if (isSequenced(gatewaySequence)) {
      compareWithStored(gatewaySequence, sequence, declaredBoundNs);
      acknowledgements.recordAcknowledgement(
          (int) orders.getLong(gatewaySequence, ACKNOWLEDGEMENT_TIME), nowNs);
    } else {
      storePosition(gatewaySequence, sequence, declaredBoundNs, nowNs);
    }
    return true;
  }

  /** Returns true if this is the order's first outcome. */
  boolean addRefusal(long gatewaySequence, int reasonHash) {
    if (!addOutcome(gatewaySequence, REFUSED, reasonHash)) {
      return false;
    }
    orders.putLong(gatewaySequence, SEQUENCE, reasonHash);
    if (isSequenced(gatewaySequence)) {
      reportViolation(
          Violation.REFUSED_BUT_SEQUENCED, gatewaySequence, "is in the feed but was refused");
    }
    return true;
  }

  /** Drops the orders from {@code nextGatewaySequence} on, which a new logon has fenced. */
  void fenceOrders(long nextGatewaySequence) {
    repeatableOutcomeLimit = nextGatewaySequence;
    if (nextGatewaySequence > getEnd() && getEnd() > 0) {
      reportViolation(
          Violation.GATEWAY_SEQUENCE,
          getEnd(),
          "was never submitted, but a logon skips its number");
    }
    for (long i = Math.max(nextGatewaySequence, getStart()); i < getEnd(); i++) {
      if ((getFlags(i) & ACKNOWLEDGED) != 0) {
        reportViolation(Violation.LOST, i, "was acknowledged, but a later logon reuses its number");
      } else if ((getFlags(i) & REFUSED) != 0) {
        reportViolation(
            Violation.DUPLICATED, i, "was refused, but a later logon reuses its number");
      } else if (isSequenced(i)) {
        reportViolation(Violation.REFUSED_BUT_SEQUENCED, i, "is in the feed but was fenced");
      }
    }
    if (nextGatewaySequence < getEnd()) {
      orders.setRange(Math.min(getStart(), nextGatewaySequence), nextGatewaySequence);
      feedCursor = Math.min(feedCursor, nextGatewaySequence);
      outcomeCursor = Math.min(outcomeCursor, nextGatewaySequence);
    }
  }

  /** Loads the orders that the next {@code count} feed records should hold, and returns any sum. */
  long prefetchOrders(int count) {
    long sum = 0;
    for (long i = Math.max(getStart(), feedCursor);
        i < Math.min(getEnd(), feedCursor + count);
        i++) {
      sum += getTrueTimeNs(i);
    }
    return sum;
  }

  /**
   * Returns the gateway sequence of the order that a feed record holds, or {@link #NOT_FOUND}.
   *
   * @param isFinal true if no more gateway events will be awaited for this record
   */
  long findOrder(SequencedOrder record, DirectBuffer batch, boolean isFinal) {
    boolean isUnique = record.payloadLength >= MIN_UNIQUE_PAYLOAD_LENGTH;
    if (!isFinal && feedCursor == getEnd()) {
      return NOT_FOUND;
    }
    long searchLength =
        searchFailureCount < MAX_FULL_SEARCH_FAILURES ? Integer.MAX_VALUE : LIMITED_SEARCH_LENGTH;
    long start = Math.max(getStart(), feedCursor - searchLength);
    long end = Math.min(getEnd(), feedCursor + searchLength);
    for (long i = feedCursor; i < end; i++) {
      if (isUnique ? hasPayload(i, record, batch) : isAcknowledgedAt(i, record.sequence)) {
        return i;
      }
    }
    for (long i = feedCursor - 1; i >= start; i--) {
      if (isUnique ? hasPayload(i, record, batch) : isAcknowledgedAt(i, record.sequence)) {
        return i;
      }
    }
    if (isFinal) {
      for (long i = feedCursor; i < end && !isUnique; i++) {
        if ((getFlags(i) & REFUSED) == 0 && hasPayload(i, record, batch)) {
          return i;
        }
      }
      searchFailureCount++;
    }
    return NOT_FOUND;
  }

  /** Joins a feed record with its order, and fills in the rest. Returns false for a duplicate. */
  boolean addFeedRecord(long gatewaySequence, SequencedOrder record, DirectBuffer batch) {
    int flags = getFlags(gatewaySequence);
    if ((flags & SEQUENCED) != 0) {
      reportViolation(
          Violation.DUPLICATED, gatewaySequence, "is in the feed again at " + record.sequence);
      return false;
    }
    setFlags(gatewaySequence, flags | SEQUENCED);
    if (gatewaySequence < feedCursor) {
      reportViolation(
          Violation.GATEWAY_SEQUENCE, gatewaySequence, "is in the feed after a later order");
    }
    feedCursor = Math.max(feedCursor, gatewaySequence + 1);
    if (record.payloadLength < MIN_UNIQUE_PAYLOAD_LENGTH
        && !hasPayload(gatewaySequence, record, batch)) {
      reportViolation(Violation.LOST, gatewaySequence, "has another payload in the feed");
    }
    if ((flags & REFUSED) != 0) {
      reportViolation(
          Violation.REFUSED_BUT_SEQUENCED, gatewaySequence, "is in the feed but was refused");
    } else if ((flags & ACKNOWLEDGED) != 0) {
      compareWithStored(gatewaySequence, record.sequence, record.declaredBoundNs);
      acknowledgements.recordAcknowledgement(
          record.batchIndex, orders.getLong(gatewaySequence, ACKNOWLEDGEMENT_TIME));
    } else {
      storePosition(gatewaySequence, record.sequence, record.declaredBoundNs, record.batchIndex);
    }
    int offset = orders.getOffset(gatewaySequence);
    UnsafeBuffer buffer = orders.getBuffer(gatewaySequence);
    record.gatewaySequence = gatewaySequence;
    record.trueTimeNs = buffer.getLong(offset + TRUE_TIME);
    record.stampNs = buffer.getLong(offset + STAMP);
    record.meanErrorNs =
        record.stampNs - record.trueTimeNs - buffer.getInt(offset + ERROR_BEYOND_MEAN);
    record.reportedBoundNs = buffer.getLong(offset + REPORTED_BOUND);
    record.raceId = buffer.getInt(offset + RACE_ID);
    record.isBackdated = (flags & BACKDATED) != 0;
    return true;
  }

  /** Reports the acknowledged orders that the complete feed does not hold. */
  void checkRemainingOrders() {
    for (long i = getStart(); i < getEnd(); i++) {
      checkNotLost(i);
    }
  }

  private void startAt(long gatewaySequence) {
    if (getStart() != getEnd()) {
      reportViolation(
          Violation.GATEWAY_SEQUENCE, gatewaySequence, "was submitted, expected " + getEnd());
      checkRemainingOrders();
    }
    orders.setRange(gatewaySequence, gatewaySequence);
    feedCursor = gatewaySequence;
    outcomeCursor = gatewaySequence;
  }

  private void retireOrders(long nowNs) {
    long start = getStart();
    long limit = Math.min(outcomeCursor, getEnd() - historyLength);
    while (start < limit
        && isResolved(start)
        && (start < feedCursor
            || ((getFlags(start) & REFUSED) != 0
                && nowNs - getTrueTimeNs(start) > REFUSAL_RETENTION_NS))) {
      checkNotLost(start++);
    }
    orders.setRange(start, getEnd());
    feedCursor = Math.max(feedCursor, start);
  }

  private boolean addOutcome(long gatewaySequence, int outcome, long sequence) {
    if (!orders.contains(gatewaySequence)) {
      if (gatewaySequence >= repeatableOutcomeLimit) {
        reportViolation(
            Violation.DUPLICATED, gatewaySequence, "has an outcome but is not outstanding");
      }
      return false;
    }
    int flags = getFlags(gatewaySequence);
    if ((flags & RESOLVED) != 0) {
      if ((flags & outcome) == 0 || gatewaySequence >= repeatableOutcomeLimit) {
        reportViolation(Violation.DUPLICATED, gatewaySequence, "has a second outcome");
      } else if (outcome == ACKNOWLEDGED && orders.getLong(gatewaySequence, SEQUENCE) != sequence) {
        reportViolation(Violation.MOVED, gatewaySequence, "was acknowledged again at " + sequence);
      } else if (orders.getLong(gatewaySequence, SEQUENCE) != sequence) {
        reportViolation(
            Violation.DUPLICATED, gatewaySequence, "was refused again for another reason");
      }
      return false;
    }
    if (gatewaySequence > outcomeCursor) {
      reportViolation(
          Violation.GATEWAY_SEQUENCE, gatewaySequence, "has an outcome before " + outcomeCursor);
    }
    outcomeCursor = Math.max(outcomeCursor, gatewaySequence + 1);
    setFlags(gatewaySequence, flags | outcome);
    return true;
  }

  private void storePosition(long gatewaySequence, long sequence, int boundNs, long timeNs) {
    int offset = orders.getOffset(gatewaySequence);
    orders.getBuffer(gatewaySequence).putLong(offset + SEQUENCE, sequence);
    orders.getBuffer(gatewaySequence).putInt(offset + DECLARED_BOUND, boundNs);
    orders.getBuffer(gatewaySequence).putLong(offset + ACKNOWLEDGEMENT_TIME, timeNs);
  }

  private void compareWithStored(long gatewaySequence, long sequence, int boundNs) {
    long storedSequence = orders.getLong(gatewaySequence, SEQUENCE);
    int storedBoundNs =
        orders
            .getBuffer(gatewaySequence)
            .getInt(orders.getOffset(gatewaySequence) + DECLARED_BOUND);
    if (storedSequence != sequence) {
      reportViolation(
          Violation.MOVED,
          gatewaySequence,
          "has sequences " + storedSequence + " and " + sequence + " in acknowledgement and feed");
    } else if (storedBoundNs != boundNs) {
      reportViolation(
          Violation.DIVERGENT,
          gatewaySequence,
          "has bounds " + storedBoundNs + " and " + boundNs + " ns in acknowledgement and feed");
    }
  }

  private void checkNotLost(long gatewaySequence) {
    if ((getFlags(gatewaySequence) & (ACKNOWLEDGED | SEQUENCED)) == ACKNOWLEDGED) {
      long sequence = orders.getLong(gatewaySequence, SEQUENCE);
      reportViolation(
          Violation.LOST, gatewaySequence, "acknowledged at " + sequence + " is not in the feed");
    }
  }

  private boolean hasPayload(long gatewaySequence, SequencedOrder record, DirectBuffer batch) {
    int offset = orders.getOffset(gatewaySequence);
    UnsafeBuffer buffer = orders.getBuffer(gatewaySequence);
    return buffer.getShort(offset + PAYLOAD_LENGTH) == record.payloadLength
        && OrderPayloads.matchesPayload(
            gatewayId,
            buffer.getLong(offset + ORDER_INDEX),
            batch,
            record.payloadOffset,
            record.payloadLength);
  }

  private boolean isAcknowledgedAt(long gatewaySequence, long sequence) {
    return (getFlags(gatewaySequence) & ACKNOWLEDGED) != 0
        && orders.getLong(gatewaySequence, SEQUENCE) == sequence;
  }

  private int getFlags(long gatewaySequence) {
    return orders.getBuffer(gatewaySequence).getShort(orders.getOffset(gatewaySequence) + FLAGS);
  }

  private void setFlags(long gatewaySequence, int flags) {
    orders
        .getBuffer(gatewaySequence)
        .putShort(orders.getOffset(gatewaySequence) + FLAGS, (short) flags);
  }

  private void reportViolation(Violation violation, long gatewaySequence, String finding) {
    violations.addViolation(
        violation, "gateway %d order %d %s", gatewayId, gatewaySequence, finding);
  }
}
