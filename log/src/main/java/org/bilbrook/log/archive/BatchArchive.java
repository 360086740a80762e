package org.bilbrook.log.archive;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.agrona.DirectBuffer;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.LogReader;
import org.bilbrook.log.storage.LogFiles;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.MessageSchema;
import org.bilbrook.protocol.sbe.control.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.control.ModelRecordDecoder;
import org.jspecify.annotations.Nullable;

/**
 * Finds committed batches in the log by batch number or sequence number. Committed is not yet
 * released: a caller that serves firms must apply the release position.
 *
 * <p>An instance belongs to one thread, and its calls may block on disk I/O. A returned view always
 * has a batch and is valid until the next call.
 */
public final class BatchArchive implements AutoCloseable {
  /** A segment's model and registry are repeated after the entries that were then uncommitted. */
  public static final long MAX_CONTEXT_DISTANCE = 3L * LogFiles.SEGMENT_LENGTH;

  /** A power of two, well above the batches that all readers take between two turns of one. */
  private static final int HINT_COUNT = 1 << 14;

  /** A longer run of entries without a batch, as in a halt, is searched instead of read. */
  private static final int MAX_SCAN_DISTANCE = 128 << 10;

  private final LogReader reader;
  private final EntryView entry = new EntryView();

  /**
   * For each batch that was read recently and for its successor, the index from which it is the
   * first batch. A search costs about 20 disk reads, and readers at different positions take turns.
   */
  private final long[] hintBatchNumbers = new long[HINT_COUNT];

  private final long[] hintIndexes = new long[HINT_COUNT];

  /** The last result of {@link #readRepeatedModel}, whose search can read several segments. */
  private byte @Nullable [] repeatedModel;

  private long repeatedModelVersion;
  private long repeatedModelFirstIndex = -1;

  /** Takes ownership of {@code reader}. */
  public BatchArchive(LogReader reader) {
    this.reader = reader;
  }

  /**
   * Returns whether older batches than {@link #readFirstBatch} returns are retained on other
   * replicas. Call this first, since a backfill may end at any time.
   */
  public boolean isBackfilling() {
    return reader.isBackfilling();
  }

  /** Returns the oldest retained batch, or null if there is none. */
  public @Nullable EntryView readFirstBatch() {
    return readBatchFrom(reader.getFirstIndex());
  }

  /** Returns the oldest retained entry, which unlike the other views may lack a batch, or null. */
  public @Nullable EntryView readFirstEntry() {
    return readEntry(reader.getFirstIndex()) ? entry : null;
  }

  /** Returns the newest committed batch, or null if none is retained. */
  public @Nullable EntryView readLastBatch() {
    // A search for an unreachable number ends on the last entry, which has the next batch number.
    long lastEntryIndex = findBatchIndex(Long.MAX_VALUE) - 1;
    return readEntry(lastEntryIndex) ? readBatch(entry.getNextBatchNumber() - 1) : null;
  }

  /**
   * Returns the batch with {@code batchNumber}, or null if it is not committed or not retained.
   * Reading consecutive batches needs no search, also if several such series are interleaved.
   */
  public @Nullable EntryView readBatch(long batchNumber) {
    int slot = getHintSlot(batchNumber);
    long index =
        hintBatchNumbers[slot] == batchNumber ? hintIndexes[slot] : findBatchIndex(batchNumber);
    EntryView found = readBatchFrom(index);
    return found != null && found.getBatchNumber() == batchNumber ? found : null;
  }

  /** Returns the batch that holds {@code sequence}, or null if none is committed and retained. */
  public @Nullable EntryView readBatchWithSequence(long sequence) {
    EntryView found =
        readBatchFrom(findIndex(EntryView::getFirstSequence, EntryView::getNextSequence, sequence));
    // The log can grow during the search, so the batch after its former end may precede sequence.
    return found != null
            && found.getFirstSequence() <= sequence
            && sequence < found.getNextSequence()
        ? found
        : null;
  }

  /** Returns a model whose batch retention has deleted, if the first segment repeats it. */
  public byte @Nullable [] readRepeatedModel(long modelVersion) {
    long firstIndex = reader.getFirstIndex();
    if (modelVersion != repeatedModelVersion || firstIndex != repeatedModelFirstIndex) {
      repeatedModel = findRepeatedModel(modelVersion, firstIndex);
      repeatedModelVersion = modelVersion;
      repeatedModelFirstIndex = firstIndex;
    }
    return repeatedModel;
  }

