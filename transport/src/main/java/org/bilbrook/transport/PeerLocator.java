package org.bilbrook.transport;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.function.Supplier;

/** Finds a named peer that may have moved. Thread-safe. */
public interface PeerLocator {
  /** For peers that never move. */
  PeerLocator FIXED =
      (peerName, address, portOffset) -> {
        List<InetSocketAddress> addresses = List.of(address);
        return () -> addresses;
      };

  /**
   * Returns one thread's source of the addresses of a peer's port, preferred first. It is cheap to
   * poll, and returns the same list until it has new information. An empty list postpones the next
   * attempt.
   *
   * @param address the configured address of the port
   * @param portOffset its distance from the peer's first port, which a move does not change
   */
  Supplier<List<InetSocketAddress>> locatePort(
      String peerName, InetSocketAddress address, int portOffset);
}
