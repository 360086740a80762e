package org.bilbrook.transport;

import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A contiguous FIFO of bytes on the heap. It allocates on first use and grows on demand, so that an
 * idle connection costs almost nothing; its owner bounds its size.
 */
final class ByteQueue {
  private static final byte[] EMPTY_ARRAY = {};
  private static final int MIN_CAPACITY = 512;
  private static final int RETAINED_CAPACITY = 16 * 1024;
  private static final int MAX_CAPACITY = Integer.MAX_VALUE - 16;

  private final UnsafeBuffer buffer = new UnsafeBuffer(EMPTY_ARRAY);
  private ByteBuffer byteBuffer = ByteBuffer.wrap(EMPTY_ARRAY);
  private int head;
  private int tail;
  private int peakSize;

  /** Returns the storage; the content is in {@code [getHead(), getTail())}. */
  UnsafeBuffer getBuffer() {
    return buffer;
  }

  /** Returns a view whose position and limit enclose the content. */
  ByteBuffer getContent() {
    return byteBuffer.limit(tail).position(head);
  }

  int getHead() {
    return head;
  }

  int getTail() {
    return tail;
  }

  int getSize() {
    return tail - head;
  }

  boolean isEmpty() {
    return head == tail;
  }

  /** Makes {@code length} bytes available at the tail, which may move the content. */
  void reserve(int length) {
    int size = getSize();
    peakSize = Math.max(peakSize, size + length);
    if (length <= buffer.capacity() - tail) {
      return;
    }
    // Half as much again as required keeps the cost of moving the content amortized constant.
    long requiredCapacity = size + size / 2L + length;
    byte[] source = byteBuffer.array();
    if (requiredCapacity > source.length) {
      long capacity = Math.max(MIN_CAPACITY, Math.max(requiredCapacity, 2L * source.length));
      setArray(new byte[(int) Math.min(capacity, MAX_CAPACITY)]);
    }
    System.arraycopy(source, head, byteBuffer.array(), 0, size);
    head = 0;
    tail = size;
  }

  /** Adds {@code length} reserved bytes that were written at the tail. */
  void advanceTail(int length) {
    tail += length;
  }

  void append(DirectBuffer source, int offset, int length) {
    reserve(length);
    buffer.putBytes(tail, source, offset, length);
    tail += length;
  }

  /** Consumes the remaining bytes of {@code source}. */
  void append(ByteBuffer source) {
    int length = source.remaining();
    reserve(length);
    source.get(byteBuffer.array(), tail, length);
    tail += length;
  }

  void remove(int length) {
    head += length;
    if (head == tail) {
      clear();
    }
  }

  void clear() {
    head = 0;
    tail = 0;
  }

  /** Releases storage of which less than a quarter was used since the last call. */
  void trim() {
    if (isEmpty() && buffer.capacity() > Math.max(RETAINED_CAPACITY, 4L * peakSize)) {
      setArray(EMPTY_ARRAY);
    }
    peakSize = 0;
  }

  private void setArray(byte[] array) {
    buffer.wrap(array);
    byteBuffer = ByteBuffer.wrap(array);
  }
}
