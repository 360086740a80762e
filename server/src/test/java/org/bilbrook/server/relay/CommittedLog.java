package org.bilbrook.server.relay;

import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.LogReader;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.sbe.control.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.control.ModelRecordEncoder;

/** The committed batches of a simulated cluster; an entry's index is its batch number. */
final class CommittedLog {
  private final List<byte[]> entries = new ArrayList<>();

  void appendBatch(byte[] batch) {
    BatchView view = new BatchView().wrap(new UnsafeBuffer(batch), 0, batch.length);
    int stampsLength = Math.ceilDiv(view.getOrderCount(), Byte.SIZE);
    var entry = new UnsafeBuffer(new byte[EntryView.HEADER_LENGTH + batch.length + stampsLength]);
    EntryView.writeHeader(
        entry, view.getBatchNumber(), view.getFirstSequence(), 0, batch.length, 0, 0);
    entry.putBytes(EntryView.HEADER_LENGTH, batch);
    entries.add(entry.byteArray());
  }

  /** Ends the log as in a halt. The entry's index is not a batch number, so no batch may follow. */
  void appendEntryWithoutBatch() {
    BatchView last = getBatch(entries.size());
    var entry = new UnsafeBuffer(new byte[EntryView.HEADER_LENGTH]);
    EntryView.writeHeader(entry, last.getBatchNumber() + 1, last.getNextSequence(), 0, 0, 0, 0);
    entries.add(entry.byteArray());
  }

  /** Makes the entry of {@code batchNumber} repeat a model, as the start of a segment does. */
  void repeatModel(long batchNumber, long modelVersion) {
    byte[] original = entries.get((int) batchNumber - 1);
    byte[] model = getBatch(modelVersion).copyModelBytes();
    var entry = new ExpandableArrayBuffer();
    entry.putBytes(0, original);
    int limit =
        new ModelRecordEncoder()
            .wrapAndApplyHeader(entry, original.length + Integer.BYTES, new MessageHeaderEncoder())
            .modelVersion(modelVersion)
            .putModel(model, 0, model.length)
            .limit();
    entry.putInt(original.length, limit - original.length - Integer.BYTES, ByteOrder.LITTLE_ENDIAN);
    BatchView batch = getBatch(batchNumber);
    EntryView.writeHeader(
        entry,
        batchNumber,
        batch.getFirstSequence(),
        0,
        batch.getLength(),
        0,
        limit - original.length);
    entries.set((int) batchNumber - 1, Arrays.copyOf(entry.byteArray(), limit));
  }

  void truncateAfter(long batchNumber) {
    entries.subList((int) batchNumber, entries.size()).clear();
  }

  long getLastBatchNumber() {
    return entries.size();
  }

  BatchView getBatch(long batchNumber) {
    byte[] entry = entries.get((int) batchNumber - 1);
    return new EntryView().wrap(new UnsafeBuffer(entry), 0, entry.length).getBatch();
  }

  /** One replica's copy, which may lack a prefix or a suffix, or have corrupt entries. */
  final class Copy implements LogReader {
    long firstIndex = 1;
    long maxIndex = Long.MAX_VALUE;
    final Set<Long> corruptIndexes = new HashSet<>();
    int readCount;
    boolean isBackfilling;

    /** Entries that the copy gains with each read, as while its replica catches up. */
    int growthPerRead;

    private List<byte[]> entries = CommittedLog.this.entries;
    private long entryIndex;

    /** Keeps the current entries, whatever is later truncated from the log or appended to it. */
    void freezeEntries() {
      entries = List.copyOf(entries);
    }

    @Override
    public long getFirstIndex() {
      return firstIndex;
    }

    @Override
    public boolean isBackfilling() {
      return isBackfilling;
    }

    @Override
    public long getLastIndex() {
      return Math.min(maxIndex, entries.size());
    }

    @Override
    public boolean readEntry(long index) {
      readCount++;
      maxIndex += growthPerRead;
      entryIndex = Math.max(index, firstIndex);
      if (corruptIndexes.contains(entryIndex)) {
        throw new CorruptLogException("entry " + entryIndex + " fails its checksum");
      }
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
      return new UnsafeBuffer(entries.get((int) entryIndex - 1));
    }

    @Override
    public void close() {}
  }
}
