package org.bilbrook.client.gateway;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.ControlledMessageHandler;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.OneToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;

/**
 * A queue of stamped orders from one producer at a time to the thread of a {@link GatewayClient}.
 */
final class OrderHandoff {
  private static final int CAPACITY = 1 << 20;

  /** A message's type is this plus the order's flags. */
  private static final int ORDER_TYPE_ID = 1;

  private static final int MAX_SPIN_COUNT = 1000;

  /** Receives orders on the consumer's thread. */
  @FunctionalInterface
  interface Consumer {
    /** Returns false to leave the order in the queue. */
    boolean acceptOrder(long stampNs, int flags, DirectBuffer payload, int offset, int length);
  }

  private final OneToOneRingBuffer ring =
      new OneToOneRingBuffer(
          new UnsafeBuffer(
              ByteBuffer.allocateDirect(CAPACITY + RingBufferDescriptor.TRAILER_LENGTH)));
  private final ControlledMessageHandler handler = this::transferOrder;
  private final Consumer consumer;

  /** Odd from before the producer reads its clock until it has offered that order. */
  private final AtomicLong stampingCounter = new AtomicLong();

  private long offeredLength;
  private long transferredLength;

  OrderHandoff(Consumer consumer) {
    this.consumer = consumer;
  }

  /** The producer calls this before it reads the clock for an order. */
  void beginStamping() {
    stampingCounter.incrementAndGet();
  }

  /** The producer calls this after it has offered that order. */
  void endStamping() {
    stampingCounter.incrementAndGet();
  }

  /** Returns once every order that was stamped before this call is queued. For the consumer. */
  @SuppressWarnings("ThreadPriorityCheck") // The producer may be waiting for this CPU.
  void awaitStampedOrder() {
    long counter = stampingCounter.get();
    for (int spinCount = 0; counter % 2 == 1 && stampingCounter.get() == counter; spinCount++) {
      if (spinCount < MAX_SPIN_COUNT) {
        Thread.onSpinWait();
      } else {
        Thread.yield();
      }
    }
  }

  /** Appends an order; returns false if the queue is full. For the producer. */
  boolean offerOrder(long stampNs, int flags, DirectBuffer payload, int offset, int length) {
    int index = ring.tryClaim(ORDER_TYPE_ID + flags, Long.BYTES + length);
    if (index < 0) {
      return false;
    }
    ring.buffer().putLong(index, stampNs);
    ring.buffer().putBytes(index + Long.BYTES, payload, offset, length);
    ring.commit(index);
    offeredLength += Long.BYTES + length;
    return true;
  }

  /** Returns the length of all stamps and payloads that were appended. For the producer. */
  long getOfferedLength() {
    return offeredLength;
  }

  /** Passes all queued orders to the consumer until it rejects one, and returns their number. */
  int transferOrders() {
    // One read stops at the end of the ring buffer, and the second continues from its start.
    return ring.controlledRead(handler) + ring.controlledRead(handler);
  }

  /** Returns the length of all stamps and payloads that were accepted. For the consumer. */
  long getTransferredLength() {
    return transferredLength;
  }

  private ControlledMessageHandler.Action transferOrder(
      int typeId, DirectBuffer buffer, int index, int length) {
    if (!consumer.acceptOrder(
        buffer.getLong(index),
        typeId - ORDER_TYPE_ID,
        buffer,
        index + Long.BYTES,
        length - Long.BYTES)) {
      return ControlledMessageHandler.Action.ABORT;
    }
    transferredLength += length;
    return ControlledMessageHandler.Action.CONTINUE;
  }
}
