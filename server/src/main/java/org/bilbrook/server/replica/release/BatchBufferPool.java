package org.bilbrook.server.replica.release;

import java.util.ArrayDeque;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.OneToOneConcurrentArrayQueue;

/** The buffers in which the sequencer's thread passes batches to the release thread. */
final class BatchBufferPool {
  /** About 200 ms of batches at the peak rate; the rest of a longer stall's memory is freed. */
  private static final int MAX_SPARE_LENGTH = 16 << 20;

  private static final int MAX_RELEASED_COUNT = 256;

  private final OneToOneConcurrentArrayQueue<ExpandableArrayBuffer> released =
      new OneToOneConcurrentArrayQueue<>(MAX_RELEASED_COUNT);

  /** The last is reused first, because it is the most likely to be in a cache. */
  private final ArrayDeque<ExpandableArrayBuffer> spares = new ArrayDeque<>();

  private int spareLength;

  /** Called on the sequencer's thread. */
  ExpandableArrayBuffer acquireBuffer() {
    for (var buffer = released.poll(); buffer != null; buffer = released.poll()) {
      spares.addLast(buffer);
      spareLength += buffer.capacity();
    }
    while (spareLength > MAX_SPARE_LENGTH) {
      spareLength -= spares.removeFirst().capacity();
    }
    if (spares.isEmpty()) {
      return new ExpandableArrayBuffer();
    }
    spareLength -= spares.getLast().capacity();
    return spares.removeLast();
  }

  /** Called on the release thread. */
  void releaseBuffer(ExpandableArrayBuffer buffer) {
    released.offer(buffer);
  }
}
