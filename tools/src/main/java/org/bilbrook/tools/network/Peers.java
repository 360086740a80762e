package org.bilbrook.tools.network;

import java.net.InetSocketAddress;
import org.bilbrook.transport.Connection;

/** Identifies the peers of one process, so that a fault or a delay can apply to some links only. */
public interface Peers {
  /** The name of a peer that only faults on all links affect. */
  String UNKNOWN_NAME = "";

  /** For a client, whose links all lead to one kind of node. */
  Peers UNKNOWN = new Peers() {};

  /** Returns the name of the peer that listens at {@code address}. */
  default String findListenerName(InetSocketAddress address) {
    return UNKNOWN_NAME;
  }

  /** Returns the name of the peer that has opened {@code accepted}. */
  default String findConnectorName(Connection accepted) {
    return UNKNOWN_NAME;
  }

  /** Returns the delay of the link from {@code peerName} to this process. */
  default long getInboundDelayNs(String peerName) {
    return 0;
  }
}
