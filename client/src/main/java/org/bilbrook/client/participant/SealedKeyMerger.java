package org.bilbrook.client.participant;

import java.security.SecureRandom;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.transport.feed.KeySeal;
import org.bilbrook.transport.feed.PooledQueue;

/** Unseals the keys of one session, and restores their order across its two connections. */
final class SealedKeyMerger {
  /** Receives {@code Key} messages in order; the buffer is valid only during the call. */
  @FunctionalInterface
  interface Receiver {
    void onKeyMessage(DirectBuffer message, long receiveTimeNs);
  }

  /** Beyond this many waiting keys, the missing ones are skipped and their batches replayed. */
  static final int MAX_WAITING_COUNT = 16_384;

  private static final SecureRandom RANDOM = new SecureRandom();

  private static final class WaitingKey {
    final ExpandableArrayBuffer message = new ExpandableArrayBuffer();
    int length;
    long keyIndex;
  }

  private final byte[] secret = new byte[BatchCipher.KEY_LENGTH];
  private final KeySeal seal;
  private final Receiver receiver;
  private final PooledQueue<WaitingKey> waitingKeys = new PooledQueue<>(WaitingKey::new);
  private long nextKeyIndex;
  private long lastSeenKeyIndex = -1;

  SealedKeyMerger(KeySeal seal, Receiver receiver) {
    this.seal = seal;
    this.receiver = receiver;
    RANDOM.nextBytes(secret);
  }

  /** Returns the secret for the session's {@code SealRequest}. */
  byte[] getSecret() {
    return secret;
  }

  /** Takes a {@code SealedKey} message from either connection. */
  void addMessage(DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    long keyIndex = seal.readKeyIndex(buffer, offset, length);
    lastSeenKeyIndex = Math.max(lastSeenKeyIndex, keyIndex);
    if (keyIndex == nextKeyIndex) {
      deliverKey(keyIndex, buffer, offset, length, receiveTimeNs);
    } else if (keyIndex > nextKeyIndex) {
      // Each connection is ordered, so all waiting keys come from the same one, in order.
      WaitingKey key = waitingKeys.addLast();
      key.message.putBytes(0, buffer, offset, length);
      key.length = length;
      key.keyIndex = keyIndex;
    }
    while (lastSeenKeyIndex >= nextKeyIndex) {
      WaitingKey key = waitingKeys.peekFirst();
      if (key == null
          || (key.keyIndex > nextKeyIndex && waitingKeys.getSize() <= MAX_WAITING_COUNT)) {
        return;
      }
      waitingKeys.removeFirst();
      if (key.keyIndex >= nextKeyIndex) {
        deliverKey(key.keyIndex, key.message, 0, key.length, receiveTimeNs);
      }
    }
  }

  private void deliverKey(
      long keyIndex, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    DirectBuffer message = seal.unsealKey(secret, buffer, offset, length);
    nextKeyIndex = keyIndex + 1;
    receiver.onKeyMessage(message, receiveTimeNs);
  }
}
