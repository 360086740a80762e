package org.bilbrook.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.util.Arrays;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A flyweight over the part of a batch between its header and its payloads. It decodes nothing in
 * advance. docs/reference/feed-protocol.md specifies the sections.
 */
final class BatchSections {
  static final int DIRECTORY_ENTRY_LENGTH = 6;

  static final int MODEL = 1;
  static final int SOURCES = 2;
  static final int SOURCE_INDEXES = 3;
  static final int PAYLOAD_LENGTHS = 4;
  static final int TIMES = 5;
  static final int EVENTS = 6;
  static final int STREAMS = 7;
  static final int MARKS = 8;

  /** This many consecutive orders share the base of their time offsets. */
  static final int TIME_GROUP_SIZE = 16;

  private static final int RECORD_SECTION_BITS =
      1 << SOURCES | 1 << SOURCE_INDEXES | 1 << PAYLOAD_LENGTHS;

  private final BitColumn gatewayIds = new BitColumn();
  private final BitColumn boundsNs = new BitColumn();
  private final BitColumn sourceIndexes = new BitColumn();
  private final BitColumn payloadLengths = new BitColumn();
  private final BitColumn groupTimesNs = new BitColumn();
  private final BitColumn timesNs = new BitColumn();
  private DirectBuffer buffer = new UnsafeBuffer(new byte[0]);
  private boolean hasSources;
  private int sourceCount;
  private int orderCount;
  private int recordCount;
  private int modelOffset;
  private int modelLength;
  private int streamsOffset;
  private int streamsLength;
  private int eventsOffset;
  private int eventsLength;
  private int marksOffset;
  private int marksLength;

  static int countTimeGroups(int orderCount) {
    return (orderCount + TIME_GROUP_SIZE - 1) / TIME_GROUP_SIZE;
  }

  /** Reads the directory at {@code offset}, and returns the offset after the last section. */
  int wrapDirectory(
      DirectBuffer newBuffer, int offset, int limit, int sectionCount, int orders, int records) {
    startBatch(newBuffer, offset, 0, orders, records);
    hasSources = true;
    int directoryLimit = offset + sectionCount * DIRECTORY_ENTRY_LENGTH;
    if (directoryLimit > limit) {
      throw new FormatException("a batch is too short for sectionCount " + sectionCount);
    }
    int missingBits = (records > 0 ? RECORD_SECTION_BITS : 0) | (orders > 0 ? 1 << TIMES : 0);
    int sectionOffset = directoryLimit;
    for (int entry = offset; entry < directoryLimit; entry += DIRECTORY_ENTRY_LENGTH) {
      int type = buffer.getShort(entry, LITTLE_ENDIAN) & 0xffff;
      int length = buffer.getInt(entry + Short.BYTES, LITTLE_ENDIAN);
      if (length < 0 || length > limit - sectionOffset) {
        throw new FormatException(
            "section of type %d and length %d exceeds its batch".formatted(type, length));
      }
      if (type <= MARKS) {
        wrapSection(type, sectionOffset, sectionOffset + length);
        missingBits &= ~(1 << type);
      }
      sectionOffset += length;
    }
    if (missingBits != 0) {
      throw new FormatException(
          "a batch lacks the section of type " + Integer.numberOfTrailingZeros(missingBits));
    }
    return sectionOffset;
  }

  /**
   * Reads the body of formats 1 and 2, and returns the offset after it. The model precedes records
   * of a u16 gatewayId, a u16 payloadLength, an i32 time offset and an i32 declaredBoundNs.
   */
  int wrapFixedRecords(
      DirectBuffer newBuffer, int offset, int limit, int newModelLength, int orders, int records) {
    int recordsLength = records * BatchView.RECORD_LENGTH;
    if (newModelLength < 0 || newModelLength > limit - offset - recordsLength) {
      throw new FormatException(
          "a batch is too short for %d records and modelLength %d"
              .formatted(records, newModelLength));
    }
    startBatch(newBuffer, offset, newModelLength, orders, records);
    hasSources = false;
    int recordsOffset = offset + modelLength;
    int recordBits = BatchView.RECORD_LENGTH * Byte.SIZE;
    gatewayIds.wrapField(recordsOffset, recordBits, Short.SIZE);
    payloadLengths.wrapField(recordsOffset + 2, recordBits, Short.SIZE);
    timesNs.wrapField(recordsOffset + 4, recordBits, Integer.SIZE);
    boundsNs.wrapField(recordsOffset + 8, recordBits, Integer.SIZE);
    groupTimesNs.wrapField(recordsOffset, 0, 0);
    return recordsOffset + recordsLength;
  }

  int getModelOffset() {
    return modelOffset;
  }

  int getModelLength() {
    return modelLength;
  }

  int getStreamsOffset() {
    return streamsOffset;
  }

