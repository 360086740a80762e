package org.bilbrook.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Reads and writes signed longs of variable length. A value is zigzag-coded, and takes n bytes if
 * it then fits 7n bits: n - 1 zero bits, a one bit and the value, least significant bit first. A
 * value of more than 56 bits follows a zero byte, as a u64. Unlike LEB128, it needs no branch for
 * each byte.
 */
final class Varints {
  private DirectBuffer buffer = new UnsafeBuffer(new byte[0]);
  private int offset;
  private int limit;

  /** Returns the offset after {@code value}. Up to seven further bytes become undefined. */
  static int writeValue(MutableDirectBuffer buffer, int offset, long value) {
    long bits = value << 1 ^ value >> 63;
    int length = (Long.SIZE + 6 - Long.numberOfLeadingZeros(bits | 1)) / 7;
    if (length > Long.BYTES) {
      buffer.putByte(offset, (byte) 0);
      buffer.putLong(offset + 1, bits, LITTLE_ENDIAN);
      return offset + 1 + Long.BYTES;
    }
    buffer.putLong(offset, (bits << 1 | 1) << (length - 1), LITTLE_ENDIAN);
    return offset + length;
  }

  /** Starts to read at {@code firstOffset}, which at least seven bytes must precede. */
  void wrap(DirectBuffer newBuffer, int firstOffset, int newLimit) {
    buffer = newBuffer;
    offset = firstOffset;
    limit = newLimit;
  }

  int getOffset() {
    return offset;
  }

  /** Returns the next value, or throws {@link FormatException} if it exceeds the limit. */
  long readValue() {
    int length =
        1 + Integer.numberOfTrailingZeros(offset < limit ? buffer.getByte(offset) | 256 : 1);
    if (length > limit - offset) {
      throw new FormatException(
          "a varint of length %d exceeds the remaining %d bytes".formatted(length, limit - offset));
    }
    offset += length;
    long word = buffer.getLong(offset - Long.BYTES, LITTLE_ENDIAN);
    long bits = length > Long.BYTES ? word : word >>> (Long.SIZE - 7 * length);
    return bits >>> 1 ^ -(bits & 1);
  }
}
