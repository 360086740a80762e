package org.bilbrook.transport;

import java.net.InetSocketAddress;

/** Creates the handler of each inbound connection. */
@FunctionalInterface
public interface Acceptor {
  /**
   * Called after the TLS handshake, so {@link Connection#getPeerName()} is known. The returned
   * handler's {@code onConnected} follows immediately.
   */
  ConnectionHandler accept(Connection connection);

  /** Called before the TLS handshake. If it returns false, the connection is reset instead. */
  default boolean admitConnection(InetSocketAddress remoteAddress) {
    return true;
  }
}
