package org.bilbrook.checker;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.Model;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive batches of the feed, whose orders the {@link JoinShard}s join with their submissions.
 * The feed thread fills the window, the shards then work on it, and the feed thread reads the
 * results.
 */
final class FeedWindow {
  /**
   * What the orders of one batch share.
   *
   * @param endIndex the index after the batch's last record
   * @param model the model that the batch carries, if any
   * @param tableIndex the batch's index in the {@link BatchTable}
   */
  record Batch(
      long batchNumber,
      int endIndex,
      int resultCount,
      long modelVersion,
      long baseTimeNs,
      @Nullable Model model,
      SpreadStatistics.Completion completion,
      int tableIndex) {}

  static final int MAX_PAYLOADS_LENGTH = Limits.MAX_BATCH_LENGTH;
  static final int MAX_ORDER_COUNT = Limits.MAX_BATCH_RECORD_COUNT;

  /** Each window waits for the slowest shard's CPU, so small ones cannot work off a backlog. */
  private static final int TARGET_ORDER_COUNT = 32 * 1024;

  private static final int ORDERS_PER_PREFETCH = 128;
  private static final int MAX_BATCH_COUNT = 256;

  private final List<Batch> batches = new ArrayList<>();
  private final UnsafeBuffer payloads = new UnsafeBuffer(new byte[MAX_PAYLOADS_LENGTH]);
  private final byte[] shardIndexes = new byte[MAX_ORDER_COUNT];
  private final OrderStream[] streams = new OrderStream[JoinShard.SHARD_COUNT];
  private final int[] readIndexes = new int[JoinShard.SHARD_COUNT];
  private final SequencedOrder record = new SequencedOrder();
  private int orderCount;
  private int payloadsLength;

  FeedWindow() {
    Arrays.setAll(streams, _ -> new OrderStream());
  }

  void clear() {
    batches.clear();
    Arrays.stream(streams).forEach(OrderStream::clear);
    Arrays.fill(readIndexes, 0);
    orderCount = 0;
    payloadsLength = 0;
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  boolean hasCapacityFor(BatchView batch) {
    return batches.size() < MAX_BATCH_COUNT
        && orderCount < TARGET_ORDER_COUNT
        && orderCount + batch.getRecordCount() <= MAX_ORDER_COUNT
        && payloadsLength + batch.getLength() <= payloads.capacity();
  }

  List<Batch> getBatches() {
    return batches;
  }

  OrderStream getStream(int shardIndex) {
    return streams[shardIndex];
  }

  /** Copies the payloads, at the offsets that the records name. */
  void copyPayloadsTo(MutableDirectBuffer target) {
    target.putBytes(0, payloads, 0, payloadsLength);
  }

  void addBatch(BatchView batch, SpreadStatistics.Completion completion, int tableIndex) {
    int length = batch.getOffset() + batch.getLength() - batch.getFirstPayloadOffset();
    payloads.putBytes(payloadsLength, batch.getBuffer(), batch.getFirstPayloadOffset(), length);
    long firstSequence = batch.getFirstSequence();
    record.payloadOffset = payloadsLength;
    for (int i = 0; i < batch.getRecordCount(); i++) {
      record.sequence = firstSequence + i;
      record.gatewayId = batch.getGatewayId(i);
      record.payloadLength = batch.getPayloadLength(i);
      record.correctedNs = batch.getCorrectedTimeNs(i);
      record.declaredBoundNs = batch.getDeclaredBoundNs(i);
      int shardIndex = JoinShard.getShardIndex(record.gatewayId);
      shardIndexes[orderCount + i] = (byte) shardIndex;
      streams[shardIndex].addRecord(record, batches.size());
      record.payloadOffset += record.payloadLength;
    }
    orderCount += batch.getRecordCount();
    payloadsLength += length;
    batches.add(
        new Batch(
            batch.getBatchNumber(),
            orderCount,
            batch.getRecordCount() - batch.getOrderCount(),
            batch.getModelVersion(),
            batch.getBaseTimeNs(),
            batch.hasModel() ? batch.decodeModel() : null,
            completion,
            tableIndex));
  }

  /**
   * Reads the order at {@code index}, which must follow that of the previous call, and returns
   * false if it has no submission of its own.
   */
  boolean readOrder(int index, SequencedOrder order) {
    int shardIndex = shardIndexes[index];
    int streamIndex = readIndexes[shardIndex]++;
    if (streamIndex % ORDERS_PER_PREFETCH == 0) {
      streams[shardIndex].prefetchOrders(streamIndex, ORDERS_PER_PREFETCH);
    }
    streams[shardIndex].readRecord(streamIndex, order);
    return streams[shardIndex].readResult(streamIndex, order);
  }
}
