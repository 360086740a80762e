package org.bilbrook.checker.recording;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.checker.DeliveryEvent;
import org.bilbrook.checker.DeliveryRecorder;
import org.bilbrook.checker.FeedRecorder;
import org.bilbrook.checker.GatewayRecorder;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.RefusalReason;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the events of one thread into blocks, which another thread writes to a file. An event is
 * its code, the client's index and its fields; see {@link FieldHistory}.
 */
final class RecordingWriter implements GatewayRecorder, DeliveryRecorder, FeedRecorder {
  private static final int INITIAL_BLOCK_COUNT = 8;

  /** Blocks are added up to this capacity in all, so that a stall of the output delays no event. */
  private static final int MAX_BUFFERED_LENGTH = 64 << 20;

  private static final int MAX_EVENT_LENGTH = 128;
  static final int BLOCK_CAPACITY = 2 * Limits.MAX_BATCH_LENGTH;
  private static final int STREAMING_BLOCK_CAPACITY = 256 << 10;
  private static final long TIME_MARK_INTERVAL_NS = 500_000;
  private static final long STREAMING_INTERVAL_NS = 10_000_000;

  private final WritableByteChannel channel;
  private final boolean isStreaming;
  private final Executor fileExecutor;
  private final NanoClock clock;
  private final BlockingQueue<ByteBuffer> freeBlocks = new LinkedBlockingQueue<>();
  private final FieldHistory history = new FieldHistory();
  private ByteBuffer block;
  private int blockCount = INITIAL_BLOCK_COUNT;
  private long[] previousFields = new long[0];
  private int fieldIndex;
  private long lastMarkNs;
  private long lastStreamedNs;
  private volatile @Nullable IOException writeFailure;

  /**
   * Starts a recording.
   *
   * @param isStreaming whether blocks are written before they are full, for a concurrent reader
   * @param fileExecutor must run its tasks in order
   */
  RecordingWriter(
      WritableByteChannel channel, boolean isStreaming, Executor fileExecutor, NanoClock clock) {
    this.channel = channel;
    this.isStreaming = isStreaming;
    this.fileExecutor = fileExecutor;
    this.clock = clock;
    block = ByteBuffer.allocate(isStreaming ? STREAMING_BLOCK_CAPACITY : BLOCK_CAPACITY);
    for (int count = 1; count < blockCount; count++) {
      freeBlocks.add(ByteBuffer.allocate(block.capacity()));
    }
    putVarLong(FieldHistory.FORMAT_VERSION);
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
    startEvent(EventType.SUBMITTED, gatewayId);
    putField(gatewaySequence);
    putField(orderIndex);
    putField(payloadLength);
    putField(trueTimeNs);
    putField(stampNs - trueTimeNs);
    putField(meanErrorNs);
    putField(reportedBoundNs);
    putField(raceId);
  }

  @Override
  public void onNotSubmitted(int gatewayId, long trueTimeNs) {
    startEvent(EventType.NOT_SUBMITTED, gatewayId);
    putField(trueTimeNs);
  }

  @Override
  public void onAcknowledged(
      int gatewayId, long gatewaySequence, long sequence, long declaredBoundNs, long nowNs) {
    startEvent(EventType.ACKNOWLEDGED, gatewayId);
    putField(gatewaySequence);
    putField(sequence);
    putField(declaredBoundNs);
    putField(nowNs);
  }

  @Override
  public void onRefused(int gatewayId, long gatewaySequence, String reason, long nowNs) {
    startEvent(EventType.REFUSED, gatewayId);
    putField(gatewaySequence);
    putField(RefusalReason.valueOf(reason).getCode());
    putField(nowNs);
  }

  @Override
  public void onFlagChanged(int gatewayId, boolean flagged, long nowNs) {
    putChange(EventType.FLAG_CHANGED, gatewayId, flagged ? 1 : 0, nowNs);
  }

  @Override
  public void onAvailabilityChanged(int gatewayId, boolean available, long nowNs) {
    putChange(EventType.AVAILABILITY_CHANGED, gatewayId, available ? 1 : 0, nowNs);
  }

