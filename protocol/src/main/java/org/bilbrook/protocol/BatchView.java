package org.bilbrook.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.List;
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
 * 12 u16 headerLength
 * 14 u16 sectionCount
 * 16 i64 batchNumber, consecutive from 1
 * 24 i64 firstSequence, consecutive from 1
 * 32 i64 modelVersion: the number of the batch that carries the model in force
 * 40 i64 baseTimeNs: market time; no order's corrected time plus penalty is below it
 * 48 i64 tieSeed
 * 56 i64 epoch of the history in which the batch was sequenced
 * 64 i64 previousHash: {@link #computeHash} of the previous batch; 0 in the first
 * headerLength: the section directory, the sections with the model and the columns, the payloads
 * </pre>
 *
 * <p>Short batches, and those of format version 1 or 2 in older logs, have an i32 modelLength at
 * offset 12 and records of fixed length, and version 1 ends its header before the epoch.
 */
public final class BatchView {
  public static final int HEADER_LENGTH = 72;

  /** A record's length without its payload in formats 1 and 2. Under load, format 3 needs less. */
  public static final int RECORD_LENGTH = 12;

  static final int SESSION_END_BOUND = -1;
  static final int FORMAT_VERSION = 3;
  static final int ORDER_COUNT_OFFSET = 4;
  static final int RESULT_COUNT_OFFSET = 8;
  static final int HEADER_LENGTH_OFFSET = 12;
  static final int MODEL_LENGTH_OFFSET = 12;
  static final int SECTION_COUNT_OFFSET = 14;
  static final int BATCH_NUMBER_OFFSET = 16;
  static final int FIRST_SEQUENCE_OFFSET = 24;
  static final int MODEL_VERSION_OFFSET = 32;
  static final int BASE_TIME_OFFSET = 40;
  static final int TIE_SEED_OFFSET = 48;
  static final int EPOCH_OFFSET = 56;
  static final int PREVIOUS_HASH_OFFSET = 64;

  /** Odd, so that two different previous hashes never give the same hash. */
  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  private final CRC32 checksum = new CRC32();
  private final BatchSections sections = new BatchSections();
  private DirectBuffer buffer = new UnsafeBuffer(new byte[0]);
  private int offset;
  private int length;
  private int headerLength;
  private int orderCount;
  private int recordCount;
  private int payloadsOffset;
  private long baseTimeNs;

  /** Points this view at a batch, after checking its version and its sections' lengths. */
  public BatchView wrap(DirectBuffer buffer, int offset, int length) {
    if (length < EPOCH_OFFSET) {
      throw new FormatException("batch length " + length + " is shorter than its header");
    }
    int version = buffer.getInt(offset, LITTLE_ENDIAN);
    FormatException.checkVersion("batch", version, 1, FORMAT_VERSION);
    int minBodyOffset = version == 1 ? EPOCH_OFFSET : HEADER_LENGTH;
    int bodyOffset =
        version < 3
            ? minBodyOffset
            : buffer.getShort(offset + HEADER_LENGTH_OFFSET, LITTLE_ENDIAN) & 0xffff;
    int orders = buffer.getInt(offset + ORDER_COUNT_OFFSET, LITTLE_ENDIAN);
    int results = buffer.getInt(offset + RESULT_COUNT_OFFSET, LITTLE_ENDIAN);
    if ((orders | results) < 0
        || orders > Limits.MAX_BATCH_RECORD_COUNT - results
        || bodyOffset < minBodyOffset
        || bodyOffset > length) {
      throw new FormatException(
          "batch of length %d has an invalid headerLength %d, orderCount %d or resultCount %d"
              .formatted(length, bodyOffset, orders, results));
    }
    payloadsOffset =
        version < 3
            ? sections.wrapFixedRecords(
                buffer,
                offset + bodyOffset,
                offset + length,
                buffer.getInt(offset + MODEL_LENGTH_OFFSET, LITTLE_ENDIAN),
                orders,
                orders + results)
            : sections.wrapDirectory(
                buffer,
                offset + bodyOffset,
                offset + length,
                buffer.getShort(offset + SECTION_COUNT_OFFSET, LITTLE_ENDIAN) & 0xffff,
                orders,
                orders + results);
    this.buffer = buffer;
    this.offset = offset;
    this.length = length;
    headerLength = bodyOffset;
    orderCount = orders;
    recordCount = orders + results;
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
    return sections.getModelLength() > 0;
  }

  /** Decodes the model that this batch carries; valid only if {@link #hasModel}. */
  public Model decodeModel() {
    return Model.decode(buffer, sections.getModelOffset(), sections.getModelLength());
  }

  /** Returns a copy of the encoded model that this batch carries. */
  public byte[] copyModelBytes() {
    byte[] bytes = new byte[sections.getModelLength()];
    buffer.getBytes(sections.getModelOffset(), bytes);
    return bytes;
  }

  public int getGatewayId(int index) {
    return sections.getGatewayId(index);
  }

  /** See {@link BatchSections#copySources}. */
  void copySources(int[] sourceIndexes, int[] gatewayIds, int[] boundsNs) {
    sections.copySources(sourceIndexes, gatewayIds, boundsNs);
  }

  public int getPayloadLength(int index) {
    return sections.getPayloadLength(index);
  }

  /** Returns an order's corrected time, which excludes its gateway's penalty. */
  public long getCorrectedTimeNs(int index) {
    return baseTimeNs + sections.getTimeOffsetNs(index);
  }

  /** Returns an order's declared bound, 0 for a publisher's result, or -1 for a session end. */
  public int getDeclaredBoundNs(int index) {
    return sections.getDeclaredBoundNs(index);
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
    return payloadsOffset;
  }

  /** Returns whether a result is private or has a topic; see {@link StreamSection}. */
  public boolean hasStreams() {
    return getStreamsLength() > 0;
  }

  /** Returns whether the record is an order that its gateway has marked as cancel-only. */
  public boolean isCancelOnly(int index) {
    return sections.isCancelOnly(index);
  }

  /** Decodes the events, which precede the records. A batch may have events and no record. */
  public List<MarketEvent> decodeEvents() {
    return getEventsLength() == 0
        ? List.of()
        : MarketEvent.decodeEvents(buffer, getEventsOffset(), getEventsLength());
  }

  int getEventsOffset() {
    return sections.getEventsOffset();
  }

  int getEventsLength() {
    return sections.getEventsLength();
  }

  int getStreamsOffset() {
    return sections.getStreamsOffset();
  }

  int getStreamsLength() {
    return sections.getStreamsLength();
  }

  int getSourceIndex(int index) {
    return sections.getSourceIndex(index);
  }

  private boolean hasHistoryFields() {
    return headerLength >= HEADER_LENGTH;
  }
}
