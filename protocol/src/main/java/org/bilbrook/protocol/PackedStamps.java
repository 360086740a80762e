package org.bilbrook.protocol;

import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * Encodes and decodes a log entry's stamp offsets: each order's stamp minus its corrected time.
 * Most equal that of the previous order of the same source, which is 0 before the first.
 *
 * <p>A bitmap marks the orders whose offset differs, least significant bit first. Their differences
 * follow as {@link Varints}.
 */
public final class PackedStamps {
  private final Varints varints = new Varints();
  private byte[] bitmap = new byte[0];
  private long[] lastOffsetsNs = new long[0];

  /** The differences while encoding, and the offsets after decoding. */
  private long[] valuesNs = new long[0];

  /**
   * Writes the first {@code orderCount} of {@code stampOffsetsNs}, which belong to the batch that
   * {@code batch} has finished, and returns the offset after them.
   */
  public int writeStampOffsets(
      MutableDirectBuffer buffer,
      int offset,
      BatchWriter batch,
      long[] stampOffsetsNs,
      int orderCount) {
    resetSources(orderCount, Math.min(orderCount, batch.getSourceCount()));
    int changeCount = findChanges(batch.getSourceIndexes(), stampOffsetsNs, orderCount);
    int limit = offset + computeMinLength(orderCount);
    buffer.putBytes(offset, bitmap, 0, limit - offset);
    for (int i = 0; i < changeCount; i++) {
      limit = Varints.writeValue(buffer, limit, valuesNs[i]);
    }
    return limit;
  }

  /** Fills the bitmap and the differences, and returns the number of differences. */
  private int findChanges(int[] sourceIndexes, long[] stampOffsetsNs, int orderCount) {
    long[] previousOffsetsNs = lastOffsetsNs;
    long[] differencesNs = valuesNs;
    byte[] bytes = bitmap;
    int changeCount = 0;
    int recentBits = 0;
    for (int i = 0; i < orderCount; i++) {
      int sourceIndex = sourceIndexes[i];
      long offsetNs = stampOffsetsNs[i];
      long differenceNs = offsetNs - previousOffsetsNs[sourceIndex];
      previousOffsetsNs[sourceIndex] = offsetNs;
      // Writing always and advancing by 0 or 1 avoids an unpredictable branch.
      int changeBit = (int) ((differenceNs | -differenceNs) >>> 63);
      differencesNs[changeCount] = differenceNs;
      changeCount += changeBit;
      recentBits = recentBits >>> 1 | changeBit << 7;
      bytes[i >>> 3] = (byte) (recentBits >>> (~i & 7));
    }
    return changeCount;
  }

  /** Returns the length of the bitmap. */
  static int computeMinLength(int orderCount) {
    return (orderCount + Byte.SIZE - 1) / Byte.SIZE;
  }

  /** Returns the offsets of the orders of {@code batch}, in an array that the next call reuses. */
  long[] readStampOffsets(DirectBuffer buffer, int offset, int limit, BatchView batch) {
    int orderCount = batch.getOrderCount();
    resetSources(batch.getRecordCount(), batch.getRecordCount());
    varints.wrap(buffer, offset + computeMinLength(orderCount), limit);
    for (int i = 0; i < orderCount; i++) {
      int sourceIndex = batch.getSourceIndex(i);
      if ((buffer.getByte(offset + i / Byte.SIZE) >> (i % Byte.SIZE) & 1) != 0) {
        lastOffsetsNs[sourceIndex] += varints.readValue();
      }
      valuesNs[i] = lastOffsetsNs[sourceIndex];
    }
    if (varints.getOffset() != limit) {
      throw new FormatException(
          "the stamps of %d orders have length %d, expected %d"
              .formatted(orderCount, limit - offset, varints.getOffset() - offset));
    }
    return valuesNs;
  }

  private void resetSources(int count, int sourceCount) {
    if (count > valuesNs.length) {
      valuesNs = new long[2 * count];
      lastOffsetsNs = new long[2 * count];
      bitmap = new byte[computeMinLength(2 * count)];
    }
    Arrays.fill(lastOffsetsNs, 0, sourceCount, 0);
  }
}
