package org.bilbrook.server.sequencer;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.IntArrayQueue;
import org.bilbrook.core.ordering.BatchOrderer;
import org.bilbrook.core.ordering.PreparedModel;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OrderRecord;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.protocol.sbe.sequencer.RunHeaderDecoder;
import org.bilbrook.protocol.sbe.sequencer.RunKind;

/**
 * Merges the runs of all sources into batches and outcomes. It lives for one leadership, and
 * allocates nothing per order.
 */
final class OrderMerger {
  private static final byte[] NO_MODEL = new byte[0];
  private static final int MAX_RESULT_COUNT = 4096;
  private static final int MAX_RESULT_BYTES = 192 * 1024;
  private static final int MAX_TRAILING_REFUSAL_BYTES = 128 * 1024;
  private static final int MAX_BACKLOG_ORDER_COUNT = PendingTimes.MAX_SELECTED_COUNT;
  private static final int MAX_BACKLOG_RUN_COUNT = 4 * 1024;

  private final GatewayQueue[] queues = new GatewayQueue[Limits.MAX_GATEWAY_COUNT];
  private final int[] maxPayloadLengths = new int[Limits.MAX_GATEWAY_COUNT];
  private final IntUnaryOperator maxPayloadLengthLookup = id -> maxPayloadLengths[id];
  private final int[] penaltiesNs = new int[Limits.MAX_GATEWAY_COUNT];
  private final int[] stampOffsetsNs = new int[PendingTimes.MAX_SELECTED_COUNT];
  private final List<GatewayQueue> activeQueues = new ArrayList<>();
  private final IntArrayQueue resultGatewayIds = new IntArrayQueue(-1);
  private final RunPool runPool = new RunPool();
  private final BatchOrderer orderer = new BatchOrderer();
  private final BatchWriter batch = new BatchWriter();
  private final PendingTimes times;
  private final IntToLongFunction committedGatewaySequences;
  private final RandomGenerator seedSource;
  private PreparedModel model;
  private byte[] unpublishedModel = NO_MODEL;
  private long modelVersion;
  private long pendingBytes;
  private int orderCount;
  private int recordCount;

  /**
   * Creates a merger that continues the log.
   *
   * @param committedGatewaySequences each gateway's first sequence number without a logged outcome
   * @param seedSource draws the tie seeds, which firms must not be able to predict
   */
  OrderMerger(
      long horizonNs,
      IntToLongFunction committedGatewaySequences,
      PublishableModel model,
      RandomGenerator seedSource) {
    this.times = new PendingTimes(horizonNs);
    this.committedGatewaySequences = committedGatewaySequences;
    this.seedSource = seedSource;
    this.model = model.prepared();
    setModel(model);
  }

  /** Orders by {@code newModel} from the next batch on, which publishes it. */
  void setModel(PublishableModel newModel) {
    model = newModel.prepared();
    unpublishedModel = newModel.encoded();
    times.setModel(model);
    Arrays.setAll(penaltiesNs, model::getPenaltyNs);
  }

  /** Returns the time from which an order can still be sequenced without clamping. */
  long getMinOpenTimeNs() {
    return times.getHorizonNs() + model.getMaxEarlyShiftNs();
  }

  long getHorizonNs() {
    return times.getHorizonNs();
  }

  boolean hasOrders() {
    return times.getCount() > 0;
  }

  boolean hasResults() {
    return !resultGatewayIds.isEmpty();
  }

  /**
   * Returns whether enough is queued that only the sources that hold the horizon should be read.
   */
  boolean isBacklogged() {
    return times.getCount() + resultGatewayIds.size() > MAX_BACKLOG_ORDER_COUNT
        || runPool.getUsedCount() > MAX_BACKLOG_RUN_COUNT;
  }

  /** Discards a gateway's orders without an outcome, and returns the first one's number. */
  long resetGateway(int gatewayId) {
    GatewayQueue queue = getQueue(gatewayId);
    if (!queue.isEmpty()) {
      times.removeGateway(gatewayId);
      for (int i = resultGatewayIds.size(); i > 0; i--) {
        int resultGatewayId = resultGatewayIds.pollInt();
        if (resultGatewayId != gatewayId) {
          resultGatewayIds.addInt(resultGatewayId);
        }
      }
      queue.clear();
      activeQueues.remove(queue);
    }
    return queue.getNextInputSequence();
  }

  long getNextInputSequence(int gatewayId) {
    return getQueue(gatewayId).getNextInputSequence();
  }

