package org.bilbrook.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A reusable list of sequenced results. A log entry stores the private ones in this form, and a
 * {@code Key} carries those that its session may read and its batch lacks.
 *
 * <pre>
 *  0 i64 sequence
 *  8 i64 streamSequence
 * 16 i64 previousSequence
 * 24 u16 gatewayId
 * 26 u16 flags and length, as in an {@link OrderRecord}
 * 28 the {@link ResultBody}, and with a recipient a random salt
 * </pre>
 */
public final class ResultList {
  public static final int HEADER_LENGTH = 28;
  public static final int SALT_LENGTH = 16;

  /** The records of an empty list. */
  public static final DirectBuffer NO_RECORDS = new UnsafeBuffer(new byte[0]);

  static final int STREAM_SEQUENCE_OFFSET = 8;
  static final int PREVIOUS_SEQUENCE_OFFSET = 16;
  static final int GATEWAY_ID_OFFSET = 24;
  static final int LENGTH_OFFSET = 26;

  private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer(0);
  private final UnsafeBuffer records = new UnsafeBuffer(new byte[0]);
  private int length;

  public void clear() {
    length = 0;
  }

  public int getLength() {
    return length;
  }

  /** Returns a buffer of exactly the records, until the next change. */
  public DirectBuffer getRecords() {
    records.wrap(buffer.byteArray(), 0, length);
    return records;
  }

  /** Appends whole records, or the next part of the record that was started last. */
  public void appendBytes(DirectBuffer source, int offset, int sourceLength) {
    buffer.putBytes(length, source, offset, sourceLength);
    length += sourceLength;
  }

  /** Appends the current result of {@code cursor}. */
  public void appendResult(ResultCursor cursor) {
    appendBytes(cursor.getBuffer(), cursor.getRecordOffset(), cursor.getRecordLength());
  }

  /** Appends a header, which the body and any salt must follow. */
  public void startRecord(
      long sequence,
      long streamSequence,
      long previousSequence,
      int gatewayId,
      int flags,
      int bodyLength) {
    buffer.putLong(length, sequence, LITTLE_ENDIAN);
    buffer.putLong(length + STREAM_SEQUENCE_OFFSET, streamSequence, LITTLE_ENDIAN);
    buffer.putLong(length + PREVIOUS_SEQUENCE_OFFSET, previousSequence, LITTLE_ENDIAN);
    buffer.putShort(length + GATEWAY_ID_OFFSET, (short) gatewayId, LITTLE_ENDIAN);
    buffer.putShort(length + LENGTH_OFFSET, (short) (flags | bodyLength), LITTLE_ENDIAN);
    length += HEADER_LENGTH;
  }
}
