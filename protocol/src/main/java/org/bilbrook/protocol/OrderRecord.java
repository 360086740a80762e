package org.bilbrook.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * An order on its way to the leader: {@code i32 timeOffsetNs, u16 payloadLength, payload}. Frames
 * and fragments share this layout and differ only in the base time, so an ingress copies whole runs
 * of records without rewriting them. The five high bits of payloadLength are flags.
 */
public final class OrderRecord {
  public static final int HEADER_LENGTH = 6;

  /**
   * The gateway states that the order only cancels others. In a result, the bit has another
   * meaning.
   */
  public static final int CANCEL_ONLY_FLAG = 1 << 15;

  static final int LENGTH_MASK = 0x7ff;

  private static final int PAYLOAD_LENGTH_OFFSET = 4;

  private OrderRecord() {}

  /** Writes a record at {@code offset} and returns its length. */
  public static int writeRecord(
      MutableDirectBuffer buffer,
      int offset,
      int timeOffsetNs,
      DirectBuffer payload,
      int payloadOffset,
      int payloadLength) {
    return writeRecord(buffer, offset, timeOffsetNs, 0, payload, payloadOffset, payloadLength);
  }

  /** Writes a record with {@code flags} at {@code offset} and returns its length. */
  public static int writeRecord(
      MutableDirectBuffer buffer,
      int offset,
      int timeOffsetNs,
      int flags,
      DirectBuffer payload,
      int payloadOffset,
      int payloadLength) {
    putTimeOffsetNs(buffer, offset, timeOffsetNs);
    buffer.putShort(offset + PAYLOAD_LENGTH_OFFSET, (short) (flags | payloadLength), LITTLE_ENDIAN);
    buffer.putBytes(offset + HEADER_LENGTH, payload, payloadOffset, payloadLength);
    return HEADER_LENGTH + payloadLength;
  }

  public static void putTimeOffsetNs(MutableDirectBuffer buffer, int offset, int timeOffsetNs) {
    buffer.putInt(offset, timeOffsetNs, LITTLE_ENDIAN);
  }

  public static int getTimeOffsetNs(DirectBuffer buffer, int offset) {
    return buffer.getInt(offset, LITTLE_ENDIAN);
  }

  public static int getPayloadLength(DirectBuffer buffer, int offset) {
    return buffer.getShort(offset + PAYLOAD_LENGTH_OFFSET, LITTLE_ENDIAN) & LENGTH_MASK;
  }

  /** Returns the flags, at their positions in the 16 bits. */
  public static int getFlags(DirectBuffer buffer, int offset) {
    return buffer.getShort(offset + PAYLOAD_LENGTH_OFFSET, LITTLE_ENDIAN) & 0xffff & ~LENGTH_MASK;
  }

  /** Returns the header of the record at {@code offset}, which two bytes must precede. */
  public static long getHeader(DirectBuffer buffer, int offset) {
    return buffer.getLong(offset + HEADER_LENGTH - Long.BYTES, LITTLE_ENDIAN) >>> Short.SIZE;
  }

  public static int getTimeOffsetNs(long header) {
    return (int) header;
  }

  public static int getPayloadLength(long header) {
    return (int) (header >>> Integer.SIZE) & LENGTH_MASK;
  }

  public static int getFlags(long header) {
    return (int) (header >>> Integer.SIZE) & ~LENGTH_MASK;
  }

  /** Returns the length of the record at {@code offset}, header included. */
  public static int getRecordLength(DirectBuffer buffer, int offset) {
    return HEADER_LENGTH + getPayloadLength(buffer, offset);
  }
}
