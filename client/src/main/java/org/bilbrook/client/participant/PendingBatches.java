package org.bilbrook.client.participant;

import java.util.ArrayDeque;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;
import org.jspecify.annotations.Nullable;

/** Pairs one session's keys with their ciphertexts. A later ciphertext replaces an earlier one. */
final class PendingBatches {
  private static final int MAX_BATCH_COUNT = 1 << 16;
  private static final long MAX_CIPHERTEXT_BYTES = 256 << 20;
  private static final int MAX_SPARE_COUNT = 16;

  private final BatchCipher cipher;
  private final ExpandableArrayBuffer plaintext = new ExpandableArrayBuffer();
  private final BatchView view = new BatchView();
  private final Long2ObjectHashMap<PendingBatch> batchesByNumber = new Long2ObjectHashMap<>();
  private final ArrayDeque<PendingBatch> spares = new ArrayDeque<>();
  private long ciphertextBytes;
  private int keyCount;

  PendingBatches(BatchCipher cipher) {
    this.cipher = cipher;
  }

  /** Computes the digest on arrival, which keeps it out of the time between key and delivery. */
  void addCiphertext(long batchNumber, DirectBuffer buffer, int offset, int length) {
    PendingBatch batch = findOrAddBatch(batchNumber);
    ciphertextBytes += length - batch.ciphertextLength;
    batch.ciphertext.putBytes(0, buffer, offset, length);
    batch.ciphertextLength = length;
    batch.hasCiphertext = true;
    cipher.computeDigest(batch.ciphertext.byteArray(), length, batch.computedDigest);
  }

  void addKey(KeyDecoder message) {
    PendingBatch batch = findOrAddBatch(message.batchNumber());
    keyCount += batch.hasKey ? 0 : 1;
    batch.setKey(message);
  }

  /** Returns the batch if it has its key, and a ciphertext with the key's digest. */
  @Nullable PendingBatch findCompleteBatch(long batchNumber) {
    PendingBatch batch = batchesByNumber.get(batchNumber);
    boolean isComplete =
        batch != null
            && batch.hasKey
            && batch.hasCiphertext
            && Arrays.equals(batch.digest, batch.computedDigest);
    return isComplete ? batch : null;
  }

  /**
   * Decrypts a result of {@link #findCompleteBatch} into a view that is valid until the next call.
   */
  BatchView decryptBatch(PendingBatch batch) {
    int length = batch.ciphertextLength;
    plaintext.checkLimit(length);
    if (!cipher.decryptBatch(
        batch.key, batch.ciphertext.byteArray(), length, plaintext.byteArray())) {
      throw new FormatException("the key of batch " + batch.batchNumber + " does not decrypt it");
    }
    return view.wrap(plaintext, 0, length - BatchCipher.TAG_LENGTH);
  }

  boolean hasKeys() {
    return keyCount > 0;
  }

  void removeBatch(long batchNumber) {
    PendingBatch batch = batchesByNumber.remove(batchNumber);
    if (batch != null) {
      ciphertextBytes -= batch.ciphertextLength;
      batch.ciphertextLength = 0;
      batch.hasCiphertext = false;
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
      batch.batchNumber = batchNumber;
      batchesByNumber.put(batchNumber, batch);
    }
    return batch;
  }
}
