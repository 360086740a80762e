package org.bilbrook.server.ingress;

import java.util.random.RandomGenerator;
import org.agrona.MutableDirectBuffer;
import org.bilbrook.protocol.DatagramCipher;

/** The key of one session's datagrams, and what has arrived of them. */
final class SessionDatagrams {
  final int token;
  final byte[] key = new byte[DatagramCipher.KEY_LENGTH];
  private final DatagramCipher cipher;

  long lastNumber;
  int lostCount;

  /** Whether the gateway's next frame may be a datagram, whose loss only this worker can notice. */
  boolean isExpected;

  SessionDatagrams(int gatewayId, RandomGenerator random) {
    token = random.nextInt(1, Integer.MAX_VALUE);
    random.nextBytes(key);
    cipher = new DatagramCipher(gatewayId, token, key);
  }

  /**
   * Decrypts a datagram, and returns its message's length. One that is forged, repeated or
   * overtaken has no effect, and gives {@link DatagramCipher#INVALID}.
   */
  int acceptDatagram(MutableDirectBuffer datagram, int length) {
    long number = DatagramCipher.readNumber(datagram);
    int messageLength =
        number > lastNumber ? cipher.decryptDatagram(datagram, length) : DatagramCipher.INVALID;
    if (messageLength != DatagramCipher.INVALID) {
      lostCount += (int) (number - lastNumber - 1);
      lastNumber = number;
    }
    return messageLength;
  }
}
