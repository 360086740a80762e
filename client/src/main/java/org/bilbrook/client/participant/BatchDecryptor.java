package org.bilbrook.client.participant;

import java.util.Arrays;
import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;
import org.bilbrook.transport.feed.FeedCodec;
import org.bilbrook.transport.feed.KeySeal;
import org.jspecify.annotations.Nullable;

/**
 * The cipher, batch buffers and latest model of one thread. Embedded clients on the same thread
 * share an instance, which keeps these in the processor's cache. The digest of ciphertexts that are
 * equal in every byte is computed once. Each client receives every batch, compares that digest with
 * its own key's, and decrypts.
 */
public final class BatchDecryptor {
  /** More than the socket buffers by which clients that catch up together are apart. */
  private static final long RETAINED_CIPHERTEXT_BYTES = 16 << 20;

  final KeySeal keySeal = new KeySeal();
  final FeedCodec keyCodec = new FeedCodec();
  final KeyDecoder keyDecoder = new KeyDecoder();
  final SharedBufferPool ciphertexts;
  final SharedBufferPool heldPlaintexts = new SharedBufferPool();

  private final BatchCipher cipher = new BatchCipher();
  private final ExpandableArrayBuffer plaintext = new ExpandableArrayBuffer();
  private final BatchView batch = new BatchView();
  private @Nullable PublishedModel latestModel;

  /** Creates a decryptor. The first call in a process takes a fraction of a second. */
  public BatchDecryptor() {
    this(RETAINED_CIPHERTEXT_BYTES);
  }

  /** {@code retainedCiphertextBytes} is 0 for a client that has its own thread. */
  BatchDecryptor(long retainedCiphertextBytes) {
    ciphertexts = new SharedBufferPool(retainedCiphertextBytes);
    BatchCipher.warmUp();
  }

  /** Computes the digest on arrival, which keeps it out of the time between key and delivery. */
  void prepareCiphertext(SharedBuffer ciphertext) {
    ciphertext.computeDigest(cipher);
  }

  /** Returns the batch, valid until the next call, or null if authentication fails. */
  @Nullable BatchView decryptBatch(ReceivedKey key, SharedBuffer ciphertext) {
    if (!Arrays.equals(key.digest, ciphertext.computeDigest(cipher))) {
      return null;
    }
    int length = ciphertext.getLength();
    plaintext.checkLimit(length);
    return cipher.decryptBatch(key.bytes, ciphertext.getBytes(), length, plaintext.byteArray())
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
