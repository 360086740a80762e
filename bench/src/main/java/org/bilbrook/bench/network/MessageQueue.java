package org.bilbrook.bench.network;

import org.agrona.DirectBuffer;
import org.agrona.ExpandableRingBuffer;
import org.agrona.collections.LongArrayQueue;

/** Copies of messages in order, each with the time at which it is due. Its users bound it. */
final class MessageQueue {
  private static final int INITIAL_CAPACITY = 1024;

  private final ExpandableRingBuffer messages =
      new ExpandableRingBuffer(INITIAL_CAPACITY, ExpandableRingBuffer.MAX_CAPACITY, false);
  private final LongArrayQueue dueTimesNs = new LongArrayQueue(Long.MIN_VALUE);
  private long lastDueTimeNs;

  boolean isEmpty() {
    return dueTimesNs.isEmpty();
  }

  int getByteCount() {
    return messages.size();
  }

  /** Returns the due time of the first message; the queue must not be empty. */
  long getFirstDueTimeNs() {
    return dueTimesNs.peekLong();
  }

  /** Appends a message, due no earlier than its predecessor. */
  void append(DirectBuffer buffer, int offset, int length, long dueTimeNs) {
    if (!messages.append(buffer, offset, length)) {
      throw new IllegalStateException("delay queue is full at " + messages.size() + " bytes");
    }
    lastDueTimeNs = Math.max(lastDueTimeNs, dueTimeNs);
    dueTimesNs.addLong(lastDueTimeNs);
  }

  void clear() {
    messages.reset(INITIAL_CAPACITY);
    dueTimesNs.clear();
  }

  /** Removes the first message and passes it to {@code consumer}, which must return true. */
  void consumeFirst(ExpandableRingBuffer.MessageConsumer consumer) {
    dueTimesNs.pollLong();
    messages.consume(consumer, 1);
  }
}
