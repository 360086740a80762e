package org.bilbrook.client.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.DatagramCipher;
import org.bilbrook.protocol.sbe.gateway.StatusDecoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.DatagramSender;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a session's frames can be datagrams, and sends those. Frames use the stream until
 * the ingress has confirmed a path test, and again after any loss, for a time that doubles while
 * losses continue. See journal/datagram-frames.md.
 */
final class DatagramPath {
  static final int MAX_FRAME_LENGTH =
      DatagramSender.MAX_DATAGRAM_LENGTH - DatagramCipher.OVERHEAD_LENGTH;

  private static final long MIN_BACKOFF_NS = MILLISECONDS.toNanos(2);
  private static final long MAX_BACKOFF_NS = MILLISECONDS.toNanos(4000);
  private static final int DATAGRAMS_PER_BACKOFF_HALVING = 128;

  private enum State {
    SUSPENDED,
    TESTING,
    ACTIVE
  }

  private final UnsafeBuffer datagram =
      new UnsafeBuffer(new byte[DatagramSender.MAX_DATAGRAM_LENGTH]);
  private final UnsafeBuffer frame =
      new UnsafeBuffer(datagram, DatagramCipher.HEADER_LENGTH, MAX_FRAME_LENGTH);
  private @Nullable DatagramCipher cipher;
  private State state = State.SUSPENDED;
  private long lastNumber;
  private long testNumber;
  private long testSequence;
  private int lostCount;
  private long backoffNs = MIN_BACKOFF_NS;
  private long testDueNs;

  /** {@code sessionCipher} has a new key, or is null if the ingress receives no datagrams. */
  void startSession(@Nullable DatagramCipher sessionCipher, long nowNs) {
    cipher = sessionCipher;
    state = State.SUSPENDED;
    lastNumber = 0;
    lostCount = 0;
    backoffNs = MIN_BACKOFF_NS;
    testDueNs = nowNs;
  }

  boolean isActive() {
    return state == State.ACTIVE;
  }

  /** Sends nothing for {@code minDurationNs}, or for the backoff if that is longer. */
  void suspendPath(long minDurationNs, long nowNs) {
    state = State.SUSPENDED;
    testDueNs = nowNs + Math.max(minDurationNs, backoffNs);
  }

  void applyStatus(StatusDecoder status) {
    if (status.lostDatagramCount() != lostCount) {
      lostCount = status.lostDatagramCount();
      doubleBackoff();
    }
    if (state != State.TESTING || status.datagramNumber() < testNumber) {
      return;
    }
    // Datagrams that overtake a congested stream leave a gap, whose repair congests it further.
    boolean hasOvertaken = status.nextGatewaySequence() < testSequence;
    state = hasOvertaken ? State.SUSPENDED : State.ACTIVE;
    if (hasOvertaken) {
      doubleBackoff();
    }
  }

  /**
   * Sends an empty datagram if the path is due to be tested. The orders below {@code sentSequence}
   * must arrive before it.
   */
  void testPath(Connection connection, long sentSequence, long nowNs) {
    if (state == State.ACTIVE || nowNs - testDueNs < 0) {
      return;
    }
    if (state == State.TESTING) {
      doubleBackoff();
    }
    state = State.TESTING;
    testNumber = lastNumber + 1;
    testSequence = sentSequence;
    testDueNs = nowNs + backoffNs;
    sendFrame(connection, 0);
  }

  /** Returns the buffer for the frame of the next {@link #sendFrame}. */
  MutableDirectBuffer getFrameBuffer() {
    return frame;
  }

  void sendFrame(Connection connection, int length) {
    if (cipher == null || !(connection instanceof DatagramSender sender)) {
      return;
    }
    sender.sendDatagram(datagram, cipher.encryptDatagram(datagram, ++lastNumber, length));
    if (lastNumber % DATAGRAMS_PER_BACKOFF_HALVING == 0) {
      backoffNs = Math.max(MIN_BACKOFF_NS, backoffNs / 2);
    }
  }

  void doubleBackoff() {
    backoffNs = Math.min(MAX_BACKOFF_NS, 2 * backoffNs);
  }
}
