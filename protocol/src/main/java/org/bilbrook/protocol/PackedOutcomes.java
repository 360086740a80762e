package org.bilbrook.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Encodes and decodes the acknowledgements of a log entry. A packed block acknowledges its
 * gateway's next records in the entry's batch, which has their sequence numbers and their bound.
 *
 * <pre>
 * u16    gatewayId in the low 12 bits; count in the high 4, or 15 for a count of at least 15
 * varint count, if it is at least 15
 * varint firstGatewaySequence
 * varint firstGatewaySequence minus confirmedGatewaySequence
 * </pre>
 *
 * <p>Those high bits are 0 in an {@link OutcomeBlock}, so a section may have blocks of both kinds.
 */
public final class PackedOutcomes {
  private static final int COUNT_SHIFT = 12;
  private static final int LONG_COUNT = 15;
  private static final int GATEWAY_ID_MASK = (1 << COUNT_SHIFT) - 1;
  private static final long CURSOR_STEP = ((long) Short.BYTES << Integer.SIZE) - 1;

  private final UnsafeBuffer blocks = new UnsafeBuffer(new byte[0]);
  private final OutcomeBlock block = new OutcomeBlock();
  private final Varints varints = new Varints();
  private byte[] output = new byte[0];

  // By packed block.
  private int[] blockOffsets = new int[0];
  private long[] nextCursors = new long[0];

  /**
   * By gateway, from the highest bit: the i32 offset of its next batch index, the u16 number of
   * that block, and the u16 count of that block's free indexes. It is 0 for a gateway without a
   * block.
   */
  private final long[] cursors = new long[Limits.MAX_GATEWAY_COUNT];

  private int[] sourceIndexes = new int[0];
  private int[] sourceGatewayIds = new int[0];
  private int[] sourceBoundsNs = new int[0];

  PackedOutcomes() {}

  /** Writes a block for {@code count} records, at least one, and returns the offset after it. */
  public static int writeAcknowledgements(
      MutableDirectBuffer buffer,
      int offset,
      int gatewayId,
      long firstGatewaySequence,
      int count,
      long confirmedGatewaySequence) {
    int head = Math.min(count, LONG_COUNT) << COUNT_SHIFT | gatewayId;
    buffer.putShort(offset, (short) head, LITTLE_ENDIAN);
    int limit = offset + Short.BYTES;
    if (count >= LONG_COUNT) {
      limit = Varints.writeValue(buffer, limit, count);
    }
    limit = Varints.writeValue(buffer, limit, firstGatewaySequence);
    return Varints.writeValue(buffer, limit, firstGatewaySequence - confirmedGatewaySequence);
  }

  /** Returns a section's blocks as {@link OutcomeBlock}s, in a buffer that the next call reuses. */
  DirectBuffer unpackBlocks(DirectBuffer buffer, int firstOffset, int limit, BatchView batch) {
    int recordCount = batch.getRecordCount();
    ensureCapacity(recordCount);
    long baseSequence = batch.getFirstSequence();
    int length = 0;
    int blockCount = 0;
    int acknowledgedCount = 0;
    for (int offset = firstOffset; offset < limit; ) {
      int head = limit - offset < Short.BYTES ? 0 : buffer.getShort(offset, LITTLE_ENDIAN) & 0xffff;
      if (head >> COUNT_SHIFT == 0) {
        int blockLength = block.wrap(buffer, offset).checkLength(limit).getLength();
        ensureOutputLength(length + blockLength);
        buffer.getBytes(offset, output, length, blockLength);
        length += blockLength;
        offset += blockLength;
        continue;
      }
      varints.wrap(buffer, offset + Short.BYTES, limit);
      long count = head >> COUNT_SHIFT == LONG_COUNT ? varints.readValue() : head >> COUNT_SHIFT;
      if (count < 1 || count > recordCount - acknowledgedCount) {
        throw createCountError(batch);
      }
      long firstSequence = varints.readValue();
      long confirmedSequence = firstSequence - varints.readValue();
      int blockLength = OutcomeBlock.computeLength(false, (int) count);
      ensureOutputLength(length + blockLength);
      OutcomeBlocks.putAcknowledgementHeader(
          output,
          length,
          head & GATEWAY_ID_MASK,
          firstSequence,
          (int) count,
          confirmedSequence,
          baseSequence);
      blockOffsets[blockCount++] = length;
      acknowledgedCount += (int) count;
      length += blockLength;
      offset = varints.getOffset();
    }
    linkBlocks(blockCount);
    batch.copySources(sourceIndexes, sourceGatewayIds, sourceBoundsNs);
    if (fillBlocks(recordCount) < acknowledgedCount) {
      throw createCountError(batch);
    }
    writeBounds(blockCount);
    blocks.wrap(output, 0, length);
    return blocks;
  }

