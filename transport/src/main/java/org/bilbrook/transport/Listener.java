package org.bilbrook.transport;

import java.net.InetSocketAddress;

/** A bound server socket. Closing it leaves accepted connections open. */
public interface Listener extends AutoCloseable {
  /** Returns the bound address, with the actual port if port 0 was requested. */
  InetSocketAddress getLocalAddress();

  /** Also receives the datagrams to this address; returns false if that is not possible. */
  default boolean receiveDatagrams(DatagramHandler handler) {
    return false;
  }

  /**
   * Gives {@code acceptor} the connections to a TLS listener that do not start with a TLS
   * handshake. They wait for no other connection's handshake.
   */
  default void acceptPlaintext(Acceptor acceptor) {}

  @Override
  void close();
}
