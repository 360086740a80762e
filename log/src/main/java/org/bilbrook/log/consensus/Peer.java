package org.bilbrook.log.consensus;

import org.bilbrook.log.LogMembership.Member;
import org.bilbrook.transport.Connection;
import org.jspecify.annotations.Nullable;

/** Another replica: the streams to and from it, and its latest report. */
final class Peer {
  final Member member;
  final String name;

  /** Carries this replica's requests. */
  @Nullable StripedSender outbound;

  /** The first flow of the peer's requests, which carries the replies. */
  @Nullable Connection inbound;

  /** Joins the flows of the peer's requests. */
  @Nullable StripedReceiver receiver;

  /** The length of the peer's stream of requests that has arrived without a gap. */
  long inboundOffset;

  /** Null while there is no outbound stream. */
  @Nullable ReplicaReport report;

  long lastReportNs;

  /** The time of the last report that showed no stall. */
  long lastProgressNs;

  /** How the peer's cluster differed in its last hello; empty if it did not. */
  String refusal = "";

  /** Whether this is no longer a peer, and its connections are closing. */
  boolean isRemoved;

  Peer(Member member, long nowNs) {
    this.member = member;
    name = member.name();
    lastReportNs = nowNs;
    lastProgressNs = nowNs;
  }

  boolean isSpaceLow() {
    return report != null && report.storage().isSpaceLow();
  }
}
