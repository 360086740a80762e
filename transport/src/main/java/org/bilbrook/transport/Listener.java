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

  /** Returns whether a TLS handshake is being computed, or is waiting for a thread. */
  default boolean hasHandshakeWork() {
    return false;
  }

  @Override
  void close();
}
