package org.bilbrook.audit;

import java.util.List;
import java.util.ArrayList;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.protocol.MessageSchema;
import org.bilbrook.protocol.sbe.control.ModelRecordDecoder;
import org.bilbrook.protocol.sbe.control.MessageHeaderDecoder;
import org.agrona.concurrent.UnsafeBuffer;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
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

  @Override
  public boolean moveToFirst() {
    return setEntry(archive.readFirstBatch());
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
    return OptionalLong.of(Objects.requireNonNull(entry, "no current batch").getStampNs(index));
  }

  @Override
  public Optional<Model> readModel() {
    if (getBatch().hasModel()) {
      return Optional.of(getBatch().decodeModel());
    }
    long index = reader.getEntryIndex();
    long modelVersion = getBatch().getModelVersion();
Optional<Model> model = Optional.ofNullable(archive.readBatch(modelVersion))
            .map(EntryView::getBatch)
            .filter(BatchView::hasModel)
            .map(BatchView::decodeModel).or(() -> findRepeatedModel(modelVersion));
    scanFrom(index);
    return model;
  }

  @Override
  public void close() {
    archive.close();
  }

  /** Finds a model whose batch retention has deleted, which the first segment then repeats. */
  private Optional<Model> findRepeatedModel(long modelVersion) {
    List<Model> models = new ArrayList<>();
    long index = reader.getFirstIndex();
    // The repetition follows the entries that were uncommitted when the segment started.
    long limit = index + 3L * LogFiles.SEGMENT_LENGTH;
    for (; models.isEmpty() && index < limit && reader.readEntry(index); index = reader.getEntryIndex() + 1) {
      scannedEntry.wrap(reader.getEntry(), 0, reader.getEntry().capacity());
      scannedEntry.visitControlRecords((buffer, offset, length) -> {
        if (MessageSchema.CONTROL_RECORD.readTemplateId(buffer, offset, length) == ModelRecordDecoder.TEMPLATE_ID) {
          var record = new ModelRecordDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
          if (record.modelVersion() == modelVersion) {
            var content = new UnsafeBuffer();
            record.wrapModel(content);
            models.add(Model.decode(content, 0, content.capacity()));
          }
        }
      });
    }
    return models.stream().findFirst();
  }

private boolean scanFrom(long firstIndex) {
    for (long index = firstIndex; reader.readEntry(index); index = reader.getEntryIndex() + 1) {
      if (scannedEntry.wrap(reader.getEntry(), 0, reader.getEntry().capacity()).hasBatch()) {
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
