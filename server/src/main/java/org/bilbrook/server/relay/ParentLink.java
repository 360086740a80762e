package org.bilbrook.server.relay;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.feed.BatchEncryptor;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.AttachEncoder;
import org.bilbrook.protocol.sbe.feed.StripeDecoder;
import org.bilbrook.protocol.sbe.feed.StripePositionEncoder;
import org.bilbrook.protocol.sbe.feed.StripeRequestEncoder;
import org.bilbrook.protocol.sbe.feed.StripeTicketDecoder;
import org.bilbrook.protocol.sbe.feed.TreeKeepaliveDecoder;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.release.ChildRelays;
import org.bilbrook.server.node.release.StripeLayout;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.ReconnectingLink;
import org.bilbrook.transport.Security;

/**
 * A relay's key connection to one parent or replica, and its stripe connections. Links to all
 * replicas stay open, so that a failover needs no handshake.
 */
final class ParentLink implements ConnectionHandler {
  /** Receives the messages of all links, duplicates included, as the last read of {@code codec}. */
  interface Receiver {
    void onTreeMessage(int templateId, FeedCodec codec);

    void onStripe(StripeDecoder stripe, FeedCodec codec);
  }

  private static final long CONNECT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  /** Allows for two consecutive TCP retransmission timeouts. */
  private static final long STRIPE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  /** A report interval with a smaller share of the stripes counts toward a shortage. */
  private static final double MIN_STRIPE_SHARE = 0.95;

  private static final int SHORTAGE_SCORE = 10;

  private final TreeNode node;
  private final boolean isToReplica;
  private final String name;
  private final int stripeMask;
  private final Receiver receiver;
  private final ReconnectingLink link;
  private final FeedCodec codec = new FeedCodec();
  private final StripeDecoder stripeDecoder = new StripeDecoder();
  private final List<Connection> stripeConnections = new ArrayList<>();
  private final List<StripeHandler> stripeHandlers = new ArrayList<>();
  private int stripeCount;
  private int intervalStripeCount;
  private int shortageScore;
  private long keepaliveTimeNs;
  private long lastStripeBatchNumber;
  private long leaderContactTimeNs;

  /** Stripes up to {@code lastKeyBatchNumber} are not expected from this link. */
  ParentLink(
      TreeNode node,
      NodeConfig parent,
      int stripeMask,
      long lastKeyBatchNumber,
      Receiver receiver) {
    this.node = node;
    this.stripeMask = stripeMask;
    this.receiver = receiver;
    name = parent.name();
    isToReplica = parent.role() == NodeRole.REPLICA;
    lastStripeBatchNumber = lastKeyBatchNumber;
    leaderContactTimeNs = node.getMonotonicTimeNs() - LeaderTracker.LEADER_TIMEOUT_NS;
    link = createLink(node, parent, this);
  }

  /** Creates a link to the port at which {@code parent} accepts child relays. */
  static ReconnectingLink createLink(TreeNode node, NodeConfig parent, ConnectionHandler handler) {
    boolean isReplica = parent.role() == NodeRole.REPLICA;
    int port = isReplica ? parent.ports().getDistributionPort() : parent.ports().getPeerPort(0);
    var link =
        new ReconnectingLink(
            node.network(),
            parent.getAddress(port),
            parent.createPeerSecurity(node.tlsMaterial()),
            handler);
    link.setIdleTimeoutNs(ChildRelays.IDLE_TIMEOUT_NS);
    link.setConnectTimeoutNs(CONNECT_TIMEOUT_NS);
    return link;
  }

  boolean isToReplica() {
    return isToReplica;
  }

  String getName() {
    return name;
  }

  /** Returns the batch of the last stripe, or {@link Long#MAX_VALUE} if the link carries none. */
  long getLastStripeBatchNumber() {
    return stripeMask == 0 ? Long.MAX_VALUE : lastStripeBatchNumber;
  }

  /** Ends a report interval, in which {@code keyCount} keys have arrived through any link. */
  void finishInterval(int keyCount) {
    intervalStripeCount = stripeCount;
    stripeCount = 0;
    if (keyCount > 0 && stripeMask != 0) {
      int step = intervalStripeCount < MIN_STRIPE_SHARE * keyCount ? 1 : -2;
      shortageScore = Math.clamp(shortageScore + step, 0, 2 * SHORTAGE_SCORE);
    }
  }

  int getIntervalStripeCount() {
    return intervalStripeCount;
  }

