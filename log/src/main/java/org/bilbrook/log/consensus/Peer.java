package org.bilbrook.log.consensus;

import org.bilbrook.transport.Connection;
import org.jspecify.annotations.Nullable;

/** Another replica: the streams to and from it, and its latest report. */
final class Peer {
  final String name;
  final int index;

  /** Stands for the peer in a set of replicas. */
  final int bit;

  /** Carries this replica's requests. */
  @Nullable StripedSender outbound;

  /** The first flow of the peer's requests, which carries the replies. */
  @Nullable Connection inbound;

  /** The length of the peer's stream of requests that has arrived without a gap. */
  long inboundOffset;

  /** Null while there is no outbound stream. */
  @Nullable ReplicaReport report;

  long lastReportNs;

  /**
   * Whether the operator has declared the peer lost. That ends when the peer reports or requests a
   * report, and when this replica follows a leader or commits as one.
   */
  boolean isDeclaredLost;

  /** How the peer's cluster or replica set differed in its last hello; empty if it did not. */
  String refusal = "";

  Peer(String name, int index, int bit) {
    this.name = name;
    this.index = index;
    this.bit = bit;
  }

  boolean isSpaceLow() {
    return report != null && report.storage().isSpaceLow();
  }
}
