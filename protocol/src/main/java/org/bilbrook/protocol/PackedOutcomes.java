package org.bilbrook.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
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
  private static final short NO_RECORD = -1;

  private final ExpandableArrayBuffer output = new ExpandableArrayBuffer();
  private final UnsafeBuffer blocks = new UnsafeBuffer(new byte[0]);
  private final OutcomeBlock block = new OutcomeBlock();
  private final Varints varints = new Varints();

  // Linked lists of each gateway's records that no block has acknowledged yet.
  private final short[] firstIndexesByGateway = new short[Limits.MAX_GATEWAY_COUNT];
  private short[] nextIndexes = new short[0];
  private short[] blockIndexes = new short[0];
  private int[] recordGatewayIds = new int[0];
  private int[] sourceGatewayIds = new int[0];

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
    linkRecords(batch);
    int length = 0;
    for (int offset = firstOffset; offset < limit; ) {
      int head = limit - offset < Short.BYTES ? 0 : buffer.getShort(offset, LITTLE_ENDIAN) & 0xffff;
      if (head >> COUNT_SHIFT == 0) {
        int blockLength = block.wrap(buffer, offset).checkLength(limit).getLength();
        output.putBytes(length, buffer, offset, blockLength);
        length += blockLength;
        offset += blockLength;
      } else {
        varints.wrap(buffer, offset + Short.BYTES, limit);
        length += unpackBlock(head & GATEWAY_ID_MASK, head >> COUNT_SHIFT, batch, length);
        offset = varints.getOffset();
      }
    }
    blocks.wrap(output.byteArray(), 0, length);
    return blocks;
  }

  private void linkRecords(BatchView batch) {
    int recordCount = batch.getRecordCount();
    if (recordCount > nextIndexes.length) {
      nextIndexes = new short[2 * recordCount];
      blockIndexes = new short[2 * recordCount];
      recordGatewayIds = new int[2 * recordCount];
      sourceGatewayIds = new int[2 * recordCount];
    }
    int[] gatewayIds = recordGatewayIds;
    short[] firstIndexes = firstIndexesByGateway;
    short[] links = nextIndexes;
    batch.copyGatewayIds(gatewayIds, sourceGatewayIds);
    Arrays.fill(firstIndexes, NO_RECORD);
    for (int index = recordCount - 1; index >= 0; index--) {
      int gatewayId = gatewayIds[index] & GATEWAY_ID_MASK;
      links[index] = firstIndexes[gatewayId];
      firstIndexes[gatewayId] = (short) index;
    }
  }

  private int unpackBlock(int gatewayId, int shortCount, BatchView batch, int outputOffset) {
    long count = shortCount == LONG_COUNT ? varints.readValue() : shortCount;
    long firstGatewaySequence = varints.readValue();
    long confirmedGatewaySequence = firstGatewaySequence - varints.readValue();
    short index = firstIndexesByGateway[gatewayId];
    int takenCount = 0;
    for (; takenCount < count && index != NO_RECORD; index = nextIndexes[index]) {
      blockIndexes[takenCount++] = index;
    }
    if (takenCount == 0 || takenCount < count) {
      throw new FormatException(
          "an outcome block of gateway %d has count %d, but batch %d has %d more of its records"
              .formatted(gatewayId, count, batch.getBatchNumber(), takenCount));
    }
    firstIndexesByGateway[gatewayId] = index;
    return OutcomeBlock.writeAcknowledgements(
        output,
        outputOffset,
        gatewayId,
        firstGatewaySequence,
        takenCount,
        confirmedGatewaySequence,
        batch.getFirstSequence(),
        batch.getDeclaredBoundNs(blockIndexes[0]),
        blockIndexes,
        0);
  }
}
