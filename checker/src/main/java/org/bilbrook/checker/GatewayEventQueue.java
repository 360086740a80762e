package org.bilbrook.checker;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Carries the events of one gateway thread to one shard of the checker. An event is a header of u8
 * type, u16 gatewayId at byte 2 and an i32 at byte 4, followed by 64-bit values, with its time at
 * byte 24.
 */
final class GatewayEventQueue implements GatewayRecorder {
  private static final byte SUBMITTED = 0;
  private static final byte ACKNOWLEDGED = 1;
  private static final byte REFUSED = 2;
  private static final byte NOT_SUBMITTED = 3;
  private static final byte FLAG_CHANGED = 4;
  private static final byte AVAILABILITY_CHANGED = 5;
  private static final byte RESTARTED = 6;
  private static final byte INGRESS_CHANGED = 7;
  private static final int SUBMITTED_LENGTH = 64;
  private static final int OTHER_LENGTH = 32;

  private final EventQueue queue = new EventQueue(256 * 1024, 2048);
  private final EventQueue.Producer producer = queue.getProducer();
  private final List<String> refusalReasons = new CopyOnWriteArrayList<>();

  EventQueue getQueue() {
    return queue;
  }

  @Override
  public void onSubmitted(
      int gatewayId,
      long gatewaySequence,
      long orderIndex,
      int payloadLength,
      long trueTimeNs,
      long stampNs,
      long meanErrorNs,
      long reportedBoundNs,
      int raceId) {
    int offset = producer.claim(SUBMITTED_LENGTH);
    UnsafeBuffer buffer = producer.getBuffer();
    buffer.putLong(offset, packHeader(SUBMITTED, gatewayId, payloadLength));
    buffer.putLong(offset + 8, gatewaySequence);
    buffer.putLong(offset + 16, orderIndex);
    buffer.putLong(offset + 24, trueTimeNs);
    buffer.putLong(offset + 32, stampNs);
    buffer.putLong(offset + 40, meanErrorNs);
    buffer.putLong(offset + 48, reportedBoundNs);
    buffer.putLong(offset + 56, raceId);
  }

  @Override
  public void onNotSubmitted(int gatewayId, long trueTimeNs) {
    writeEvent(NOT_SUBMITTED, gatewayId, 0, 0, 0, trueTimeNs);
  }

  @Override
  public void onAcknowledged(
      int gatewayId, long gatewaySequence, long sequence, long declaredBoundNs, long nowNs) {
    int boundNs = Math.clamp(declaredBoundNs, Integer.MIN_VALUE, Integer.MAX_VALUE);
    writeEvent(ACKNOWLEDGED, gatewayId, boundNs, gatewaySequence, sequence, nowNs);
  }

  @Override
  public void onRefused(int gatewayId, long gatewaySequence, String reason, long nowNs) {
    if (!refusalReasons.contains(reason)) {
      refusalReasons.add(reason);
    }
    writeEvent(REFUSED, gatewayId, refusalReasons.indexOf(reason), gatewaySequence, 0, nowNs);
  }

  @Override
  public void onFlagChanged(int gatewayId, boolean flagged, long nowNs) {
    writeEvent(FLAG_CHANGED, gatewayId, flagged ? 1 : 0, 0, 0, nowNs);
  }

  @Override
  public void onAvailabilityChanged(int gatewayId, boolean available, long nowNs) {
    writeEvent(AVAILABILITY_CHANGED, gatewayId, available ? 1 : 0, 0, 0, nowNs);
  }

  @Override
  public void onRestarted(int gatewayId, long nextGatewaySequence, long nowNs) {
    writeEvent(RESTARTED, gatewayId, 0, nextGatewaySequence, 0, nowNs);
  }

  @Override
  public void onIngressChanged(int gatewayId, int ingressId, long nowNs) {
    writeEvent(INGRESS_CHANGED, gatewayId, ingressId, 0, 0, nowNs);
  }

  @Override
  public void flush() {
    producer.publish();
  }

  /**
   * Passes up to {@code maxEventCount} events to {@code target}, stopping before the first one that
   * is later than {@code maxTimeNs}, and returns their count.
   */
  int drainTo(GatewayRecorder target, int maxEventCount, long maxTimeNs) {
    EventQueue.Consumer consumer = queue.getConsumer();
    int eventCount = 0;
    for (; eventCount < maxEventCount && consumer.hasEvent(); eventCount++) {
      if (consumer.getBuffer().getLong(consumer.getOffset() + 24) > maxTimeNs) {
        break;
      }
      consumer.remove(dispatchEvent(consumer.getBuffer(), consumer.getOffset(), target));
    }
    return eventCount;
  }

  private int dispatchEvent(UnsafeBuffer buffer, int offset, GatewayRecorder target) {
    long header = buffer.getLong(offset);
    int gatewayId = (char) (header >>> 16);
    int value = (int) (header >> 32);
    long gatewaySequence = buffer.getLong(offset + 8);
    long timeNs = buffer.getLong(offset + 24);
    switch ((byte) header) {
      case SUBMITTED -> {
        target.onSubmitted(
            gatewayId,
            gatewaySequence,
            buffer.getLong(offset + 16),
            value,
            timeNs,
            buffer.getLong(offset + 32),
            buffer.getLong(offset + 40),
            buffer.getLong(offset + 48),
            (int) buffer.getLong(offset + 56));
        return SUBMITTED_LENGTH;
      }
      case ACKNOWLEDGED ->
          target.onAcknowledged(
              gatewayId, gatewaySequence, buffer.getLong(offset + 16), value, timeNs);
      case REFUSED ->
          target.onRefused(gatewayId, gatewaySequence, refusalReasons.get(value), timeNs);
      case NOT_SUBMITTED -> target.onNotSubmitted(gatewayId, timeNs);
      case FLAG_CHANGED -> target.onFlagChanged(gatewayId, value != 0, timeNs);
      case AVAILABILITY_CHANGED -> target.onAvailabilityChanged(gatewayId, value != 0, timeNs);
      case RESTARTED -> target.onRestarted(gatewayId, gatewaySequence, timeNs);
      case INGRESS_CHANGED -> target.onIngressChanged(gatewayId, value, timeNs);
      default -> throw new IllegalStateException("unknown event type " + (byte) header);
    }
    return OTHER_LENGTH;
  }

  private void writeEvent(
      byte type, int gatewayId, int value, long gatewaySequence, long sequence, long timeNs) {
    int offset = producer.claim(OTHER_LENGTH);
    UnsafeBuffer buffer = producer.getBuffer();
    buffer.putLong(offset, packHeader(type, gatewayId, value));
    buffer.putLong(offset + 8, gatewaySequence);
    buffer.putLong(offset + 16, sequence);
    buffer.putLong(offset + 24, timeNs);
  }

  private static long packHeader(byte type, int gatewayId, int value) {
    return (long) value << 32 | (long) gatewayId << 16 | (type & 0xff);
  }
}
