package org.bilbrook.log.archive;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.stream.LongStream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.LogReader;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.EntryView;
import org.junit.jupiter.api.Test;

/** A halt in which firms keep sending fills the log with entries that have no batch. */
class BatchArchiveTest {
  private static final int ENTRY_DISTANCE = 4096;
  private static final long HALT_ENTRY_COUNT = 100_000_000;
  private static final int MAX_READ_COUNT = 200;
  private static final int DAMAGED_ENTRY_COUNT = 10;

  @Test
  void findsBatchAfterHaltOfAnyLength() {
    for (long count = 0; count < HALT_ENTRY_COUNT; count += 1 + count / 300) {
      var archive = new BatchArchive(new SparseLog(2 * count + 3, 0, count + 1, count + 2));
      for (int batchNumber = 1; batchNumber <= 3; batchNumber++) {
        assertEquals(batchNumber, archive.readBatch(batchNumber).getBatchNumber());
      }
    }
  }

  @Test
  void findsFirstBatchOfLogThatStartsInHalt() {
    var archive = new BatchArchive(new SparseLog(HALT_ENTRY_COUNT + 1, HALT_ENTRY_COUNT));

    assertEquals(1, archive.readFirstBatch().getBatchNumber());
  }

  @Test
  void findsNoBatchInHaltThatContinues() {
    var archive = new BatchArchive(new SparseLog(HALT_ENTRY_COUNT, 0));

    assertEquals(1, archive.readBatch(1).getBatchNumber());
    assertNull(archive.readBatch(2));
  }

  @Test
  void repeatedRequestRepeatsNoSearch() {
    var log = new SparseLog(HALT_ENTRY_COUNT + 1, 0, HALT_ENTRY_COUNT);
    var archive = new BatchArchive(log);
    archive.readBatch(1);
    archive.readBatch(2);
    log.readCount = 0;

    assertEquals(2, archive.readBatch(2).getBatchNumber());
    assertEquals(1, log.readCount);
  }

  @Test
  void findsEveryBatchOutsideDamagedRange() {
    long[] ordinals = LongStream.range(0, 60).toArray();
    for (int firstOrdinal = 0; firstOrdinal < 50; firstOrdinal += 10) {
      for (int ordinal = 0; ordinal < ordinals.length; ordinal++) {
        var log = new SparseLog(ordinals.length, ordinals);
        log.damagedOrdinal = firstOrdinal;
        var archive = new BatchArchive(log);
        int batchNumber = ordinal + 1;

        if (ordinal >= firstOrdinal && ordinal < firstOrdinal + DAMAGED_ENTRY_COUNT) {
          assertThrows(CorruptLogException.class, () -> archive.readBatch(batchNumber));
        } else {
          assertEquals(batchNumber, archive.readBatch(batchNumber).getBatchNumber());
        }
        assertEquals(ordinals.length, archive.readLastBatch().getBatchNumber());
      }
    }
  }

  /** Generates its entries, and fails after {@link #MAX_READ_COUNT} reads. */
  private static final class SparseLog implements LogReader {
    private final long entryCount;
    private final long[] batchOrdinals;
    private long ordinal;
    int readCount;

    /** The first of {@link #DAMAGED_ENTRY_COUNT} damaged entries. */
    long damagedOrdinal = Long.MAX_VALUE;

    SparseLog(long entryCount, long... batchOrdinals) {
      this.entryCount = entryCount;
      this.batchOrdinals = batchOrdinals;
    }

    @Override
    public long getFirstIndex() {
      return 0;
    }

    @Override
    public long getLastIndex() {
      return (entryCount - 1) * ENTRY_DISTANCE;
    }

    @Override
    public boolean readEntry(long index) {
      assertTrue(++readCount <= MAX_READ_COUNT, "readCount exceeds " + MAX_READ_COUNT);
      ordinal = Math.ceilDiv(index, ENTRY_DISTANCE);
      if (ordinal >= damagedOrdinal && ordinal - damagedOrdinal < DAMAGED_ENTRY_COUNT) {
        throw new CorruptLogException(
            "ordinal " + ordinal, (damagedOrdinal + DAMAGED_ENTRY_COUNT) * ENTRY_DISTANCE);
      }
      return ordinal < entryCount;
    }

    @Override
    public long getEntryIndex() {
      return ordinal * ENTRY_DISTANCE;
    }

    @Override
    public long getEntryTerm() {
      return 1;
    }

    @Override
    public DirectBuffer getEntry() {
      int found = Arrays.binarySearch(batchOrdinals, ordinal);
      long batchNumber = found >= 0 ? found + 1 : -found;
      int batchLength = found >= 0 ? BatchView.HEADER_LENGTH : 0;
      var entry = new UnsafeBuffer(new byte[EntryView.HEADER_LENGTH + batchLength]);
      EntryView.writeHeader(entry, batchNumber, 1, 0, batchLength, 0, 0);
      if (found >= 0) {
        new BatchWriter()
            .startBatch(entry, EntryView.HEADER_LENGTH, batchNumber, 1, 0, new byte[0], 0, 0, 0, 0);
      }
      return entry;
    }

    @Override
    public void close() {}
  }
}
