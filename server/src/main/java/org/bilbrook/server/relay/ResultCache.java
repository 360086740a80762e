package org.bilbrook.server.relay;

import java.util.Arrays;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.core.SplitMix64;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.Limits;
import org.bilbrook.protocol.ResultBody;
import org.bilbrook.protocol.ResultCursor;
import org.bilbrook.protocol.ResultList;
import org.bilbrook.protocol.StreamSection;
import org.bilbrook.protocol.feed.BatchEncryptor;
import org.bilbrook.protocol.feed.ResultsExtractor;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.bilbrook.protocol.sbe.feed.TreeKeyEncoder;
import org.jspecify.annotations.Nullable;

/** Decrypts the results of recent batches once for all {@link SessionView}s of one worker. */
final class ResultCache {
  /** Covers the batches whose keys are being sent at one time. */
  private static final int SLOT_COUNT = 8;

  /** Results, with the fields by which a session selects them. */
  static final class Index {
    final ResultList results = new ResultList();

    // By result. One more offset ends the last.
    final IntArrayList offsets = new IntArrayList();
    final LongArrayList nameHashes = new LongArrayList();

    /** The publisher of a private result, or {@link #PUBLIC}. */
    final IntArrayList gatewayIds = new IntArrayList();

    /** The key of the indexed batch, or null. */
    private @Nullable TreeKeyDecoder key;
  }

  static final int PUBLIC = Limits.MAX_GATEWAY_COUNT;

  private static final class Slot {
    final Index privateIndex = new Index();
    final Index topicIndex = new Index();
    @Nullable SpoolEntry entryWithoutRecords;
    @Nullable SpoolEntry orderingEntry;

    /** The key of the batch from which {@link #orderingEntry} was made. */
    @Nullable TreeKeyDecoder orderingSourceKey;
  }

  private final RandomGenerator random;
  private final Slot[] slots = new Slot[SLOT_COUNT];
  private final BlockDecryptor decryptor = new BlockDecryptor();
  private final BatchCipher cipher = new BatchCipher();
  private final StreamSection section = new StreamSection();
  private final ResultCursor cursor = new ResultCursor();
  private final ResultsExtractor extractor = new ResultsExtractor();
  private final BatchView batch = new BatchView();
  private final ExpandableArrayBuffer extractedBatch = new ExpandableArrayBuffer();
  private final byte[] batchKey = new byte[BatchCipher.KEY_LENGTH];
  private final byte[] digest = new byte[BatchCipher.DIGEST_LENGTH];

  /** Secret, so that no firm can choose names whose hashes collide. */
  private final long hashSeed;

  private boolean wasTopicIndexRead;
  private boolean wasOrderingEntryRead;

  ResultCache(RandomGenerator random) {
    this.random = random;
    hashSeed = random.nextLong();
    Arrays.setAll(slots, _ -> new Slot());
  }

  /** Builds the indexes that sessions will need, so that the first key does not wait for them. */
  void prepareBatch(SpoolEntry entry) {
    if (wasOrderingEntryRead) {
      findOrderingEntry(entry);
      wasOrderingEntryRead = false;
    }
    if (wasTopicIndexRead) {
      findTopicIndex(entry);
      wasTopicIndexRead = false;
    } else if (entry.requireKey().privateLength() > 0) {
      findPrivateIndex(entry);
    }
  }

  /** Returns the private results, or null if the ciphertext was altered. */
  @Nullable Index findPrivateIndex(SpoolEntry entry) {
    Index index = getSlot(entry).privateIndex;
    if (!isIndexOf(index, entry)) {
      DirectBuffer records = decryptor.decryptPrivateResults(entry);
      if (records == null) {
        return null;
      }
      index.results.clear();
      index.results.appendBytes(records, 0, records.capacity());
      buildIndex(index, entry);
    }
    return index;
  }

