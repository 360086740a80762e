package org.bilbrook.server.relay;

import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;

/** A reusable copy of a {@code TreeKey} message that waits for its release time. */
final class PendingKey {
  final byte[] bytes = new byte[BatchCipher.KEY_LENGTH];

  /** Matches no new ciphertext if the leader is of version 1, so clients of version 2 replay. */
  final byte[] digest = new byte[BatchCipher.DIGEST_LENGTH];

  long ciphertextId;
  long batchNumber;
  long proposeTimeNs;
  long commitTimeNs;
  long releaseTimeNs;
  long sendWindowNs;
  long shuffleSeed;
  long arrivalTimeNs;

  void copyFrom(TreeKeyDecoder message, long nowNs) {
    arrivalTimeNs = nowNs;
    message.getKey(bytes, 0, bytes.length);
    message.getDigest(digest, 0, digest.length);
    ciphertextId = message.ciphertextId();
    batchNumber = message.batchNumber();
    proposeTimeNs = message.proposeTimeNs();
    commitTimeNs = message.commitTimeNs();
    releaseTimeNs = message.releaseTimeNs();
    sendWindowNs = message.sendWindowNs();
    shuffleSeed = message.shuffleSeed();
  }
}
