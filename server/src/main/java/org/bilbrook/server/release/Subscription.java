package org.bilbrook.server.release;

import java.util.UUID;
import org.agrona.DirectBuffer;
import org.bilbrook.transport.Connection;
import org.jspecify.annotations.Nullable;

/**
 * The data connection of one participant or child relay. Ciphertexts for which it has no room are
 * skipped, so a slow reader costs a bounded amount of memory and no time; it replays what it
 * missed.
 */
public final class Subscription {
  private static final long SUSPENDED = Long.MAX_VALUE;

  final UUID ticket;
  final Connection keyConnection;
  private final int maxQueuedBytes;
  private @Nullable Connection dataConnection;
  private boolean isRequested = true;
  private long firstCiphertextId = SUSPENDED;

  Subscription(UUID ticket, Connection keyConnection, int maxQueuedBytes) {
    this.ticket = ticket;
    this.keyConnection = keyConnection;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  /** Suspends or resumes the stream at the subscriber's request. */
  public void setRequested(boolean requested) {
    isRequested = requested;
  }

  /** Returns whether the subscriber was sent every ciphertext from {@code ciphertextId} on. */
  public boolean hasReceived(long ciphertextId) {
    return firstCiphertextId <= ciphertextId;
  }

  /** Returns whether the latest ciphertext was sent. */
  public boolean isLive() {
    return firstCiphertextId != SUSPENDED;
  }

  /** Returns whether the subscriber will be sent the next ciphertext. */
  public boolean isAccepting() {
    return isRequested
        && dataConnection != null
        && dataConnection.getQueuedBytes() <= (isLive() ? maxQueuedBytes : 0);
  }

  /** Returns the bytes that the socket has not accepted yet. */
  public int getQueuedBytes() {
    return dataConnection == null ? 0 : dataConnection.getQueuedBytes();
  }

  void attach(Connection connection) {
    dataConnection = connection;
  }

  /** Queues one message, or suspends the stream and returns false. */
  boolean send(long ciphertextId, DirectBuffer buffer, int offset, int length) {
    boolean isSent =
        dataConnection != null && isAccepting() && dataConnection.send(buffer, offset, length);
    firstCiphertextId = isSent ? Math.min(firstCiphertextId, ciphertextId) : SUSPENDED;
    return isSent;
  }

  void flush() {
    if (dataConnection != null) {
      dataConnection.flush();
    }
  }

  void close() {
    if (dataConnection != null) {
      dataConnection.close("key connection closed");
      dataConnection = null;
    }
  }
}
