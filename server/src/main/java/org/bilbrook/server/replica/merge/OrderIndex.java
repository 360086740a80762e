package org.bilbrook.server.replica.merge;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static org.agrona.BitUtil.CACHE_LINE_LENGTH;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.bilbrook.protocol.FragmentWriter;
import org.bilbrook.protocol.OrderRecord;

/**
 * The entries that precede a run's order records in the {@link RunBuffer}, one for each order. They
 * are written while the records are in the cache, so that a batch reads a record only to copy it.
 *
 * <pre>
 * 0 i64 timeNs, after the sequence rule
 * 8 i64 descriptor: the record's timeOffsetNs in bits 32 to 63, its offset from the run's first
 *       record in bits 12 to 31, its cancel-only flag in bit 11, and its payload length below
 * </pre>
 */
final class OrderIndex {
  static final int ENTRY_LENGTH = 16;

  /** The longest run whose record offsets fit a descriptor. */
  static final int MAX_RECORDS_LENGTH = FragmentWriter.MAX_FRAGMENT_LENGTH;

  private static final int ENTRIES_PER_STEP = CACHE_LINE_LENGTH / ENTRY_LENGTH;
  private static final int RECORD_OFFSET_SHIFT = 12;
  private static final int CANCEL_ONLY_BIT = 1 << 11;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

  private OrderIndex() {}

  /** {@code header} is the result of {@link OrderRecord#getHeader}. */
  static long createDescriptor(long header, int recordOffset) {
    int cancelOnlyBit =
        (OrderRecord.getFlags(header) & OrderRecord.CANCEL_ONLY_FLAG)
            / (OrderRecord.CANCEL_ONLY_FLAG / CANCEL_ONLY_BIT);
    return (long) OrderRecord.getTimeOffsetNs(header) << Integer.SIZE
        | (long) recordOffset << RECORD_OFFSET_SHIFT
        | cancelOnlyBit
        | OrderRecord.getPayloadLength(header);
  }

  static void writeEntry(byte[] bytes, int offset, long timeNs, long descriptor) {
    LONGS.set(bytes, offset, timeNs);
    LONGS.set(bytes, offset + Long.BYTES, descriptor);
  }

  static void setTimeNs(byte[] bytes, int offset, long timeNs) {
    LONGS.set(bytes, offset, timeNs);
  }

  static long getTimeNs(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  static long getDescriptor(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset + Long.BYTES);
  }

  static int getTimeOffsetNs(long descriptor) {
    return (int) (descriptor >> Integer.SIZE);
  }

  static int getRecordOffset(long descriptor) {
    return (int) descriptor >>> RECORD_OFFSET_SHIFT;
  }

  static int getPayloadLength(long descriptor) {
    return (int) descriptor & (CANCEL_ONLY_BIT - 1);
  }

  static boolean isCancelOnly(long descriptor) {
    return (descriptor & CANCEL_ONLY_BIT) != 0;
  }

  /**
   * Returns how many of the {@code count} entries at {@code offset} precede {@code limitNs}. It
   * steps by cache lines, whose misses overlap, unlike those of a binary search.
   */
  static int countTimesBelow(byte[] bytes, int offset, int count, long limitNs) {
    int index = 0;
    while (index + ENTRIES_PER_STEP < count
        && getTimeNs(bytes, offset + (index + ENTRIES_PER_STEP) * ENTRY_LENGTH) < limitNs) {
      index += ENTRIES_PER_STEP;
    }
    int belowCount = index;
    for (int i = 0; i < ENTRIES_PER_STEP; i++) {
      // Repeating the last entry avoids a branch, and the result's limit corrects for that.
      int entryOffset = offset + Math.min(index + i, count - 1) * ENTRY_LENGTH;
      belowCount += (int) ((getTimeNs(bytes, entryOffset) - limitNs) >>> 63);
    }
    return Math.min(count, belowCount);
  }

  /** Returns the total payload length of the {@code count} entries at {@code offset}, count > 0. */
  static int sumPayloadLengths(byte[] bytes, int offset, int count) {
    long last = getDescriptor(bytes, offset + (count - 1) * ENTRY_LENGTH);
    return getRecordOffset(last)
        - getRecordOffset(getDescriptor(bytes, offset))
        - (count - 1) * OrderRecord.HEADER_LENGTH
        + getPayloadLength(last);
  }
}
