package org.bilbrook.server.replica.release;

import java.io.UncheckedIOException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.archive.BatchArchive;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.feed.BatchEncryptor;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.protocol.sbe.feed.TreeKeyEncoder;
import org.bilbrook.server.node.release.FetchResult;
import org.bilbrook.server.node.release.FetchServer;
import org.bilbrook.transport.Connection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's committed batches, encrypted under new keys. It answers {@code UNAVAILABLE} for what
 * it has not committed or cannot read, since another replica may have it.
 */
final class ArchiveBatchSource implements FetchServer.BatchSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveBatchSource.class);

  private final BatchArchive archive;
  private final LongSupplier epoch;
  private final BatchEncryptor encryptor;
  private final ExpandableArrayBuffer plaintext = new ExpandableArrayBuffer();
  private final TreeKeyEncoder key = new FeedCodec().startMessage(new TreeKeyEncoder());

  ArchiveBatchSource(BatchArchive archive, LongSupplier epoch, RandomGenerator random) {
    this.archive = archive;
    this.epoch = epoch;
    encryptor = new BatchEncryptor(random);
  }

  @Override
  public long getEpoch() {
    return epoch.getAsLong();
  }

  @Override
  public int sendBatch(long batchNumber, Connection connection) {
    EntryView entry;
    try {
      entry = archive.readBatch(batchNumber);
    } catch (CorruptLogException | UncheckedIOException e) {
      LOGGER.warn("cannot read batch {} for a relay: {}", batchNumber, e.getMessage());
      return 0;
    }
    if (entry == null) {
      return 0;
    }
    BatchView batch = entry.getBatch();
    plaintext.putBytes(0, batch.getBuffer(), batch.getOffset(), batch.getLength());
    int length = encryptor.encryptBatch(plaintext, batch.getLength(), key.epoch(getEpoch()));
    encryptor.writeDigests(key);
    connection.send(key.buffer(), 0, key.limit(), encryptor.getCiphertexts(), 0, length);
    return length;
  }

  @Override
  public FetchResult explainMissingBatch(long batchNumber) {
    return runSearch(
        () -> describeMissing("batch " + batchNumber, batchNumber, EntryView::getBatchNumber));
  }

  @Override
  public FetchResult locateSequence(long sequence, long lastBatchNumber) {
    return runSearch(() -> searchSequence(sequence, lastBatchNumber));
  }

  private static FetchResult runSearch(Supplier<FetchResult> search) {
    try {
      return search.get();
    } catch (CorruptLogException | UncheckedIOException e) {
      return FetchResult.createFailure(Status.UNAVAILABLE, "this replica cannot read its log");
    }
  }

  private FetchResult searchSequence(long sequence, long lastBatchNumber) {
    EntryView found = archive.readBatchWithSequence(sequence);
    if (found != null && found.getBatchNumber() <= lastBatchNumber) {
      return FetchResult.createSuccess(found.getBatchNumber());
    }
    long endSequence = 1;
    if (lastBatchNumber > 0) {
      EntryView last = archive.readBatch(lastBatchNumber);
      if (last == null) {
        return describeMissingSequence(sequence);
      }
      endSequence = last.getNextSequence();
    }
    if (sequence > endSequence) {
      return FetchResult.createFailure(
          Status.BEYOND_END,
          "sequence number %d is beyond the next one to be released, %d"
              .formatted(sequence, endSequence));
    }
    return sequence == endSequence
        ? FetchResult.createSuccess(lastBatchNumber + 1)
        : describeMissingSequence(sequence);
  }

  private FetchResult describeMissingSequence(long sequence) {
    return describeMissing("sequence number " + sequence, sequence, EntryView::getFirstSequence);
  }

  private FetchResult describeMissing(
      String position, long number, ToLongFunction<EntryView> firstNumber) {
    EntryView first = archive.readFirstBatch();
    if (first == null || number >= firstNumber.applyAsLong(first) || archive.isBackfilling()) {
      return FetchResult.createFailure(Status.UNAVAILABLE, "this replica lacks " + position);
    }
    return FetchResult.createFailure(
        Status.BEFORE_START,
        "%s is not retained; the log starts at sequence number %d"
            .formatted(position, first.getFirstSequence()));
  }
}
