package org.bilbrook.client.participant;

import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;

/** A reusable copy of a {@code Key} message. */
final class ReceivedKey {
  final byte[] bytes = new byte[BatchCipher.KEY_LENGTH];
  final byte[] digest = new byte[BatchCipher.DIGEST_LENGTH];
  long ciphertextId;
  long batchNumber;
  long releaseTimeNs;
  int pathCompensationNs;
  int clockBoundNs;
  boolean isLate;
  boolean isHeld;

  void copyFrom(KeyDecoder message) {
    message.getKey(bytes, 0, bytes.length);
    message.getDigest(digest, 0, digest.length);
    ciphertextId = message.ciphertextId();
    batchNumber = message.batchNumber();
    releaseTimeNs = message.releaseTimeNs();
    pathCompensationNs = message.pathCompensationNs();
    clockBoundNs = message.clockBoundNs();
    isLate = message.flags().late();
    isHeld = message.flags().hold();
  }
}
