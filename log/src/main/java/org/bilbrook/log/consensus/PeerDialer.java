package org.bilbrook.log.consensus;

import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.bilbrook.log.LogMembership;
import org.bilbrook.protocol.sbe.log.HelloDecoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.ReconnectingLink;

/**
 * Maintains {@link Peer#outbound}. The stream starts with its first flow, and the others join as
 * they connect.
 */
final class PeerDialer {
  /** Bounds a snapshot, the largest message. */
  private static final int MAX_QUEUED_BYTES = 256 << 20;

  private static final int IDLE_TIMEOUT_FACTOR = 10;

  private final Peer peer;
  private final FlowHandshake handshake;
  private final int fragmentLength;
  private final RandomGenerator random;
  private final ConnectionHandler replyHandler;
  private final ReconnectingLink[] links;

  /** Creates a dialer; {@code replyHandler} gets the replies, and the end of each stream. */
  PeerDialer(
      Network network,
      ConsensusContext context,
      Peer peer,
      FlowHandshake handshake,
      ConnectionHandler replyHandler) {
    this.peer = peer;
    this.handshake = handshake;
    this.replyHandler = replyHandler;
    fragmentLength = context.limits().fragmentLength();
    random = context.random();
    LogMembership membership = context.membership();
    long timeoutNs = IDLE_TIMEOUT_FACTOR * context.clock().getBaseTimeoutNs();
    links = new ReconnectingLink[context.limits().flowCount()];
    for (int index = 0; index < links.length; index++) {
      links[index] =
          new ReconnectingLink(
              network,
              peer.member.logAddress(),
              membership.clientSecurity().apply(peer.member),
              new FlowHandler(index));
      links[index].setConnectTimeoutNs(timeoutNs);
    }
    // A stalled flow also stops the replies, which all return on the first.
    links[0].setIdleTimeoutNs(timeoutNs);
  }

  boolean hasPeer(Peer other) {
    return peer.equals(other);
  }

  void close() {
    for (ReconnectingLink link : links) {
      link.close();
    }
  }

  int doWork() {
    int workCount = links[0].doWork();
    for (int index = 1; index < links.length && peer.outbound != null; index++) {
      workCount += links[index].doWork();
    }
    return workCount;
  }

  private final class FlowHandler implements ConnectionHandler {
    private final int flowIndex;

    FlowHandler(int flowIndex) {
      this.flowIndex = flowIndex;
    }

    @Override
    public void onConnected(Connection connection) {
      connection.setMaxQueuedBytes(MAX_QUEUED_BYTES);
      handshake.sendHello(
          connection,
          peer.outbound == null ? random.nextLong() : peer.outbound.getStreamId(),
          flowIndex);
    }

    @Override
    public void onMessage(
        Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      if (isPartOfStream(connection)) {
        replyHandler.onMessage(connection, buffer, offset, length, receiveTimeNs);
        return;
      }
      HelloDecoder hello = handshake.verifyHello(peer, buffer, offset, length);
      if (hello == null) {
        connection.close(peer.refusal);
      } else if (flowIndex == 0) {
        peer.outbound = new StripedSender(hello.streamId(), fragmentLength, connection);
      } else if (peer.outbound != null) {
        peer.outbound.addFlow(flowIndex, connection);
      }
    }

    @Override
    public void onClosed(Connection connection, String reason) {
      if (isPartOfStream(connection)) {
        peer.outbound = null;
        for (ReconnectingLink link : links) {
          link.reconnect(reason);
        }
        replyHandler.onClosed(connection, reason);
      }
    }

    private boolean isPartOfStream(Connection connection) {
      return peer.outbound != null && peer.outbound.hasFlow(flowIndex, connection);
    }
  }
}
