package org.bilbrook.server.replica.merge;

import static org.agrona.BufferUtil.ARRAY_BASE_OFFSET;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.UnsafeApi;
import org.bilbrook.core.ordering.BatchOrderer;
import org.bilbrook.core.ordering.PreparedModel;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OrderRecord;
import org.bilbrook.protocol.PackedStamps;

/**
 * Orders the selected keys of one batch, and writes the batch's records.
 *
 * <p>Each gateway has a <i>group</i> of consecutive slots, one for each of its orders in the batch.
 * Each sorted key takes the next slot of its gateway. No pass waits for one order's cache miss
 * before the next order's; see journal/leader-merge-cost.md.
 */
final class BatchAssembler {
  private static final int SHORT_COPY_LENGTH = 48;
  private static final int PAYLOADS_PER_PREFETCH = 128;

  private final BatchOrderer orderer = new BatchOrderer();
  private final PackedStamps stamps = new PackedStamps();

  /** The keys, which {@link #assignSlots} replaces by the stamps minus the corrected times. */
  private final long[] keys = new long[PendingTimes.MAX_SELECTED_COUNT];

  /** For each slot: its payload's offset and length, then its stamp minus its corrected time. */
  private final long[] slots = new long[2 * PendingTimes.MAX_SELECTED_COUNT];

  // By batch index.
  private final int[] payloadOffsets = new int[Limits.MAX_BATCH_RECORD_COUNT];

  // By gateway.
  private final int[] groupCounts = new int[Limits.MAX_GATEWAY_COUNT];
  private final int[] groupCursors = new int[Limits.MAX_GATEWAY_COUNT];
  private final int[] groupSourceIndexes = new int[Limits.MAX_GATEWAY_COUNT];
  private final int[] declaredBoundsNs = new int[Limits.MAX_GATEWAY_COUNT];

  private final int[] groupGatewayIds = new int[Limits.MAX_GATEWAY_COUNT + 1];
  private final int[] penaltiesNs;
  private final int[] movementsNs;
  private int groupCount;
  private int orderCount;
  private int byteCount;

  /** The union of the taken orders' descriptors. */
  private long descriptorBits;

  /** Keeps the compiler from removing the prefetching loads. */
  private int prefetchSum;

  /** Both arrays are by gateway; {@code movementsNs} is how far the model may move a time. */
  BatchAssembler(int[] penaltiesNs, int[] movementsNs) {
    this.penaltiesNs = penaltiesNs;
    this.movementsNs = movementsNs;
  }

  /** Fills the keys and slots from {@code selection}, which {@code times} has not removed yet. */
  void takeOrders(RunSelection selection, RunBuffer runs, PendingTimes times) {
    orderCount = selection.getOrderCount();
    byteCount = selection.getByteCount();
    descriptorBits = 0;
    countGroups(selection);
    int slot = 0;
    for (int i = 0; i < groupCount; i++) {
      int gatewayId = groupGatewayIds[i];
      slot += groupCounts[gatewayId];
      groupCursors[gatewayId] = slot;
      // BoundLimits keeps the sum within an int.
      declaredBoundsNs[gatewayId] =
          Math.toIntExact(
              times.getClampNs(gatewayId) + declaredBoundsNs[gatewayId] + movementsNs[gatewayId]);
    }
    // Filling the groups from their ends leaves each cursor at its group's first slot.
    for (int i = selection.getRunCount() - 1; i >= 0; i--) {
      Run run = selection.getRun(i);
      int count = selection.getCount(i);
      groupCursors[run.gatewayId] -= count;
      takeFromRun(
          runs.getBytes(),
          runs.getOffset(run),
          run,
          count,
          times.getBaseTimeNs(),
          times.getShiftNs(run.gatewayId));
    }
  }

  /** Returns the number of gateways with an order in the batch. */
  int getGroupCount() {
    return groupCount;
  }

