package org.bilbrook.server.relay;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.bilbrook.server.node.release.ReleasePosition;
import org.jspecify.annotations.Nullable;

/**
 * The recent batches of one epoch, encrypted, with their keys. All threads of a relay share it, and
 * every participant is a position in it. It may have gaps. Readers take no lock; one that is paused
 * until its entry's memory is reused sends another ciphertext, which the client rejects.
 */
final class Spool {
  /** The most batches that it holds: over a minute at the highest batch rate. */
  static final int MAX_BATCH_COUNT = 1 << 18;

  static final int CHUNK_LENGTH = 8 << 20;

  /** Keeps a quiet market from growing to {@code spool_bytes}. */
  private static final long MAX_AGE_NS = TimeUnit.MINUTES.toNanos(1);

  /** So many chunks are prepared in advance. They hold about a second of the peak rate. */
  private static final int MIN_CHUNK_COUNT = 12;

  private static final class Chunk {
    final UnsafeBuffer buffer;
    int length;
    long minBatchNumber = Long.MAX_VALUE;
    long maxBatchNumber;
    long writeTimeNs;

    Chunk(UnsafeBuffer buffer) {
      this.buffer = buffer;
    }
  }

  final OverdueWindows overdueWindows = new OverdueWindows(this);

  private final long epoch;
  private final int maxSpareCount;

  /** With so many chunks in use, one spare chunk is missing, and the oldest replaces it. */
  private final long maxChunkCount;

  private final IntFunction<ByteBuffer> allocator;
  private final NanoClock clock;
  private final AtomicReferenceArray<@Nullable SpoolEntry> entries =
      new AtomicReferenceArray<>(MAX_BATCH_COUNT);
  private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
  private final Queue<UnsafeBuffer> spareBuffers = new ConcurrentLinkedQueue<>();
  private final AtomicReference<ReleasePosition> releasePosition =
      new AtomicReference<>(ReleasePosition.UNKNOWN);

  private volatile boolean isDiscarded;
  private volatile long leaderBatchNumber = FeedCodec.UNKNOWN_BATCH_NUMBER;
  private volatile long leaderTimeNs;
  private volatile long leaderTerm;
  private volatile long lastKeyBatchNumber;
  private volatile long lastCiphertextBatchNumber;
  private volatile long lastAbandonedBatchNumber;
  private volatile long lastEvictedBatchNumber;

  Spool(long epoch, long capacityBytes, IntFunction<ByteBuffer> allocator, NanoClock clock) {
    this.epoch = epoch;
    this.allocator = allocator;
    this.clock = clock;
    maxSpareCount = Math.clamp(capacityBytes / CHUNK_LENGTH / 16, 1, MIN_CHUNK_COUNT);
    maxChunkCount = capacityBytes / CHUNK_LENGTH - maxSpareCount + 1;
  }

  long getEpoch() {
    return epoch;
  }

  @Nullable SpoolEntry getEntry(long batchNumber) {
    SpoolEntry entry = entries.get(getIndex(batchNumber));
    return entry != null && entry.batchNumber() == batchNumber ? entry : null;
  }

  @Nullable SpoolEntry getCompleteEntry(long batchNumber) {
    SpoolEntry entry = getEntry(batchNumber);
    return entry != null && entry.isComplete() ? entry : null;
  }

  @Nullable TreeKeyDecoder getKey(long batchNumber) {
    SpoolEntry entry = getEntry(batchNumber);
    return entry == null ? null : entry.key();
  }

  /** If this returns true, the memory of {@code ciphertext} was intact in all preceding reads. */
  boolean isStored(long batchNumber, Ciphertext ciphertext) {
    VarHandle.acquireFence();
    SpoolEntry entry = getEntry(batchNumber);
    return !isDiscarded && entry != null && ciphertext.isSameAs(entry.ciphertext());
  }

