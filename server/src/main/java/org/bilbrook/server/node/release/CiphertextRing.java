package org.bilbrook.server.node.release;

import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.sbe.feed.CiphertextEncoder;
import org.bilbrook.protocol.sbe.feed.MessageHeaderEncoder;
import org.bilbrook.transport.feed.FeedCodec;

/**
 * The latest {@code Ciphertext} messages, which all subscribers of a thread read at their own
 * positions. It is direct memory, so that a socket write needs no copy.
 *
 * <p>An entry is its message's length, the time of its arrival and the message. A length of 0 sends
 * the reader to the start of the buffer.
 */
final class CiphertextRing {
  private static final int TIME_OFFSET = Integer.BYTES;
  private static final int MESSAGE_OFFSET = TIME_OFFSET + Long.BYTES;
  private static final int PREFIX_LENGTH = FeedCodec.HEADER_LENGTH + CiphertextEncoder.BLOCK_LENGTH;

  private final int capacity;
  private final UnsafeBuffer buffer;
  private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
  private final CiphertextEncoder encoder = new CiphertextEncoder();
  private long endPosition;

  CiphertextRing(int capacity) {
    this.capacity = capacity;
    buffer = new UnsafeBuffer(ByteBuffer.allocateDirect(capacity));
  }

  /** Appends a message, unless that would overwrite the entry at {@code keptPosition}. */
  boolean append(
      long ciphertextId,
      DirectBuffer source,
      int offset,
      int length,
      long nowNs,
      long keptPosition) {
    int entryLength = MESSAGE_OFFSET + PREFIX_LENGTH + length;
    int remainingLength = capacity - getOffset(endPosition);
    // Every entry leaves room for the marker behind it.
    long position =
        endPosition + (entryLength + Integer.BYTES > remainingLength ? remainingLength : 0);
    if (position + entryLength - keptPosition > capacity) {
      return false;
    }
    buffer.putInt(getOffset(endPosition), 0);
    int entryOffset = getOffset(position);
    buffer.putInt(entryOffset, PREFIX_LENGTH + length);
    buffer.putLong(entryOffset + TIME_OFFSET, nowNs);
    encoder
        .wrapAndApplyHeader(buffer, entryOffset + MESSAGE_OFFSET, headerEncoder)
        .ciphertextId(ciphertextId);
    headerEncoder.version(FeedCodec.getMessageVersion(CiphertextEncoder.TEMPLATE_ID));
    buffer.putBytes(entryOffset + MESSAGE_OFFSET + PREFIX_LENGTH, source, offset, length);
    endPosition = position + entryLength;
    return true;
  }

  /** Discards all entries, so that the next ones reuse memory that is in the processor's cache. */
  void clear() {
    endPosition = 0;
  }

  long getEndPosition() {
    return endPosition;
  }

  boolean isOverwritten(long position) {
    return endPosition - position > capacity;
  }

  /** Returns the position of the entry that follows the end of another at {@code position}. */
  long findEntry(long position) {
    int offset = getOffset(position);
    return buffer.getInt(offset) == 0 ? position + capacity - offset : position;
  }

  long getEntryEnd(long entryPosition) {
    return entryPosition + MESSAGE_OFFSET + getMessageLength(entryPosition);
  }

  long getArrivalTimeNs(long entryPosition) {
    return buffer.getLong(getOffset(entryPosition) + TIME_OFFSET);
  }

  long getCiphertextId(long entryPosition) {
    return buffer.getLong(getMessageOffset(entryPosition) + FeedCodec.HEADER_LENGTH);
  }

  DirectBuffer getBuffer() {
    return buffer;
  }

  int getMessageOffset(long entryPosition) {
    return getOffset(entryPosition) + MESSAGE_OFFSET;
  }

  int getMessageLength(long entryPosition) {
    return buffer.getInt(getOffset(entryPosition));
  }

  private int getOffset(long position) {
    return (int) (position % capacity);
  }
}
