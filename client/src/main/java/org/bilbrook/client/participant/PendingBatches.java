package org.bilbrook.client.participant;

import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;
import org.jspecify.annotations.Nullable;

/** Pairs one session's keys with their ciphertexts. A later ciphertext replaces an earlier one. */
final class PendingBatches {
  private static final int MAX_BATCH_COUNT = 1 << 16;
  private static final long MAX_CIPHERTEXT_BYTES = 256 << 20;
  private static final int MAX_SPARE_COUNT = 16;

  private final BatchDecryptor decryptor;
  private final Long2ObjectHashMap<PendingBatch> batchesByNumber = new Long2ObjectHashMap<>();
  private final ArrayDeque<PendingBatch> spares = new ArrayDeque<>();
  private long ciphertextBytes;
  private int keyCount;

  PendingBatches(BatchDecryptor decryptor) {
    this.decryptor = decryptor;
  }

  void addCiphertext(long batchNumber, DirectBuffer buffer, int offset, int length) {
    PendingBatch batch = findOrAddBatch(batchNumber);
    releaseCiphertext(batch);
    batch.ciphertext = decryptor.storeCiphertext(batchNumber, buffer, offset, length);
    ciphertextBytes += length;
  }

  void addKey(KeyDecoder message) {
    PendingBatch batch = findOrAddBatch(message.batchNumber());
    keyCount += batch.hasKey ? 0 : 1;
    batch.setKey(message);
  }

  /** Returns the batch if it has its key, and a ciphertext with the key's digest. */
  @Nullable PendingBatch findCompleteBatch(long batchNumber) {
    PendingBatch batch = batchesByNumber.get(batchNumber);
    return batch != null && batch.hasKey && decryptor.isAuthentic(batch) ? batch : null;
  }

  boolean hasKeys() {
    return keyCount > 0;
  }

  void removeBatch(long batchNumber) {
    PendingBatch batch = batchesByNumber.remove(batchNumber);
    if (batch != null) {
      releaseCiphertext(batch);
      keyCount -= batch.hasKey ? 1 : 0;
      batch.hasKey = false;
      if (spares.size() < MAX_SPARE_COUNT) {
        spares.addLast(batch);
      }
    }
  }

  private PendingBatch findOrAddBatch(long batchNumber) {
    PendingBatch batch = batchesByNumber.get(batchNumber);
    if (batch == null) {
      if (batchesByNumber.size() == MAX_BATCH_COUNT || ciphertextBytes > MAX_CIPHERTEXT_BYTES) {
        throw new FormatException(
            "%d batches with %d bytes are undeliverable"
                .formatted(batchesByNumber.size(), ciphertextBytes));
      }
      batch = spares.isEmpty() ? new PendingBatch() : spares.removeLast();
      batchesByNumber.put(batchNumber, batch);
    }
    return batch;
  }

  private void releaseCiphertext(PendingBatch batch) {
    if (batch.ciphertext != null) {
      ciphertextBytes -= batch.ciphertext.getLength();
      decryptor.ciphertexts.releaseBuffer(batch.ciphertext);
      batch.ciphertext = null;
    }
  }
}
