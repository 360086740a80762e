package org.bilbrook.client.gateway;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Objects;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.protocol.DatagramCipher;
import org.bilbrook.protocol.sbe.gateway.StatusDecoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.DatagramSender;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a session's frames can be datagrams, and sends those. Frames use the stream until
 * a series of samples, one beside each frame, has arrived completely and no later than the stream.
 * A lost or delayed datagram requires a new series, after a backoff. See
 * journal/datagram-frames.md.
 */
final class DatagramPath {
  static final int MAX_FRAME_LENGTH =
      DatagramSender.MAX_DATAGRAM_LENGTH - DatagramCipher.OVERHEAD_LENGTH;

  /** A path that loses 2% of its datagrams passes one series in 13. */
  private static final int SAMPLE_COUNT = 128;

  private static final long MIN_BACKOFF_NS = MILLISECONDS.toNanos(100);
  private static final long MAX_BACKOFF_NS = SECONDS.toNanos(30);

  /** The backoff grows on a path that loses more than one in this many datagrams. */
  private static final int DATAGRAMS_PER_BACKOFF_HALVING = 4096;

  /**
   * A worker that is behind sends no Status. It must read each datagram by itself, whereas one read
   * takes all frames that wait on the stream, so samples and copies would keep it behind.
   */
  private static final long MAX_STATUS_AGE_NS = MILLISECONDS.toNanos(50);

  private enum State {
    SUSPENDED,
    AWAITING_CONFIRMATION,
    ACTIVE
  }

  private final UnsafeBuffer datagram =
      new UnsafeBuffer(new byte[DatagramSender.MAX_DATAGRAM_LENGTH]);
  private final UnsafeBuffer frame =
      new UnsafeBuffer(datagram, DatagramCipher.HEADER_LENGTH, MAX_FRAME_LENGTH);
  private @Nullable DatagramCipher cipher;
  private State state = State.SUSPENDED;
  private long lastNumber;
  private long confirmedNumber;
  private int remainingSampleCount;

  /** The orders below this were on the stream before the confirmation request. */
  private long streamSequence;

  private int lostCount;
  private long backoffNs = MIN_BACKOFF_NS;
  private long testDueNs;
  private long statusTimeNs;

  /** {@code sessionCipher} has a new key, or is null if the ingress receives no datagrams. */
  void startSession(@Nullable DatagramCipher sessionCipher, long nowNs) {
    cipher = sessionCipher;
    state = State.SUSPENDED;
    lastNumber = 0;
    confirmedNumber = 0;
    remainingSampleCount = SAMPLE_COUNT;
    lostCount = 0;
    backoffNs = MIN_BACKOFF_NS;
    statusTimeNs = nowNs;
    // After a failover, samples would add to the worker's load of logons and resent orders.
    testDueNs = nowNs + backoffNs;
  }

  boolean isActive() {
    return state == State.ACTIVE;
  }

  /**
   * Returns whether a copy of a frame on the stream is likely to arrive. Its loss does no harm. A
   * copy that overtakes queued frames would be discarded for the gap.
   */
  boolean canSendCopy(Connection connection, long nowNs) {
    return canSendExtraDatagram(connection, nowNs)
        && connection.getQueuedBytes() == 0
        && lastNumber - confirmedNumber < SAMPLE_COUNT;
  }

  /**
   * Sends no frame or test for at least {@code durationNs}. The path needs no new samples after
   * that.
   */
  void suspendPath(long durationNs, long nowNs) {
    if (state != State.SUSPENDED || testDueNs - nowNs < durationNs) {
      testDueNs = nowNs + durationNs;
    }
    state = State.SUSPENDED;
  }

  void applyStatus(StatusDecoder status, long nowNs) {
    statusTimeNs = nowNs;
    confirmedNumber = status.datagramNumber();
    if (status.lostDatagramCount() != lostCount) {
      lostCount = status.lostDatagramCount();
      startBackoff(nowNs);
    } else if (state == State.AWAITING_CONFIRMATION && confirmedNumber == lastNumber) {
      // Datagrams that overtake a congested stream leave a gap, whose repair congests it further.
      boolean hasOvertaken = status.nextGatewaySequence() < streamSequence;
      state = hasOvertaken ? State.SUSPENDED : State.ACTIVE;
    }
  }

  /**
   * Sends a sample or a confirmation request, if one is due. Call it after each frame on the
   * stream.
   *
   * @param probeMonotonicNs the monotonic time of that frame's probe
   * @param firstSequence the sequence number of that frame's first order
   */
  void testPath(Connection connection, long probeMonotonicNs, long firstSequence, long nowNs) {
    if (!canSendExtraDatagram(connection, nowNs) || nowNs - testDueNs < 0) {
      return;
    }
    if (state == State.AWAITING_CONFIRMATION) {
      startBackoff(nowNs);
    } else if (remainingSampleCount > 0) {
      remainingSampleCount--;
      frame.putLong(0, probeMonotonicNs, LITTLE_ENDIAN);
      sendFrame(connection, DatagramCipher.SAMPLE_LENGTH);
    } else {
      state = State.AWAITING_CONFIRMATION;
      streamSequence = firstSequence;
      testDueNs = nowNs + MIN_BACKOFF_NS;
      sendFrame(connection, 0);
    }
  }

  /** Returns the buffer for the frame of the next {@link #sendFrame}. */
  MutableDirectBuffer getFrameBuffer() {
    return frame;
  }

  void sendFrame(Connection connection, int length) {
    int datagramLength =
        Objects.requireNonNull(cipher).encryptDatagram(datagram, ++lastNumber, length);
    ((DatagramSender) connection).sendDatagram(datagram, datagramLength);
    if (lastNumber % DATAGRAMS_PER_BACKOFF_HALVING == 0) {
      backoffNs = Math.max(MIN_BACKOFF_NS, backoffNs / 2);
    }
  }

  private boolean canSendExtraDatagram(Connection connection, long nowNs) {
    return cipher != null
        && connection instanceof DatagramSender
        && nowNs - statusTimeNs <= MAX_STATUS_AGE_NS;
  }

  private void startBackoff(long nowNs) {
    // Several statuses can report losses of the datagrams that preceded one backoff.
    if (remainingSampleCount < SAMPLE_COUNT) {
      remainingSampleCount = SAMPLE_COUNT;
      suspendPath(backoffNs, nowNs);
      backoffNs = Math.min(MAX_BACKOFF_NS, 2 * backoffNs);
    }
  }
}