  @Override
  public void close() {
    reader.close();
  }

  private long findBatchIndex(long batchNumber) {
    return findIndex(EntryView::getBatchNumber, EntryView::getNextBatchNumber, batchNumber);
  }

  /**
   * Returns the index from which the next batch is the first whose {@code nextNumber} exceeds
   * {@code number}. That function never decreases along the log, and equals the next entry's {@code
   * firstNumber}. The search passes damaged segments, unless the result is in one.
   */
  private long findIndex(
      ToLongFunction<EntryView> firstNumber, ToLongFunction<EntryView> nextNumber, long number) {
    long low = reader.getFirstIndex();
    long high = reader.getLastIndex() + 1;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (!readIntactEntry(middle) || firstNumber.applyAsLong(entry) > number) {
        high = middle;
      } else if (nextNumber.applyAsLong(entry) <= number) {
        low = reader.getEntryIndex() + 1;
      } else {
        return reader.getEntryIndex();
      }
    }
    return low;
  }

  private @Nullable EntryView readBatchFrom(long firstIndex) {
    long scanStartIndex = firstIndex;
    long index = firstIndex;
    while (readEntry(index)) {
      index = reader.getEntryIndex() + 1;
      if (entry.hasBatch()) {
        // A request that timed out is repeated, and must not repeat the search.
        storeHint(entry.getBatchNumber(), reader.getEntryIndex());
        storeHint(entry.getBatchNumber() + 1, index);
        return entry;
      }
      if (index - scanStartIndex > MAX_SCAN_DISTANCE) {
        index = approachBatch(index, entry.getNextBatchNumber());
        scanStartIndex = index;
      }
    }
    return null;
  }

  /**
   * Returns an index shortly before the batch {@code batchNumber}, which is the first from {@code
   * firstIndex} on, or before the end of the log. The read count is logarithmic in the distance.
   */
  private long approachBatch(long firstIndex, long batchNumber) {
    long index = firstIndex;
    boolean hasUpperBound = false;
    for (long distance = MAX_SCAN_DISTANCE;
        distance >= MAX_SCAN_DISTANCE;
        distance = hasUpperBound ? distance / 2 : distance * 2) {
      if (readIntactEntry(index + distance) && entry.getNextBatchNumber() <= batchNumber) {
        index = reader.getEntryIndex() + 1;
      } else {
        hasUpperBound = true;
      }
    }
    return index;
  }

  private byte @Nullable [] findRepeatedModel(long modelVersion, long firstIndex) {
    List<byte[]> models = new ArrayList<>();
    for (long index = firstIndex;
        models.isEmpty() && index < firstIndex + MAX_CONTEXT_DISTANCE && readEntry(index);
        index = reader.getEntryIndex() + 1) {
      entry.visitControlRecords(
          (buffer, offset, length) -> {
            if (MessageSchema.CONTROL_RECORD.readTemplateId(buffer, offset, length)
                == ModelRecordDecoder.TEMPLATE_ID) {
              var record =
                  new ModelRecordDecoder()
                      .wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
              if (record.modelVersion() == modelVersion) {
                byte[] model = new byte[record.modelLength()];
                record.getModel(model, 0, model.length);
                models.add(model);
              }
            }
          });
    }
    return models.isEmpty() ? null : models.getFirst();
  }

  private void storeHint(long batchNumber, long index) {
    int slot = getHintSlot(batchNumber);
    hintBatchNumbers[slot] = batchNumber;
    hintIndexes[slot] = index;
  }

  private static int getHintSlot(long batchNumber) {
    return (int) (batchNumber & (HINT_COUNT - 1));
  }

  /** Like {@link #readEntry}, but continues after each damaged segment. */
  private boolean readIntactEntry(long firstIndex) {
    for (long index = firstIndex; ; ) {
      try {
        return readEntry(index);
      } catch (CorruptLogException e) {
        if (e.getResumeIndex() > reader.getLastIndex()) {
          throw e;
        }
        index = e.getResumeIndex();
      }
    }
  }

  private boolean readEntry(long index) {
    if (!reader.readEntry(index)) {
      return false;
    }
    DirectBuffer buffer = reader.getEntry();
    entry.wrap(buffer, 0, buffer.capacity());
    return true;
  }
}
