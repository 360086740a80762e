package org.bilbrook.server.relay;

import java.util.Arrays;
import javax.crypto.SecretKey;
import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.feed.SessionTagCipher;
import org.jspecify.annotations.Nullable;

/**
 * Computes one worker's session tags, and verifies the leader's digest of the tagged bytes.
 *
 * <p>The spool may reuse a ciphertext's memory at any time. Tags and digests are therefore computed
 * only from a copy, and only if the spool still held the ciphertext after the copy was made. All
 * such copies are equal, so one worker's digest is valid for the tags of all.
 */
final class CiphertextTagger {
  /** In place of a digest that a worker is computing. */
  private static final byte[] CLAIMED = new byte[0];

  private final RelayState state;
  private final SessionTagCipher tagCipher = new SessionTagCipher();
  private final BatchCipher batchCipher = new BatchCipher();
  private final ExpandableArrayBuffer copy = new ExpandableArrayBuffer();
  private final byte[] expectedDigest = new byte[BatchCipher.DIGEST_LENGTH];
  private @Nullable Ciphertext copiedCiphertext;

  CiphertextTagger(RelayState state) {
    this.state = state;
  }

  /**
   * Returns the tag of the full batch, which must not be sent unless {@link #hasLeaderDigest}.
   * Returns null if {@code ciphertext} is not in the spool.
   */
  byte @Nullable [] computeTag(
      SecretKey key, long ciphertextIndex, long batchNumber, Ciphertext ciphertext) {
    if (!loadCiphertext(batchNumber, ciphertext)) {
      return null;
    }
    byte[] tag = new byte[SessionTagCipher.TAG_LENGTH];
    tagCipher.computeTag(key, ciphertextIndex, copy.byteArray(), ciphertext.fullLength(), tag);
    return tag;
  }

  /**
   * Hashes a ciphertext that was just tagged, before its key is due, unless another worker does.
   */
  void prepareDigest(Ciphertext ciphertext) {
    if (ciphertext.isSameAs(copiedCiphertext)
        && ciphertext.fullDigest().compareAndSet(null, CLAIMED)) {
      publishDigest(ciphertext);
    }
  }

  /** Returns whether the entry's full batch has the digest in its key. It waits for no thread. */
  boolean hasLeaderDigest(SpoolEntry entry) {
    Ciphertext ciphertext = entry.requireCiphertext();
    byte[] digest = ciphertext.findFullDigest();
    if (digest == null) {
      if (!loadCiphertext(entry.batchNumber(), ciphertext)) {
        return false;
      }
      digest = publishDigest(ciphertext);
    }
    entry.requireKey().getDigest(expectedDigest, 0, expectedDigest.length);
    return Arrays.equals(expectedDigest, digest);
  }

  private byte[] publishDigest(Ciphertext ciphertext) {
    byte[] digest = new byte[BatchCipher.DIGEST_LENGTH];
    batchCipher.computeDigest(copy.byteArray(), ciphertext.fullLength(), digest);
    ciphertext.fullDigest().set(digest);
    return digest;
  }

  private boolean loadCiphertext(long batchNumber, Ciphertext ciphertext) {
    if (ciphertext.isSameAs(copiedCiphertext)) {
      return true;
    }
    Spool spool = state.spool;
    if (spool == null || !spool.isStored(batchNumber, ciphertext)) {
      return false;
    }
    copy.putBytes(0, ciphertext.buffer(), ciphertext.offset(), ciphertext.fullLength());
    boolean isValid = spool.isStored(batchNumber, ciphertext);
    copiedCiphertext = isValid ? ciphertext : null;
    return isValid;
  }
}
