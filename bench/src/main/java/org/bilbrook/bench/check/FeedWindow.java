package org.bilbrook.bench.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.Model;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive batches of the feed, whose orders the {@link JoinShard}s join with their submissions.
 *
 * <p>An order has an <i>index</i>, in feed order, and a <i>slot</i>. Slots are grouped by gateway,
 * so that a shard reads each ledger sequentially and writes its own part of the results. The feed
 * thread fills the window, the shards then work on it, and the feed thread reads the results.
 */
final class FeedWindow {
  /**
   * What the orders of one batch share.
   *
   * @param endIndex the index after the batch's last order
   * @param model the model that the batch carries, if any
   * @param lastDeliveryNs the last healthy delivery, or NEVER if one is missing
   * @param earliestAcknowledgementNs an earlier acknowledgement would reveal the batch early
   */
  record Batch(
      long batchNumber,
      int endIndex,
      long modelVersion,
      @Nullable Model model,
      long lastDeliveryNs,
      long earliestAcknowledgementNs) {}

  private static final int MAX_ORDER_COUNT = 2 * Limits.MAX_BATCH_RECORD_COUNT;
  private static final int MAX_BATCH_COUNT = 256;
  private static final int RECORD_FIELD_COUNT = 4;
  private static final int RESULT_FIELD_COUNT = 6;
  private static final long JOINED = 1;
  private static final long EXEMPT = 2;

  private final List<Batch> batches = new ArrayList<>();
  private final UnsafeBuffer payloads = new UnsafeBuffer(new byte[2 * Limits.MAX_BATCH_LENGTH]);
  private final long[] records = new long[MAX_ORDER_COUNT * RECORD_FIELD_COUNT];
  private final long[] results = new long[MAX_ORDER_COUNT * RESULT_FIELD_COUNT];
  private final int[] indexBySlot = new int[MAX_ORDER_COUNT];
  private final int[] slotByIndex = new int[MAX_ORDER_COUNT];

  // The last element is for all identifiers that no gateway of the run has.
  private final int[] nextSlots;
  private final int[] endSlots;

  private int orderCount;
  private int payloadsLength;

  FeedWindow(int gatewayCount) {
    nextSlots = new int[gatewayCount + 1];
    endSlots = new int[gatewayCount + 1];
  }

  void clear() {
    batches.clear();
    Arrays.fill(nextSlots, 0);
    Arrays.fill(endSlots, 0);
    orderCount = 0;
    payloadsLength = 0;
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  boolean hasCapacityFor(BatchView batch) {
    return batches.size() < MAX_BATCH_COUNT
        && orderCount + batch.getOrderCount() <= MAX_ORDER_COUNT
        && payloadsLength + batch.getLength() <= payloads.capacity();
  }

  List<Batch> getBatches() {
    return batches;
  }

  DirectBuffer getPayloads() {
    return payloads;
  }

  void addBatch(BatchView batch, long lastDeliveryNs, long earliestAcknowledgementNs) {
    int length = batch.getOffset() + batch.getLength() - batch.getFirstPayloadOffset();
    payloads.putBytes(payloadsLength, batch.getBuffer(), batch.getFirstPayloadOffset(), length);
    long firstSequence = batch.getFirstSequence();
    long payloadOffset = payloadsLength;
    for (int i = 0; i < batch.getOrderCount(); i++) {
      int gatewayId = batch.getGatewayId(i);
      long payloadLength = batch.getPayloadLength(i);
      int offset = (orderCount + i) * RECORD_FIELD_COUNT;
      records[offset] = payloadOffset << 32 | payloadLength << 16 | gatewayId;
      records[offset + 1] = (long) batch.getDeclaredBoundNs(i) << 32 | batches.size();
      records[offset + 2] = batch.getCorrectedTimeNs(i);
      records[offset + 3] = firstSequence + i;
      endSlots[toGroup(gatewayId)]++;
      payloadOffset += payloadLength;
    }
    orderCount += batch.getOrderCount();
    payloadsLength += length;
    batches.add(
        new Batch(
            batch.getBatchNumber(),
            orderCount,
            batch.getModelVersion(),
            batch.hasModel() ? batch.decodeModel() : null,
            lastDeliveryNs,
            earliestAcknowledgementNs));
  }

  /** Assigns the slots, after the last {@link #addBatch}. */
  void groupByGateway() {
    int firstSlot = 0;
    for (int group = 0; group < endSlots.length; group++) {
      nextSlots[group] = firstSlot;
      firstSlot += endSlots[group];
      endSlots[group] = nextSlots[group];
    }
    for (int index = 0; index < orderCount; index++) {
      int slot = endSlots[toGroup((char) records[index * RECORD_FIELD_COUNT])]++;
      indexBySlot[slot] = index;
      slotByIndex[index] = slot;
    }
  }

  /** Returns the first slot of {@code gatewayId} that has no result. */
  int getNextSlot(int gatewayId) {
    return nextSlots[gatewayId];
  }

  void setNextSlot(int gatewayId, int slot) {
    nextSlots[gatewayId] = slot;
  }

  int getEndSlot(int gatewayId) {
    return endSlots[gatewayId];
  }

  /** Reads what the feed says about the order in {@code slot}, and returns its batch. */
  Batch readSlot(int slot, SequencedOrder order) {
    int index = indexBySlot[slot];
    readRecord(index, order);
    return batches.get((int) records[index * RECORD_FIELD_COUNT + 1]);
  }

  /** Reads what the feed says about the order at {@code index}. */
  void readRecord(int index, SequencedOrder order) {
    int offset = index * RECORD_FIELD_COUNT;
    long location = records[offset];
    order.gatewayId = (char) location;
    order.payloadLength = (char) (location >> 16);
    order.payloadOffset = (int) (location >> 32);
    order.declaredBoundNs = (int) (records[offset + 1] >> 32);
    order.correctedNs = records[offset + 2];
    order.sequence = records[offset + 3];
  }

  void writeResult(int slot, SequencedOrder order) {
    int offset = slot * RESULT_FIELD_COUNT;
    results[offset] = (long) order.raceId << 32 | JOINED | (order.isExemptFromTrueTime ? EXEMPT : 0);
    results[offset + 1] = order.gatewaySequence;
    results[offset + 2] = order.trueTimeNs;
    results[offset + 3] = order.stampNs;
    results[offset + 4] = order.meanErrorNs;
    results[offset + 5] = order.reportedBoundNs;
  }

  /** Marks the order in {@code slot} as a duplicate, which has no submission of its own. */
  void writeEmptyResult(int slot) {
    results[slot * RESULT_FIELD_COUNT] = 0;
  }

  /** Reads the submission of the order at {@code index}; returns false if it has none. */
  boolean readResult(int index, SequencedOrder order) {
    int offset = slotByIndex[index] * RESULT_FIELD_COUNT;
    long flags = results[offset];
    order.raceId = (int) (flags >> 32);
    order.isExemptFromTrueTime = (flags & EXEMPT) != 0;
    order.gatewaySequence = results[offset + 1];
    order.trueTimeNs = results[offset + 2];
    order.stampNs = results[offset + 3];
    order.meanErrorNs = results[offset + 4];
    order.reportedBoundNs = results[offset + 5];
    return (flags & JOINED) != 0;
  }

  private int toGroup(int gatewayId) {
    return Math.min(gatewayId, endSlots.length - 1);
  }
}
