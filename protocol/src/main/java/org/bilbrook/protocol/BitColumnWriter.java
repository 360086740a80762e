package org.bilbrook.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.agrona.MutableDirectBuffer;

/**
 * Encodes the format that {@link BitColumn} reads. It packs into an array, because a loop that
 * calls a buffer takes several times as long under a node's JVM options; see
 * journal/leader-merge-cost.md.
 */
final class BitColumnWriter {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

  /** Four values of this width fit a long, after up to seven bits of their predecessors. */
  private static final int MAX_QUAD_WIDTH = 14;

  private static final int MAX_PAIR_WIDTH = 28;

  private byte[] bytes = new byte[0];

  /** Writes the first {@code count} of {@code values}, and returns the offset after them. */
  int writeColumn(MutableDirectBuffer buffer, int offset, int[] values, int count) {
    int min = count == 0 ? 0 : values[0];
    int max = min;
    // C2 vectorizes these two reductions together, but neither alone.
    for (int i = 0; i < count; i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
    }
    int width = Integer.SIZE - Integer.numberOfLeadingZeros(max - min);
    int length = (count * width + Byte.SIZE - 1) / Byte.SIZE;
    if (bytes.length < length + Long.BYTES) {
      bytes = new byte[2 * length + Long.BYTES];
    }
    int index = 0;
    if (width <= MAX_QUAD_WIDTH) {
      index = count & -Byte.SIZE;
      packQuads(bytes, values, index, min, width);
    } else if (width <= MAX_PAIR_WIDTH) {
      index = count & -Byte.SIZE;
      packPairs(bytes, values, index, min, width);
    }
    packValues(bytes, values, index, count, min, width);
    buffer.putInt(offset, min, LITTLE_ENDIAN);
    buffer.putByte(offset + Integer.BYTES, (byte) width);
    buffer.putBytes(offset + BitColumn.HEADER_LENGTH, bytes, 0, length);
    return offset + BitColumn.HEADER_LENGTH + length;
  }

  private static void packQuads(byte[] bytes, int[] values, int count, int min, int width) {
    long bits = 0;
    for (int i = 0; i < count; i += 4) {
      int lowPair = (values[i] - min) | (values[i + 1] - min) << width;
      int highPair = (values[i + 2] - min) | (values[i + 3] - min) << width;
      bits = putBits(bytes, i * width, bits, lowPair | (long) highPair << (2 * width), 4 * width);
    }
  }

  private static void packPairs(byte[] bytes, int[] values, int count, int min, int width) {
    long bits = 0;
    for (int i = 0; i < count; i += 2) {
      long pair = (values[i] - min) | (long) (values[i + 1] - min) << width;
      bits = putBits(bytes, i * width, bits, pair, 2 * width);
    }
  }

  /** The value at {@code first} must start a byte. */
  private static void packValues(
      byte[] bytes, int[] values, int first, int end, int min, int width) {
    long bits = 0;
    for (int i = first; i < end; i++) {
      bits = putBits(bytes, i * width, bits, Integer.toUnsignedLong(values[i] - min), width);
    }
  }

  /**
   * Writes {@code value}, of at most 56 bits, from {@code firstBit} on.
   *
   * @param partialByte the bits that precede {@code firstBit} in its byte
   * @return the partial byte for the next value
   */
  private static long putBits(byte[] bytes, int firstBit, long partialByte, long value, int width) {
    int shift = firstBit & (Byte.SIZE - 1);
    long bits = partialByte | value << shift;
    LONGS.set(bytes, firstBit >>> 3, bits);
    return bits >>> ((shift + width) & -Byte.SIZE);
  }
}
