package org.bilbrook.client.participant;

import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.client.feed.BatchCipher;
import org.bilbrook.client.feed.FeedCodec;
import org.bilbrook.client.feed.KeySeal;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;
import org.jspecify.annotations.Nullable;

/**
 * The cipher, batch buffers and latest model of one thread. Embedded clients on the same thread
 * share an instance, which keeps these in the processor's cache. Each client still receives,
 * decrypts and authenticates every batch itself.
 */
public final class BatchDecryptor {
  final KeySeal keySeal = new KeySeal();
  final FeedCodec keyCodec = new FeedCodec();
  final KeyDecoder keyDecoder = new KeyDecoder();
  final SharedBufferPool ciphertexts = new SharedBufferPool();
  final SharedBufferPool heldPlaintexts = new SharedBufferPool();

  private final BatchCipher cipher = new BatchCipher();
  private final ExpandableArrayBuffer plaintext = new ExpandableArrayBuffer();
  private final BatchView batch = new BatchView();
  private @Nullable PublishedModel latestModel;

  /** Creates a decryptor. The first call in a process takes a fraction of a second. */
  public BatchDecryptor() {
    BatchCipher.warmUp();
  }

  /** Returns the batch, valid until the next call, or null if authentication fails. */
  @Nullable BatchView decryptBatch(byte[] key, SharedBuffer ciphertext) {
    int length = ciphertext.getLength();
    plaintext.checkLimit(length);
    return cipher.decryptBatch(key, ciphertext.getBytes(), length, plaintext.byteArray())
        ? batch.wrap(plaintext, 0, length - BatchCipher.TAG_LENGTH)
        : null;
  }

  /** Returns the model that {@code carrier} carries, copying it only once per thread. */
  PublishedModel internModel(BatchView carrier) {
    if (latestModel == null || !latestModel.isCarriedBy(carrier)) {
      latestModel = new PublishedModel(carrier);
    }
    return latestModel;
  }
}
