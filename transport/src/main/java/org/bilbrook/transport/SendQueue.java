package org.bilbrook.transport;

import org.jspecify.annotations.Nullable;

/** The bytes that a connection has yet to write, among which one body may be a reference. */
final class SendQueue {
  /** The bytes that precede the rest of the shared body, or all bytes without one. */
  final ByteQueue head;

  private final ByteQueue tail;
  private @Nullable SharedBody body;

  SendQueue(ByteQueuePool pool) {
    head = new ByteQueue(pool);
    tail = new ByteQueue(pool);
  }

  /** Returns the queue to which the next message is appended. */
  ByteQueue getLastQueue() {
    return body == null ? head : tail;
  }

  int getSize() {
    return head.getSize() + (body == null ? 0 : body.length() + tail.getSize());
  }

  long getCapacity() {
    return (long) head.getBuffer().capacity() + tail.getBuffer().capacity();
  }

  boolean hasBody() {
    return body != null;
  }

  /** Appends a reference. The queue must not have another. */
  void appendBody(SharedBody newBody) {
    body = newBody;
  }

  /**
   * Moves up to {@code maxLength} bytes of the body to {@link #head}, and the tail if it fits too.
   *
   * @return false if the body has changed, so that the queue must not be written
   */
  boolean copyBody(int maxLength) {
    SharedBody current = body;
    if (current == null) {
      return true;
    }
    int length = Math.min(maxLength, current.length());
    boolean isLastPart = length == 0 || current.length() + tail.getSize() <= maxLength;
    head.reserve(length + (isLastPart ? tail.getSize() : 0));
    head.append(current.buffer(), current.offset(), length);
    body = isLastPart ? null : current.skipBytes(length);
    if (isLastPart) {
      head.append(tail.getBuffer(), tail.getHead(), tail.getSize());
      tail.clear();
    }
    return length == 0 || current.isIntact().getAsBoolean();
  }

  /** See {@link ByteQueue#abandon}. */
  void abandon() {
    head.abandon();
    tail.abandon();
    body = null;
  }
}