  int getStreamsLength() {
    return streamsLength;
  }

  int getEventsOffset() {
    return eventsOffset;
  }

  int getEventsLength() {
    return eventsLength;
  }

  boolean isCancelOnly(int index) {
    int byteIndex = Objects.checkIndex(index, recordCount) / Byte.SIZE;
    return byteIndex < marksLength
        && (buffer.getByte(marksOffset + byteIndex) >> index % Byte.SIZE & 1) != 0;
  }

  int getGatewayId(int index) {
    return gatewayIds.getValue(buffer, getSourceIndex(index)) & 0xffff;
  }

  /** Copies each record's source index, and each source's gateway id and declared bound. */
  void copySources(int[] indexes, int[] sourceGatewayIds, int[] sourceBoundsNs) {
    int count = recordCount;
    if (count == 0) {
      return;
    }
    int validCount = hasSources ? sourceCount : count;
    gatewayIds.copyValues(buffer, sourceGatewayIds, validCount);
    boundsNs.copyValues(buffer, sourceBoundsNs, validCount);
    if (!hasSources) {
      Arrays.setAll(indexes, index -> index);
      return;
    }
    sourceIndexes.copyValues(buffer, indexes, count);
    // The sign bit shows an index out of range, and the loop has no branch.
    int excess = 0;
    for (int index = 0; index < count; index++) {
      excess |= indexes[index] | (validCount - 1 - indexes[index]);
    }
    for (int index = 0; excess < 0 && index < count; index++) {
      checkSourceIndex(index, indexes[index], validCount);
    }
  }

  int getDeclaredBoundNs(int index) {
    return boundsNs.getValue(buffer, getSourceIndex(index));
  }

  int getPayloadLength(int index) {
    return payloadLengths.getValue(buffer, Objects.checkIndex(index, recordCount)) & 0xffff;
  }

  /** Returns the corrected time minus the batch's base time, which is 0 for a result. */
  int getTimeOffsetNs(int index) {
    return Objects.checkIndex(index, recordCount) < orderCount
        ? groupTimesNs.getValue(buffer, index / TIME_GROUP_SIZE) + timesNs.getValue(buffer, index)
        : 0;
  }

  /** Returns an index below the record count, which only records of one gateway share. */
  int getSourceIndex(int index) {
    Objects.checkIndex(index, recordCount);
    if (!hasSources) {
      return index;
    }
    return checkSourceIndex(index, sourceIndexes.getValue(buffer, index), sourceCount);
  }

  private static int checkSourceIndex(int index, int sourceIndex, int sourceCount) {
    if (sourceIndex < 0 || sourceIndex >= sourceCount) {
      throw createSourceIndexError(index, sourceIndex, sourceCount);
    }
    return sourceIndex;
  }

  private static FormatException createSourceIndexError(
      int index, int sourceIndex, int sourceCount) {
    return new FormatException(
        "record %d has source index %d, but sourceCount is %d"
            .formatted(index, sourceIndex, sourceCount));
  }

  private void startBatch(
      DirectBuffer newBuffer, int offset, int newModelLength, int orders, int records) {
    buffer = newBuffer;
    modelOffset = offset;
    modelLength = newModelLength;
    streamsLength = 0;
    eventsLength = 0;
    marksLength = 0;
    orderCount = orders;
    recordCount = records;
  }

  private void wrapSection(int type, int offset, int limit) {
    switch (type) {
      case MODEL -> {
        modelOffset = offset;
        modelLength = limit - offset;
      }
      case SOURCES -> {
        sourceCount = limit - offset < Integer.BYTES ? -1 : buffer.getInt(offset, LITTLE_ENDIAN);
        if (sourceCount < 0 || sourceCount > recordCount) {
          throw new FormatException(
              "a batch of %d records has sourceCount %d".formatted(recordCount, sourceCount));
        }
        int next = gatewayIds.wrapColumn(buffer, offset + Integer.BYTES, limit, sourceCount);
        boundsNs.wrapColumn(buffer, next, limit, sourceCount);
      }
      case SOURCE_INDEXES -> sourceIndexes.wrapColumn(buffer, offset, limit, recordCount);
      case PAYLOAD_LENGTHS -> payloadLengths.wrapColumn(buffer, offset, limit, recordCount);
      case TIMES -> {
        int next = groupTimesNs.wrapColumn(buffer, offset, limit, countTimeGroups(orderCount));
        timesNs.wrapColumn(buffer, next, limit, orderCount);
      }
      case STREAMS -> {
        streamsOffset = offset;
        streamsLength = limit - offset;
      }
      case EVENTS -> {
        eventsOffset = offset;
        eventsLength = limit - offset;
      }
      case MARKS -> {
        marksOffset = offset;
        marksLength = limit - offset;
      }
      default -> {}
    }
  }
}
