package org.bilbrook.server.node.release;

import java.io.UncheckedIOException;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.archive.BatchArchive;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.sbe.feed.Status;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's committed batches, released or not, and therefore for relays only. It answers {@code
 * UNAVAILABLE} for what it has not committed or cannot read, since another replica may be further
 * ahead.
 */
final class ArchiveBatchSource implements BatchSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveBatchSource.class);

  private final BatchArchive archive;

  ArchiveBatchSource(BatchArchive archive) {
    this.archive = archive;
  }

  @Override
  public long getLastBatchNumber() {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean isCurrent() {
    return true;
  }

  @Override
  public @Nullable BatchView getBatch(long batchNumber) {
    try {
      EntryView entry = archive.readBatch(batchNumber);
      return entry == null ? null : entry.getBatch();
    } catch (CorruptLogException | UncheckedIOException e) {
      LOGGER.warn("cannot read batch {} for replay: {}", batchNumber, e.getMessage());
      return null;
    }
  }

  @Override
  public void startLookup(BatchLookup lookup) {
    try {
      if (lookup.getBatchNumber() == 0) {
        locateSequence(lookup);
      } else {
        failAsMissing(lookup, lookup.getBatchNumber());
      }
    } catch (CorruptLogException | UncheckedIOException e) {
      lookup.failLookup(Status.UNAVAILABLE, "this replica cannot read its log");
    }
  }

  private void locateSequence(BatchLookup lookup) {
    long sequence = lookup.getSequence();
    long lastBatchNumber = lookup.getLastBatchNumber();
    EntryView found = archive.readBatchWithSequence(sequence);
    if (found != null && found.getBatchNumber() <= lastBatchNumber) {
      lookup.completeLookup(found.getBatchNumber());
      return;
    }
    long endSequence = 1;
    if (lastBatchNumber > 0) {
      EntryView last = archive.readBatch(lastBatchNumber);
      if (last == null) {
        failAsMissing(lookup, lastBatchNumber);
        return;
      }
      endSequence = last.getNextSequence();
    }
    if (sequence > endSequence) {
      lookup.failLookup(
          Status.BEYOND_END,
          "sequence number %d is beyond the next one to be released, %d"
              .formatted(sequence, endSequence));
    } else if (sequence == endSequence) {
      lookup.completeLookup(lastBatchNumber + 1);
    } else {
      EntryView first = archive.readFirstBatch();
      if (first != null && sequence < first.getFirstSequence()) {
        failAsExpired(lookup, "sequence number " + sequence, first);
      } else {
        lookup.failLookup(Status.UNAVAILABLE, "sequence number " + sequence + " cannot be read");
      }
    }
  }

  private void failAsMissing(BatchLookup lookup, long batchNumber) {
    EntryView first = archive.readFirstBatch();
    if (first != null && batchNumber < first.getBatchNumber()) {
      failAsExpired(lookup, "batch " + batchNumber, first);
    } else {
      lookup.failLookup(
          Status.UNAVAILABLE, "this replica does not have batch " + batchNumber + " yet");
    }
  }

  private static void failAsExpired(BatchLookup lookup, String position, EntryView first) {
    lookup.failLookup(
        Status.BEFORE_START,
        "%s is not retained; the log starts at sequence number %d"
            .formatted(position, first.getFirstSequence()));
  }
}
