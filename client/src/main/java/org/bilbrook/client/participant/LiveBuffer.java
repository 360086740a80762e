package org.bilbrook.client.participant;

import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.bilbrook.client.feed.PooledQueue;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;
import org.jspecify.annotations.Nullable;

/**
 * Pairs keys with ciphertexts, which arrive on different connections. It may discard anything, and
 * does so when full, because replay supplies whatever is missing.
 */
final class LiveBuffer {
  private static final int MAX_ENTRY_COUNT = 4096;
  private static final int MAX_CIPHERTEXT_BYTES = 16 << 20;

  private final PooledQueue<ReceivedKey> keys = new PooledQueue<>(ReceivedKey::new);
  private final ArrayDeque<SharedBuffer> ciphertexts = new ArrayDeque<>();
  private final SharedBufferPool pool;
  private int ciphertextBytes;
  private long lastBatchNumber;
  private long lastCiphertextId;

  LiveBuffer(SharedBufferPool pool) {
    this.pool = pool;
  }

  /** Returns whether that many batches fit with ample room for those that arrive meanwhile. */
  static boolean hasRoomFor(long batchCount, int batchLength) {
    return batchCount < MAX_ENTRY_COUNT / 4 && batchCount * batchLength < MAX_CIPHERTEXT_BYTES / 2;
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

  void addCiphertext(long ciphertextId, DirectBuffer buffer, int offset, int length) {
    if (ciphertextId <= lastCiphertextId) {
      return;
    }
    lastCiphertextId = ciphertextId;
    while (ciphertexts.size() == MAX_ENTRY_COUNT
        || ciphertextBytes + length > MAX_CIPHERTEXT_BYTES) {
      removeCiphertext();
    }
    ciphertexts.addLast(pool.acquireBuffer(ciphertextId, buffer, offset, length));
    ciphertextBytes += length;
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

  void clear() {
    keys.clear();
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
