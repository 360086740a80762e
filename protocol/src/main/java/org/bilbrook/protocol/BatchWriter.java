package org.bilbrook.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Encodes the format that {@link BatchView} reads. It collects the records, and packs them after
 * the last. Reusable, and allocates only for a batch that is larger than all before it.
 */
public final class BatchWriter {
  private static final long NO_SOURCE = -1;

  /** The directory and the columns' headers take more than so few records save. */
  private static final int MAX_FIXED_RECORD_COUNT = 7;

  private static final int FIXED_FORMAT_VERSION = 2;

  private final int maxFixedRecordCount;

  private final BitColumnWriter columns = new BitColumnWriter();
  private final ExpandableArrayBuffer payloads = new ExpandableArrayBuffer();

  /** The Streams and Events sections of the next batch. */
  private final ExpandableArrayBuffer streams = new ExpandableArrayBuffer();

  private final ExpandableArrayBuffer events = new ExpandableArrayBuffer();
  private int streamsLength;
  private int eventsLength;
  private boolean hasMarks;
  private int marksOffset;

  /** A hint, which {@link #sourceKeys} confirms. */
  private final short[] sourceIndexesByGateway = new short[Limits.MAX_GATEWAY_COUNT];

  // By source. A key is a gateway identifier in the high half and a declared bound in the low.
  private long[] sourceKeys = new long[0];
  private int sourceCount;

  // By record.
  private int[] sourceIndexes = new int[0];
  private int[] payloadLengths = new int[0];
  private int[] timeOffsetsNs = new int[0];

  /** The values of a column that has none for each record. */
  private int[] columnValues = new int[0];

  private MutableDirectBuffer buffer = new UnsafeBuffer(new byte[0]);
  private int offset;
  private long baseTimeNs;
  private int orderCount;
  private int recordCount;
  private int addedCount;
  private int payloadsLength;
  private boolean hasBufferedPayloads;
  private boolean hasFixedRecords;
  private int directoryOffset;

  /** The offset after the last written section. */
  private int sectionsLimit;

  /** Creates a writer that gives a short batch format 2, which is then the smaller one. */
  public BatchWriter() {
    this(MAX_FIXED_RECORD_COUNT);
  }

  /** Creates a writer that uses format 2 for up to {@code maxFixedRecordCount} records. */
  public BatchWriter(int maxFixedRecordCount) {
    this.maxFixedRecordCount = maxFixedRecordCount;
  }