  int getGroupGatewayId(int groupIndex) {
    return groupGatewayIds[groupIndex];
  }

  int getOrderCount(int gatewayId) {
    return groupCounts[gatewayId];
  }

  /** Returns whether a taken order is cancel-only. */
  boolean hasMarks() {
    return OrderIndex.isCancelOnly(descriptorBits);
  }

  /** Orders the taken keys, and writes their record headers. */
  void writeOrderHeaders(BatchWriter batch, PreparedModel model, long baseTimeNs, long tieSeed) {
    orderer.orderKeys(keys, orderCount, model, baseTimeNs, tieSeed);
    for (int i = 0; i < groupCount; i++) {
      int gatewayId = groupGatewayIds[i];
      groupSourceIndexes[gatewayId] = batch.addSource(gatewayId, declaredBoundsNs[gatewayId]);
    }
    assignSlots(batch);
    batch.addRecordHeaders(orderCount, byteCount);
  }

  void writeMarks(BatchWriter batch, DirectBuffer records) {
    for (int batchIndex = 0; batchIndex < orderCount; batchIndex++) {
      int recordOffset = payloadOffsets[batchIndex] - OrderRecord.HEADER_LENGTH;
      if (OrderRecord.getFlags(records, recordOffset) != 0) {
        batch.markCancelOnly(batchIndex);
      }
    }
  }

  /** Sets the payload of the result at {@code batchIndex}, for {@link #copyPayloads}. */
  void setResultPayload(int batchIndex, int payloadOffset) {
    payloadOffsets[batchIndex] = payloadOffset;
  }

  /**
   * Gathers the payloads into {@code target}, the array of {@code batch}. Up to {@link
   * #SHORT_COPY_LENGTH} bytes after the last are undefined.
   */
  void copyPayloads(byte[] records, byte[] target, BatchWriter batch, int recordCount) {
    int targetOffset = batch.getFirstPayloadOffset();
    for (int first = 0; first < recordCount; first += PAYLOADS_PER_PREFETCH) {
      int end = Math.min(recordCount, first + PAYLOADS_PER_PREFETCH);
      prefetchPayloads(records, first, end);
      targetOffset =
          copyPayloadRange(records, target, targetOffset, batch.getPayloadLengths(), first, end);
    }
  }

  /** Writes each order's stamp minus its corrected time, and returns the offset after them. */
  int writeStampOffsets(MutableDirectBuffer buffer, int offset, BatchWriter batch, int count) {
    return stamps.writeStampOffsets(buffer, offset, batch, keys, count);
  }

  /** Lists the selected gateways, with their order counts and the largest bound of their runs. */
  private void countGroups(RunSelection selection) {
    for (int i = 0; i < groupCount; i++) {
      groupCounts[groupGatewayIds[i]] = 0;
      declaredBoundsNs[groupGatewayIds[i]] = 0;
    }
    groupCount = 0;
    for (int i = 0; i < selection.getRunCount(); i++) {
      int count = selection.getCount(i);
      if (count > 0) {
        Run run = selection.getRun(i);
        int gatewayId = run.gatewayId;
        groupGatewayIds[groupCount] = gatewayId;
        groupCount += groupCounts[gatewayId] == 0 ? 1 : 0;
        groupCounts[gatewayId] += count;
        declaredBoundsNs[gatewayId] = Math.max(declaredBoundsNs[gatewayId], run.boundNs);
      }
    }
  }

