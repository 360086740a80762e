package org.bilbrook.transport;

import java.net.InetSocketAddress;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * An ordered, reliable stream of messages, each framed by a little-endian 32-bit length. No method
 * blocks, and all must be called on the thread of the owning {@link Network}.
 */
public interface Connection {
  /** Length of the frame header that precedes each message. */
  int FRAME_HEADER_LENGTH = Integer.BYTES;

  /** How the close reason starts if the peer's host refused the connection, in any locale. */
  String REFUSED_REASON = "Connection refused";

  /** Default limit for inbound messages. */
  int DEFAULT_MAX_MESSAGE_LENGTH = 1 << 20;

  /** Default limit for the send queue. */
  int DEFAULT_MAX_QUEUED_BYTES = 16 << 20;

  /**
   * Copies one message into the send queue. An empty queue accepts a message of any length.
   *
   * @return false, with nothing queued, if the connection is closed or the queue limit would be
   *     exceeded
   */
  default boolean send(DirectBuffer buffer, int offset, int length) {
    MutableDirectBuffer claimed = claim(length);
    if (claimed == null) {
      return false;
    }
    claimed.putBytes(0, buffer, offset, length);
    commit(length);
    return true;
  }

  /** Like {@link #send(DirectBuffer, int, int)}, for one message made of a header and a body. */
  default boolean send(
      DirectBuffer header,
      int headerOffset,
      int headerLength,
      DirectBuffer body,
      int bodyOffset,
      int bodyLength) {
    MutableDirectBuffer claimed = claim(headerLength + bodyLength);
    if (claimed == null) {
      return false;
    }
    claimed.putBytes(0, header, headerOffset, headerLength);
    claimed.putBytes(headerLength, body, bodyOffset, bodyLength);
    commit(headerLength + bodyLength);
    return true;
  }

  /**
   * Like {@link #send(DirectBuffer, int, int, DirectBuffer, int, int)}, but may keep a reference to
   * {@code body}, and copy it in parts as the socket takes them. The connection closes if the body
   * changes before its last part.
   */
  default boolean sendShared(
      DirectBuffer header, int headerOffset, int headerLength, SharedBody body) {
    return send(header, headerOffset, headerLength, body.buffer(), body.offset(), body.length());
  }

  /**
   * Reserves queue space so that a message can be encoded in place, starting at index 0 of the
   * result. The space is zeroed. Any other send, claim or flush on this connection before {@link
   * #commit(int)} abandons the claim.
   *
   * @return null where {@link #send(DirectBuffer, int, int)} would return false
   */
  @Nullable MutableDirectBuffer claim(int maxLength);

  /** Queues the first {@code length} bytes of the last claim as one message. */
  void commit(int length);

  /** Writes queued messages now instead of at the next {@link Network#flush()} or poll. */
  void flush();

  /**
   * Sends the TCP acknowledgement of everything received so far, and defers that of the next small
   * message, which makes reading it several microseconds cheaper. Only a hint.
   */
  default void delayNextAcknowledgement() {}

  /** Returns the number of bytes that the socket has not accepted yet. */
  int getQueuedBytes();

  /** Returns the heap memory of the queues in both directions, used or not. */
  default long getQueueCapacity() {
    return getQueuedBytes();
  }

  /** Sets the send queue limit; the default is {@link #DEFAULT_MAX_QUEUED_BYTES}. */
  void setMaxQueuedBytes(int maxQueuedBytes);

  /**
   * Sets the inbound length above which the connection is closed; the default is {@link
   * #DEFAULT_MAX_MESSAGE_LENGTH}.
   */
  void setMaxMessageLength(int maxMessageLength);

  /** Suspends or resumes {@code onMessage}, from the next message on, to apply backpressure. */
  void setReadEnabled(boolean isEnabled);

  /** Directs all later events to {@code handler}, for example after a logon. */
  void setHandler(ConnectionHandler handler);

  /** Returns the common name in the peer's verified certificate, or null if it presented none. */
  @Nullable String getPeerName();

  /** Returns the time from the creation of the socket to {@code onConnected}, or 0 without TLS. */
  default long getHandshakeDurationNs() {
    return 0;
  }

  /** Returns the peer's address. */
  InetSocketAddress getRemoteAddress();

  /** Returns another {@code port} on the peer's host. */
  default InetSocketAddress getRemoteAddress(int port) {
    InetSocketAddress peer = getRemoteAddress();
    return peer.isUnresolved()
        ? InetSocketAddress.createUnresolved(peer.getHostString(), port)
        : new InetSocketAddress(peer.getAddress(), port);
  }

  /** Returns whether TCP is established and the TLS handshake has not ended. */
  default boolean isHandshaking() {
    return false;
  }

  /** Returns true from {@code onConnected} until the connection starts to close. */
  boolean isConnected();

  /**
   * Returns true once either side has started to close; no further message is sent or delivered.
   */
  boolean isClosed();

  /** Discards queued messages and closes. {@code onClosed(reason)} follows in a poll. */
  void close(String reason);

  /** Stops delivering messages, and closes once the queue is written or after a timeout. */
  void closeAfterFlush(String reason);
}
