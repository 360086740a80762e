package org.bilbrook.client.participant;

import java.security.MessageDigest;
import java.util.Objects;
import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.ResultCursor;
import org.bilbrook.protocol.StreamSection;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.feed.MessageSeal;
import org.bilbrook.protocol.feed.SessionTagCipher;
import org.bilbrook.protocol.sbe.feed.CiphertextDecoder;
import org.bilbrook.protocol.sbe.feed.HeartbeatDecoder;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;
import org.jspecify.annotations.Nullable;

/**
 * The cipher, batch buffers and latest model of one thread. Embedded clients on the same thread
 * share an instance, which keeps these in the processor's cache. The digest of ciphertexts that are
 * equal in every byte is computed once. Each client receives every batch, compares that digest with
 * its own key's, and decrypts.
 */
public final class BatchDecryptor {

  final MessageSeal seal = new MessageSeal();
  final FeedCodec codec = new FeedCodec();
  final KeyDecoder keyDecoder = new KeyDecoder();
  final HeartbeatDecoder heartbeatDecoder = new HeartbeatDecoder();
  final CiphertextDecoder ciphertextDecoder = new CiphertextDecoder();
  final SessionTagCipher tagCipher = new SessionTagCipher();
  final SharedBufferPool ciphertexts = new SharedBufferPool();
  final StreamSection section = new StreamSection();
  final ResultCursor results = new ResultCursor();
  private final byte[] commitment = new byte[StreamSection.COMMITMENT_LENGTH];
  final BatchCipher cipher;
  private final ExpandableArrayBuffer plaintext = new ExpandableArrayBuffer();
  private final BatchView batch = new BatchView();
  private @Nullable PublishedModel latestModel;

  /** Creates a decryptor. The first call in a process takes a fraction of a second. */
  public BatchDecryptor() {
    this(BatchCipher.createSha256());
  }

  /** Uses the given implementation of SHA-256, which is a client's largest cost. */
  public BatchDecryptor(MessageDigest sha256) {
    cipher = new BatchCipher(sha256);
    BatchCipher.warmUp();
    SessionTagCipher.warmUp();
  }

  /** Decrypts an authentic batch into a view that is valid until the next call. */
  BatchView decryptBatch(PendingBatch pending) {
    SharedBuffer ciphertext = Objects.requireNonNull(pending.ciphertext);
    int length = ciphertext.getLength();
    plaintext.checkLimit(length);
    cipher.decryptAuthenticBatch(pending.key, ciphertext.getBytes(), length, plaintext.byteArray());
    return batch.wrap(plaintext, 0, length - BatchCipher.TAG_LENGTH);
  }

  /** Returns the digest of a result in a byte array, which is valid until the next call. */
  byte[] computeCommitment(ResultCursor result) {
    cipher.computeDigest(
        result.getBuffer().byteArray(),
        result.getRecordOffset(),
        result.getRecordLength(),
        commitment);
    return commitment;
  }

  /** Returns the model that {@code carrier} carries, copying it only once per thread. */
  PublishedModel internModel(BatchView carrier) {
    if (latestModel == null || !latestModel.isCarriedBy(carrier)) {
      latestModel = new PublishedModel(carrier);
    }
    return latestModel;
  }
}
