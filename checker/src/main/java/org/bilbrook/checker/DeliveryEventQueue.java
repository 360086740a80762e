package org.bilbrook.checker;

import org.agrona.concurrent.UnsafeBuffer;

/** Carries the deliveries of one participant thread to the checker's thread. */
final class DeliveryEventQueue implements DeliveryRecorder {
  private static final int EVENT_LENGTH = 64;

  private final EventQueue queue = new EventQueue(256 * 1024, 8, 1024);
  private final EventQueue.Producer producer = queue.getProducer();

  EventQueue getQueue() {
    return queue;
  }

  @Override
  public void onDelivered(
      int participantIndex,
      long batchNumber,
      long firstSequence,
      int recordCount,
      long digest,
      boolean late,
      long releaseTimeNs,
      long earlyAllowanceNs,
      long nowNs) {
    int offset = producer.claim(EVENT_LENGTH);
    UnsafeBuffer buffer = producer.getBuffer();
    buffer.putInt(offset, participantIndex);
    buffer.putInt(offset + 4, recordCount);
    buffer.putLong(offset + 8, batchNumber);
    buffer.putLong(offset + 16, firstSequence);
    buffer.putLong(offset + 24, digest);
    buffer.putLong(offset + 32, late ? 1 : 0);
    buffer.putLong(offset + 40, releaseTimeNs);
    buffer.putLong(offset + 48, earlyAllowanceNs);
    buffer.putLong(offset + 56, nowNs);
  }

  @Override
  public void flush() {
    producer.publish();
  }

  /** Passes up to {@code maxEventCount} events to {@code target}, and returns their count. */
  int drainTo(DeliveryRecorder target, int maxEventCount) {
    EventQueue.Consumer consumer = queue.getConsumer();
    int eventCount = 0;
    for (; eventCount < maxEventCount && consumer.hasEvent(); eventCount++) {
      UnsafeBuffer buffer = consumer.getBuffer();
      int offset = consumer.getOffset();
      target.onDelivered(
          buffer.getInt(offset),
          buffer.getLong(offset + 8),
          buffer.getLong(offset + 16),
          buffer.getInt(offset + 4),
          buffer.getLong(offset + 24),
          buffer.getLong(offset + 32) != 0,
          buffer.getLong(offset + 40),
          buffer.getLong(offset + 48),
          buffer.getLong(offset + 56));
      consumer.remove(EVENT_LENGTH);
    }
    return eventCount;
  }
}