  /**
   * Starts a batch, after which exactly {@code orderCount + resultCount} records must be added.
   *
   * @param encodedModel the model that the batch carries, or an empty array
   */
  public BatchWriter startBatch(
      MutableDirectBuffer buffer,
      int offset,
      long batchNumber,
      long firstSequence,
      long modelVersion,
      byte[] encodedModel,
      long baseTimeNs,
      long tieSeed,
      int orderCount,
      int resultCount) {
    this.buffer = buffer;
    this.offset = offset;
    this.baseTimeNs = baseTimeNs;
    this.orderCount = orderCount;
    resetRecords(orderCount + resultCount);
    int extraCount =
        Integer.signum(streamsLength) + Integer.signum(eventsLength) + (hasMarks ? 1 : 0);
    int sectionCount =
        Integer.signum(encodedModel.length)
            + extraCount
            + 3 * Integer.signum(recordCount)
            + Integer.signum(orderCount);
    buffer.putInt(offset, BatchView.FORMAT_VERSION, LITTLE_ENDIAN);
    buffer.putInt(offset + BatchView.ORDER_COUNT_OFFSET, orderCount, LITTLE_ENDIAN);
    buffer.putInt(offset + BatchView.RESULT_COUNT_OFFSET, resultCount, LITTLE_ENDIAN);
    buffer.putShort(
        offset + BatchView.HEADER_LENGTH_OFFSET, (short) BatchView.HEADER_LENGTH, LITTLE_ENDIAN);
    buffer.putShort(offset + BatchView.SECTION_COUNT_OFFSET, (short) sectionCount, LITTLE_ENDIAN);
    buffer.putLong(offset + BatchView.BATCH_NUMBER_OFFSET, batchNumber, LITTLE_ENDIAN);
    buffer.putLong(offset + BatchView.FIRST_SEQUENCE_OFFSET, firstSequence, LITTLE_ENDIAN);
    buffer.putLong(offset + BatchView.MODEL_VERSION_OFFSET, modelVersion, LITTLE_ENDIAN);
    buffer.putLong(offset + BatchView.BASE_TIME_OFFSET, baseTimeNs, LITTLE_ENDIAN);
    buffer.putLong(offset + BatchView.TIE_SEED_OFFSET, tieSeed, LITTLE_ENDIAN);
    writeHistoryFields(buffer, offset, 0, 0);
    hasFixedRecords = recordCount > 0 && recordCount <= maxFixedRecordCount && extraCount == 0;
    if (hasFixedRecords) {
      buffer.putInt(offset, FIXED_FORMAT_VERSION, LITTLE_ENDIAN);
      buffer.putInt(offset + BatchView.MODEL_LENGTH_OFFSET, encodedModel.length, LITTLE_ENDIAN);
      buffer.putBytes(offset + BatchView.HEADER_LENGTH, encodedModel);
      sectionsLimit = offset + BatchView.HEADER_LENGTH + encodedModel.length;
      return this;
    }
    directoryOffset = offset + BatchView.HEADER_LENGTH;
    sectionsLimit = directoryOffset + sectionCount * BatchSections.DIRECTORY_ENTRY_LENGTH;
    if (encodedModel.length > 0) {
      buffer.putBytes(sectionsLimit, encodedModel);
      finishSection(BatchSections.MODEL, sectionsLimit + encodedModel.length);
    }
    if (streamsLength > 0) {
      buffer.putBytes(sectionsLimit, streams, 0, streamsLength);
      finishSection(BatchSections.STREAMS, sectionsLimit + streamsLength);
      streamsLength = 0;
    }
    if (eventsLength > 0) {
      buffer.putBytes(sectionsLimit, events, 0, eventsLength);
      finishSection(BatchSections.EVENTS, sectionsLimit + eventsLength);
      eventsLength = 0;
    }
    if (hasMarks) {
      int marksLength = (orderCount + Byte.SIZE - 1) / Byte.SIZE;
      marksOffset = sectionsLimit;
      buffer.setMemory(marksOffset, marksLength, (byte) 0);
      finishSection(BatchSections.MARKS, marksOffset + marksLength);
      hasMarks = false;
    }
    return this;
  }

  /** Sets the {@link StreamSection} of the batch that is started next. */
  public void setStreams(DirectBuffer section, int sectionOffset, int length) {
    streams.putBytes(0, section, sectionOffset, length);
    streamsLength = length;
  }

  /** Sets the {@link MarketEvent}s of the batch that is started next. */
  public void setEvents(DirectBuffer section, int sectionOffset, int length) {
    events.putBytes(0, section, sectionOffset, length);
    eventsLength = length;
  }

  /** Gives the batch that is started next the events of {@code batch}. */
  public void copyEvents(BatchView batch) {
    if (batch.getEventsLength() > 0) {
      setEvents(batch.getBuffer(), batch.getEventsOffset(), batch.getEventsLength());
    }
  }

  /** Lets the batch that is started next take {@link #markCancelOnly}. */
  public void reserveMarks() {
    hasMarks = true;
  }

  public void markCancelOnly(int orderIndex) {
    int byteOffset = marksOffset + orderIndex / Byte.SIZE;
    buffer.putByte(byteOffset, (byte) (buffer.getByte(byteOffset) | 1 << orderIndex % Byte.SIZE));
  }

  /** Gives the batch that is started next the labels of the results of {@code batch}. */
  public void copyStreams(BatchView batch) {
    if (batch.hasStreams()) {
      setStreams(batch.getBuffer(), batch.getStreamsOffset(), batch.getStreamsLength());
    }
  }

  /** Sets the epoch and the previous hash of the batch that starts at {@code offset}. */
  public static void writeHistoryFields(
      MutableDirectBuffer buffer, int offset, long epoch, long previousHash) {
    buffer.putLong(offset + BatchView.EPOCH_OFFSET, epoch, LITTLE_ENDIAN);
    buffer.putLong(offset + BatchView.PREVIOUS_HASH_OFFSET, previousHash, LITTLE_ENDIAN);
  }