  /** Copies a proposed batch, which replaces an earlier proposal that has no key. */
  synchronized void putCiphertext(long batchNumber, Ciphertext ciphertext) {
    TreeKeyDecoder key = getKey(batchNumber);
    if (getCompleteEntry(batchNumber) == null && (key == null || isKeyOf(key, ciphertext))) {
      storeEntry(batchNumber, key, ciphertext);
    }
    lastCiphertextBatchNumber = batchNumber;
  }

  /** Adds the immutable key of a batch that has just committed. */
  synchronized void putKey(TreeKeyDecoder key) {
    long batchNumber = key.batchNumber();
    SpoolEntry entry = getEntry(batchNumber);
    if (entry == null || !entry.isComplete()) {
      Ciphertext ciphertext = entry == null ? null : entry.ciphertext();
      entries.set(
          getIndex(batchNumber),
          new SpoolEntry(
              batchNumber,
              key,
              ciphertext != null && isKeyOf(key, ciphertext) ? ciphertext : null));
    }
    lastKeyBatchNumber = batchNumber;
  }

  /** Copies a released batch into a gap. */
  synchronized void putFetched(TreeKeyDecoder key, Ciphertext ciphertext) {
    if (getCompleteEntry(key.batchNumber()) == null) {
      storeEntry(key.batchNumber(), key, ciphertext);
    }
  }

  /** Turns a batch whose ciphertext has the wrong digest into a gap. */
  void removeCiphertext(SpoolEntry entry) {
    entries.compareAndSet(
        getIndex(entry.batchNumber()),
        entry,
        new SpoolEntry(entry.batchNumber(), entry.key(), null));
  }

  /** Provides a chunk in advance if one is needed, and returns whether it did. */
  boolean prepareSpareChunk() {
    if (spareBuffers.size() >= maxSpareCount) {
      return false;
    }
    addSpareChunk(maxChunkCount);
    return true;
  }

  /**
   * Provides one more chunk of the whole capacity, and returns whether it did. It stops once the
   * feed has filled a chunk, because the participants may then need the CPU time.
   */
  boolean reserveChunk() {
    synchronized (this) {
      if (chunks.size() > 1
          || chunks.size() + spareBuffers.size() >= maxChunkCount + maxSpareCount - 1) {
        return false;
      }
    }
    spareBuffers.add(new UnsafeBuffer(allocator.apply(CHUNK_LENGTH)));
    return true;
  }

  /** Stops storing batches, and gives all memory to the spool of the next epoch. */
  synchronized void discardInto(Spool successor) {
    isDiscarded = true;
    chunks.forEach(chunk -> successor.spareBuffers.add(chunk.buffer));
    chunks.clear();
    successor.spareBuffers.addAll(spareBuffers);
  }

  /** Returns the last batch that any firm may have, or {@link FeedCodec#UNKNOWN_BATCH_NUMBER}. */
  long getReleasedBatchNumber() {
    return getReleasePosition().batchNumber();
  }

  ReleasePosition getReleasePosition() {
    return Objects.requireNonNull(releasePosition.get());
  }

  void advanceReleased(long batchNumber, long hash) {
    releasePosition.updateAndGet(
        current ->
            batchNumber > current.batchNumber() ? new ReleasePosition(batchNumber, hash) : current);
  }

  /** Records the leader's release position as of the market time {@code timeNs}. */
  void setLeaderReleasePosition(long batchNumber, long hash, long timeNs, long term) {
    advanceReleased(batchNumber, hash);
    leaderBatchNumber = batchNumber;
    leaderTimeNs = timeNs;
    leaderTerm = term;
  }

  long getLeaderTerm() {
    return leaderTerm;
  }

  long getLeaderBatchNumber() {
    return leaderBatchNumber;
  }

  /** Returns a market time at which nothing beyond {@link #getReleasedBatchNumber} was released. */
  long getLeaderTimeNs() {
    return leaderTimeNs;
  }

  long getLastKeyBatchNumber() {
    return lastKeyBatchNumber;
  }

  /** Stops waiting for the stripes of batches up to {@code batchNumber}. */
  void abandonCiphertexts(long batchNumber) {
    lastAbandonedBatchNumber = batchNumber;
  }

