package org.bilbrook.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.audit.OrderVerifier.Result;
import org.bilbrook.log.LogReader;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.EntryView;
import org.junit.jupiter.api.Test;

class LogCursorTest {
  private static final int STAMP_OFFSET_NS = 1234;

  private final TestHistory history = new TestHistory();

  @Test
  void verifiesFromTheFirstRetainedModel() throws IOException {
    try (var cursor = new LogCursor(createReader(7))) {
      assertTrue(cursor.moveToFirst());

      Result result = new RangeVerifier(cursor).verifyThrough(Long.MAX_VALUE, false);

      assertEquals(
          new Result(30, 30 * TestHistory.ORDERS_PER_BATCH, 3, 4, Optional.empty()), result);
    }
  }

  @Test
  void readsAnEarlierModelWithoutMoving() {
    try (var cursor = new LogCursor(createReader(1))) {
      assertTrue(cursor.moveToSequence(TestHistory.getFirstSequence(25) + 3));

      assertEquals(Optional.of(history.getBatch(21).decodeModel()), cursor.readModel());

      assertEquals(
          history.getBatch(25).getCorrectedTimeNs(3) + STAMP_OFFSET_NS,
          cursor.getStampNs(3).orElseThrow());
      assertTrue(cursor.moveToNext());
      assertEquals(26, cursor.getBatch().getBatchNumber());
    }
  }

  @Test
  void hasNoStampWhoseStoredOffsetIsSaturated() {
    try (var cursor = new LogCursor(createReader(1))) {
      assertTrue(cursor.moveToFirst());

      assertTrue(cursor.getStampNs(4).isEmpty());
    }
  }

  /** Returns a log with sparse indexes, in which an entry without a batch precedes each batch. */
  private LogReader createReader(int firstBatchNumber) {
    NavigableMap<Long, DirectBuffer> entries = new TreeMap<>();
    for (int number = firstBatchNumber; number <= TestHistory.BATCH_COUNT; number++) {
      BatchView batch = history.getBatch(number);
      var control = new UnsafeBuffer(new byte[EntryView.HEADER_LENGTH]);
      EntryView.writeHeader(control, number, batch.getFirstSequence(), 0, 0, 0, 0);
      entries.put(1000L * number, control);
      int stampsOffset = EntryView.HEADER_LENGTH + batch.getLength();
      var entry = new UnsafeBuffer(new byte[stampsOffset + Integer.BYTES * batch.getOrderCount()]);
      EntryView.writeHeader(entry, number, batch.getFirstSequence(), 0, batch.getLength(), 0, 0);
      entry.putBytes(EntryView.HEADER_LENGTH, batch.getBuffer(), 0, batch.getLength());
      entry.putInt(0, TestHistory.FIXED_STAMPS_VERSION);
      entry.putInt(stampsOffset + 3 * Integer.BYTES, STAMP_OFFSET_NS);
      entry.putInt(stampsOffset + 4 * Integer.BYTES, Integer.MIN_VALUE);
      entries.put(1000L * number + 100, entry);
    }
    return new MapLogReader(entries);
  }

  private static final class MapLogReader implements LogReader {
    private final NavigableMap<Long, DirectBuffer> entries;
    private Map.Entry<Long, DirectBuffer> loaded;

    MapLogReader(NavigableMap<Long, DirectBuffer> entries) {
      this.entries = entries;
    }

    @Override
    public long getFirstIndex() {
      return entries.firstKey();
    }

    @Override
    public long getLastIndex() {
      return entries.lastKey();
    }

    @Override
    public boolean readEntry(long index) {
      loaded = entries.ceilingEntry(index);
      return loaded != null;
    }

    @Override
    public long getEntryIndex() {
      return loaded.getKey();
    }

    @Override
    public long getEntryTerm() {
      return 1;
    }

    @Override
    public DirectBuffer getEntry() {
      return loaded.getValue();
    }

    @Override
    public void close() {}
  }
}