  /** Adds the next record. A result has the batch's base time and a bound of 0. */
  public void addRecord(
      int gatewayId,
      long correctedTimeNs,
      int declaredBoundNs,
      DirectBuffer payload,
      int sourceOffset,
      int payloadLength) {
    payloads.putBytes(payloadsLength, payload, sourceOffset, payloadLength);
    hasBufferedPayloads = true;
    addRecordHeader(gatewayId, correctedTimeNs, declaredBoundNs, payloadLength);
  }

  /**
   * Adds the next record without its payload. The caller then copies all payloads to {@link
   * #getFirstPayloadOffset}, and must not call {@link #addRecord} for this batch.
   */
  public void addRecordHeader(
      int gatewayId, long correctedTimeNs, int declaredBoundNs, int payloadLength) {
    timeOffsetsNs[addedCount] = Math.toIntExact(correctedTimeNs - baseTimeNs);
    sourceIndexes[addedCount] = findOrAddSource(gatewayId, declaredBoundNs);
    payloadLengths[addedCount] = payloadLength;
    payloadsLength += payloadLength;
    if (++addedCount == recordCount) {
      finishBatch();
    }
  }

  /** Adds a source for {@link #addRecordHeaders}, which must use it, and returns its index. */
  public int addSource(int gatewayId, int declaredBoundNs) {
    sourceKeys[sourceCount] = packSourceKey(gatewayId, declaredBoundNs);
    return sourceCount++;
  }

  /**
   * Adds the first {@code count} records of a started batch, whose headers the caller has written
   * to {@link #getSourceIndexes}, {@link #getTimeOffsetsNs} and {@link #getPayloadLengths}.
   *
   * @param lengthSum the sum of their payload lengths
   */
  public void addRecordHeaders(int count, int lengthSum) {
    payloadsLength += lengthSum;
    addedCount += count;
    if (count > 0 && addedCount == recordCount) {
      finishBatch();
    }
  }

  /** Adds the next record as the end of the session of {@code gatewayId}; it counts as a result. */
  public void addSessionEnd(int gatewayId) {
    addRecordHeader(gatewayId, baseTimeNs, BatchView.SESSION_END_BOUND, 0);
  }

  /** Returns the offset of the first record's payload, once all records are added. */
  public int getFirstPayloadOffset() {
    if (addedCount != recordCount) {
      throw new IllegalStateException(
          "the batch has %d records, expected %d".formatted(addedCount, recordCount));
    }
    return sectionsLimit;
  }

  /** Returns the length of the batch, once all records are added. */
  public int getLength() {
    return getFirstPayloadOffset() + payloadsLength - offset;
  }

  /** Returns each record's source index. That of an order is below the number of orders. */
  public int[] getSourceIndexes() {
    return sourceIndexes;
  }

  /** Returns each record's corrected time minus the base time, until the last record is added. */
  public int[] getTimeOffsetsNs() {
    return timeOffsetsNs;
  }

  public int[] getPayloadLengths() {
    return payloadLengths;
  }

  int getSourceCount() {
    return hasFixedRecords ? recordCount : sourceCount;
  }

  private void resetRecords(int count) {
    if (count > sourceKeys.length) {
      sourceKeys = new long[2 * count];
      sourceIndexes = new int[2 * count];
      payloadLengths = new int[2 * count];
      timeOffsetsNs = new int[2 * count];
      columnValues = new int[2 * count];
      sourceCount = sourceKeys.length;
    }
    Arrays.fill(sourceKeys, 0, sourceCount, NO_SOURCE);
    recordCount = count;
    sourceCount = 0;
    addedCount = 0;
    payloadsLength = 0;
    hasBufferedPayloads = false;
  }

  private static long packSourceKey(int gatewayId, int declaredBoundNs) {
    return (long) gatewayId << Integer.SIZE | Integer.toUnsignedLong(declaredBoundNs);
  }

