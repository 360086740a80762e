package org.bilbrook.checker;

import java.util.Arrays;

/**
 * One shard's orders of a {@link FeedWindow} in feed order: what the feed says about each, and the
 * result of its join. Only sequential access may cross threads, because a random access to another
 * core's cache line takes longer than the whole join; see journal/checker.md.
 */
final class OrderStream {
  private static final int RECORD_FIELD_COUNT = 4;
  private static final int RESULT_FIELD_COUNT = 6;
  private static final int LINE_FIELD_COUNT = 8;
  private static final int INITIAL_CAPACITY = 1024;
  private static final long JOINED = 1;
  private static final long BACKDATED = 2;

  private long[] records = new long[INITIAL_CAPACITY * RECORD_FIELD_COUNT];
  private long[] results = new long[0];
  private int orderCount;

  /** Keeps the compiler from removing the prefetching loads. */
  private long prefetchSum;

  int getOrderCount() {
    return orderCount;
  }

  void clear() {
    orderCount = 0;
  }

  /** Appends the feed's fields of {@code order}, of the window's batch at {@code batchIndex}. */
  void addRecord(SequencedOrder order, int batchIndex) {
    int offset = orderCount++ * RECORD_FIELD_COUNT;
    if (offset == records.length) {
      records = Arrays.copyOf(records, 2 * offset);
    }
    records[offset] =
        (long) order.payloadOffset << 32 | (long) order.payloadLength << 16 | order.gatewayId;
    records[offset + 1] = (long) order.declaredBoundNs << 32 | batchIndex;
    records[offset + 2] = order.correctedNs;
    records[offset + 3] = order.sequence;
  }

  /** Replaces the records with those of {@code source}, which have no results yet. */
  void copyRecordsFrom(OrderStream source) {
    orderCount = source.orderCount;
    records = ensureLength(records, orderCount * RECORD_FIELD_COUNT);
    results = ensureLength(results, orderCount * RESULT_FIELD_COUNT);
    System.arraycopy(source.records, 0, records, 0, orderCount * RECORD_FIELD_COUNT);
  }

  void copyResultsFrom(OrderStream source) {
    results = ensureLength(results, orderCount * RESULT_FIELD_COUNT);
    System.arraycopy(source.results, 0, results, 0, orderCount * RESULT_FIELD_COUNT);
  }

  int getGatewayId(int index) {
    return (char) records[index * RECORD_FIELD_COUNT];
  }

  int getPayloadOffset(int index) {
    return (int) (records[index * RECORD_FIELD_COUNT] >> 32);
  }

  /** Reads the feed's fields of the order at {@code index}, and returns its batch's index. */
  int readRecord(int index, SequencedOrder order) {
    int offset = index * RECORD_FIELD_COUNT;
    long location = records[offset];
    order.gatewayId = (char) location;
    order.payloadLength = (char) (location >> 16);
    order.payloadOffset = (int) (location >> 32);
    order.declaredBoundNs = (int) (records[offset + 1] >> 32);
    order.correctedNs = records[offset + 2];
    order.sequence = records[offset + 3];
    return (int) records[offset + 1];
  }

  void writeResult(int index, SequencedOrder order) {
    int offset = index * RESULT_FIELD_COUNT;
    results[offset] = (long) order.raceId << 32 | JOINED | (order.isBackdated ? BACKDATED : 0);
    results[offset + 1] = order.gatewaySequence;
    results[offset + 2] = order.trueTimeNs;
    results[offset + 3] = order.stampNs;
    results[offset + 4] = order.meanErrorNs;
    results[offset + 5] = order.reportedBoundNs;
  }

  /** Marks the order at {@code index} as a duplicate, which has no submission of its own. */
  void writeEmptyResult(int index) {
    results[index * RESULT_FIELD_COUNT] = 0;
  }

  /** Loads the next {@code count} orders from {@code index} in loops whose cache misses overlap. */
  void prefetchOrders(int index, int count) {
    int endIndex = Math.min(orderCount, index + count);
    long sum = prefetchSum;
    for (int i = index * RECORD_FIELD_COUNT;
        i < endIndex * RECORD_FIELD_COUNT;
        i += LINE_FIELD_COUNT) {
      sum += records[i];
    }
    for (int i = index * RESULT_FIELD_COUNT;
        i < endIndex * RESULT_FIELD_COUNT;
        i += LINE_FIELD_COUNT) {
      sum += results[i];
    }
    prefetchSum = sum;
  }

  /** Reads the submission of the order at {@code index}; returns false if it has none. */
  boolean readResult(int index, SequencedOrder order) {
    int offset = index * RESULT_FIELD_COUNT;
    long flags = results[offset];
    order.raceId = (int) (flags >> 32);
    order.isBackdated = (flags & BACKDATED) != 0;
    order.gatewaySequence = results[offset + 1];
    order.trueTimeNs = results[offset + 2];
    order.stampNs = results[offset + 3];
    order.meanErrorNs = results[offset + 4];
    order.reportedBoundNs = results[offset + 5];
    return (flags & JOINED) != 0;
  }

  private static long[] ensureLength(long[] values, int length) {
    return values.length >= length ? values : new long[2 * length];
  }
}
