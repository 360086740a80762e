package org.bilbrook.server.node.release;

import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.bilbrook.transport.Connection;
import org.jspecify.annotations.Nullable;

/**
 * The data connection of one participant or child relay, and its position in the {@link
 * CiphertextRing}. A reader that stalls briefly continues from the ring, which costs far less than
 * replay. One that falls further behind is suspended until its socket has drained, and replays the
 * gap. Either way it costs the sender no memory and blocks no write.
 */
public final class Subscription {
  private static final long SUSPENDED = Long.MAX_VALUE;
  private static final long MAX_LAG_NS = TimeUnit.SECONDS.toNanos(1);

  /** Bounds both the time of one turn and what the connection queues beyond its socket. */
  private static final int TURN_LENGTH = 128 << 10;

  /** About 200 microseconds of a 10 Gbit/s link. */
  private static final int MAX_LENGTH_BEFORE_KEY = 256 << 10;

  final UUID ticket;
  final Connection keyConnection;

  /** Whether the fanout lists this subscription as behind. */
  boolean isListedBehind;

  private @Nullable Connection dataConnection;
  private boolean isRequested = true;
  private long firstCiphertextId = SUSPENDED;
  private long lastCiphertextId;
  private int lastMessageLength = MAX_LENGTH_BEFORE_KEY;
  private long position;

  Subscription(UUID ticket, Connection keyConnection) {
    this.ticket = ticket;
    this.keyConnection = keyConnection;
  }

  /** Suspends or resumes the stream at the subscriber's request. */
  public void setRequested(boolean requested) {
    isRequested = requested;
  }

  /** Returns whether the subscriber's unbroken stream began at or before {@code ciphertextId}. */
  public boolean isReceiving(long ciphertextId) {
    return firstCiphertextId <= ciphertextId;
  }

  /** Returns whether the subscriber will be sent the next ciphertext. */
  public boolean isAccepting() {
    return isRequested
        && dataConnection != null
        && (firstCiphertextId != SUSPENDED || dataConnection.getQueuedBytes() == 0);
  }

  /**
   * Returns the data connection if the given ciphertext is on it, followed by little else, and
   * otherwise the key connection. A key thus never queues behind much data of later batches.
   */
  public Connection selectKeyConnection(long ciphertextId) {
    Connection data = dataConnection;
    long laterCount = lastCiphertextId - ciphertextId;
    boolean isNearEnd = laterCount >= 0 && laterCount <= MAX_LENGTH_BEFORE_KEY / lastMessageLength;
    return data != null && isNearEnd && data.getQueuedBytes() < MAX_LENGTH_BEFORE_KEY
        ? data
        : keyConnection;
  }

  void attachConnection(Connection connection) {
    dataConnection = connection;
  }

  /**
   * Writes messages before {@code endPosition} for one turn, and returns their number.
   *
   * @param startPosition where to start unless the subscription is listed as behind
   */
  int sendTurn(CiphertextRing ring, long startPosition, long endPosition, long nowNs) {
    if (!isListedBehind || firstCiphertextId == SUSPENDED) {
      position = startPosition;
    }
    Connection connection = dataConnection;
    if (connection == null || !isAccepting() || hasFallenOut(ring, endPosition, nowNs)) {
      firstCiphertextId = SUSPENDED;
      return 0;
    }
    int messageCount = 0;
    int turnLength = connection.getQueuedBytes();
    while (position < endPosition && turnLength < TURN_LENGTH) {
      long entry = ring.findEntry(position);
      int length = ring.getMessageLength(entry);
      connection.send(ring.getBuffer(), ring.getMessageOffset(entry), length);
      lastMessageLength = length;
      lastCiphertextId = ring.getCiphertextId(entry);
      firstCiphertextId = Math.min(firstCiphertextId, lastCiphertextId);
      position = ring.getEntryEnd(entry);
      turnLength += length;
      messageCount++;
    }
    if (messageCount > 0) {
      connection.flush();
    }
    return messageCount;
  }

  /** Returns whether the last turn left messages before {@code endPosition} to be sent. */
  boolean isBehind(long endPosition) {
    return firstCiphertextId != SUSPENDED && position < endPosition;
  }

  void close() {
    if (dataConnection != null) {
      dataConnection.close("key connection closed");
      dataConnection = null;
    }
  }

  private boolean hasFallenOut(CiphertextRing ring, long endPosition, long nowNs) {
    return isListedBehind
        && position < endPosition
        && (ring.isOverwritten(position)
            || nowNs - ring.getArrivalTimeNs(ring.findEntry(position)) > MAX_LAG_NS);
  }
}
