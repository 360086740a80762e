package org.bilbrook.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.zip.CRC32;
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
 * 56 i64 epoch of the history in which the batch was sequenced
 * 64 i64 previousHash: {@link #computeHash} of the previous batch; 0 in the first
 * 72 model, records, payloads
 * record: u16 gatewayId, u16 payloadLength, i32 corrected time minus baseTimeNs, i32 declaredBoundNs
 * </pre>
 *
 * <p>Stored batches of format version 1 end their header before the epoch.
 */
public final class BatchView {
  public static final int HEADER_LENGTH = 72;
  public static final int RECORD_LENGTH = 12;

  static final int SESSION_END_BOUND = -1;
  static final int FORMAT_VERSION = 2;
  static final int ORDER_COUNT_OFFSET = 4;
  static final int RESULT_COUNT_OFFSET = 8;
  static final int MODEL_LENGTH_OFFSET = 12;
  static final int BATCH_NUMBER_OFFSET = 16;
  static final int FIRST_SEQUENCE_OFFSET = 24;
  static final int MODEL_VERSION_OFFSET = 32;
  static final int BASE_TIME_OFFSET = 40;
  static final int TIE_SEED_OFFSET = 48;
  static final int EPOCH_OFFSET = 56;
  static final int PREVIOUS_HASH_OFFSET = 64;
  static final int RECORD_PAYLOAD_LENGTH_OFFSET = 2;
  static final int RECORD_TIME_OFFSET = 4;
  static final int RECORD_BOUND_OFFSET = 8;

  /** Odd, so that two different previous hashes never give the same hash. */
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final CRC32 checksum = new CRC32();
  private DirectBuffer buffer = new UnsafeBuffer(new byte[0]);
  private int offset;
  private int length;
  private int headerLength;
  private int orderCount;
  private int recordCount;
  private int recordsOffset;
  private long baseTimeNs;

  /** Points this view at a batch, after checking its version and its header's lengths. */
  public BatchView wrap(DirectBuffer buffer, int offset, int length) {
    if (length < EPOCH_OFFSET) {
      throw new FormatException("batch length " + length + " is shorter than its header");
    }
    int version = buffer.getInt(offset, LITTLE_ENDIAN);
    FormatException.checkVersion("batch", version, 1, FORMAT_VERSION);
    int bodyOffset = version == 1 ? EPOCH_OFFSET : HEADER_LENGTH;
    int orders = buffer.getInt(offset + ORDER_COUNT_OFFSET, LITTLE_ENDIAN);
    int results = buffer.getInt(offset + RESULT_COUNT_OFFSET, LITTLE_ENDIAN);
    int modelLength = buffer.getInt(offset + MODEL_LENGTH_OFFSET, LITTLE_ENDIAN);
    if ((orders | results | modelLength) < 0
        || ((long) orders + results) * RECORD_LENGTH + modelLength > length - bodyOffset) {
      throw new FormatException(
          "batch length %d cannot hold orderCount %d, resultCount %d and modelLength %d"
              .formatted(length, orders, results, modelLength));
    }
    this.buffer = buffer;
    this.offset = offset;
    this.length = length;
    headerLength = bodyOffset;
    orderCount = orders;
    recordCount = orders + results;
    recordsOffset = offset + headerLength + modelLength;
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

  /** Returns the epoch, which a restore or a forced recovery changes; 0 in format version 1. */
  public long getEpoch() {
    return hasHistoryFields() ? buffer.getLong(offset + EPOCH_OFFSET, LITTLE_ENDIAN) : 0;
  }

  /** Returns the running hash of the history before this batch. */
  public long getPreviousHash() {
    return hasHistoryFields() ? buffer.getLong(offset + PREVIOUS_HASH_OFFSET, LITTLE_ENDIAN) : 0;
  }

  /**
   * Returns the running hash of the history through this batch, which the next batch repeats; 0 in
   * format version 1. It detects a history that diverged by a fault, and does not authenticate.
   */
  public long computeHash() {
    if (!hasHistoryFields()) {
      return 0;
    }
    checksum.reset();
    int start = buffer.wrapAdjustment() + offset;
    if (buffer.byteArray() != null) {
      checksum.update(buffer.byteArray(), start, length);
    } else {
      checksum.update(buffer.byteBuffer().duplicate().limit(start + length).position(start));
    }
    return getPreviousHash() * HASH_MULTIPLIER + checksum.getValue();
  }

  /** Returns whether this batch carries a model, which is in force from this batch on. */
  public boolean hasModel() {
    return getModelLength() > 0;
  }

  /** Decodes the model that this batch carries; valid only if {@link #hasModel}. */
  public Model decodeModel() {
    return Model.decode(buffer, offset + headerLength, getModelLength());
  }

  /** Returns a copy of the encoded model that this batch carries. */
  public byte[] copyModelBytes() {
    byte[] bytes = new byte[getModelLength()];
    buffer.getBytes(offset + headerLength, bytes);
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

  /** Returns an order's declared bound, 0 for a publisher's result, or -1 for a session end. */
  public int getDeclaredBoundNs(int index) {
    return buffer.getInt(getRecordOffset(index) + RECORD_BOUND_OFFSET, LITTLE_ENDIAN);
  }

  /**
   * Returns whether the record is the service's own result for the end of its gateway's session. It
   * has no payload, follows all of that session's orders, and precedes the next session's.
   */
  public boolean isSessionEnd(int index) {
    return getDeclaredBoundNs(index) == SESSION_END_BOUND;
  }

  /** Returns the offset in {@link #getBuffer} of the payload of record 0. */
  public int getFirstPayloadOffset() {
    return getRecordOffset(recordCount);
  }

  private boolean hasHistoryFields() {
    return headerLength == HEADER_LENGTH;
  }

  private int getModelLength() {
    return recordsOffset - offset - headerLength;
  }

  private int getRecordOffset(int index) {
    return recordsOffset + index * RECORD_LENGTH;
  }
}
