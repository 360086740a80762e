package org.bilbrook.client.participant;

import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Stores the batches that the clients of one thread are waiting to deliver. Copies that are equal
 * in every byte share one buffer, which therefore stays in the processor's cache; see
 * journal/fanout-cost.md. A buffer that is never released is left to the garbage collector.
 */
final class SharedBufferPool {
  private static final int INDEX_LENGTH = 1024;
  private static final int MAX_SPARE_COUNT = 16;

  private final @Nullable SharedBuffer[] buffersById = new SharedBuffer[INDEX_LENGTH];
  private final ArrayDeque<SharedBuffer> spares = new ArrayDeque<>();

  /**
   * Returns a buffer with the given identifier and content, for one call of {@link #releaseBuffer}.
   */
  SharedBuffer acquireBuffer(long id, DirectBuffer source, int offset, int length) {
    SharedBuffer buffer = buffersById[getIndex(id)];
    if (buffer == null || buffer.getId() != id || !buffer.hasContent(source, offset, length)) {
      SharedBuffer spare = spares.pollLast();
      buffer = spare == null ? new SharedBuffer() : spare;
      buffer.copyFrom(id, source, offset, length);
      buffersById[getIndex(id)] = buffer;
    }
    buffer.referenceCount++;

    return buffer;
  }

  void releaseBuffer(SharedBuffer buffer) {
    if (--buffer.referenceCount > 0) {
      return;
    }
    int index = getIndex(buffer.getId());
    if (buffer.equals(buffersById[index])) {
      buffersById[index] = null;
    }
    if (spares.size() < MAX_SPARE_COUNT) {
      spares.addLast(buffer);
    }
  }

  private static int getIndex(long id) {
    return (int) id & (INDEX_LENGTH - 1);
  }
}