  /** Like {@link #unpackBlocks}, for a section without packed blocks. */
  DirectBuffer copyBlocks(DirectBuffer buffer, int offset, int length) {
    ensureOutputLength(length);
    buffer.getBytes(offset, output, 0, length);
    blocks.wrap(output, 0, length);
    return blocks;
  }

  /** Points each gateway's cursor at its first block, and each block at that gateway's next. */
  private void linkBlocks(int blockCount) {
    Arrays.fill(cursors, 0);
    for (int number = blockCount - 1; number >= 0; number--) {
      int offset = blockOffsets[number];
      int gatewayId = OutcomeBlocks.getGatewayId(output, offset);
      nextCursors[number] = cursors[gatewayId];
      cursors[gatewayId] =
          (long) (offset + OutcomeBlock.HEADER_LENGTH) << Integer.SIZE
              | (long) number << Short.SIZE
              | OutcomeBlocks.getCount(output, offset);
    }
  }

  /** Appends each record to its gateway's first block that has space, and returns their count. */
  private int fillBlocks(int recordCount) {
    byte[] target = output;
    int[] sources = sourceIndexes;
    int[] gatewayIds = sourceGatewayIds;
    long[] gatewayCursors = cursors;
    int skippedCount = 0;
    for (int index = 0; index < recordCount; index++) {
      int gatewayId = gatewayIds[sources[index]] & GATEWAY_ID_MASK;
      long cursor = gatewayCursors[gatewayId];
      if ((char) cursor == 0) {
        cursor = cursor == 0 ? 0 : nextCursors[(int) cursor >>> Short.SIZE];
        if (cursor == 0) {
          skippedCount++;
          continue;
        }
      }
      OutcomeBlocks.putBatchIndex(target, (int) (cursor >>> Integer.SIZE), index);
      gatewayCursors[gatewayId] = cursor + CURSOR_STEP;
    }
    return recordCount - skippedCount;
  }

  /** Gives each block the bound of its first record. */
  private void writeBounds(int blockCount) {
    for (int number = 0; number < blockCount; number++) {
      int offset = blockOffsets[number];
      int sourceIndex = sourceIndexes[OutcomeBlocks.getFirstBatchIndex(output, offset)];
      OutcomeBlocks.putDeclaredBoundNs(output, offset, sourceBoundsNs[sourceIndex]);
    }
  }

  private void ensureCapacity(int recordCount) {
    if (recordCount > sourceIndexes.length) {
      blockOffsets = new int[2 * recordCount];
      nextCursors = new long[2 * recordCount];
      sourceIndexes = new int[2 * recordCount];
      sourceGatewayIds = new int[2 * recordCount];
      sourceBoundsNs = new int[2 * recordCount];
    }
  }

  private void ensureOutputLength(int length) {
    if (length > output.length) {
      output = Arrays.copyOf(output, Math.max(length, 2 * output.length));
    }
  }

  private static FormatException createCountError(BatchView batch) {
    return new FormatException(
        "an outcome block's count is below 1 or above the number of its gateway's records in batch "
            + batch.getBatchNumber());
  }
}
