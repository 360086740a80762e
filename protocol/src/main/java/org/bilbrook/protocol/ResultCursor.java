package org.bilbrook.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over sequenced results with their labels, as {@link ResultList} stores them. Call {@link
 * #next} before the first access.
 */
public final class ResultCursor {
  private final ResultBody body = new ResultBody();
  private DirectBuffer buffer = new UnsafeBuffer(new byte[0]);
  private int offset;
  private int length;
  private int limit;

  /** Positions this cursor before the first record of {@code records}. */
  public ResultCursor wrap(DirectBuffer records) {
    buffer = records;
    offset = 0;
    length = 0;
    limit = records.capacity();
    return this;
  }

  /**
   * Moves to the next result, and returns false after the last.
   *
   * @throws FormatException if its record is malformed
   */
  public boolean next() {
    offset += length;
    length = 0;
    if (offset == limit) {
      return false;
    }
    int remainingLength = limit - offset;
    int field =
        remainingLength < ResultList.HEADER_LENGTH
            ? 0
            : buffer.getShort(offset + ResultList.LENGTH_OFFSET, LITTLE_ENDIAN) & 0xffff;
    int bodyLength = field & OrderRecord.LENGTH_MASK;
    length =
        ResultList.HEADER_LENGTH
            + bodyLength
            + ((field & ResultBody.RECIPIENT_FLAG) == 0 ? 0 : ResultList.SALT_LENGTH);
    if (length > remainingLength) {
      throw new FormatException(
          "a result of length %d exceeds the remaining %d bytes"
              .formatted(length, remainingLength));
    }
    body.wrap(buffer, offset + ResultList.HEADER_LENGTH, field - bodyLength, bodyLength);
    return true;
  }

  /** Returns the sequence number in the total order. */
  public long getSequence() {
    return buffer.getLong(offset, LITTLE_ENDIAN);
  }

  /** Returns the number, from 1, in the recipient's stream or else the topic's; 0 with neither. */
  public long getStreamSequence() {
    return buffer.getLong(offset + ResultList.STREAM_SEQUENCE_OFFSET, LITTLE_ENDIAN);
  }

  /** Returns the sequence number of the previous result of that stream, or 0. */
  public long getPreviousSequence() {
    return buffer.getLong(offset + ResultList.PREVIOUS_SEQUENCE_OFFSET, LITTLE_ENDIAN);
  }

  /** Returns the publisher's gateway identifier. */
  public int getGatewayId() {
    return buffer.getShort(offset + ResultList.GATEWAY_ID_OFFSET, LITTLE_ENDIAN) & 0xffff;
  }

  /** Returns the topic, or null. */
  public @Nullable String getTopic() {
    return body.hasTopic() ? decodeName(body.getTopic()) : null;
  }

  /** Returns the name of the firm, or null for a public result. */
  public @Nullable String getRecipient() {
    return isPrivate() ? decodeName(body.getStreamName()) : null;
  }

  public boolean isPrivate() {
    return body.isPrivate();
  }

  /** Returns whether the result is a part of its topic's snapshot. */
  public boolean isSnapshot() {
    return (body.getFlags() & ResultBody.SNAPSHOT_FLAG) != 0;
  }

  /** Returns whether the result starts a snapshot, which replaces any incomplete one. */
  public boolean isSnapshotStart() {
    return (body.getFlags() & ResultBody.FIRST_PART_FLAG) != 0;
  }

  /** Returns whether the result completes a snapshot. */
  public boolean isSnapshotEnd() {
    return (body.getFlags() & ResultBody.LAST_PART_FLAG) != 0;
  }

  public DirectBuffer getBuffer() {
    return buffer;
  }

  /** Returns the offset of the payload in {@link #getBuffer}. */
  public int getPayloadOffset() {
    return body.getPayloadOffset();
  }

  public int getPayloadLength() {
    return body.getPayloadLength();
  }

  public byte[] copyPayload() {
    byte[] payload = new byte[getPayloadLength()];
    buffer.getBytes(getPayloadOffset(), payload);
    return payload;
  }

  /** Returns the labels, which unlike {@link #getTopic} need no allocation. */
  public ResultBody getBody() {
    return body;
  }

  /** Returns the offset of the whole record in {@link #getBuffer}. */
  public int getRecordOffset() {
    return offset;
  }

  public int getRecordLength() {
    return length;
  }

  private static String decodeName(DirectBuffer name) {
    return name.getStringWithoutLengthUtf8(0, name.capacity());
  }
}