  /**
   * Returns whether stripes were missing in most recent intervals, which a stall does not cause. A
   * parent with a slow uplink drops stripes, and so need not trail.
   */
  boolean hasShortage() {
    return shortageScore >= SHORTAGE_SCORE;
  }

  /** Returns whether the parent has recently forwarded a message of a leader. */
  boolean hasLeader(long nowNs) {
    return nowNs - leaderContactTimeNs < LeaderTracker.LEADER_TIMEOUT_NS;
  }

  boolean hasSubscription(String parentName, int mask) {
    return name.equals(parentName) && stripeMask == mask;
  }

  void close() {
    link.close();
  }

  /** Reconnects and applies the timeouts. */
  void maintainLink() {
    link.doWork();
  }

  void sendPosition(long firstNeededBatchNumber) {
    codec.sendMessage(
        link::send,
        codec
            .startMessage(new StripePositionEncoder())
            .firstNeededBatchNumber(firstNeededBatchNumber));
  }

  boolean sendMessage(DirectBuffer message, int length) {
    return link.send(message, 0, length);
  }

  @Override
  public void onConnected(Connection connection) {
    for (short index = 0; index <= StripeLayout.MAX_DATA_STRIPE_COUNT; index++) {
      if ((stripeMask >> index & 1) != 0) {
        codec.sendMessage(
            connection::send, codec.startMessage(new StripeRequestEncoder()).stripeIndex(index));
      }
    }
  }

  @Override
  public void onMessage(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    int templateId = codec.readHeader(buffer, offset, length);
    if (templateId == StripeTicketDecoder.TEMPLATE_ID) {
      connectStripe(connection, codec.wrapDecoder(new StripeTicketDecoder()));
    } else if (templateId == TreeKeepaliveDecoder.TEMPLATE_ID) {
      checkStripeTimeouts(connection, receiveTimeNs);
    } else {
      leaderContactTimeNs = receiveTimeNs;
      receiver.onTreeMessage(templateId, codec);
    }
  }

  @Override
  public void onClosed(Connection connection, String reason) {
    stripeConnections.forEach(data -> data.close("key connection closed"));
    stripeConnections.clear();
    stripeHandlers.clear();
  }

  /** Runs at each keepalive, and limits the step so that a pause of either end does not count. */
  private void checkStripeTimeouts(Connection keyConnection, long nowNs) {
    long elapsedNs = Math.clamp(nowNs - keepaliveTimeNs, 0, 2 * ChildRelays.HEARTBEAT_INTERVAL_NS);
    keepaliveTimeNs = nowNs;
    for (StripeHandler handler : stripeHandlers) {
      handler.silenceNs += handler.isConnected ? elapsedNs : 0;
      if (handler.silenceNs > STRIPE_TIMEOUT_NS) {
        keyConnection.close("stripe connection timed out after batch " + lastStripeBatchNumber);
        return;
      }
    }
  }

  private void connectStripe(Connection keyConnection, StripeTicketDecoder reply) {
    byte[] ticket = new byte[StripeTicketDecoder.ticketLength()];
    reply.getTicket(ticket, 0, ticket.length);
    var handler = new StripeHandler(keyConnection);
    stripeHandlers.add(handler);
    Connection data =
        node.network()
            .connect(keyConnection.getRemoteAddress(reply.dataPort()), Security.PLAIN, handler);
    data.setMaxMessageLength(BatchEncryptor.MAX_MESSAGE_LENGTH);
    codec.sendMessage(
        data::send, codec.startMessage(new AttachEncoder()).putTicket(ticket, 0, ticket.length));
    stripeConnections.add(data);
  }

  private final class StripeHandler implements ConnectionHandler {
    private final Connection keyConnection;
    private boolean isConnected;
    private long silenceNs;

    StripeHandler(Connection keyConnection) {
      this.keyConnection = keyConnection;
    }

    @Override
    public void onConnected(Connection established) {
      isConnected = true;
    }

    @Override
    public void onPartialMessage(Connection source, int receivedLength, long receiveTimeNs) {
      silenceNs = 0;
    }

    @Override
    public void onMessage(
        Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      silenceNs = 0;
      if (codec.readHeader(buffer, offset, length) == TreeKeepaliveDecoder.TEMPLATE_ID) {
        return;
      }
      lastStripeBatchNumber = codec.wrapDecoder(stripeDecoder).batchNumber();
      stripeCount++;
      receiver.onStripe(stripeDecoder, codec);
    }

    @Override
    public void onClosed(Connection closed, String reason) {
      keyConnection.close("stripe connection closed: " + reason);
    }
  }
}