  private void takeFromRun(
      byte[] bytes, int offset, Run run, int count, long baseTimeNs, int shiftNs) {
    long[] slotKeys = keys;
    long[] slotValues = slots;
    int gatewayId = run.gatewayId;
    int firstSlot = groupCursors[gatewayId];
    int firstPayloadOffset = offset + run.recordsDistance + OrderRecord.HEADER_LENGTH;
    long keyShiftNs = shiftNs - baseTimeNs;
    long stampShiftNs = run.baseStampNs - baseTimeNs + penaltiesNs[gatewayId];
    long bits = 0;
    for (int i = 0; i < count; i++) {
      int entryOffset = offset + i * OrderIndex.ENTRY_LENGTH;
      long descriptor = OrderIndex.getDescriptor(bytes, entryOffset);
      long keyOffsetNs = Math.max(0, OrderIndex.getTimeNs(bytes, entryOffset) + keyShiftNs);
      int slot = firstSlot + i;
      slotKeys[slot] = BatchOrderer.packEntry(keyOffsetNs, gatewayId);
      slotValues[2 * slot] =
          (long) (firstPayloadOffset + OrderIndex.getRecordOffset(descriptor)) << Integer.SIZE
              | OrderIndex.getPayloadLength(descriptor);
      slotValues[2 * slot + 1] =
          stampShiftNs + OrderIndex.getTimeOffsetNs(descriptor) - keyOffsetNs;
      bits |= descriptor;
    }
    descriptorBits |= bits;
  }

  private void assignSlots(BatchWriter batch) {
    long[] sortedKeys = keys;
    long[] slotValues = slots;
    int[] cursors = groupCursors;
    int[] penalties = penaltiesNs;
    int[] sourcesByGateway = groupSourceIndexes;
    int[] sources = batch.getSourceIndexes();
    int[] times = batch.getTimeOffsetsNs();
    int[] offsets = payloadOffsets;
    int[] lengths = batch.getPayloadLengths();
    for (int index = 0, count = orderCount; index < count; index++) {
      long key = sortedKeys[index];
      int gatewayId = BatchOrderer.getGatewayId(key);
      int slot = cursors[gatewayId]++;
      long location = slotValues[2 * slot];
      sources[index] = sourcesByGateway[gatewayId];
      times[index] = (int) BatchOrderer.getKeyOffsetNs(key) - penalties[gatewayId];
      offsets[index] = (int) (location >>> Integer.SIZE);
      lengths[index] = (int) location;
      sortedKeys[index] = slotValues[2 * slot + 1];
    }
  }

  /** The copying loop is too long for the processor to overlap many of its cache misses. */
  private void prefetchPayloads(byte[] records, int first, int end) {
    int[] offsets = payloadOffsets;
    int maxOffset = records.length - 1;
    int sum = prefetchSum;
    for (int index = first; index < end; index++) {
      int offset = offsets[index];
      sum += records[offset - 1] + records[Math.min(offset + SHORT_COPY_LENGTH - 1, maxOffset)];
    }
    prefetchSum = sum;
  }

  /**
   * A short payload is copied with a fixed length, which needs neither a call nor an unpredictable
   * branch; the next payload overwrites the excess.
   */
  private int copyPayloadRange(
      byte[] records, byte[] target, int offset, int[] lengths, int first, int end) {
    int[] offsets = payloadOffsets;
    int targetOffset = offset;
    for (int index = first; index < end; index++) {
      int sourceOffset = offsets[index];
      int length = lengths[index];
      // One range check replaces the twelve that a VarHandle would make.
      int sourceSpace = records.length - SHORT_COPY_LENGTH - sourceOffset;
      int targetSpace = target.length - SHORT_COPY_LENGTH - targetOffset;
      if (((SHORT_COPY_LENGTH - length) | sourceOffset | sourceSpace | targetOffset | targetSpace)
          >= 0) {
        for (int i = 0; i < SHORT_COPY_LENGTH; i += Long.BYTES) {
          UnsafeApi.putLongUnaligned(
              target,
              ARRAY_BASE_OFFSET + targetOffset + i,
              UnsafeApi.getLongUnaligned(records, ARRAY_BASE_OFFSET + sourceOffset + i));
        }
      } else {
        System.arraycopy(records, sourceOffset, target, targetOffset, length);
      }
      targetOffset += length;
    }
    return targetOffset;
  }
}
