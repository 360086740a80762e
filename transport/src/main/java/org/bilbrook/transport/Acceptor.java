package org.bilbrook.transport;

/** Creates the handler of each inbound connection. */
@FunctionalInterface
public interface Acceptor {
  /**
   * Called after the TLS handshake, so {@link Connection#getPeerName()} is known. The returned
   * handler's {@code onConnected} follows immediately.
   */
  ConnectionHandler accept(Connection connection);
}
