package org.bilbrook.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Iterates over the results of a batch, and their entries in its Streams section. An entry is the
 * high byte of the result's flags, followed for a private result by the SHA-256 of its {@link
 * ResultList} record, and for one with a topic by that name, an i64 streamSequence and an i64
 * previousSequence. Results beyond the last entry have no label.
 */
public final class StreamSection {
  public static final int COMMITMENT_LENGTH = BatchCipher.DIGEST_LENGTH;

  private final UnsafeBuffer topic = new UnsafeBuffer(new byte[0]);
  private final ResultCursor attached = new ResultCursor();
  private BatchView batch = new BatchView();
  private int offset;
  private int nextOffset;
  private int limit;
  private int index;
  private int flags;

  /** Writes the entry of a public result at {@code offset}, and returns the offset after it. */
  public static int writePublicEntry(
      MutableDirectBuffer buffer,
      int offset,
      ResultBody body,
      long streamSequence,
      long previousSequence) {
    buffer.putByte(offset, (byte) (body.getFlags() >> Byte.SIZE));
    if (!body.hasTopic()) {
      return offset + 1;
    }
    int topicLength = body.getTopic().capacity();
    buffer.putByte(offset + 1, (byte) topicLength);
    buffer.putBytes(offset + 2, body.getTopic(), 0, topicLength);
    int numbersOffset = offset + 2 + topicLength;
    buffer.putLong(numbersOffset, streamSequence, LITTLE_ENDIAN);
    buffer.putLong(numbersOffset + Long.BYTES, previousSequence, LITTLE_ENDIAN);
    return numbersOffset + 2 * Long.BYTES;
  }

  /** Writes the entry of a private result at {@code offset}, and returns the offset after it. */
  public static int writePrivateEntry(MutableDirectBuffer buffer, int offset, byte[] commitment) {
    buffer.putByte(offset, (byte) (ResultBody.RECIPIENT_FLAG >> Byte.SIZE));
    buffer.putBytes(offset + 1, commitment);
    return offset + 1 + COMMITMENT_LENGTH;
  }

  /** Positions this cursor before the first result of {@code newBatch}. */
  public StreamSection wrap(BatchView newBatch) {
    batch = newBatch;
    nextOffset = batch.getStreamsOffset();
    limit = nextOffset + batch.getStreamsLength();
    index = batch.getOrderCount() - 1;
    return this;
  }

  /**
   * Moves to the next result or session end, and returns false after the last.
   *
   * @throws FormatException if its entry is malformed
   */
  public boolean next() {
    if (index + 1 == batch.getRecordCount()) {
      return false;
    }
    index++;
    offset = nextOffset;
    DirectBuffer buffer = batch.getBuffer();
    flags =
        offset < limit
            ? (buffer.getByte(nextOffset++) & 0xff) << Byte.SIZE & ~OrderRecord.LENGTH_MASK
            : 0;
    if (isPrivate()) {
      nextOffset += COMMITMENT_LENGTH;
    } else if (hasTopic()) {
      topic.wrap(buffer, nextOffset + 1, StreamNames.readLength(buffer, nextOffset, limit));
      nextOffset += 1 + topic.capacity() + 2 * Long.BYTES;
    }
    if (nextOffset > limit) {
      throw new FormatException("the Streams section ends within the entry of record " + index);
    }
    return true;
  }

  /** Returns the record's index in the batch. */
  public int getIndex() {
    return index;
  }

  public long getSequence() {
    return batch.getFirstSequence() + index;
  }

  public int getFlags() {
    return flags;
  }

  /** Returns whether the batch holds a commitment instead of the payload and the labels. */
  public boolean isPrivate() {
    return (flags & ResultBody.RECIPIENT_FLAG) != 0;
  }

  public boolean hasTopic() {
    return (flags & ResultBody.TOPIC_FLAG) != 0;
  }

  /** Returns the topic; valid only if {@link #hasTopic}. */
  public DirectBuffer getTopic() {
    return topic;
  }

  /** Advances to the result {@code sequence}, and returns whether it has {@code commitment}. */
  public boolean findCommitment(long sequence, byte[] commitment) {
    while (next()) {
      if (getSequence() == sequence) {
        return hasCommitment(commitment);
      }
    }
    return false;
  }

  /** Returns whether the result is private, and has {@code commitment}. */
  public boolean hasCommitment(byte[] commitment) {
    boolean isEqual = isPrivate();
    for (int i = 0; isEqual && i < COMMITMENT_LENGTH; i++) {
      isEqual = batch.getBuffer().getByte(offset + 1 + i) == commitment[i];
    }
    return isEqual;
  }

  /** Appends the public results of {@code newBatch} and {@code records}, merged by sequence. */
  public void mergeResults(BatchView newBatch, DirectBuffer records, ResultList output) {
    wrap(newBatch);
    boolean hasAttached = attached.wrap(records).next();
    int payloadOffset = batch.getFirstPayloadOffset();
    for (int i = 0; i < batch.getOrderCount() && batch.getRecordCount() > index + 1; i++) {
      payloadOffset += batch.getPayloadLength(i);
    }
    while (next()) {
      if (hasAttached && attached.getSequence() == getSequence()) {
        output.appendResult(attached);
        hasAttached = attached.next();
      } else if (!isPrivate() && !batch.isSessionEnd(index)) {
        appendPublicResult(payloadOffset, output);
      }
      payloadOffset += batch.getPayloadLength(index);
    }
  }

  private void appendPublicResult(int payloadOffset, ResultList output) {
    DirectBuffer buffer = batch.getBuffer();
    int nameLength = hasTopic() ? 1 + topic.capacity() : 0;
    int payloadLength = batch.getPayloadLength(index);
    output.startRecord(
        getSequence(),
        hasTopic() ? buffer.getLong(nextOffset - 2 * Long.BYTES, LITTLE_ENDIAN) : 0,
        hasTopic() ? buffer.getLong(nextOffset - Long.BYTES, LITTLE_ENDIAN) : 0,
        batch.getGatewayId(index),
        flags,
        nameLength + payloadLength);
    if (hasTopic()) {
      output.appendBytes(buffer, offset + 1, nameLength);
    }
    output.appendBytes(buffer, payloadOffset, payloadLength);
  }
}
