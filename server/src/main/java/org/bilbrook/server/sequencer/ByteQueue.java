package org.bilbrook.server.sequencer;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A first-in, first-out queue of bytes whose content is contiguous. Its owner bounds its size. */
final class ByteQueue {
  private static final int MIN_CAPACITY = 1024;
  private static final int MAX_IDLE_CAPACITY = 1024 * 1024;

  private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[MIN_CAPACITY]);
  private int headOffset;
  private int tailOffset;

  /** Returns the storage, in which the content starts at {@link #getHeadOffset}. */
  DirectBuffer getBuffer() {
    return buffer;
  }

  int getHeadOffset() {
    return headOffset;
  }

  int getLength() {
    return tailOffset - headOffset;
  }

  void appendLong(long value) {
    ensureSpace(Long.BYTES);
    buffer.putLong(tailOffset, value);
    tailOffset += Long.BYTES;
  }

  void appendBytes(DirectBuffer source, int offset, int length) {
    ensureSpace(length);
    buffer.putBytes(tailOffset, source, offset, length);
    tailOffset += length;
  }

  /** Removes bytes from the head. They stay readable until the next append or {@link #trim}. */
  void removeBytes(int length) {
    headOffset += length;
  }

  /** Reuses or releases the storage of an empty queue. */
  void trim() {
    if (headOffset == tailOffset) {
      headOffset = 0;
      tailOffset = 0;
      if (buffer.capacity() > MAX_IDLE_CAPACITY) {
        buffer.wrap(new byte[MAX_IDLE_CAPACITY]);
      }
    }
  }

  private void ensureSpace(int length) {
    if (tailOffset + length <= buffer.capacity()) {
      return;
    }
    int contentLength = getLength();
    byte[] source = buffer.byteArray();
    // Compacting only a half-empty array keeps the copying cost per byte constant.
    int requiredCapacity = 2 * (contentLength + length);
    byte[] target = requiredCapacity <= source.length ? source : new byte[2 * requiredCapacity];
    System.arraycopy(source, headOffset, target, 0, contentLength);
    buffer.wrap(target);
    headOffset = 0;
    tailOffset = contentLength;
  }
}
