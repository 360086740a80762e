package org.bilbrook.tools.release;

import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.LogReader;
import org.bilbrook.protocol.BatchWriter;
import org.bilbrook.protocol.EntryView;

/** A log whose entry {@code n} is batch {@code n}: one result, padded to a fixed length. */
final class SyntheticLog implements LogReader {
  private final BatchWriter writer = new BatchWriter();
  private final UnsafeBuffer entry;
  private final LongSupplier lastIndex;
  private long entryIndex;

  SyntheticLog(int batchLength, LongSupplier lastIndex) {
    entry = new UnsafeBuffer(new byte[EntryView.HEADER_LENGTH + batchLength]);
    this.lastIndex = lastIndex;
  }

  @Override
  public long getFirstIndex() {
    return 1;
  }

  @Override
  public long getLastIndex() {
    return lastIndex.getAsLong();
  }

  @Override
  public boolean readEntry(long index) {
    entryIndex = Math.max(1, index);
    int batchLength = entry.capacity() - EntryView.HEADER_LENGTH;
    EntryView.writeHeader(entry, entryIndex, entryIndex, 0, batchLength, 0, 0);
    writer.startBatch(
        entry, EntryView.HEADER_LENGTH, entryIndex, entryIndex, 0, new byte[0], 0, 0, 0, 1);
    // Batch format 1 has no running hash, so any entry can be generated on its own.
    entry.putInt(EntryView.HEADER_LENGTH, 1);
    return entryIndex <= getLastIndex();
  }

  @Override
  public long getEntryIndex() {
    return entryIndex;
  }

  @Override
  public long getEntryTerm() {
    return 1;
  }

  @Override
  public DirectBuffer getEntry() {
    return entry;
  }

  @Override
  public void close() {}
}
