package org.bilbrook.log.consensus;

import org.bilbrook.transport.Connection;
import org.jspecify.annotations.Nullable;

/** Another replica: the two connections to it and its latest report. */
final class Peer {
  final String name;
  final int index;

  /** Carries this replica's requests. */
  @Nullable Connection outbound;

  /** Carries the peer's requests. */
  @Nullable Connection inbound;

  /** Null while there is no outbound connection. */
  @Nullable ReplicaReport report;

  Peer(String name, int index) {
    this.name = name;
    this.index = index;
  }
}
