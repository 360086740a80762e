package org.bilbrook.server.replica.merge;

import static org.agrona.BitUtil.CACHE_LINE_LENGTH;
import static org.agrona.BufferUtil.ARRAY_BASE_OFFSET;

import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.UnsafeApi;
import org.bilbrook.core.ordering.BatchOrderer;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OrderRecord;
import org.bilbrook.protocol.PackedStamps;

/**
 * Pairs the sorted keys of one batch with the queued records, and writes the batch's records.
 *
 * <p>Each gateway has a <i>group</i> of consecutive slots, one for each of its records in the
 * batch. The slots are filled from the runs in arrival order, which needs only the gateways' record
 * counts and so can overlap with the sort. Each sorted key then takes the next slot of its gateway.
 * No pass waits for one order's cache miss before the next order's; see journal/merge-layout.md.
 */
final class BatchAssembler {
  private static final int SHORT_COPY_LENGTH = 48;
  private static final int RUNS_PER_PREFETCH = 32;
  private static final int MAX_PREFETCH_LENGTH = 2048;

  private final PackedStamps stamps = new PackedStamps();

  // By slot.
  private final long[] payloadLocations = new long[Limits.MAX_BATCH_RECORD_COUNT];
  private final long[] stampsNs = new long[Limits.MAX_BATCH_RECORD_COUNT];

  // By batch index.
  private final short[] slots = new short[Limits.MAX_BATCH_RECORD_COUNT];
  private final long[] stampOffsetsNs = new long[Limits.MAX_BATCH_RECORD_COUNT];

  // By gateway.
  private final int[] recordCounts = new int[Limits.MAX_GATEWAY_COUNT];
  private final int[] groupCursors = new int[Limits.MAX_GATEWAY_COUNT];
  private final int[] groupEnds = new int[Limits.MAX_GATEWAY_COUNT];
  private final int[] declaredBoundsNs = new int[Limits.MAX_GATEWAY_COUNT];

  // The runs whose records are read next.
  private final int[] selectedRunIndexes = new int[RUNS_PER_PREFETCH];
  private final int[] selectedCounts = new int[RUNS_PER_PREFETCH];
  private final int[] lineOffsets =
      new int[RUNS_PER_PREFETCH * (MAX_PREFETCH_LENGTH / CACHE_LINE_LENGTH + 1)];

  /** The union of the taken records' flags. */
  private int flags;

  /** Keeps the compiler from removing the prefetching loads. */
  private int prefetchSum;

  /** Counts a record of {@code gatewayId}, and returns true for its first in this batch. */
  boolean countRecord(int gatewayId) {
    return recordCounts[gatewayId]++ == 0;
  }

  /** Puts the group of {@code gatewayId} at {@code firstSlot}, and returns its record count. */
  int startGroup(int gatewayId, int firstSlot, int declaredBoundNs) {
    groupCursors[gatewayId] = firstSlot;
    groupEnds[gatewayId] = firstSlot;
    declaredBoundsNs[gatewayId] = declaredBoundNs;
    return recordCounts[gatewayId];
  }

  /** Moves each gateway's head records into its slots, once every group is started. */
  void takeRecords(RunBuffer runs, int recordCount) {
    flags = 0;
    for (int runIndex = 0, takenCount = 0; takenCount < recordCount; ) {
      int selectedCount = 0;
      while (selectedCount < RUNS_PER_PREFETCH && takenCount < recordCount) {
        Run run = runs.getRun(Objects.checkIndex(runIndex, runs.getCount()));
        int count = run.isFinished ? 0 : Math.min(run.queuedCount, recordCounts[run.gatewayId]);
        recordCounts[run.gatewayId] -= count;
        takenCount += count;
        selectedRunIndexes[selectedCount] = runIndex++;
        selectedCounts[selectedCount] = count;
        selectedCount += Integer.signum(count);
      }
      prefetchRecords(runs, selectedCount);
      for (int i = 0; i < selectedCount; i++) {
        Run run = runs.getRun(selectedRunIndexes[i]);
        takeFromRun(runs, run, groupEnds[run.gatewayId], selectedCounts[i]);
        groupEnds[run.gatewayId] += selectedCounts[i];
      }
    }
  }

