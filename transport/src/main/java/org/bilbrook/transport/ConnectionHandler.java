package org.bilbrook.transport;

import org.agrona.DirectBuffer;

/**
 * Receives the events of a connection on its network's thread.
 *
 * <p>A {@link org.bilbrook.protocol.FormatException} from a handler means malformed input, and a
 * {@link SecurityException} an unauthorized peer; either closes that connection only. Between two
 * nodes, any other exception is a broken invariant: it propagates from {@link Network#poll()},
 * which stops the node. If either end is a firm, every {@link RuntimeException} only closes the
 * connection, so that no firm's input can stop a node.
 */
public interface ConnectionHandler {
  /** The connection is established and, with TLS, the peer is authenticated. */
  default void onConnected(Connection connection) {}

  /**
   * Delivers one whole message.
   *
   * @param buffer valid only during this call; bytes outside the given range are unrelated data
   * @param receiveTimeNs {@link Network#getClock()} just after the socket read that completed the
   *     message
   */
  void onMessage(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs);

  /** A socket read ended inside a message, of which {@code receivedLength} bytes have arrived. */
  default void onPartialMessage(Connection connection, int receivedLength, long receiveTimeNs) {}

  /**
   * The peer announced a message above the length limit. The connection is closed after this call,
   * unless the handler has sent an error and called {@link Connection#closeAfterFlush}.
   */
  default void onOversizedMessage(Connection connection, String reason) {}

  /** The last event, delivered once: also after a local close and after a failed connect. */
  default void onClosed(Connection connection, String reason) {}
}
