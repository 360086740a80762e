package org.bilbrook.server.replica.release;

import java.io.UncheckedIOException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.log.CorruptLogException;
import org.bilbrook.log.archive.BatchArchive;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.EntryView;
import org.bilbrook.protocol.feed.BatchEncryptor;
import org.bilbrook.protocol.feed.CheckpointRequest;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.protocol.sbe.feed.TreeKeyEncoder;
import org.bilbrook.server.node.release.FetchResult;
import org.bilbrook.server.node.release.FetchServer;
import org.bilbrook.server.node.release.ReleasePosition;
import org.bilbrook.server.node.release.TopicStarts;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.TlsMaterial;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's committed batches, encrypted under new keys. It answers {@code UNAVAILABLE} for what
 * it has not committed, or cannot read or verify, since another replica may have it.
 */
final class ArchiveBatchSource implements FetchServer.BatchSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveBatchSource.class);

  /** A copy of a batch, followed by its private results. */
  private static final class StoredBatch {
    final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
    final BatchView batch = new BatchView();
    int privateLength;

    void copyEntry(EntryView entry) {
      BatchView source = entry.getBatch();
      DirectBuffer privateResults = entry.getPrivateResults();
      privateLength = privateResults.capacity();
      buffer.putBytes(0, source.getBuffer(), source.getOffset(), source.getLength());
      buffer.putBytes(source.getLength(), privateResults, 0, privateLength);
      batch.wrap(buffer, 0, source.getLength());
    }
  }

  private final BatchArchive archive;
  private final LongSupplier epoch;
  private final LongSupplier term;
  private final Supplier<TopicStarts.Index> topicIndex;
  private final BatchEncryptor encryptor;
  private final CheckpointSigner signer;
  private final TreeKeyEncoder key = new FeedCodec().startMessage(new TreeKeyEncoder());
  private StoredBatch current = new StoredBatch();
  private StoredBatch successor = new StoredBatch();

  /** The batch in {@link #successor}, which serves only the next read, or 0. */
  private long successorBatchNumber;

  private ConfirmedPrefix confirmedPrefix;
  private long lastReadEpoch;
  private long lastMismatchBatchNumber;

  ArchiveBatchSource(
      BatchArchive archive,
      LongSupplier epoch,
      LongSupplier term,
      Supplier<TopicStarts.Index> topicIndex,
      RandomGenerator random,
      TlsMaterial identity) {
    signer = new CheckpointSigner(identity);
    this.topicIndex = topicIndex;
    this.archive = archive;
    this.epoch = epoch;
    this.term = term;
    confirmedPrefix = new ConfirmedPrefix(archive);
    encryptor = new BatchEncryptor(random);
  }

  @Override
  public long getEpoch() {
    return epoch.getAsLong();
  }

  @Override
  public int sendBatch(long batchNumber, ReleasePosition released, Connection connection) {
    BatchView batch = readConfirmedBatch(batchNumber, released);
    if (batch == null) {
      return 0;
    }
    int length =
        encryptor.encryptBatch(
            current.buffer, batch.getLength(), current.privateLength, key.epoch(getEpoch()));
    encryptor.writeDigests(key);
    connection.send(key.buffer(), 0, key.limit(), encryptor.getCiphertexts(), 0, length);
    return length;
  }

  @Override
  public FetchResult explainMissingBatch(long batchNumber) {
    return runSearch(() -> describeMissingBatch(batchNumber));
  }

  @Override
  public FetchResult locateSequence(
      long sequence, long lastBatchNumber, long releasedTerm, boolean includesEvents) {
    FetchResult result =
        runSearch(
            () -> {
              FetchResult found = searchSequence(sequence, lastBatchNumber);
              return includesEvents && found.status() == Status.OK ? searchEvents(sequence) : found;
            });
    return result.status() == Status.BEYOND_END && term.getAsLong() > releasedTerm
        ? FetchResult.createFailure(Status.UNAVAILABLE, "term " + releasedTerm + " has ended")
        : result;
  }

  @Override
  public @Nullable TopicStarts locateTopics(DirectBuffer topics, long releasedBatchNumber) {
    return topicIndex.get().locateTopics(topics, releasedBatchNumber);
  }

  @Override
  public FetchServer.CheckpointBuilder startCheckpoint(
      CheckpointRequest request, ReleasePosition released) {
    return signer.startCheckpoint(
        request,
        getEpoch(),
        batchNumber -> readConfirmedBatch(batchNumber, released),
        () -> readModel(request, released));
  }

  /** In an idle market, the model in force outlives its batch. */
  private byte @Nullable [] readModel(CheckpointRequest request, ReleasePosition released) {
    BatchView carrier = readConfirmedBatch(request.modelVersion(), released);
    if (carrier != null) {
      return carrier.hasModel() ? carrier.copyModelBytes() : null;
    }
    // At most one deleted model is in force, so a firm cannot cause one search after another.
    BatchView first = readConfirmedBatch(request.firstBatchNumber(), released);
    try {
      EntryView start = archive.readFirstEntry();
      return first != null
              && first.getModelVersion() == request.modelVersion()
              && start != null
              && start.getBatchNumber() > request.modelVersion()
          ? archive.readRepeatedModel(request.modelVersion())
          : null;
    } catch (CorruptLogException | UncheckedIOException e) {
      LOGGER.warn("cannot read model {} for a relay: {}", request.modelVersion(), e.getMessage());
      return null;
    }
  }

  /** Reads a batch into {@link #current}; null unless it is in the history of {@code released}. */
  private @Nullable BatchView readConfirmedBatch(long batchNumber, ReleasePosition released) {
    try {
      if (!readBatch(batchNumber)) {
        return null;
      }
    } catch (CorruptLogException | UncheckedIOException e) {
      LOGGER.warn("cannot read batch {} for a relay: {}", batchNumber, e.getMessage());
      return null;
    }
    StoredBatch stored = successor;
    successor = current;
    current = stored;
    return confirmedPrefix.confirmBatch(batchNumber, released)
            && verifyHash(batchNumber, stored.batch.computeHash(), released)
        ? stored.batch
        : null;
  }

  /** Reads a batch into {@link #successor}, and returns false if the log lacks it. */
  private boolean readBatch(long batchNumber) {
    long currentEpoch = getEpoch();
    boolean isCached = batchNumber == successorBatchNumber && currentEpoch == lastReadEpoch;
    successorBatchNumber = 0;
    if (currentEpoch != lastReadEpoch) {
      confirmedPrefix = new ConfirmedPrefix(archive);
    }
    lastReadEpoch = currentEpoch;
    if (isCached) {
      return true;
    }
    EntryView entry = archive.readBatch(batchNumber);
    if (entry != null) {
      successor.copyEntry(entry);
    }
    return entry != null;
  }

  /** Returns whether the leader's release position or the next batch confirms {@code hash}. */
  private boolean verifyHash(long batchNumber, long hash, ReleasePosition released) {
    long expectedHash = released.hash();
    if (batchNumber != released.batchNumber()) {
      try {
        if (!readBatch(batchNumber + 1)) {
          return false;
        }
        successorBatchNumber = batchNumber + 1;
        expectedHash = successor.batch.getPreviousHash();
      } catch (CorruptLogException | UncheckedIOException e) {
        // This may be the only intact copy of the batch, which a damaged successor must not hide.
        return true;
      }
    }
    boolean isConfirmed = hash == expectedHash || expectedHash == ReleasePosition.UNKNOWN_HASH;
    if (!isConfirmed && batchNumber != lastMismatchBatchNumber) {
      lastMismatchBatchNumber = batchNumber;
      LOGGER.error(
          "not replaying batch {}: its running hash is {}, expected {}",
          batchNumber,
          Long.toHexString(hash),
          Long.toHexString(expectedHash));
    }
    return isConfirmed;
  }

  private static FetchResult runSearch(Supplier<FetchResult> search) {
    try {
      return search.get();
    } catch (CorruptLogException e) {
      return FetchResult.createDamageFailure("this replica's log is damaged");
    } catch (UncheckedIOException e) {
      return FetchResult.createFailure(Status.UNAVAILABLE, "this replica cannot read its log");
    }
  }

  /**
   * Returns the first batch that ends after the record before {@code sequence}. Once that record is
   * deleted, any number of batches of events may be too.
   */
  private FetchResult searchEvents(long sequence) {
    EntryView previous = archive.readBatchWithSequence(sequence - 1);
    if (previous != null) {
      return previous.getNextSequence() == sequence
          ? FetchResult.createSuccess(previous.getBatchNumber() + 1)
          : new FetchResult(Status.OK, previous.getBatchNumber(), "", previous.getFirstSequence());
    }
    EntryView first = archive.isBackfilling() ? null : archive.readFirstEntry();
    if (first == null || first.getFirstSequence() != sequence) {
      return FetchResult.createFailure(
          Status.UNAVAILABLE, "this replica lacks the events before sequence number " + sequence);
    }
    return first.getBatchNumber() == 1
        ? FetchResult.createSuccess(1)
        : new FetchResult(
            Status.BEFORE_START,
            0,
            "the events before sequence number %d are not retained; with events, the log starts at sequence number %d"
                .formatted(sequence, sequence + 1),
            sequence);
  }

  private FetchResult searchSequence(long sequence, long lastBatchNumber) {
    EntryView found = archive.readBatchWithSequence(sequence);
    if (found != null && found.getBatchNumber() <= lastBatchNumber) {
      return FetchResult.createSuccess(found.getBatchNumber());
    }
    long endSequence = 1;
    if (lastBatchNumber > 0) {
      EntryView last = archive.readBatch(lastBatchNumber);
      if (last != null) {
        endSequence = last.getNextSequence();
      } else {
        // After a long halt, even the last batch has expired.
        EntryView first = archive.readFirstEntry();
        if (first == null || first.getBatchNumber() != lastBatchNumber + 1) {
          return describeMissingSequence(sequence);
        }
        endSequence = first.getFirstSequence();
      }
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

  /** For a batch that is stored but unconfirmed, the result names the end of this log. */
  private FetchResult describeMissingBatch(long batchNumber) {
    EntryView last = archive.readBatch(batchNumber) == null ? null : archive.readLastBatch();
    return last == null
        ? describeMissing("batch " + batchNumber, batchNumber, EntryView::getBatchNumber)
        : new FetchResult(
            Status.UNAVAILABLE,
            last.getBatchNumber() + 1,
            "this replica cannot confirm batch " + batchNumber);
  }

  private FetchResult describeMissingSequence(long sequence) {
    return describeMissing("sequence number " + sequence, sequence, EntryView::getFirstSequence);
  }

  private FetchResult describeMissing(
      String position, long number, ToLongFunction<EntryView> firstNumber) {
    EntryView first = archive.readFirstEntry();
    if (first == null || number >= firstNumber.applyAsLong(first) || archive.isBackfilling()) {
      return FetchResult.createFailure(Status.UNAVAILABLE, "this replica lacks " + position);
    }
    return new FetchResult(
        Status.BEFORE_START,
        0,
        "%s is not retained; the log starts at sequence number %d"
            .formatted(position, first.getFirstSequence()),
        first.getFirstSequence());
  }
}
