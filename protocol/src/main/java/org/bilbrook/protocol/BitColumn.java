package org.bilbrook.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;

/**
 * A flyweight over bit-packed ints, each of which is read in constant time.
 *
 * <pre>
 * 0 i32 base: the smallest value
 * 4 u8  width: 0 to 32 bits
 * 5 each value minus base in width bits, least significant bit first; zeros fill the last byte
 * </pre>
 */
final class BitColumn {
  static final int HEADER_LENGTH = 5;

  /** Eight bytes hold this many bits from any position within the first. */
  private static final int MAX_LOADED_BIT_COUNT = 57;

  private int offset;
  private int strideBits;
  private int width;
  private int base;
  private int mask;

  /**
   * Points this view at a column of {@code count} values, and returns the offset after it.
   *
   * @throws FormatException if the column does not end by {@code limit}
   */
  int wrapColumn(DirectBuffer buffer, int columnOffset, int limit, int count) {
    int valuesLength = limit - columnOffset - HEADER_LENGTH;
    int bitCount = valuesLength < 0 ? 0 : buffer.getByte(columnOffset + Integer.BYTES) & 0xff;
    int length = (count * bitCount + Byte.SIZE - 1) / Byte.SIZE;
    if (bitCount > Integer.SIZE || length > valuesLength) {
      throw new FormatException(
          "%d bytes cannot hold a column with count %d and width %d"
              .formatted(limit - columnOffset, count, bitCount));
    }
    wrapField(columnOffset + HEADER_LENGTH, bitCount, bitCount);
    base = buffer.getInt(columnOffset, LITTLE_ENDIAN);
    return offset + length;
  }

  /** Points this view at one field of consecutive records that have {@code recordBits} each. */
  void wrapField(int fieldOffset, int recordBits, int fieldBits) {
    offset = fieldOffset;
    strideBits = recordBits;
    width = fieldBits;
    mask = (int) ((1L << fieldBits) - 1);
    base = 0;
  }

  /**
   * Returns the value at {@code index}, which the caller has checked. It loads the eight bytes that
   * end with the value, so the column may end the buffer but must not start it.
   */
  int getValue(DirectBuffer buffer, int index) {
    return base + ((int) loadBits(buffer, index * strideBits, width) & mask);
  }

  /** Copies the first {@code count} values, four with each load if it holds them. */
  void copyValues(DirectBuffer buffer, int[] values, int count) {
    int stride = strideBits;
    int valueMask = mask;
    int minValue = base;
    int groupBitCount = 3 * stride + width;
    int index = 0;
    for (; groupBitCount <= MAX_LOADED_BIT_COUNT && index < count - 3; index += 4) {
      long bits = loadBits(buffer, index * stride, groupBitCount);
      values[index] = minValue + ((int) bits & valueMask);
      values[index + 1] = minValue + ((int) (bits >>> stride) & valueMask);
      values[index + 2] = minValue + ((int) (bits >>> (2 * stride)) & valueMask);
      values[index + 3] = minValue + ((int) (bits >>> (3 * stride)) & valueMask);
    }
    for (; index < count; index++) {
      values[index] = getValue(buffer, index);
    }
  }

  private long loadBits(DirectBuffer buffer, int firstBit, int bitCount) {
    int wordOffset = ((firstBit + bitCount + Byte.SIZE - 1) >> 3) - Long.BYTES;
    long word = buffer.getLong(offset + wordOffset, LITTLE_ENDIAN);
    return word >>> (firstBit - wordOffset * Byte.SIZE);
  }
}
