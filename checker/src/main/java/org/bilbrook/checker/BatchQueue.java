package org.bilbrook.checker;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.Limits;

/** Carries copies of batches from one thread at a time to one checker thread. */
final class BatchQueue implements FeedRecorder {
  private static final int HEADER_LENGTH = 2 * Long.BYTES;

  private final EventQueue queue = new EventQueue(2 * Limits.MAX_BATCH_LENGTH, 512);
  private final EventQueue.Consumer consumer = queue.getConsumer();
  private final BatchView head = new BatchView();

  EventQueue getQueue() {
    return queue;
  }

  @Override
  public void onBatch(DirectBuffer buffer, int offset, int length, long digest) {
    EventQueue.Producer producer = queue.getProducer();
    int eventOffset = producer.claim(HEADER_LENGTH + length);
    UnsafeBuffer target = producer.getBuffer();
    target.putLong(eventOffset, digest);
    target.putInt(eventOffset + Long.BYTES, length);
    target.putBytes(eventOffset + HEADER_LENGTH, buffer, offset, length);
    producer.publish();
  }

  boolean hasBatch() {
    return consumer.hasEvent();
  }

  /** Returns the oldest batch; valid after {@link #hasBatch()} and until {@link #removeBatch()}. */
  BatchView getBatch() {
    return head.wrap(consumer.getBuffer(), consumer.getOffset() + HEADER_LENGTH, getBatchLength());
  }

  long getDigest() {
    return consumer.getBuffer().getLong(consumer.getOffset());
  }

  void removeBatch() {
    consumer.remove(HEADER_LENGTH + getBatchLength());
  }

  boolean isHalfFull() {
    return consumer.isHalfFull();
  }

  private int getBatchLength() {
    return consumer.getBuffer().getInt(consumer.getOffset() + Long.BYTES);
  }
}