  /** Returns the last batch whose ciphertext is not expected from the parents any more. */
  long getLastCiphertextBatchNumber() {
    return Math.max(lastCiphertextBatchNumber, lastAbandonedBatchNumber);
  }

  /** Returns whether a released batch is incomplete, and will not be completed by the parents. */
  boolean isMissing(long batchNumber) {
    // In this order, so that a ciphertext that arrives meanwhile is not taken for missing.
    boolean isPassed = batchNumber <= getLastCiphertextBatchNumber() || getKey(batchNumber) == null;
    return isPassed && getCompleteEntry(batchNumber) == null;
  }

  /** Returns whether a missing batch is recent enough to be fetched into the spool. */
  boolean isGap(long batchNumber) {
    return batchNumber > lastEvictedBatchNumber && isRecent(batchNumber);
  }

  /** Returns whether the spool of another edge relay is likely to have a released batch. */
  boolean isRecent(long batchNumber) {
    return batchNumber > getReleasedBatchNumber() - MAX_BATCH_COUNT / 8;
  }

  private static boolean isKeyOf(TreeKeyDecoder key, Ciphertext ciphertext) {
    return key.ciphertextId() == ciphertext.id() && key.fullLength() == ciphertext.fullLength();
  }

  private void storeEntry(long batchNumber, @Nullable TreeKeyDecoder key, Ciphertext ciphertext) {
    if (isDiscarded) {
      return;
    }
    if (chunks.isEmpty() || chunks.getLast().length + ciphertext.totalLength() > CHUNK_LENGTH) {
      if (spareBuffers.isEmpty()) {
        // Live batches do not wait for new memory; the spool grows more slowly instead.
        addSpareChunk(Math.min(maxChunkCount, MIN_CHUNK_COUNT));
      }
      chunks.addLast(new Chunk(spareBuffers.remove()));
    }
    Chunk chunk = chunks.getLast();
    entries.set(
        getIndex(batchNumber),
        new SpoolEntry(batchNumber, key, ciphertext.copyTo(chunk.buffer, chunk.length)));
    chunk.length += ciphertext.totalLength();
    chunk.minBatchNumber = Math.min(chunk.minBatchNumber, batchNumber);
    chunk.maxBatchNumber = Math.max(chunk.maxBatchNumber, batchNumber);
    chunk.writeTimeNs = clock.nanoTime();
  }

  private void addSpareChunk(long chunkLimit) {
    if (!evictOldestChunk(chunkLimit)) {
      spareBuffers.add(new UnsafeBuffer(allocator.apply(CHUNK_LENGTH)));
    }
  }

  private synchronized boolean evictOldestChunk(long chunkLimit) {
    if (chunks.size() < 2
        || (chunks.size() < chunkLimit
            && clock.nanoTime() - chunks.getFirst().writeTimeNs < MAX_AGE_NS)) {
      return false;
    }
    Chunk chunk = chunks.removeFirst();
    long batchCount = Math.min(MAX_BATCH_COUNT, chunk.maxBatchNumber - chunk.minBatchNumber + 1);
    for (int distance = 0; distance < batchCount; distance++) {
      int index = getIndex(chunk.minBatchNumber + distance);
      SpoolEntry entry = entries.get(index);
      if (entry != null && entry.ciphertext() != null && isStoredIn(entry.ciphertext(), chunk)) {
        entries.set(index, null);
        if (entry.isComplete() && entry.batchNumber() > lastEvictedBatchNumber) {
          lastEvictedBatchNumber = entry.batchNumber();
        }
      }
    }
    spareBuffers.add(chunk.buffer);
    return true;
  }

  @SuppressWarnings("ReferenceEquality") // A buffer's equals compares its content.
  private static boolean isStoredIn(Ciphertext ciphertext, Chunk chunk) {
    return ciphertext.buffer() == chunk.buffer;
  }

  private static int getIndex(long batchNumber) {
    return (int) batchNumber & (MAX_BATCH_COUNT - 1);
  }
}
