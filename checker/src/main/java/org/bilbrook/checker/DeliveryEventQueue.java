package org.bilbrook.checker;

import org.agrona.concurrent.UnsafeBuffer;

/** Carries the deliveries of one participant thread to the checker's thread. */
final class DeliveryEventQueue implements DeliveryRecorder {
  private static final int EVENT_LENGTH = 64;

  private final EventQueue queue = new EventQueue(256 * 1024, 1024);
  private final EventQueue.Producer producer = queue.getProducer();
  private final int threadIndex;

  DeliveryEventQueue(int threadIndex) {
    this.threadIndex = threadIndex;
  }

  EventQueue getQueue() {
    return queue;
  }

  @Override
  public void onDelivered(DeliveryEvent event) {
    int offset = producer.claim(EVENT_LENGTH);
    UnsafeBuffer buffer = producer.getBuffer();
    buffer.putInt(offset, event.participantIndex);
    buffer.putInt(offset + 4, event.recordCount);
    buffer.putLong(offset + 8, event.batchNumber);
    buffer.putLong(offset + 16, event.firstSequence);
    buffer.putLong(offset + 24, event.digest);
    buffer.putInt(offset + 32, event.isLate ? 1 : 0);
    buffer.putInt(offset + 36, event.firstPairProbabilityPpb);
    buffer.putLong(offset + 40, event.releaseTimeNs);
    buffer.putInt(offset + 48, event.pathCompensationNs);
    buffer.putInt(offset + 52, event.relayClockBoundNs);
    buffer.putLong(offset + 56, event.timeNs);
  }

  @Override
  public void flush() {
    producer.publish();
  }

  /** Passes up to {@code maxEventCount} events to {@code target}, and returns their count. */
  int drainTo(DeliveryAudit target, int maxEventCount) {
    EventQueue.Consumer consumer = queue.getConsumer();
    var head = new DeliveryEvent();
    int eventCount = 0;
    for (; eventCount < maxEventCount && consumer.hasEvent(); eventCount++) {
      UnsafeBuffer buffer = consumer.getBuffer();
      int offset = consumer.getOffset();
      head.participantIndex = buffer.getInt(offset);
      head.recordCount = buffer.getInt(offset + 4);
      head.batchNumber = buffer.getLong(offset + 8);
      head.firstSequence = buffer.getLong(offset + 16);
      head.digest = buffer.getLong(offset + 24);
      head.isLate = buffer.getInt(offset + 32) != 0;
      head.firstPairProbabilityPpb = buffer.getInt(offset + 36);
      head.releaseTimeNs = buffer.getLong(offset + 40);
      head.pathCompensationNs = buffer.getInt(offset + 48);
      head.relayClockBoundNs = buffer.getInt(offset + 52);
      head.timeNs = buffer.getLong(offset + 56);
      target.recordDelivery(head, threadIndex);
      consumer.remove(EVENT_LENGTH);
    }
    return eventCount;
  }
}
