package org.bilbrook.server.sequencer;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.agrona.BitUtil.CACHE_LINE_LENGTH;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.bilbrook.core.ordering.BatchOrderer;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.OrderRecord;

/**
 * Pairs the sorted keys of one batch with the queued records, and writes the batch's records.
 *
 * <p>It makes three passes, in none of which a cache miss waits for the previous order's: the keys
 * are grouped by gateway, the runs are read in arrival order, and the payloads are gathered in
 * batch order. See journal/merge-layout.md.
 */
final class BatchAssembler {
  private static final int SHORT_COPY_LENGTH = 48;
  private static final int RUNS_PER_PREFETCH = 32;
  private static final int MAX_PREFETCH_LENGTH = 2048;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

  /** The batch indexes, grouped by gateway and ascending within each group. */
  private final short[] batchIndexes = new short[Limits.MAX_BATCH_RECORD_COUNT];

  // By batch index.
  private final short[] gatewayIds = new short[Limits.MAX_BATCH_RECORD_COUNT];
  private final long[] payloadLocations = new long[Limits.MAX_BATCH_RECORD_COUNT];
  private final long[] stampsNs = new long[Limits.MAX_BATCH_RECORD_COUNT];

  // By gateway.
  private final int[] recordCounts = new int[Limits.MAX_GATEWAY_COUNT];
  private final int[] groupCursors = new int[Limits.MAX_GATEWAY_COUNT];
  private final int[] declaredBoundsNs = new int[Limits.MAX_GATEWAY_COUNT];

  // The runs whose records are read next.
  private final int[] selectedRunIndexes = new int[RUNS_PER_PREFETCH];
  private final int[] selectedCounts = new int[RUNS_PER_PREFETCH];
  private final int[] lineOffsets =
      new int[RUNS_PER_PREFETCH * (MAX_PREFETCH_LENGTH / CACHE_LINE_LENGTH + 1)];

  /** Keeps the compiler from removing the prefetching loads. */
  private int prefetchSum;

  /** Makes a record of {@code gatewayId} the one at {@code batchIndex}; true for its first. */
  boolean addRecord(int batchIndex, int gatewayId) {
    gatewayIds[batchIndex] = (short) gatewayId;
    return recordCounts[gatewayId]++ == 0;
  }

  /** Puts the group of {@code gatewayId} at {@code indexOffset}, and returns its record count. */
  int startGroup(int gatewayId, int indexOffset, int declaredBoundNs) {
    groupCursors[gatewayId] = indexOffset + recordCounts[gatewayId];
    declaredBoundsNs[gatewayId] = declaredBoundNs;
    return recordCounts[gatewayId];
  }

  /** Gives each gateway's head records its batch indexes, once every group is started. */
  void takeRecords(RunBuffer runs, int recordCount) {
    // Filling backwards leaves each cursor at the start of its group.
    for (int batchIndex = recordCount - 1; batchIndex >= 0; batchIndex--) {
      batchIndexes[--groupCursors[gatewayIds[batchIndex]]] = (short) batchIndex;
    }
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
        takeFromRun(runs, run, groupCursors[run.gatewayId], selectedCounts[i]);
        groupCursors[run.gatewayId] += selectedCounts[i];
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

  short[] getBatchIndexes() {
    return batchIndexes;
  }

  /**
   * Gives the next {@code count} records of {@code run} the batch indexes at {@code indexOffset}.
   */
  private void takeFromRun(RunBuffer runs, Run run, int indexOffset, int count) {
    DirectBuffer records = runs.getRecords();
    long baseStampNs = run.baseStampNs;
    int firstOffset = runs.getRecordOffset(run);
    int offset = firstOffset;
    for (int i = indexOffset; i < indexOffset + count; i++) {
      int batchIndex = batchIndexes[i];
      int payloadLength = OrderRecord.getPayloadLength(records, offset);
      stampsNs[batchIndex] = baseStampNs + OrderRecord.getTimeOffsetNs(records, offset);
      offset += OrderRecord.HEADER_LENGTH;
      payloadLocations[batchIndex] = (long) offset << Integer.SIZE | payloadLength;
      offset += payloadLength;
    }
    run.recordPosition += offset - firstOffset;
    run.queuedCount -= count;
  }

  /** Writes the orders' headers, and replaces each stamp with its distance from its time. */
  void writeOrderHeaders(
      BatchWriter batch, long[] keys, int orderCount, long baseTimeNs, int[] penaltiesNs) {
    for (int batchIndex = 0; batchIndex < orderCount; batchIndex++) {
      int gatewayId = gatewayIds[batchIndex];
      long correctedTimeNs =
          baseTimeNs + BatchOrderer.getKeyOffsetNs(keys[batchIndex]) - penaltiesNs[gatewayId];
      stampsNs[batchIndex] -= correctedTimeNs;
      batch.addRecordHeader(
          gatewayId,
          correctedTimeNs,
          declaredBoundsNs[gatewayId],
          (int) payloadLocations[batchIndex]);
    }
  }

  void writeResultHeaders(BatchWriter batch, int orderCount, int recordCount, long baseTimeNs) {
    for (int batchIndex = orderCount; batchIndex < recordCount; batchIndex++) {
      batch.addRecordHeader(
          gatewayIds[batchIndex], baseTimeNs, 0, (int) payloadLocations[batchIndex]);
    }
  }

  /**
   * Gathers the payloads at {@code offset}. A short one is copied with a fixed length, which needs
   * neither a call nor an unpredictable branch; the next payload overwrites the excess, and up to
   * {@link #SHORT_COPY_LENGTH} bytes after the last are undefined.
   */
  void copyPayloads(byte[] records, byte[] target, int offset, int recordCount) {
    int targetOffset = offset;
    for (int batchIndex = 0; batchIndex < recordCount; batchIndex++) {
      int sourceOffset = (int) (payloadLocations[batchIndex] >>> Integer.SIZE);
      int length = (int) payloadLocations[batchIndex];
      if (length <= SHORT_COPY_LENGTH && sourceOffset <= records.length - SHORT_COPY_LENGTH) {
        for (int i = 0; i < SHORT_COPY_LENGTH; i += Long.BYTES) {
          LONGS.set(target, targetOffset + i, (long) LONGS.get(records, sourceOffset + i));
        }
      } else {
        System.arraycopy(records, sourceOffset, target, targetOffset, length);
      }
      targetOffset += length;
    }
  }

  /** Writes each order's stamp minus its corrected time, and returns the offset after them. */
  int writeStampOffsets(MutableDirectBuffer buffer, int offset, int orderCount) {
    for (int i = 0; i < orderCount; i++) {
      int stampOffsetNs = Math.clamp(stampsNs[i], Integer.MIN_VALUE, Integer.MAX_VALUE);
      buffer.putInt(offset + i * Integer.BYTES, stampOffsetNs, LITTLE_ENDIAN);
    }
    return offset + orderCount * Integer.BYTES;
  }
}
