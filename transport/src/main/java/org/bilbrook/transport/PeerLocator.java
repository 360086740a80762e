package org.bilbrook.transport;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** Finds a named peer that may have moved. Thread-safe. */
public interface PeerLocator {
  /** For peers that never move. */
  PeerLocator FIXED = (peerName, address, failureCount) -> address;

  /**
   * Returns the address for the next attempt to connect, or null to postpone the attempt.
   *
   * @param address the configured address of one of the peer's ports
   * @param failureCount the number of attempts that have failed since the last connection
   */
  @Nullable InetSocketAddress locatePeer(
      String peerName, InetSocketAddress address, int failureCount);
}
