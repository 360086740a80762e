package org.bilbrook.client.participant;

import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.feed.FeedCodec;

/**
 * Judges one session's plain data connection, on which the path can drop, repeat or forge messages.
 * Unauthenticated bytes are progress only as far as a relay sends them before a key. Python has the
 * same class, and both run protocol/vectors/data-validator.json.
 */
final class DataValidator {
  private static final long NO_CIPHERTEXT = -1;

  /** The length of the ciphertexts since the last authenticated progress, without the first. */
  private long laterCiphertextLength = NO_CIPHERTEXT;

  private long lastNonce = -1;

  /** Throws {@link FormatException} for a {@code Sealed} message that is repeated or reordered. */
  void checkNonce(long nonce) {
    if (nonce <= lastNonce) {
      throw new FormatException("Sealed with nonce " + nonce + " follows nonce " + lastNonce);
    }
    lastNonce = nonce;
  }

  /** Returns whether a complete ciphertext is progress. A short one directly precedes its key. */
  boolean addCiphertext(int length) {
    laterCiphertextLength =
        laterCiphertextLength == NO_CIPHERTEXT ? 0 : laterCiphertextLength + length;
    return length > FeedCodec.MAX_INLINE_LENGTH && !isKeyOverdue();
  }

  /** Returns whether more ciphertext has arrived than can precede the next key. */
  boolean isKeyOverdue() {
    return laterCiphertextLength > FeedCodec.MAX_LENGTH_BEFORE_KEY;
  }

  void recordAuthenticProgress() {
    laterCiphertextLength = NO_CIPHERTEXT;
  }
}