  /** A fifth of all records start a source, so a branch would be mispredicted often. */
  private int findOrAddSource(int gatewayId, int declaredBoundNs) {
    long key = packSourceKey(gatewayId, declaredBoundNs);
    int hintIndex = gatewayId & (Limits.MAX_GATEWAY_COUNT - 1);
    int sourceIndex = sourceIndexesByGateway[hintIndex];
    long difference = sourceKeys[sourceIndex] ^ key;
    int newMask = (int) ((difference | -difference) >> 63);
    sourceIndex += (sourceCount - sourceIndex) & newMask;
    sourceCount -= newMask;
    sourceKeys[sourceIndex] = key;
    sourceIndexesByGateway[hintIndex] = (short) sourceIndex;
    return sourceIndex;
  }

  private void finishBatch() {
    if (hasFixedRecords) {
      writeFixedRecords();
    } else {
      writeColumns();
    }
    if (hasBufferedPayloads) {
      buffer.putBytes(sectionsLimit, payloads, 0, payloadsLength);
    }
  }

  /** In format 2, each record is its own source. */
  private void writeFixedRecords() {
    for (int index = 0; index < recordCount; index++) {
      long sourceKey = sourceKeys[sourceIndexes[index]];
      buffer.putShort(sectionsLimit, (short) (sourceKey >> Integer.SIZE), LITTLE_ENDIAN);
      buffer.putShort(sectionsLimit + 2, (short) payloadLengths[index], LITTLE_ENDIAN);
      buffer.putInt(sectionsLimit + 4, timeOffsetsNs[index], LITTLE_ENDIAN);
      buffer.putInt(sectionsLimit + 8, (int) sourceKey, LITTLE_ENDIAN);
      sourceIndexes[index] = index;
      sectionsLimit += BatchView.RECORD_LENGTH;
    }
  }

  private void writeColumns() {
    buffer.putInt(sectionsLimit, sourceCount, LITTLE_ENDIAN);
    int boundsOffset = writeSourceColumn(sectionsLimit + Integer.BYTES, Integer.SIZE);
    finishSection(BatchSections.SOURCES, writeSourceColumn(boundsOffset, 0));
    finishSection(
        BatchSections.SOURCE_INDEXES,
        columns.writeColumn(buffer, sectionsLimit, sourceIndexes, recordCount));
    finishSection(
        BatchSections.PAYLOAD_LENGTHS,
        columns.writeColumn(buffer, sectionsLimit, payloadLengths, recordCount));
    if (orderCount > 0) {
      finishSection(BatchSections.TIMES, writeTimes());
    }
  }

  private int writeSourceColumn(int columnOffset, int keyShift) {
    for (int i = 0; i < sourceCount; i++) {
      columnValues[i] = (int) (sourceKeys[i] >> keyShift);
    }
    return columns.writeColumn(buffer, columnOffset, columnValues, sourceCount);
  }

  private int writeTimes() {
    int groupCount = BatchSections.countTimeGroups(orderCount);
    for (int group = 0; group < groupCount; group++) {
      int first = group * BatchSections.TIME_GROUP_SIZE;
      int end = Math.min(first + BatchSections.TIME_GROUP_SIZE, orderCount);
      int minNs = Integer.MAX_VALUE;
      for (int i = first; i < end; i++) {
        minNs = Math.min(minNs, timeOffsetsNs[i]);
      }
      for (int i = first; i < end; i++) {
        timeOffsetsNs[i] = Math.subtractExact(timeOffsetsNs[i], minNs);
      }
      columnValues[group] = minNs;
    }
    int timesOffset = columns.writeColumn(buffer, sectionsLimit, columnValues, groupCount);
    return columns.writeColumn(buffer, timesOffset, timeOffsetsNs, orderCount);
  }

  private void finishSection(int type, int limit) {
    buffer.putShort(directoryOffset, (short) type, LITTLE_ENDIAN);
    buffer.putInt(directoryOffset + Short.BYTES, limit - sectionsLimit, LITTLE_ENDIAN);
    directoryOffset += BatchSections.DIRECTORY_ENTRY_LENGTH;
    sectionsLimit = limit;
  }
}
