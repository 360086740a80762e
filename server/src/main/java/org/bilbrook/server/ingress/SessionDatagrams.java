package org.bilbrook.server.ingress;

import java.util.random.RandomGenerator;
import org.agrona.MutableDirectBuffer;
import org.bilbrook.protocol.DatagramCipher;

/** The key of one session's datagrams, and what has arrived of them. */
final class SessionDatagrams {
  /** A stall of the gateway between its probe and its write delays only one datagram. */
  private static final int MIN_DELAYED_COUNT = 2;

  /** The base delay rises by 500 ppm, which covers the drift between the two monotonic clocks. */
  private static final int DRIFT_DIVISOR = 2000;

  final int token;
  final byte[] key = new byte[DatagramCipher.KEY_LENGTH];
  private final DatagramCipher cipher;

  long lastNumber;

  /** The datagrams that were skipped, or that {@link #checkDelay} found delayed. */
  int lostCount;

  /** Whether the gateway's next frame may be a datagram, whose loss only this worker can notice. */
  boolean isExpected;

  /**
   * The smallest delay from the last frame on the stream on. A delay is a receive time less a send
   * time on the gateway's monotonic clock, so only differences between delays have a meaning.
   */
  private long baseDelayNs;

  private long baseReceiveTimeNs;
  private int delayedCount;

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

  void resetBaseDelay(long sendTimeNs, long receiveTimeNs) {
    baseDelayNs = receiveTimeNs - sendTimeNs;
    baseReceiveTimeNs = receiveTimeNs;
  }

  /**
   * Returns whether the latest datagrams all took over {@code toleranceNs} longer than the base
   * delay. Datagrams have no congestion control, so they must leave a path on which they queue.
   */
  boolean checkDelay(long sendTimeNs, long receiveTimeNs, long toleranceNs) {
    long driftNs = (receiveTimeNs - baseReceiveTimeNs) / DRIFT_DIVISOR;
    long excessNs = receiveTimeNs - sendTimeNs - baseDelayNs - driftNs;
    if (excessNs < 0) {
      resetBaseDelay(sendTimeNs, receiveTimeNs);
    }
    delayedCount = excessNs > toleranceNs ? delayedCount + 1 : 0;
    if (delayedCount < MIN_DELAYED_COUNT) {
      return false;
    }
    lostCount++;
    return true;
  }
}
