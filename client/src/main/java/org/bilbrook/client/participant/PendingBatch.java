package org.bilbrook.client.participant;

import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.ResultList;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;

/** The ciphertext and the key of one batch, which may arrive in either order. Reusable. */
final class PendingBatch {
  final byte[] key = new byte[BatchCipher.KEY_LENGTH];
  final byte[] digest = new byte[BatchCipher.DIGEST_LENGTH];
  final ResultList results = new ResultList();

  final ExpandableArrayBuffer ciphertext = new ExpandableArrayBuffer();

  /** The digest or, if {@link #isTagComputed}, the padded session tag of {@link #ciphertext}. */
  final byte[] authenticator = new byte[BatchCipher.DIGEST_LENGTH];

  int ciphertextLength;
  long ciphertextIndex;
  boolean hasCiphertext;
  boolean isTagComputed;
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
