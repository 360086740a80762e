package org.bilbrook.bench.check;

import java.nio.ByteBuffer;
import org.agrona.BufferUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Off-heap 64-byte records with consecutive indexes in {@code [start, end)}. It doubles on demand,
 * and a record's offset is valid until the next {@link #append()}.
 */
final class RecordRing {
  static final int RECORD_LENGTH = 64;
  private static final int INITIAL_CAPACITY = 64;
  private static final int MAX_CAPACITY = 1 << 24;

  private UnsafeBuffer buffer = allocateBuffer(INITIAL_CAPACITY);
  private int capacity = INITIAL_CAPACITY;
  private long start;
  private long end;

  UnsafeBuffer getBuffer() {
    return buffer;
  }

  int getOffset(long index) {
    return ((int) index & (capacity - 1)) * RECORD_LENGTH;
  }

  long getLong(long index, int fieldOffset) {
    return buffer.getLong(getOffset(index) + fieldOffset);
  }

  void putLong(long index, int fieldOffset, long value) {
    buffer.putLong(getOffset(index) + fieldOffset, value);
  }

  long getStart() {
    return start;
  }

  long getEnd() {
    return end;
  }

  boolean contains(long index) {
    return index >= start && index < end;
  }

  boolean isFull() {
    return end - start == capacity;
  }

  void setRange(long start, long end) {
    this.start = start;
    this.end = end;
  }

  /** Adds a record with undefined content, and returns its offset. */
  int append() {
    if (isFull()) {
      grow();
    }
    return getOffset(end++);
  }

  private void grow() {
    if (capacity == MAX_CAPACITY) {
      throw new IllegalStateException("more than " + MAX_CAPACITY + " records are unfinished");
    }
    UnsafeBuffer source = buffer;
    buffer = allocateBuffer(2 * capacity);
    // Each old slot maps to the same slot in one of the two halves.
    buffer.putBytes(0, source, 0, source.capacity());
    buffer.putBytes(source.capacity(), source, 0, source.capacity());
    capacity *= 2;
    BufferUtil.free(source);
  }

  private static UnsafeBuffer allocateBuffer(int capacity) {
    return new UnsafeBuffer(ByteBuffer.allocateDirect(capacity * RECORD_LENGTH));
  }
}