  @Override
  public void onRestarted(int gatewayId, long nextGatewaySequence, long nowNs) {
    putChange(EventType.RESTARTED, gatewayId, nextGatewaySequence, nowNs);
  }

  @Override
  public void onIngressChanged(int gatewayId, int ingressId, long nowNs) {
    putChange(EventType.INGRESS_CHANGED, gatewayId, ingressId, nowNs);
  }

  @Override
  public void onDelivered(DeliveryEvent event) {
    startEvent(EventType.DELIVERED, event.participantIndex);
    putField(event.batchNumber);
    putField(event.firstSequence);
    putField(event.recordCount);
    putField(event.digest);
    putField(event.isLate ? 1 : 0);
    putField(event.releaseTimeNs);
    putField(event.pathCompensationNs);
    putField(event.relayClockBoundNs);
    putField(event.firstPairProbabilityPpb);
    putField(event.timeNs);
  }

  @Override
  public void onBatch(DirectBuffer buffer, int offset, int length, long digest) {
    flush();
    reserveSpace(MAX_EVENT_LENGTH + length);
    startEvent(EventType.BATCH, 0);
    putField(digest);
    putField(length);
    buffer.getBytes(offset, block.array(), block.position(), length);
    block.position(block.position() + length);
  }

  /** Marks the time, by which the coordinator interleaves the recordings. */
  @Override
  public void flush() {
    long nowNs = clock.nanoTime();
    if (nowNs - lastMarkNs >= TIME_MARK_INTERVAL_NS) {
      lastMarkNs = nowNs;
      startEvent(EventType.TIME_MARK, 0);
      putField(nowNs);
      if (isStreaming && nowNs - lastStreamedNs >= STREAMING_INTERVAL_NS && !freeBlocks.isEmpty()) {
        lastStreamedNs = nowNs;
        reserveSpace(block.capacity());
      }
    }
  }

  /** Writes the last block and closes the file, after the recording thread has stopped. */
  void finishRecording() throws IOException, InterruptedException {
    submitBlock();
    for (int count = 0; count < blockCount; count++) {
      block = freeBlocks.take();
    }
    channel.close();
    if (writeFailure != null) {
      throw writeFailure;
    }
  }

  private void putChange(EventType type, int gatewayId, long value, long nowNs) {
    startEvent(type, gatewayId);
    putField(value);
    putField(nowNs);
  }

  private void startEvent(EventType type, int clientIndex) {
    reserveSpace(MAX_EVENT_LENGTH);
    putVarLong(type.getCode());
    putVarLong(clientIndex);
    previousFields = history.getFields(clientIndex);
    fieldIndex = FieldHistory.getFirstFieldIndex(type);
  }

  private void putField(long value) {
    long difference = value - previousFields[fieldIndex];
    previousFields[fieldIndex++] = value;
    putVarLong((difference << 1) ^ (difference >> 63));
  }

  private void putVarLong(long value) {
    long remaining = value;
    for (; (remaining & ~0x7FL) != 0; remaining >>>= 7) {
      block.put((byte) (remaining | 0x80));
    }
    block.put((byte) remaining);
  }

  /** Blocks only if the disk is slower than the load; that shows as schedule lag. */
  private void reserveSpace(int length) {
    if (block.remaining() >= length) {
      return;
    }
    int capacity = isStreaming ? STREAMING_BLOCK_CAPACITY : BLOCK_CAPACITY;
    if (freeBlocks.isEmpty() && blockCount < MAX_BUFFERED_LENGTH / capacity) {
      blockCount++;
      freeBlocks.add(ByteBuffer.allocate(capacity));
    }
    submitBlock();
    try {
      block = freeBlocks.take();
      if (block.capacity() < length) {
        block = ByteBuffer.allocate(BLOCK_CAPACITY);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for the disk", e);
    }
  }

  private void submitBlock() {
    ByteBuffer fullBlock = block.flip();
    fileExecutor.execute(
        () -> {
          try {
            while (fullBlock.hasRemaining()) {
              channel.write(fullBlock);
            }
          } catch (IOException e) {
            writeFailure = e;
          }
          freeBlocks.add(fullBlock.clear());
        });
  }
}
