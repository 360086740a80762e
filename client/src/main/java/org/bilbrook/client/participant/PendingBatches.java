package org.bilbrook.client.participant;

import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import javax.crypto.SecretKey;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.Long2ObjectHashMap;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.feed.SessionTagCipher;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;
import org.jspecify.annotations.Nullable;

/** Pairs one session's keys with their ciphertexts. A later ciphertext replaces an earlier one. */
final class PendingBatches {
  private static final int MAX_BATCH_COUNT = 1 << 16;
  private static final long MAX_CIPHERTEXT_BYTES = 256 << 20;
  private static final int MAX_SPARE_COUNT = 16;

  private final BatchDecryptor decryptor;
  private final ExpandableArrayBuffer plaintext = new ExpandableArrayBuffer();
  private final BatchView view = new BatchView();
  private final Long2ObjectHashMap<PendingBatch> batchesByNumber = new Long2ObjectHashMap<>();
  private final ArrayDeque<PendingBatch> spares = new ArrayDeque<>();
  private @Nullable SecretKey tagKey;
  private long receivedCiphertextCount;

  /** Whether the last key of a long ciphertext had a session tag. */
  private boolean isTagExpected;

  private long ciphertextBytes;
  private int keyCount;

  PendingBatches(BatchDecryptor decryptor) {
    this.decryptor = decryptor;
  }

  /** Takes the {@code secret} of the {@code LogonReply}, which precedes every batch. */
  void setSecret(byte[] secret) {
    tagKey = SessionTagCipher.deriveKey(secret);
  }

  /** Hashes on arrival, which keeps that out of the time between key and delivery. */
  void addCiphertext(long batchNumber, DirectBuffer buffer, int offset, int length) {
    PendingBatch batch = findOrAddBatch(batchNumber);
    ciphertextBytes += length - batch.ciphertextLength;
    batch.ciphertext.putBytes(0, buffer, offset, length);
    batch.ciphertextLength = length;
    batch.hasCiphertext = true;
    batch.ciphertextIndex = receivedCiphertextCount++;
    computeAuthenticator(batch, isTagExpected && length > FeedCodec.MAX_INLINE_LENGTH);
  }

  void addKey(KeyDecoder message) {
    PendingBatch batch = findOrAddBatch(message.batchNumber());
    if (batch.hasKey) {
      throw new FormatException("a second Key for batch " + message.batchNumber());
    }
    keyCount++;
    batch.setKey(message);
  }

  /** Returns the batch if it has its key, and a ciphertext with the key's digest or tag. */
  @Nullable PendingBatch findCompleteBatch(long batchNumber) {
    PendingBatch batch = batchesByNumber.get(batchNumber);
    if (batch == null || !batch.hasKey || !batch.hasCiphertext) {
      return null;
    }
    if (batch.ciphertextLength > FeedCodec.MAX_INLINE_LENGTH) {
      isTagExpected = batch.isTagged;
    }
    if (batch.isTagComputed != batch.isTagged) {
      computeAuthenticator(batch, batch.isTagged);
    }
    return MessageDigest.isEqual(batch.digest, batch.authenticator) ? batch : null;
  }

  /**
   * Decrypts a result of {@link #findCompleteBatch} into a view that is valid until the next call.
   */
  BatchView decryptBatch(PendingBatch batch) {
    int length = batch.ciphertextLength;
    plaintext.checkLimit(length);
    decryptor.cipher.decryptAuthenticBatch(
        batch.key, batch.ciphertext.byteArray(), length, plaintext.byteArray());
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

  private void computeAuthenticator(PendingBatch batch, boolean isTag) {
    byte[] ciphertext = batch.ciphertext.byteArray();
    batch.isTagComputed = isTag;
    if (isTag) {
      Arrays.fill(batch.authenticator, (byte) 0);
      decryptor.tagCipher.computeTag(
          Objects.requireNonNull(tagKey),
          batch.ciphertextIndex,
          ciphertext,
          batch.ciphertextLength,
          batch.authenticator);
    } else {
      decryptor.cipher.computeDigest(ciphertext, batch.ciphertextLength, batch.authenticator);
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
}