  /**
   * Loads the cache lines of the selected records. Parsing finds each record from the previous one,
   * so by itself it would wait for one line at a time.
   */
  private void prefetchRecords(RunBuffer runs, int selectedCount) {
    byte[] records = runs.getRecords().byteArray();
    int lineCount = 0;
    for (int i = 0; i < selectedCount; i++) {
      Run run = runs.getRun(selectedRunIndexes[i]);
      int offset = runs.getRecordOffset(run);
      int length = Math.min(MAX_PREFETCH_LENGTH, selectedCounts[i] * run.meanRecordLength);
      for (int end = offset + length + CACHE_LINE_LENGTH;
          offset < end;
          offset += CACHE_LINE_LENGTH) {
        lineOffsets[lineCount++] = Math.min(offset, records.length - 1);
      }
    }
    int sum = prefetchSum;
    for (int i = 0; i < lineCount; i++) {
      sum += records[lineOffsets[i]];
    }
    prefetchSum = sum;
  }

  private void takeFromRun(RunBuffer runs, Run run, int firstSlot, int count) {
    DirectBuffer records = runs.getRecords();
    long baseStampNs = run.baseStampNs;
    int firstOffset = runs.getRecordOffset(run);
    int offset = firstOffset;
    int runFlags = 0;
    for (int slot = firstSlot; slot < firstSlot + count; slot++) {
      int payloadLength = OrderRecord.getPayloadLength(records, offset);
      runFlags |= OrderRecord.getFlags(records, offset);
      stampsNs[slot] = baseStampNs + OrderRecord.getTimeOffsetNs(records, offset);
      offset += OrderRecord.HEADER_LENGTH;
      payloadLocations[slot] = (long) offset << Integer.SIZE | payloadLength;
      offset += payloadLength;
    }
    run.recordPosition += offset - firstOffset;
    flags |= runFlags;
    run.queuedCount -= count;
  }

  /** Writes the record headers of the sorted {@code keys}. */
  void writeOrderHeaders(
      BatchWriter batch, long[] keys, int orderCount, long baseTimeNs, int[] penaltiesNs) {
    for (int batchIndex = 0; batchIndex < orderCount; batchIndex++) {
      int gatewayId = BatchOrderer.getGatewayId(keys[batchIndex]);
      int slot = takeSlot(gatewayId, batchIndex);
      long correctedTimeNs =
          baseTimeNs + BatchOrderer.getKeyOffsetNs(keys[batchIndex]) - penaltiesNs[gatewayId];
      stampOffsetsNs[batchIndex] = stampsNs[slot] - correctedTimeNs;
      batch.addRecordHeader(
          gatewayId, correctedTimeNs, declaredBoundsNs[gatewayId], (int) payloadLocations[slot]);
    }
  }

  /** Returns whether a taken record may be a cancel-only order. */
  boolean hasMarks() {
    return (flags & OrderRecord.CANCEL_ONLY_FLAG) != 0;
  }

  void writeMarks(BatchWriter batch, DirectBuffer records, int orderCount) {
    for (int batchIndex = 0; batchIndex < orderCount; batchIndex++) {
      int payloadOffset = (int) (payloadLocations[slots[batchIndex]] >>> Integer.SIZE);
      if (OrderRecord.getFlags(records, payloadOffset - OrderRecord.HEADER_LENGTH) != 0) {
        batch.markCancelOnly(batchIndex);
      }
    }
  }

  /** Writes a result, whose payload omits the first {@code hiddenLength} bytes of its body. */
  void writeResultHeader(
      BatchWriter batch, int batchIndex, int gatewayId, long baseTimeNs, int hiddenLength) {
    int slot = takeSlot(gatewayId, batchIndex);
    payloadLocations[slot] += ((long) hiddenLength << Integer.SIZE) - hiddenLength;
    batch.addRecordHeader(gatewayId, baseTimeNs, 0, (int) payloadLocations[slot]);
  }

  private int takeSlot(int gatewayId, int batchIndex) {
    int slot = groupCursors[gatewayId]++;
    slots[batchIndex] = (short) slot;
    return slot;
  }

  /**
   * Gathers the payloads at {@code offset}. A short one is copied with a fixed length, which needs
   * neither a call nor an unpredictable branch; the next payload overwrites the excess, and up to
   * {@link #SHORT_COPY_LENGTH} bytes after the last are undefined.
   */
  void copyPayloads(byte[] records, byte[] target, int offset, int recordCount) {
    int targetOffset = offset;
    for (int batchIndex = 0; batchIndex < recordCount; batchIndex++) {
      long location = payloadLocations[slots[batchIndex]];
      int sourceOffset = (int) (location >>> Integer.SIZE);
      int length = (int) location;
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
  }

  /** Writes each order's stamp minus its corrected time, and returns the offset after them. */
  int writeStampOffsets(MutableDirectBuffer buffer, int offset, BatchWriter batch, int orderCount) {
    return stamps.writeStampOffsets(buffer, offset, batch, stampOffsetsNs, orderCount);
  }
}
