package org.bilbrook.client.participant;

import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.ResultList;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;
import org.jspecify.annotations.Nullable;

/** The ciphertext and the key of one batch, which may arrive in either order. Reusable. */
final class PendingBatch {
  final byte[] key = new byte[BatchCipher.KEY_LENGTH];
  final byte[] digest = new byte[BatchCipher.DIGEST_LENGTH];
  final ResultList results = new ResultList();

  /** The session tag of {@link #ciphertext}, padded like {@link #digest}, if {@link #hasTag}. */
  final byte[] computedTag = new byte[BatchCipher.DIGEST_LENGTH];

  @Nullable SharedBuffer ciphertext;
  long ciphertextIndex;
  boolean hasTag;
  boolean isTagged;
  boolean hasKey;
  long hash;
  long releaseTimeNs;
  int pathCompensationNs;
  int clockBoundNs;
  int maxLeadNs;
  boolean isLate;
  boolean isHeld;
  boolean isReplayed;

  void setKey(KeyDecoder message) {
    hasKey = true;
    message.getKey(key, 0, key.length);
    message.getDigest(digest, 0, digest.length);
    results.clear();
    results.appendBytes(
        message.buffer(), message.limit(), message.buffer().capacity() - message.limit());
    hash = message.hash();
    releaseTimeNs = message.releaseTimeNs();
    pathCompensationNs = message.pathCompensationNs();
    clockBoundNs = message.clockBoundNs();
    maxLeadNs = message.maxLeadNs();
    isTagged = message.flags().sessionTag();
    isLate = message.flags().late();
    isHeld = message.flags().hold();
    isReplayed = message.flags().replayed();
  }
}