  /** Returns the public and the private results, or null if a ciphertext was altered. */
  @Nullable Index findTopicIndex(SpoolEntry entry) {
    wasTopicIndexRead = true;
    Slot slot = getSlot(entry);
    if (!isIndexOf(slot.topicIndex, entry)) {
      Index privateIndex = findPrivateIndex(entry);
      DirectBuffer plaintext = decryptor.decryptResultsBatch(entry);
      if (privateIndex == null || plaintext == null) {
        return null;
      }
      batch.wrap(plaintext, 0, plaintext.capacity());
      slot.topicIndex.results.clear();
      section.mergeResults(batch, privateIndex.results.getRecords(), slot.topicIndex.results);
      slot.entryWithoutRecords =
          encryptExtractedBatch(entry, extractor.extractHeader(batch, extractedBatch));
      buildIndex(slot.topicIndex, entry);
    }
    return slot.topicIndex;
  }

  /** Returns an entry whose results-only batch has no records, after {@link #findTopicIndex}. */
  SpoolEntry getEntryWithoutRecords(SpoolEntry entry) {
    return Objects.requireNonNull(getSlot(entry).entryWithoutRecords);
  }

  /**
   * Returns an entry whose results-only batch is the ordering feed's, or null if it was altered.
   */
  @SuppressWarnings("ReferenceEquality") // As in isIndexOf.
  @Nullable SpoolEntry findOrderingEntry(SpoolEntry entry) {
    wasOrderingEntryRead = true;
    Slot slot = getSlot(entry);
    if (slot.orderingSourceKey != entry.key()) {
      DirectBuffer plaintext = decryptor.decryptFullBatch(entry);
      if (plaintext == null) {
        return null;
      }
      batch.wrap(plaintext, 0, plaintext.capacity());
      slot.orderingEntry =
          encryptExtractedBatch(entry, extractor.extractOrdering(batch, extractedBatch));
      slot.orderingSourceKey = entry.key();
    }
    return slot.orderingEntry;
  }

  long hashName(DirectBuffer buffer, int offset, int length) {
    long hash = hashSeed + length;
    for (int start = offset; start < offset + length; start += Long.BYTES) {
      long word = 0;
      for (int index = start; index < Math.min(start + Long.BYTES, offset + length); index++) {
        word = word << Byte.SIZE | (buffer.getByte(index) & 0xff);
      }
      hash = SplitMix64.mixBits(SplitMix64.mixBits(hash) ^ word);
    }
    return hash;
  }

  private Slot getSlot(SpoolEntry entry) {
    return slots[(int) (entry.batchNumber() % SLOT_COUNT)];
  }

  @SuppressWarnings("ReferenceEquality") // A key is immutable, and belongs to one ciphertext.
  private static boolean isIndexOf(Index index, SpoolEntry entry) {
    return index.key == entry.key();
  }

  private void buildIndex(Index index, SpoolEntry entry) {
    index.offsets.clear();
    index.nameHashes.clear();
    index.gatewayIds.clear();
    for (cursor.wrap(index.results.getRecords()); cursor.next(); ) {
      ResultBody body = cursor.getBody();
      DirectBuffer name = body.getStreamName();
      index.offsets.addInt(cursor.getRecordOffset());
      index.nameHashes.addLong(hashName(name, 0, body.hasStream() ? name.capacity() : 0));
      index.gatewayIds.addInt(body.isPrivate() ? cursor.getGatewayId() : PUBLIC);
    }
    index.offsets.addInt(index.results.getLength());
    index.key = entry.key();
  }

  private SpoolEntry encryptExtractedBatch(SpoolEntry entry, int length) {
    // The zeros at the end are the length of the absent private results.
    byte[] block = new byte[length + BatchCipher.TAG_LENGTH + BatchEncryptor.TRAILER_LENGTH];
    random.nextBytes(batchKey);
    cipher.encryptBatch(batchKey, extractedBatch.byteArray(), length, block, 0);
    cipher.computeDigest(block, length + BatchCipher.TAG_LENGTH, digest);
    TreeKeyDecoder key = SpoolEntry.copyKey(entry.requireKey());
    new TreeKeyEncoder()
        .wrap(new UnsafeBuffer(key.buffer()), 0)
        .putResultsKey(batchKey, 0, batchKey.length)
        .putResultsDigest(digest, 0, digest.length);
    return new SpoolEntry(
        entry.batchNumber(),
        key,
        new Ciphertext(0, new UnsafeBuffer(block), 0, 0, block.length, 0));
  }
}
