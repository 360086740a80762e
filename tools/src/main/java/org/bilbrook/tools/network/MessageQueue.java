package org.bilbrook.tools.network;

import java.util.ArrayDeque;
import org.agrona.DirectBuffer;

/** Copies of messages in order, each with the time at which it is due. Its users bound it. */
final class MessageQueue {
  private final MessagePool pool;
  private final ArrayDeque<MessagePool.Message> messages = new ArrayDeque<>(4);
  private long lastDueTimeNs;
  private int byteCount;

  /** Receives a message, whose buffer is valid during the call. */
  @FunctionalInterface
  interface Consumer {
    void onMessage(DirectBuffer buffer, int length, long dueTimeNs);
  }

  MessageQueue(MessagePool pool) {
    this.pool = pool;
  }

  boolean isEmpty() {
    return messages.isEmpty();
  }

  int getByteCount() {
    return byteCount;
  }

  /** Returns the due time of the first message; the queue must not be empty. */
  long getFirstDueTimeNs() {
    return messages.getFirst().dueTimeNs;
  }

  /** Returns the length of the first message; the queue must not be empty. */
  int getFirstLength() {
    return messages.getFirst().length;
  }

  /** Appends a message, due no earlier than its predecessor. */
  void append(DirectBuffer buffer, int offset, int length, long dueTimeNs) {
    lastDueTimeNs = Math.max(lastDueTimeNs, dueTimeNs);
    MessagePool.Message message = pool.acquire(length);
    message.buffer.putBytes(0, buffer, offset, length);
    message.length = length;
    message.dueTimeNs = lastDueTimeNs;
    messages.addLast(message);
    byteCount += length;
  }

  void clear() {
    messages.clear();
    byteCount = 0;
  }

  /** Removes the first message and passes it to {@code consumer}. */
  void consumeFirst(Consumer consumer) {
    MessagePool.Message message = messages.removeFirst();
    byteCount -= message.length;
    consumer.onMessage(message.buffer, message.length, message.dueTimeNs);
    pool.release(message);
  }
}
