package org.bilbrook.protocol;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A flyweight over what a result's {@link OrderRecord} holds: the {@link StreamNames} of its topic
 * and its recipient, each present with its flag, and the payload.
 */
public final class ResultBody {
  public static final int SNAPSHOT_FLAG = 1 << 15;
  public static final int TOPIC_FLAG = 1 << 14;
  public static final int RECIPIENT_FLAG = 1 << 13;
  public static final int LAST_PART_FLAG = 1 << 12;
  public static final int FIRST_PART_FLAG = 1 << 11;
  public static final int MAX_LENGTH = 2 * (1 + StreamNames.MAX_LENGTH) + Limits.MAX_PAYLOAD_LENGTH;

  static final int SNAPSHOT_FLAGS = SNAPSHOT_FLAG | LAST_PART_FLAG | FIRST_PART_FLAG;

  private final UnsafeBuffer topic = new UnsafeBuffer(new byte[0]);
  private final UnsafeBuffer recipient = new UnsafeBuffer(new byte[0]);
  private int flags;
  private int payloadOffset;
  private int payloadLength;

  /** Points this view at the body of the {@link OrderRecord} at {@code offset}. */
  public ResultBody wrapRecord(DirectBuffer buffer, int offset) {
    return wrap(
        buffer,
        offset + OrderRecord.HEADER_LENGTH,
        OrderRecord.getFlags(buffer, offset),
        OrderRecord.getPayloadLength(buffer, offset));
  }

  /** Points this view at a body, or throws {@link FormatException}. */
  ResultBody wrap(DirectBuffer buffer, int offset, int newFlags, int length) {
    flags = newFlags;
    if ((flags & SNAPSHOT_FLAGS) != 0
        && (flags & (SNAPSHOT_FLAG | TOPIC_FLAG | RECIPIENT_FLAG))
            != (SNAPSHOT_FLAG | TOPIC_FLAG)) {
      throw new FormatException(
          "a result has the flags 0x%x, but a snapshot has a topic and no recipient"
              .formatted(flags));
    }
    int limit = offset + length;
    payloadOffset = offset;
    if (hasTopic()) {
      wrapName(topic, buffer, limit);
    }
    if (isPrivate()) {
      wrapName(recipient, buffer, limit);
    }
    payloadLength = limit - payloadOffset;
    if (payloadLength > Limits.MAX_PAYLOAD_LENGTH) {
      throw new FormatException(
          "payloadLength is " + payloadLength + ", above " + Limits.MAX_PAYLOAD_LENGTH);
    }
    return this;
  }

  public int getFlags() {
    return flags;
  }

  public boolean hasTopic() {
    return (flags & TOPIC_FLAG) != 0;
  }

  public boolean isPrivate() {
    return (flags & RECIPIENT_FLAG) != 0;
  }

  /** Returns whether the result has a recipient or a topic. */
  public boolean hasStream() {
    return flags != 0;
  }

  /** Returns the recipient, or else the topic; valid only if {@link #hasStream}. */
  public DirectBuffer getStreamName() {
    return isPrivate() ? recipient : topic;
  }

  public int getPayloadOffset() {
    return payloadOffset;
  }

  public int getPayloadLength() {
    return payloadLength;
  }

  DirectBuffer getTopic() {
    return topic;
  }

  private void wrapName(UnsafeBuffer name, DirectBuffer buffer, int limit) {
    name.wrap(buffer, payloadOffset + 1, StreamNames.readLength(buffer, payloadOffset, limit));
    payloadOffset += 1 + name.capacity();
  }
}
