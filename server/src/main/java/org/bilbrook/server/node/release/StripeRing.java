package org.bilbrook.server.node.release;

import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.StripeEncoder;
import org.bilbrook.transport.Connection;

/**
 * The latest {@code Stripe} messages, which all subscribers of a node read at their own positions.
 * It is direct memory, so that a socket write needs no copy.
 */
final class StripeRing {
  /** A message at a {@code position} that counts all bytes since the start. */
  record Message(long batchNumber, long position, int length) {}

  /** While no subscriber waits, only this much is reused, so that it stays in the cache. */
  private static final int CACHED_LENGTH = 1 << 20;

  private static final int HEADER_LENGTH = FeedCodec.HEADER_LENGTH + StripeEncoder.BLOCK_LENGTH;

  private final UnsafeBuffer buffer;
  private long endPosition;

  StripeRing(int capacity) {
    buffer = new UnsafeBuffer(ByteBuffer.allocateDirect(capacity));
  }

  Message appendStripe(
      long batchNumber,
      DirectBuffer header,
      DirectBuffer body,
      int bodyOffset,
      int bodyLength,
      boolean hasBacklog) {
    int length = HEADER_LENGTH + bodyLength;
    int offset = getOffset(endPosition);
    if (offset + length > (hasBacklog ? buffer.capacity() : CACHED_LENGTH)) {
      endPosition += buffer.capacity() - offset;
      offset = 0;
    }
    buffer.putBytes(offset, header, 0, HEADER_LENGTH);
    buffer.putBytes(offset + HEADER_LENGTH, body, bodyOffset, bodyLength);
    endPosition += length;
    return new Message(batchNumber, endPosition - length, length);
  }

  boolean isOverwritten(Message message) {
    return endPosition - message.position() > buffer.capacity();
  }

  void sendMessage(Message message, Connection connection) {
    connection.send(buffer, getOffset(message.position()), message.length());
  }

  private int getOffset(long position) {
    return (int) (position % buffer.capacity());
  }
}
