package org.bilbrook.server.relay;

import java.nio.ByteBuffer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayQueue;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchView;
import org.jspecify.annotations.Nullable;

/**
 * The most recently added batches, in a ring outside the heap, so that replay causes no garbage
 * collection that could pause the live threads.
 */
final class BatchCache {
  private static final long ABSENT = -1;

  private final UnsafeBuffer ring;
  private final Long2LongHashMap positionsByBatchNumber = new Long2LongHashMap(ABSENT);
  private final LongArrayQueue batchNumbersByAge = new LongArrayQueue();
  private final BatchView view = new BatchView();
  private long endPosition;

  BatchCache(int capacity) {
    ring = new UnsafeBuffer(ByteBuffer.allocateDirect(capacity));
  }

  /** Copies {@code batch}, overwriting the oldest batches if the ring is full. */
  void add(BatchView batch) {
    if (contains(batch.getBatchNumber())) {
      return;
    }
    int capacity = ring.capacity();
    int entryLength = Integer.BYTES + batch.getLength();
    long remainingLength = capacity - endPosition % capacity;
    long position = endPosition + (entryLength > remainingLength ? remainingLength : 0);
    endPosition = position + entryLength;
    while (!batchNumbersByAge.isEmpty()
        && positionsByBatchNumber.get(batchNumbersByAge.peekLong()) < endPosition - capacity) {
      positionsByBatchNumber.remove(batchNumbersByAge.pollLong());
    }
    int offset = (int) (position % capacity);
    ring.putInt(offset, batch.getLength());
    ring.putBytes(offset + Integer.BYTES, batch.getBuffer(), batch.getOffset(), batch.getLength());
    positionsByBatchNumber.put(batch.getBatchNumber(), position);
    batchNumbersByAge.addLong(batch.getBatchNumber());
  }

  boolean contains(long batchNumber) {
    return positionsByBatchNumber.containsKey(batchNumber);
  }

  /** Returns a view that is valid until the next call on this cache, or null. */
  @Nullable BatchView get(long batchNumber) {
    long position = positionsByBatchNumber.get(batchNumber);
    if (position == ABSENT) {
      return null;
    }
    int offset = (int) (position % ring.capacity());
    return view.wrap(ring, offset + Integer.BYTES, ring.getInt(offset));
  }
}