  /**
   * Queues the orders of a run that are not yet known, which after a failover may be none.
   *
   * @return false, with nothing queued, if the run would leave a gap in its gateway's sequence
   * @throws FormatException if the records are malformed; nothing is queued
   */
  boolean addRun(
      RunHeaderDecoder header,
      int recordsOffset,
      FragmentProgress progress,
      long fragmentNumber,
      boolean isHalted) {
    GatewayQueue queue = getQueue(header.gatewayId());
    long knownCount = queue.getNextInputSequence() - header.firstGatewaySequence();
    if (knownCount < 0) {
      return false;
    }
    queue.confirmOutcomes(header.confirmedGatewaySequence());
    if (knownCount >= header.count()) {
      return true;
    }
    boolean wasEmpty = queue.isEmpty();
    int newCount = header.count() - (int) knownCount;
    RunKind kind = header.kind();
    Run run;
    if (kind == RunKind.REFUSALS) {
      run = queue.addRefused(newCount, RefusalReason.fromCode(header.refusalReason()));
    } else if (kind == RunKind.ORDERS && isHalted) {
      run = queue.addRefused(newCount, RefusalReason.HALTED);
    } else {
      run = addAccepted(queue, header, recordsOffset, (int) knownCount);
    }
    if (run != null) {
      run.progress = progress;
      run.fragmentNumber = fragmentNumber;
    }
    if (wasEmpty) {
      activeQueues.add(queue);
    }
    return true;
  }

  /**
   * Writes the next batch at {@code offset}, unless it would be empty. {@link
   * #writePrivateSections} must follow.
   *
   * @param closedThroughNs no source will send an order whose time is below it
   * @return the batch's length, or 0
   */
  int writeBatch(
      MutableDirectBuffer buffer,
      int offset,
      long closedThroughNs,
      long batchNumber,
      long firstSequence) {
    times.selectKeys(
        closedThroughNs - model.getMaxEarlyShiftNs(), pendingBytes, maxPayloadLengthLookup);
    orderCount = times.getSelectedCount();
    int resultCount = countFittingResults();
    recordCount = orderCount + resultCount;
    if (recordCount == 0) {
      return 0;
    }
    if (unpublishedModel.length > 0) {
      modelVersion = batchNumber;
    }
    long baseTimeNs = times.getBaseTimeNs();
    long tieSeed = seedSource.nextLong();
    batch.startBatch(
        buffer,
        offset,
        batchNumber,
        firstSequence,
        modelVersion,
        unpublishedModel,
        baseTimeNs,
        tieSeed,
        orderCount,
        resultCount);
    unpublishedModel = NO_MODEL;
    orderer.orderKeys(times.getSelectedKeys(), orderCount, model, baseTimeNs, tieSeed);
    writeOrders(baseTimeNs);
    for (int index = orderCount; index < recordCount; index++) {
      prepareQueue(resultGatewayIds.pollInt()).takeResult(batch, index, baseTimeNs);
    }
    return batch.getLength();
  }

  int getOrderCount() {
    return orderCount;
  }

  int getRecordCount() {
    return recordCount;
  }

  /**
   * Writes the last batch's stamps and then all outcomes that are due, and updates the {@link
   * FragmentProgress} of every run that remains.
   *
   * @return the offset after the last outcome block
   */
  int writePrivateSections(MutableDirectBuffer buffer, int offset, long firstSequence) {
    for (int i = 0; i < orderCount; i++) {
      buffer.putInt(offset + i * Integer.BYTES, stampOffsetsNs[i], LITTLE_ENDIAN);
    }
    int limit = offset + orderCount * Integer.BYTES;
    int refusalLimit = limit + MAX_TRAILING_REFUSAL_BYTES + recordCount * Short.BYTES;
    int activeCount = 0;
    pendingBytes = 0;
    for (int i = 0; i < activeQueues.size(); i++) {
      GatewayQueue queue = activeQueues.get(i);
      limit = queue.writeOutcomes(buffer, limit, firstSequence, refusalLimit);
      queue.removeFinishedRuns(times.getMinPendingTimeNs(queue.getGatewayId()));
      pendingBytes += queue.getQueuedBytes();
      if (queue.isEmpty()) {
        maxPayloadLengths[queue.getGatewayId()] = 0;
      } else {
        activeQueues.set(activeCount++, queue);
      }
    }
    activeQueues.subList(activeCount, activeQueues.size()).clear();
    return limit;
  }

