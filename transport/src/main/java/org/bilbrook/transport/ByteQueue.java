package org.bilbrook.transport;

import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.transport.ByteQueuePool.Storage;

/** A contiguous FIFO of bytes in pooled heap storage. It grows on demand; its owner bounds it. */
final class ByteQueue {
  private final ByteQueuePool pool;
  private Storage storage = Storage.EMPTY;
  private int head;
  private int tail;

  ByteQueue(ByteQueuePool pool) {
    this.pool = pool;
  }

  /** Returns the storage; the content is in {@code [getHead(), getTail())}. */
  UnsafeBuffer getBuffer() {
    return storage.buffer();
  }

  /** Returns a view whose position and limit enclose the content. */
  ByteBuffer getContent() {
    return isEmpty() ? ByteBuffer.allocate(0) : storage.byteBuffer().limit(tail).position(head);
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
    Storage source = storage;
    int capacity = source.buffer().capacity();
    if (length <= capacity - tail) {
      return;
    }
    int size = getSize();
    // Half as much again as required keeps the cost of moving the content amortized constant.
    long requiredCapacity = size + size / 2L + length;
    if (requiredCapacity > capacity) {
      storage = pool.acquire(requiredCapacity);
      pool.release(source);
    }
    if (size > 0) {
      System.arraycopy(source.byteBuffer().array(), head, storage.byteBuffer().array(), 0, size);
    }
    head = 0;
    tail = size;
  }

  /** Adds {@code length} reserved bytes that were written at the tail. */
  void advanceTail(int length) {
    tail += length;
  }

  void append(DirectBuffer source, int offset, int length) {
    reserve(length);
    storage.buffer().putBytes(tail, source, offset, length);
    tail += length;
  }

  /** Consumes the remaining bytes of {@code source}. */
  void append(ByteBuffer source) {
    int length = source.remaining();
    reserve(length);
    source.get(storage.byteBuffer().array(), tail, length);
    tail += length;
  }

  /** Returns the storage to the pool once the queue is empty. */
  void remove(int length) {
    head += length;
    if (head == tail) {
      pool.release(storage);
      abandon();
    }
  }

  void clear() {
    remove(getSize());
  }

  /** Empties the queue without recycling its storage, to which a caller may still write. */
  void abandon() {
    storage = Storage.EMPTY;
    head = 0;
    tail = 0;
  }
}
