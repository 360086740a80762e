package org.bilbrook.client.participant;

import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;
import org.bilbrook.transport.feed.PooledQueue;
import org.jspecify.annotations.Nullable;

/**
 * Pairs keys with ciphertexts, which arrive on different connections. It may discard anything, and
 * does so when full, because replay supplies whatever is missing.
 */
final class LiveBuffer {
  private static final int MAX_ENTRY_COUNT = 16_384;
  private static final long MIN_CAPACITY_BYTES = 16 << 20;

  /**
   * Three seconds at the peak rate. A client that drops the live stream must replay faster than it
   * grows, which a relay cannot do for many at once; see journal/slow-readers.md.
   */
  private static final long MAX_CAPACITY_BYTES = 256 << 20;

  private final PooledQueue<ReceivedKey> keys = new PooledQueue<>(ReceivedKey::new);
  private final ArrayDeque<SharedBuffer> ciphertexts = new ArrayDeque<>();
  private final SharedBufferPool pool;
  private final long capacityBytes;
  private int ciphertextBytes;
  private long lastBatchNumber;
  private long lastCiphertextId;

  /**
   * Memory is allocated only while batches wait, and for at most an eighth of {@code heapBytes}.
   */
  LiveBuffer(SharedBufferPool pool, long heapBytes) {
    capacityBytes = Math.max(MIN_CAPACITY_BYTES, Math.min(MAX_CAPACITY_BYTES, heapBytes / 8));
    this.pool = pool;
  }

  /** Returns whether that many batches fit with ample room for those that arrive meanwhile. */
  boolean hasRoomFor(long batchCount, int batchLength) {
    return batchCount < MAX_ENTRY_COUNT / 4 && batchCount * batchLength < capacityBytes / 2;
  }

  /** Ignores a duplicate, as arrives while the client moves between two relays. */
  void addKey(KeyDecoder message) {
    if (message.batchNumber() <= lastBatchNumber) {
      return;
    }
    lastBatchNumber = message.batchNumber();
    if (keys.getSize() == MAX_ENTRY_COUNT) {
      removeKey();
    }
    keys.addLast().copyFrom(message);
  }

  /** Returns the stored copy, or null for a duplicate. */
  @Nullable SharedBuffer addCiphertext(
      long ciphertextId, DirectBuffer buffer, int offset, int length) {
    if (ciphertextId <= lastCiphertextId) {
      return null;
    }
    lastCiphertextId = ciphertextId;
    while (ciphertexts.size() == MAX_ENTRY_COUNT || ciphertextBytes + length > capacityBytes) {
      removeCiphertext();
    }
    ciphertexts.addLast(pool.acquireBuffer(ciphertextId, buffer, offset, length));
    ciphertextBytes += length;
    return ciphertexts.getLast();
  }

  /**
   * Returns the first key from {@code fromBatchNumber} on whose ciphertext is here or may still
   * arrive, after discarding everything before it.
   */
  @Nullable ReceivedKey findKey(long fromBatchNumber) {
    for (ReceivedKey key = keys.peekFirst(); key != null; key = keys.peekFirst()) {
      SharedBuffer ciphertext = findCiphertext(key);
      boolean wasSkipped = ciphertext == null && !ciphertexts.isEmpty();
      if (key.batchNumber >= fromBatchNumber && !wasSkipped) {
        return key;
      }
      removeKey();
    }
    return null;
  }

  /** Returns the ciphertext of the first key, after discarding those that never got a key. */
  @Nullable SharedBuffer findCiphertext(ReceivedKey firstKey) {
    SharedBuffer first = ciphertexts.peekFirst();
    while (first != null && first.getId() < firstKey.ciphertextId) {
      removeCiphertext();
      first = ciphertexts.peekFirst();
    }
    return first != null && first.getId() == firstKey.ciphertextId ? first : null;
  }

  /** Removes the first key and its ciphertext. */
  void removeKey() {
    if (findCiphertext(keys.removeFirst()) != null) {
      removeCiphertext();
    }
  }

  /** Removes all keys, so that their batches are replayed. */
  void removeKeys() {
    keys.clear();
  }

  void clear() {
    removeKeys();
    while (!ciphertexts.isEmpty()) {
      removeCiphertext();
    }
    lastBatchNumber = 0;
    lastCiphertextId = 0;
  }

  private void removeCiphertext() {
    SharedBuffer ciphertext = ciphertexts.removeFirst();
    ciphertextBytes -= ciphertext.getLength();
    pool.releaseBuffer(ciphertext);
  }
}
