package org.bilbrook.transport;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Storage for the {@link ByteQueue}s of one thread, in power-of-two sizes. A queue holds storage
 * only while it has content, and the storage released last is reused first, so thousands of
 * connections share the same few cached pages.
 */
final class ByteQueuePool {
  private static final int MIN_CAPACITY = 512;
  private static final int MAX_CAPACITY = Integer.MAX_VALUE - 16;

  // The queue of a slow peer can be huge, so larger storage is left to the garbage collector.
  private static final int MAX_POOLED_CAPACITY = 4 << 20;
  private static final long MAX_POOLED_BYTES = 32 << 20;

  /** Two views of one array. */
  record Storage(UnsafeBuffer buffer, ByteBuffer byteBuffer) {
    static final Storage EMPTY = create(0);

    static Storage create(int capacity) {
      var array = new byte[capacity];
      return new Storage(new UnsafeBuffer(array), ByteBuffer.wrap(array));
    }
  }

  private final List<ArrayDeque<Storage>> stacks = new ArrayList<>();

  /** The lowest size of each stack since the last trim. */
  private final int[] unusedCounts = new int[Integer.SIZE];

  private long maxPooledBytes = MAX_POOLED_BYTES;
  private long pooledBytes;

  ByteQueuePool() {
    for (int i = 0; i < unusedCounts.length; i++) {
      stacks.add(new ArrayDeque<>(1));
    }
  }

  void limitPooledBytes(long maxBytes) {
    maxPooledBytes = Math.min(MAX_POOLED_BYTES, maxBytes);
  }

  long getPooledBytes() {
    return pooledBytes;
  }

  Storage acquire(long minCapacity) {
    int capacity = (int) Math.max(MIN_CAPACITY, Math.min(MAX_CAPACITY, minCapacity));
    if (capacity > MAX_POOLED_CAPACITY) {
      return Storage.create(capacity);
    }
    int sizeClass = Integer.SIZE - Integer.numberOfLeadingZeros(capacity - 1);
    ArrayDeque<Storage> stack = stacks.get(sizeClass);
    Storage storage = stack.pollFirst();
    unusedCounts[sizeClass] = Math.min(unusedCounts[sizeClass], stack.size());
    if (storage == null) {
      return Storage.create(1 << sizeClass);
    }
    pooledBytes -= storage.buffer.capacity();
    return storage;
  }

  void release(Storage storage) {
    int capacity = storage.buffer.capacity();
    if (capacity > 0
        && capacity <= MAX_POOLED_CAPACITY
        && pooledBytes + capacity <= maxPooledBytes) {
      pooledBytes += capacity;
      stacks.get(Integer.numberOfTrailingZeros(capacity)).addFirst(storage);
    }
  }

  /** Frees the storage that was not used since the last call. */
  void trim() {
    for (int sizeClass = 0; sizeClass < unusedCounts.length; sizeClass++) {
      ArrayDeque<Storage> stack = stacks.get(sizeClass);
      for (int i = 0; i < unusedCounts[sizeClass]; i++) {
        pooledBytes -= stack.removeLast().buffer.capacity();
      }
      unusedCounts[sizeClass] = stack.size();
    }
  }
}
