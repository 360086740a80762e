package org.bilbrook.checker.recording;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.util.Objects;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.checker.DeliveryEvent;
import org.bilbrook.checker.DeliveryRecorder;
import org.bilbrook.checker.GatewayRecorder;
import org.bilbrook.checker.RunRecorder;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.RefusalReason;
import org.jspecify.annotations.Nullable;

/** Replays the file of one {@link RecordingWriter} into a recorder, a time mark at a time. */
final class RecordingReader implements AutoCloseable {
  private final String name;
  private final ReadableByteChannel channel;
  private final RunRecorder recorder;
  private final ByteBuffer input = ByteBuffer.allocate(2 * Limits.MAX_BATCH_LENGTH).flip();
  private final UnsafeBuffer inputView = new UnsafeBuffer(input.array());
  private final FieldHistory history = new FieldHistory();
  private final long[] fields = new long[EventType.MAX_FIELD_COUNT];
  private final @Nullable GatewayRecorder gateways;
  private final @Nullable DeliveryRecorder deliveries;
  private final DeliveryEvent delivery = new DeliveryEvent();
  private long timeMarkNs;

  RecordingReader(String name, ReadableByteChannel channel, RunRecorder recorder)
      throws IOException {
    this.name = name;
    this.channel = channel;
    this.recorder = recorder;
    gateways = name.endsWith(RecordingSet.GATEWAY_SUFFIX) ? recorder.createGatewayRecorder() : null;
    deliveries =
        name.endsWith(RecordingSet.DELIVERY_SUFFIX) ? recorder.createDeliveryRecorder() : null;
    long version = fillInput(1) ? readVarLong() : 0;
    if (version != FieldHistory.FORMAT_VERSION) {
      channel.close();
      throw new IOException(
          "%s has format version %d, but this release reads version %d"
              .formatted(name, version, FieldHistory.FORMAT_VERSION));
    }
  }

  /** Returns the last time mark that was read. */
  long getTimeMarkNs() {
    return timeMarkNs;
  }

  /** Replays the events up to the next time mark; returns false at the end of the file. */
  boolean replayUntilTimeMark() throws IOException {
    boolean hasMark = false;
    while (!hasMark && fillInput(1)) {
      EventType type = EventType.fromCode((int) readVarLong());
      int clientIndex = (int) readVarLong();
      readFields(type, clientIndex);
      replayEvent(type, clientIndex);
      hasMark = type == EventType.TIME_MARK;
    }
    if (gateways != null) {
      gateways.flush();
    }
    if (deliveries != null) {
      deliveries.flush();
    }
    return hasMark;
  }

  /** Replays the events up to the end of the channel, which must not be inside an event. */
  void replayUntilEnd() throws IOException {
    boolean hasMoreEvents = true;
    while (hasMoreEvents) {
      hasMoreEvents = replayUntilTimeMark();
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void replayEvent(EventType type, int index) throws IOException {
    switch (type) {
      case TIME_MARK -> timeMarkNs = fields[0];
      case SUBMITTED ->
          getGateways()
              .onSubmitted(
                  index,
                  fields[0],
                  fields[1],
                  (int) fields[2],
                  fields[3],
                  fields[3] + fields[4],
                  fields[5],
                  fields[6],
                  (int) fields[7]);
      case NOT_SUBMITTED -> getGateways().onNotSubmitted(index, fields[0]);
      case ACKNOWLEDGED ->
          getGateways().onAcknowledged(index, fields[0], fields[1], fields[2], fields[3]);
      case REFUSED ->
          getGateways()
              .onRefused(
                  index, fields[0], RefusalReason.fromCode((int) fields[1]).name(), fields[2]);
      case FLAG_CHANGED -> getGateways().onFlagChanged(index, fields[0] != 0, fields[1]);
      case AVAILABILITY_CHANGED ->
          getGateways().onAvailabilityChanged(index, fields[0] != 0, fields[1]);
      case RESTARTED -> getGateways().onRestarted(index, fields[0], fields[1]);
      case INGRESS_CHANGED -> getGateways().onIngressChanged(index, (int) fields[0], fields[1]);
      case DELIVERED -> replayDelivery(index);
      case BATCH -> replayBatch(fields[0], (int) fields[1]);
    }
  }

  private void replayDelivery(int participantIndex) {
    delivery.participantIndex = participantIndex;
    delivery.batchNumber = fields[0];
    delivery.firstSequence = fields[1];
    delivery.recordCount = (int) fields[2];
    delivery.digest = fields[3];
    delivery.isLate = fields[4] != 0;
    delivery.releaseTimeNs = fields[5];
    delivery.pathCompensationNs = (int) fields[6];
    delivery.relayClockBoundNs = (int) fields[7];
    delivery.firstPairProbabilityPpb = (int) fields[8];
    delivery.timeNs = fields[9];
    Objects.requireNonNull(deliveries).onDelivered(delivery);
  }

  private void replayBatch(long digest, int length) throws IOException {
    if (!fillInput(length)) {
      throw new EOFException(name + " ends inside a batch");
    }
    recorder.getFeedRecorder().onBatch(inputView, input.position(), length, digest);
    input.position(input.position() + length);
  }

  private GatewayRecorder getGateways() {
    return Objects.requireNonNull(gateways);
  }

  private void readFields(EventType type, int clientIndex) throws IOException {
    long[] previousFields = history.getFields(clientIndex);
    int firstIndex = FieldHistory.getFirstFieldIndex(type);
    for (int index = 0; index < type.getFieldCount(); index++) {
      long encoded = readVarLong();
      previousFields[firstIndex + index] += (encoded >>> 1) ^ -(encoded & 1);
      fields[index] = previousFields[firstIndex + index];
    }
  }

  private long readVarLong() throws IOException {
    long value = 0;
    for (int shift = 0; fillInput(1); shift += 7) {
      byte next = input.get();
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new EOFException(name + " ends inside an event");
  }

  /** Returns false if the file has fewer than {@code length} further bytes. */
  private boolean fillInput(int length) throws IOException {
    if (input.remaining() < length) {
      input.compact();
      int readLength = 1;
      while (readLength > 0 && input.position() < length) {
        readLength = channel.read(input);
      }
      input.flip();
    }
    return input.remaining() >= length;
  }
}
