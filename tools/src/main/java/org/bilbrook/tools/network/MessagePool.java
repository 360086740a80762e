package org.bilbrook.tools.network;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.BitUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The buffers of one thread's delayed messages, in power-of-two sizes. The most recently released
 * buffer is reused first, so a few stay in the cache instead of one for each connection.
 */
final class MessagePool {
  private static final int MIN_CAPACITY = 256;
  private static final int MAX_FREE_BYTES_PER_SIZE = 16 << 20;

  /** One delayed message. */
  static final class Message {
    final UnsafeBuffer buffer;
    int length;
    long dueTimeNs;

    private Message(int capacity) {
      buffer = new UnsafeBuffer(new byte[capacity]);
    }
  }

  private final List<ArrayDeque<Message>> freeLists =
      Stream.generate(ArrayDeque<Message>::new).limit(Integer.SIZE).toList();

  Message acquire(int length) {
    int capacity = BitUtil.findNextPositivePowerOfTwo(Math.max(MIN_CAPACITY, length));
    Message message = getFreeList(capacity).pollLast();
    return message != null ? message : new Message(capacity);
  }

  void release(Message message) {
    int capacity = message.buffer.capacity();
    ArrayDeque<Message> freeList = getFreeList(capacity);
    if (freeList.size() < MAX_FREE_BYTES_PER_SIZE / capacity) {
      freeList.addLast(message);
    }
  }

  private ArrayDeque<Message> getFreeList(int capacity) {
    return freeLists.get(Integer.numberOfTrailingZeros(capacity));
  }
}
