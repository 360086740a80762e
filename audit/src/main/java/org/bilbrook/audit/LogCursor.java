package org.bilbrook.audit;

import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.log.LogReader;
import org.bilbrook.log.archive.BatchArchive;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.Model;
import org.jspecify.annotations.Nullable;

/** Reads the committed batches of a replica's log without modifying it. */
final class LogCursor implements BatchCursor {
  private final LogReader reader;
  private final BatchArchive archive;
  private final EntryView scannedEntry = new EntryView();
  private @Nullable EntryView entry;

  /** Takes ownership of {@code reader}. */
  LogCursor(LogReader reader) {
    this.reader = reader;
    archive = new BatchArchive(reader);
  }

  /** Points {@code view} at the first entry from {@code index} on, if there is one. */
  static boolean readEntry(LogReader reader, long index, EntryView view) {
    if (!reader.readEntry(index)) {
      return false;
    }
    view.wrap(reader.getEntry(), 0, reader.getEntry().capacity());
    return true;
  }

  /** Skips no entry, so that damage before the first batch is visible. */
  @Override
  public boolean moveToFirst() {
    return scanFrom(reader.getFirstIndex());
  }

  @Override
  public boolean moveToLast() {
    return setEntry(archive.readLastBatch());
  }

  /** Scans by log index, not by batch number, so that a gap in the numbers is visible. */
  @Override
  public boolean moveToNext() {
    return scanFrom(reader.getEntryIndex() + 1);
  }

  @Override
  public boolean moveToSequence(long sequence) {
    return setEntry(archive.readBatchWithSequence(sequence));
  }

  @Override
  public BatchView getBatch() {
    return Objects.requireNonNull(entry, "no current batch").getBatch();
  }

  @Override
  public OptionalLong getStampNs(int index) {
    EntryView current = Objects.requireNonNull(entry, "no current batch");
    return current.hasStamp(index)
        ? OptionalLong.of(current.getStampNs(index))
        : OptionalLong.empty();
  }

  @Override
  public OptionalLong getUtcOffsetNs() {
    return OptionalLong.of(Objects.requireNonNull(entry, "no current batch").getUtcOffsetNs());
  }

  @Override
  public Optional<Model> readModel() {
    if (getBatch().hasModel()) {
      return Optional.of(getBatch().decodeModel());
    }
    long index = reader.getEntryIndex();
    long modelVersion = getBatch().getModelVersion();
    Optional<Model> model =
        Optional.ofNullable(archive.readBatch(modelVersion))
            .map(EntryView::getBatch)
            .filter(BatchView::hasModel)
            .map(BatchView::decodeModel)
            .or(
                () ->
                    Optional.ofNullable(archive.readRepeatedModel(modelVersion))
                        .map(bytes -> Model.decode(new UnsafeBuffer(bytes), 0, bytes.length)));
    scanFrom(index);
    return model;
  }

  @Override
  public void close() {
    archive.close();
  }

  private boolean scanFrom(long firstIndex) {
    for (long index = firstIndex;
        readEntry(reader, index, scannedEntry);
        index = reader.getEntryIndex() + 1) {
      if (scannedEntry.hasBatch()) {
        return setEntry(scannedEntry);
      }
    }
    return setEntry(null);
  }

  private boolean setEntry(@Nullable EntryView found) {
    entry = found;
    return found != null;
  }
}
