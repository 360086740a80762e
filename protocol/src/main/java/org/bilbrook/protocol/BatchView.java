package org.bilbrook.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A flyweight over a batch, the unit of the public feed. Records {@code [0, orderCount)} are orders
 * and the rest are publishers' results; record {@code i} has sequence number {@code firstSequence +
 * i}. Payloads are contiguous and in record order, so a reader starts at {@link
 * #getFirstPayloadOffset} and advances by each {@link #getPayloadLength}.
 *
 * <pre>
 *  0 i32 format version
 *  4 i32 orderCount
 *  8 i32 resultCount
 * 12 i32 modelLength: 0 unless the batch carries a new model
 * 16 i64 batchNumber, consecutive from 1
 * 24 i64 firstSequence, consecutive from 1
 * 32 i64 modelVersion: the number of the batch that carries the model in force
 * 40 i64 baseTimeNs: market time; no order's corrected time plus penalty is below it
 * 48 i64 tieSeed
 * 56 model, records, payloads
 * record: u16 gatewayId, u16 payloadLength, i32 corrected time minus baseTimeNs, i32 declaredBoundNs
 * </pre>
 */
public final class BatchView {
  public static final int HEADER_LENGTH = 56;
  public static final int RECORD_LENGTH = 12;

  static final int FORMAT_VERSION = 1;
  static final int ORDER_COUNT_OFFSET = 4;
  static final int RESULT_COUNT_OFFSET = 8;
  static final int MODEL_LENGTH_OFFSET = 12;
  static final int BATCH_NUMBER_OFFSET = 16;
  static final int FIRST_SEQUENCE_OFFSET = 24;
  static final int MODEL_VERSION_OFFSET = 32;
  static final int BASE_TIME_OFFSET = 40;
  static final int TIE_SEED_OFFSET = 48;
  static final int RECORD_PAYLOAD_LENGTH_OFFSET = 2;
  static final int RECORD_TIME_OFFSET = 4;
  static final int RECORD_BOUND_OFFSET = 8;

  private DirectBuffer buffer = new UnsafeBuffer(new byte[0]);
  private int offset;
  private int length;
  private int orderCount;
  private int recordCount;
  private int recordsOffset;
  private long baseTimeNs;

  /** Points this view at a batch, after checking its version and its header's lengths. */
  public BatchView wrap(DirectBuffer buffer, int offset, int length) {
    if (length < HEADER_LENGTH) {
      throw new FormatException("batch length " + length + " is shorter than its header");
    }
    FormatException.checkVersion("batch", buffer.getInt(offset, LITTLE_ENDIAN), FORMAT_VERSION);
    int orders = buffer.getInt(offset + ORDER_COUNT_OFFSET, LITTLE_ENDIAN);
    int results = buffer.getInt(offset + RESULT_COUNT_OFFSET, LITTLE_ENDIAN);
    int modelLength = buffer.getInt(offset + MODEL_LENGTH_OFFSET, LITTLE_ENDIAN);
    if ((orders | results | modelLength) < 0
        || ((long) orders + results) * RECORD_LENGTH + modelLength > length - HEADER_LENGTH) {
      throw new FormatException(
          "batch length %d cannot hold orderCount %d, resultCount %d and modelLength %d"
              .formatted(length, orders, results, modelLength));
    }
    this.buffer = buffer;
    this.offset = offset;
    this.length = length;
    orderCount = orders;
    recordCount = orders + results;
    recordsOffset = offset + HEADER_LENGTH + modelLength;
    baseTimeNs = buffer.getLong(offset + BASE_TIME_OFFSET, LITTLE_ENDIAN);
    return this;
  }

  public DirectBuffer getBuffer() {
    return buffer;
  }

  public int getOffset() {
    return offset;
  }

  public int getLength() {
    return length;
  }

  public int getOrderCount() {
    return orderCount;
  }

  /** Returns the number of orders and results. */
  public int getRecordCount() {
    return recordCount;
  }

  public long getBatchNumber() {
    return buffer.getLong(offset + BATCH_NUMBER_OFFSET, LITTLE_ENDIAN);
  }

  public long getFirstSequence() {
    return buffer.getLong(offset + FIRST_SEQUENCE_OFFSET, LITTLE_ENDIAN);
  }

  /** Returns the first sequence number of the next batch. */
  public long getNextSequence() {
    return getFirstSequence() + recordCount;
  }

  public long getModelVersion() {
    return buffer.getLong(offset + MODEL_VERSION_OFFSET, LITTLE_ENDIAN);
  }

  public long getBaseTimeNs() {
    return baseTimeNs;
  }

  public long getTieSeed() {
    return buffer.getLong(offset + TIE_SEED_OFFSET, LITTLE_ENDIAN);
  }

  /** Returns whether this batch carries a model, which is in force from this batch on. */
  public boolean hasModel() {
    return getModelLength() > 0;
  }

  /** Decodes the model that this batch carries; valid only if {@link #hasModel}. */
  public Model decodeModel() {
    return Model.decode(buffer, offset + HEADER_LENGTH, getModelLength());
  }

  /** Returns a copy of the encoded model that this batch carries. */
  public byte[] copyModelBytes() {
    byte[] bytes = new byte[getModelLength()];
    buffer.getBytes(offset + HEADER_LENGTH, bytes);
    return bytes;
  }

  public int getGatewayId(int index) {
    return buffer.getShort(getRecordOffset(index), LITTLE_ENDIAN) & 0xffff;
  }

  public int getPayloadLength(int index) {
    return buffer.getShort(getRecordOffset(index) + RECORD_PAYLOAD_LENGTH_OFFSET, LITTLE_ENDIAN)
        & 0xffff;
  }

  /** Returns an order's corrected time, which excludes its gateway's penalty. */
  public long getCorrectedTimeNs(int index) {
    return baseTimeNs + buffer.getInt(getRecordOffset(index) + RECORD_TIME_OFFSET, LITTLE_ENDIAN);
  }

  /** Returns an order's declared bound, or 0 for a result. */
  public int getDeclaredBoundNs(int index) {
    return buffer.getInt(getRecordOffset(index) + RECORD_BOUND_OFFSET, LITTLE_ENDIAN);
  }

  /** Returns the offset in {@link #getBuffer} of the payload of record 0. */
  public int getFirstPayloadOffset() {
    return getRecordOffset(recordCount);
  }

  private int getModelLength() {
    return recordsOffset - offset - HEADER_LENGTH;
  }

  private int getRecordOffset(int index) {
    return recordsOffset + index * RECORD_LENGTH;
  }
}
