package org.bilbrook.server.simulation;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.bilbrook.client.participant.Delivery;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.RefusalReason;

/**
 * Checks what the clients receive against each other and against the commits of the real log.
 * Violations are collected instead of thrown, since the transport catches a handler's exceptions.
 */
final class FeedChecker {
  /** A committed batch and the times at which firms learned of it. */
  private static final class Batch {
    final byte[] content;
    long releaseTimeNs;
    long firstDeliveryTrueTimeNs = Long.MAX_VALUE;

    /** The earliest market time of a disclosure, plus the allowance of that disclosure. */
    long firstDisclosureTimeNs = Long.MAX_VALUE;

    String firstDisclosure;

    Batch(byte[] content) {
      this.content = content;
    }
  }

  private record FeedRecord(OrderLedger.Order order, Batch batch, boolean isResult, int boundNs) {}

  private final OrderLedger ledger;
  private final LongSupplier trueClock;
  private final LongSupplier marketClock;
  private final long spreadTargetNs;
  private final List<Batch> batches = new ArrayList<>();
  private final List<FeedRecord> records = new ArrayList<>();
  private final Map<Integer, OrderLedger.Order> lastOrderByGatewayId = new HashMap<>();
  private final List<Violation> violations = new ArrayList<>();
  private long lastDegradationTimeNs;

  FeedChecker(
      OrderLedger ledger, LongSupplier trueClock, LongSupplier marketClock, long spreadTargetNs) {
    this.ledger = ledger;
    this.trueClock = trueClock;
    this.marketClock = marketClock;
    this.spreadTargetNs = spreadTargetNs;
  }

  List<Violation> getViolations() {
    return violations;
  }

  long getLastSequence() {
    return records.size();
  }

  /** Returns the true time of the last refusal or late delivery. */
  long getLastDegradationTimeNs() {
    return lastDegradationTimeNs;
  }

  /** Returns a hash of all committed batches. */
  int computeFeedHash() {
    return batches.stream().map(batch -> Arrays.hashCode(batch.content)).toList().hashCode();
  }

  void reportViolation(Violation.Kind kind, String detail) {
    violations.add(new Violation(kind, detail + " at " + trueClock.getAsLong() + " ns"));
  }

  /** Records a batch that the log of any replica has delivered as committed. */
  void recordCommit(BatchView view) {
    long batchNumber = view.getBatchNumber();
    byte[] content = copyBytes(view, view.getOffset(), view.getLength());
    if (batchNumber <= batches.size()) {
      if (!Arrays.equals(content, getBatch(batchNumber).content)) {
        reportViolation(Violation.Kind.COMMITTED_ENTRY_CHANGED, "batch " + batchNumber);
      }
    } else if (batchNumber != batches.size() + 1 || view.getFirstSequence() != records.size() + 1) {
      reportViolation(Violation.Kind.WRONG_FEED, "gap before committed batch " + batchNumber);
    } else {
      batches.add(new Batch(content));
      int payloadOffset = view.getFirstPayloadOffset();
      for (int index = 0; index < view.getRecordCount(); index++) {
        addRecord(view, index, copyBytes(view, payloadOffset, view.getPayloadLength(index)));
        payloadOffset += view.getPayloadLength(index);
      }
    }
  }

  void recordAcknowledgement(OrderLedger.Order order, long sequence, long declaredBoundNs) {
    if (order.refusal != null || (order.hasOutcome() && order.acknowledgedSequence != sequence)) {
      reportViolation(Violation.Kind.WRONG_OUTCOME, "second outcome " + sequence + " for " + order);
    }
    order.acknowledgedSequence = sequence;
    order.acknowledgedBoundNs = declaredBoundNs;
    if (sequence > records.size()) {
      reportViolation(Violation.Kind.ACKNOWLEDGED_BEFORE_COMMIT, order.toString());
    } else if (sequence != order.committedSequence) {
      reportViolation(Violation.Kind.WRONG_OUTCOME, "wrong sequence number for " + order);
    } else {
      recordDisclosure(records.get((int) sequence - 1).batch(), 0, "acknowledgement");
    }
  }

  void recordRefusal(OrderLedger.Order order, RefusalReason reason) {
    if (order.hasOutcome() && order.refusal != reason) {
      reportViolation(Violation.Kind.WRONG_OUTCOME, "second outcome " + reason + " for " + order);
    }
    order.refusal = reason;
    lastDegradationTimeNs = trueClock.getAsLong();
  }