  private int countFittingResults() {
    int resultCount = 0;
    int byteCount = 0;
    for (var iterator = resultGatewayIds.iterator(); iterator.hasNext(); resultCount++) {
      byteCount += maxPayloadLengths[iterator.nextValue()];
      if (resultCount == MAX_RESULT_COUNT || byteCount > MAX_RESULT_BYTES) {
        break;
      }
    }
    return resultCount;
  }

  private void writeOrders(long baseTimeNs) {
    long[] keys = times.getSelectedKeys();
    for (int i = 0; i < orderCount; i++) {
      int gatewayId = BatchOrderer.getGatewayId(keys[i]);
      long correctedTimeNs =
          baseTimeNs + BatchOrderer.getKeyOffsetNs(keys[i]) - penaltiesNs[gatewayId];
      long stampNs = prepareQueue(gatewayId).takeOrder(batch, i, correctedTimeNs);
      stampOffsetsNs[i] =
          Math.clamp(stampNs - correctedTimeNs, Integer.MIN_VALUE, Integer.MAX_VALUE);
    }
  }

  private GatewayQueue prepareQueue(int gatewayId) {
    GatewayQueue queue = queues[gatewayId];
    if (!queue.hasTakenOrders()) {
      queue.startBatch(getMovementNs(gatewayId));
    }
    return queue;
  }

  /** Returns how far the model, a clamp and the neighbour pass can move a gateway's orders. */
  private long getMovementNs(int gatewayId) {
    return Math.abs(model.getShapeOffsetNs(gatewayId))
        + (long) penaltiesNs[gatewayId]
        + model.getMovementBoundNs(gatewayId)
        + times.getClampNs(gatewayId);
  }

  private Run addAccepted(
      GatewayQueue queue, RunHeaderDecoder header, int recordsOffset, int knownCount) {
    DirectBuffer buffer = header.buffer();
    int gatewayId = queue.getGatewayId();
    int limit = recordsOffset + header.recordsLength();
    int newOffset = validateRecords(header, recordsOffset, knownCount);
    int newCount = header.count() - knownCount;
    Run run = queue.addAccepted(newCount, header.boundNs(), buffer, newOffset, limit - newOffset);
    pendingBytes += limit - newOffset;
    run.baseStampNs = header.baseStampNs();
    if (header.kind() == RunKind.RESULTS) {
      for (int i = 0; i < newCount; i++) {
        resultGatewayIds.addInt(gatewayId);
      }
      return run;
    }
    long baseTimeNs = header.baseStampNs() - header.correctionNs();
    long maxTimeNs = Long.MIN_VALUE;
    times.ensureCapacity(newCount);
    for (int offset = newOffset;
        offset < limit;
        offset += OrderRecord.getRecordLength(buffer, offset)) {
      long timeNs = baseTimeNs + OrderRecord.getTimeOffsetNs(buffer, offset);
      maxTimeNs = Math.max(maxTimeNs, timeNs);
      times.addTime(gatewayId, timeNs);
    }
    run.maxTimeNs = maxTimeNs;
    return run;
  }

  /** Checks a run's records, and returns the offset of the one at index {@code knownCount}. */
  private int validateRecords(RunHeaderDecoder header, int recordsOffset, int knownCount) {
    DirectBuffer buffer = header.buffer();
    int limit = recordsOffset + header.recordsLength();
    int offset = recordsOffset;
    int newOffset = recordsOffset;
    int maxPayloadLength = maxPayloadLengths[header.gatewayId()];
    int index = 0;
    for (; offset <= limit - OrderRecord.HEADER_LENGTH; index++) {
      newOffset = index == knownCount ? offset : newOffset;
      int payloadLength = OrderRecord.getPayloadLength(buffer, offset);
      maxPayloadLength = Math.max(maxPayloadLength, payloadLength);
      offset += OrderRecord.HEADER_LENGTH + payloadLength;
    }
    if (offset != limit
        || index != header.count()
        || maxPayloadLength > Limits.MAX_PAYLOAD_LENGTH) {
      throw new FormatException(
          "run of gateway %d does not hold %d valid records in %d bytes"
              .formatted(header.gatewayId(), header.count(), header.recordsLength()));
    }
    maxPayloadLengths[header.gatewayId()] = maxPayloadLength;
    return newOffset;
  }

  private GatewayQueue getQueue(int gatewayId) {
    if (queues[gatewayId] == null) {
      queues[gatewayId] =
          new GatewayQueue(gatewayId, committedGatewaySequences.applyAsLong(gatewayId), runPool);
    }
    return queues[gatewayId];
  }
}
