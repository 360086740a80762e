package org.bilbrook.client.participant;

import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.client.feed.BatchCipher;
import org.bilbrook.client.feed.Ciphertext;
import org.bilbrook.protocol.BatchView;
import org.jspecify.annotations.Nullable;

/**
 * The cipher, plaintext buffer and latest model of one thread. Embedded clients on the same thread
 * share an instance, which keeps these in the processor's cache; each still decrypts its own copy.
 */
public final class BatchDecryptor {
  private final BatchCipher cipher = new BatchCipher();
  private final ExpandableArrayBuffer plaintext = new ExpandableArrayBuffer();
  private final BatchView batch = new BatchView();
  private @Nullable PublishedModel latestModel;

  /** Creates a decryptor. The first call in a process takes a fraction of a second. */
  public BatchDecryptor() {
    BatchCipher.warmUp();
  }

  /** Returns the batch, valid until the next call, or null if authentication fails. */
  @Nullable BatchView decryptBatch(byte[] key, Ciphertext ciphertext) {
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