  void recordDelivery(String host, Delivery delivery) {
    BatchView view = delivery.getBatch();
    String description = "batch " + view.getBatchNumber() + " at " + host;
    if (view.getBatchNumber() > batches.size()) {
      reportViolation(Violation.Kind.DELIVERED_BEFORE_COMMIT, description);
      return;
    }
    Batch batch = getBatch(view.getBatchNumber());
    if (!Arrays.equals(batch.content, copyBytes(view, view.getOffset(), view.getLength()))) {
      reportViolation(Violation.Kind.WRONG_FEED, description + " differs from the log");
    }
    if (!delivery.hasModel()) {
      reportViolation(Violation.Kind.WRONG_FEED, description + " has no model");
    }
    long nowNs = trueClock.getAsLong();
    batch.firstDeliveryTrueTimeNs = Math.min(batch.firstDeliveryTrueTimeNs, nowNs);
    long lagNs = nowNs - batch.firstDeliveryTrueTimeNs;
    if (delivery.isLate()) {
      lastDegradationTimeNs = nowNs;
    } else if (lagNs > 2 * spreadTargetNs) {
      reportViolation(Violation.Kind.UNMARKED_LATE, description + " lags by " + lagNs + " ns");
    }
    batch.releaseTimeNs = Math.max(batch.releaseTimeNs, delivery.getReleaseTimeNs());
    long allowanceNs = (long) delivery.getPathCompensationNs() + delivery.getRelayClockBoundNs();
    recordDisclosure(batch, allowanceNs, description);
  }

  /** Checks the promises that need the complete history. All orders must have been resolved. */
  void verifyHistory() {
    for (OrderLedger.Order order : ledger.getOrders()) {
      if (order.hasOutcome() == order.isDiscarded
          || order.acknowledgedSequence != order.committedSequence) {
        reportViolation(Violation.Kind.WRONG_OUTCOME, order.toString());
      }
    }
    verifyTrueTimeOrder();
  }

  /**
   * Uses the smaller of the bounds in the feed and in the acknowledgement, since both must hold.
   */
  private void verifyTrueTimeOrder() {
    FeedRecord latest = null;
    long latestLowerLimitNs = Long.MIN_VALUE;
    for (FeedRecord current : records) {
      if (current.isResult() || !current.order().hasHonestStamp) {
        continue;
      }
      OrderLedger.Order order = current.order();
      long boundNs = Math.min(current.boundNs(), order.acknowledgedBoundNs);
      if (order.trueTimeNs + boundNs < latestLowerLimitNs) {
        reportViolation(
            Violation.Kind.TRUE_TIME_ORDER,
            "%s with bound %d ns precedes %s with bound %d ns"
                .formatted(
                    latest.order(),
                    latest.order().trueTimeNs - latestLowerLimitNs,
                    order,
                    boundNs));
        return;
      }
      if (order.trueTimeNs - boundNs > latestLowerLimitNs) {
        latestLowerLimitNs = order.trueTimeNs - boundNs;
        latest = current;
      }
    }
  }

  private void addRecord(BatchView view, int index, byte[] payload) {
    OrderLedger.Order order = ledger.findOrder(payload);
    boolean isResult = index >= view.getOrderCount();
    records.add(new FeedRecord(order, batches.getLast(), isResult, view.getDeclaredBoundNs(index)));
    if (order == null || order.gatewayId != view.getGatewayId(index)) {
      reportViolation(Violation.Kind.WRONG_FEED, "nobody submitted record " + records.size());
      return;
    }
    if (order.committedSequence != 0) {
      reportViolation(Violation.Kind.DUPLICATE_ORDER, order + " again at " + records.size());
    }
    order.committedSequence = records.size();
    OrderLedger.Order previous = lastOrderByGatewayId.put(order.gatewayId, order);
    if (previous != null && previous.gatewaySequence >= order.gatewaySequence) {
      reportViolation(Violation.Kind.GATEWAY_SEQUENCE, order + " follows " + previous);
    }
  }

  /** The release time may become known only with a later delivery, so each call checks again. */
  private void recordDisclosure(Batch batch, long allowanceNs, String description) {
    long timeNs = marketClock.getAsLong() + allowanceNs;
    if (timeNs < batch.firstDisclosureTimeNs) {
      batch.firstDisclosureTimeNs = timeNs;
      batch.firstDisclosure = description;
    }
    long leadNs = batch.releaseTimeNs - batch.firstDisclosureTimeNs;
    if (leadNs > 0) {
      reportViolation(
          Violation.Kind.REVEALED_BEFORE_RELEASE,
          batch.firstDisclosure + " is early by " + leadNs + " ns");
    }
  }

  private Batch getBatch(long batchNumber) {
    return batches.get((int) batchNumber - 1);
  }

  private static byte[] copyBytes(BatchView view, int offset, int length) {
    byte[] bytes = new byte[length];
    view.getBuffer().getBytes(offset, bytes);
    return bytes;
  }
}
