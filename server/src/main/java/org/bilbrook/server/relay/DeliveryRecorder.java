package org.bilbrook.server.relay;

import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.MessageHandler;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.OneToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.bilbrook.protocol.sbe.delivery.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.delivery.ProgressEntryEncoder;
import org.bilbrook.protocol.sbe.delivery.ReleaseEntryEncoder;
import org.bilbrook.protocol.sbe.delivery.ReplayEntryEncoder;
import org.jspecify.annotations.Nullable;

/**
 * Passes one thread's entries of the delivery record to the thread that writes them to disk. When
 * that thread falls behind, entries are dropped and counted: the disk never delays a key.
 */
final class DeliveryRecorder {
  private static final int CAPACITY = 2 << 20;
  private static final int MAX_DELIVERY_COUNT_PER_ENTRY = 4096;

  private final RingBuffer ring =
      new OneToOneRingBuffer(
          new UnsafeBuffer(
              ByteBuffer.allocateDirect(CAPACITY + RingBufferDescriptor.TRAILER_LENGTH)));
  private final MutableDirectBuffer releaseBuffer = new ExpandableArrayBuffer();
  private final MutableDirectBuffer buffer = new ExpandableArrayBuffer();
  private final MessageHeaderEncoder header = new MessageHeaderEncoder();
  private final ReleaseEntryEncoder releaseEncoder = new ReleaseEntryEncoder();
  private final ProgressEntryEncoder progressEncoder = new ProgressEntryEncoder();
  private final ReplayEntryEncoder replayEncoder = new ReplayEntryEncoder();
  private final AtomicLong droppedCount = new AtomicLong();
  private final AtomicReference<@Nullable DeliveryGap> gap = new AtomicReference<>();
  private ReleaseEntryEncoder.DeliveriesEncoder deliveries = startEntry(0, 0);
  private long batchNumber;
  private long releaseTimeNs;
  private int deliveryCount;

  /** Returns the number of entries that were lost to a full queue. Thread-safe. */
  long getDroppedCount() {
    return droppedCount.get();
  }

  /** Returns the batches of the entries that were dropped since the last call. Thread-safe. */
  @Nullable DeliveryGap takeGap() {
    return gap.getAndSet(null);
  }

  /** Passes the queued entries to {@code handler}. Called by the writing thread only. */
  int drainTo(MessageHandler handler) {
    return ring.read(handler);
  }

  void startBatch(long number, long timeNs) {
    batchNumber = number;
    releaseTimeNs = timeNs;
    deliveries = startEntry(batchNumber, releaseTimeNs);
  }

  void addDelivery(int firmId, int sendOffsetNs, int compensationNs, boolean isLate) {
    if (deliveryCount == MAX_DELIVERY_COUNT_PER_ENTRY) {
      finishBatch();
      deliveries = startEntry(batchNumber, releaseTimeNs);
    }
    deliveryCount++;
    deliveries
        .next()
        .firmId(firmId)
        .sendOffsetNs(sendOffsetNs)
        .pathCompensationNs(compensationNs)
        .isLate((short) (isLate ? 1 : 0));
  }

  void finishBatch() {
    deliveries.resetCountToIndex();
    deliveryCount = 0;
    publishEntry(releaseEncoder, batchNumber, batchNumber);
  }

  void recordProgress(int firmId, long nextBatchNumber, long maxLagNs, long timeNs) {
    progressEncoder
        .wrapAndApplyHeader(buffer, 0, header)
        .timeNs(timeNs)
        .nextBatchNumber(nextBatchNumber)
        .maxLagNs(maxLagNs)
        .firmId(firmId);
    publishEntry(progressEncoder, nextBatchNumber - 1, nextBatchNumber - 1);
  }

  void recordReplay(int firmId, long firstBatchNumber, long batchCount, long timeNs) {
    replayEncoder
        .wrapAndApplyHeader(buffer, 0, header)
        .timeNs(timeNs)
        .firstBatchNumber(firstBatchNumber)
        .batchCount(batchCount)
        .firmId(firmId);
    publishEntry(replayEncoder, firstBatchNumber, firstBatchNumber + batchCount - 1);
  }

  private ReleaseEntryEncoder.DeliveriesEncoder startEntry(long number, long timeNs) {
    return releaseEncoder
        .wrapAndApplyHeader(releaseBuffer, 0, header)
        .batchNumber(number)
        .releaseTimeNs(timeNs)
        .deliveriesCount(MAX_DELIVERY_COUNT_PER_ENTRY);
  }

  private void publishEntry(
      MessageEncoderFlyweight encoder, long firstBatchNumber, long lastBatchNumber) {
    if (!ring.write(encoder.sbeTemplateId(), encoder.buffer(), 0, encoder.limit())) {
      droppedCount.incrementAndGet();
      gap.updateAndGet(new DeliveryGap(firstBatchNumber, lastBatchNumber)::mergeGap);
    }
  }
}
