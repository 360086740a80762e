package org.bilbrook.bench.check;

import java.nio.ByteBuffer;
import org.agrona.BufferUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Off-heap 64-byte records with consecutive indexes in {@code [start, end)}. It doubles on demand,
 * and a record's offset is valid until the ring is next appended to or resized.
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

  int getCapacity() {
    return capacity;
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
      resize(2 * capacity);
    }
    return getOffset(end++);
  }

  /** Moves the records to a ring of {@code newCapacity}, a power of two that holds them all. */
  void resize(int newCapacity) {
    if (newCapacity > MAX_CAPACITY) {
      throw new IllegalStateException("more than " + MAX_CAPACITY + " records are unfinished");
    }
    UnsafeBuffer source = buffer;
    int sourceMask = capacity - 1;
    buffer = allocateBuffer(newCapacity);
    capacity = newCapacity;
    for (long i = start; i < end; i++) {
      buffer.putBytes(getOffset(i), source, ((int) i & sourceMask) * RECORD_LENGTH, RECORD_LENGTH);
    }
    BufferUtil.free(source);
  }

  /** Aligns the records, so that each is one cache line. */
  private static UnsafeBuffer allocateBuffer(int capacity) {
    ByteBuffer memory = ByteBuffer.allocateDirect((capacity + 1) * RECORD_LENGTH);
    int padding = -memory.alignmentOffset(0, RECORD_LENGTH) & (RECORD_LENGTH - 1);
    return new UnsafeBuffer(memory, padding, capacity * RECORD_LENGTH);
  }
}
