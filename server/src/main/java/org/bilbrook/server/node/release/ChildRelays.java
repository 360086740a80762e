package org.bilbrook.server.node.release;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.RelayReportDecoder;
import org.bilbrook.protocol.sbe.feed.ReportsOnlyDecoder;
import org.bilbrook.protocol.sbe.feed.StripePositionDecoder;
import org.bilbrook.protocol.sbe.feed.StripeRequestDecoder;
import org.bilbrook.protocol.sbe.feed.StripeTicketEncoder;
import org.bilbrook.protocol.sbe.feed.TreeKeepaliveEncoder;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.time.PeerTable;
import org.bilbrook.server.node.topology.ForwardingTree;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;

/**
 * The relays below a replica or a relay: one key connection each, and one connection per stripe.
 */
public final class ChildRelays {
  /** Interval of the heartbeats down the tree and of the reports up the tree. */
  public static final long HEARTBEAT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A tree link without a message for this long is closed, by either end. */
  public static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  private static final int MAX_QUEUED_KEY_BYTES = 1 << 20;

  /** Over a second of all stripes at the peak rate. */
  private static final int MAX_RING_BYTES = 128 << 20;

  /** A connection that carries only reports gets one keepalive for this many. */
  private static final int REPORTS_PER_KEEPALIVE = 10;

  private final TreeNode node;
  private final StripeRing ring;
  private final Consumer<RelayReportDecoder> onReport;
  private final TicketAcceptor tickets;
  private final Runnable removalCheck;
  private final FeedCodec codec = new FeedCodec();
  private final RelayReportDecoder reportDecoder = new RelayReportDecoder();
  private final List<Child> children = new ArrayList<>();
  private final List<Child> reporters = new ArrayList<>();
  private boolean hasBacklog;
  private volatile Set<String> subscriberNames = Set.of();

  /** {@code onReport} gets the reports of the whole subtree, each in a buffer of its own length. */
  public ChildRelays(
      TreeNode node, int keyPort, int dataPort, Consumer<RelayReportDecoder> onReport) {
    this.node = node;
    this.onReport = onReport;
    boolean isEdge = node.settings().edgeForwarding() && node.config().role() == NodeRole.RELAY;
    int ringBytes = MAX_RING_BYTES / (isEdge ? ForwardingTree.STRIPE_COUNT : 1);
    ring = new StripeRing((int) Math.min(ringBytes, node.settings().spoolBytes() / 2));
    tickets = new TicketAcceptor(node, dataPort);
    removalCheck = node.listenForRelays(keyPort, Child::new);
  }

  /** Writes the first {@code length} bytes of {@code message} to every child now. */
  public void broadcastMessage(DirectBuffer message, int length) {
    for (int index = 0; index < children.size(); index++) {
      Connection connection = children.get(index).connection;
      if (connection.send(message, 0, length)) {
        connection.flush();
      } else {
        connection.close("the relay does not read its keys");
      }
    }
  }

  /** Writes a {@code Stripe} message to its subscribers, or keeps it while a socket is full. */
  public void sendStripe(
      int stripeIndex,
      long batchNumber,
      DirectBuffer header,
      DirectBuffer body,
      int bodyOffset,
      int bodyLength) {
    StripeRing.Message message = null;
    for (Child child : children) {
      for (StripeSubscriber subscriber : child.subscribers) {
        if (subscriber.stripeIndex == stripeIndex) {
          if (message == null) {
            message =
                ring.appendStripe(batchNumber, header, body, bodyOffset, bodyLength, hasBacklog);
          }
          subscriber.addMessage(message);
          subscriber.sendBacklog(ring, child.firstNeededBatchNumber);
          hasBacklog |= subscriber.hasBacklog();
        }
      }
    }
  }

  /** Returns whether any child takes the stripe {@code stripeIndex}. */
  public boolean isSubscribed(int stripeIndex) {
    for (Child child : children) {
      for (StripeSubscriber subscriber : child.subscribers) {
        if (subscriber.stripeIndex == stripeIndex) {
          return true;
        }
      }
    }
    return false;
  }

  /** Gives each subscriber with waiting stripes one turn, and returns the work count. */
  public int sendBacklogs() {
    if (!hasBacklog) {
      return 0;
    }
    hasBacklog = false;
    int workCount = 0;
    for (Child child : children) {
      for (StripeSubscriber subscriber : child.subscribers) {
        workCount += Math.min(1, subscriber.sendBacklog(ring, child.firstNeededBatchNumber));
        hasBacklog |= subscriber.hasBacklog();
      }
    }
    return workCount;
  }

  /** Returns whether stripes wait for most subscribers, which one slow child does not cause. */
  public boolean isMostlyBacklogged() {
    int balance = 0;
    for (int index = 0; hasBacklog && index < children.size(); index++) {
      for (StripeSubscriber subscriber : children.get(index).subscribers) {
        balance += subscriber.hasBacklog() ? 1 : -1;
      }
    }
    return balance > 0;
  }

  /** Returns the first batch whose stripes any child still needs. */
  public long getFirstNeededBatchNumber() {
    return children.stream()
        .filter(child -> !child.subscribers.isEmpty())
        .mapToLong(child -> child.firstNeededBatchNumber)
        .min()
        .orElse(0);
  }

  /** Sends a keepalive and applies the timeouts. Call it every {@link #HEARTBEAT_INTERVAL_NS}. */
  public void runTimers(long nowNs) {
    int length = codec.startMessage(new TreeKeepaliveEncoder()).limit();
    broadcastMessage(codec.getSendBuffer(), length);
    for (Child child : children) {
      child.subscribers.forEach(it -> it.sendKeepalive(codec.getSendBuffer(), length));
    }
    tickets.closeExpired(nowNs);
    removalCheck.run();
    subscriberNames =
        children.stream()
            .filter(child -> child.hasSentPosition && child.subscribers.size() >= child.ticketCount)
            .filter(child -> nowNs - child.lastMessageTimeNs <= PeerTable.SILENCE_TIMEOUT_NS)
            .map(child -> String.valueOf(child.connection.getPeerName()))
            .collect(Collectors.toSet());
    children.forEach(child -> child.closeIfIdle(nowNs));
    reporters.forEach(child -> child.closeIfIdle(nowNs));
  }

  /** Returns whether the relay {@code name} is connected for keys and its stripes. Thread-safe. */
  public boolean hasSubscriber(String name) {
    return subscriberNames.contains(name);
  }

  public int getChildCount() {
    return children.size();
  }

  private final class Child implements ConnectionHandler {
    private final Connection connection;
    private final List<StripeSubscriber> subscribers = new ArrayList<>();
    private int ticketCount;

    /** A relay requests all of its stripes before its first position. */
    private boolean hasSentPosition;

    private boolean isReporter;
    private int reportCount;

    private long firstNeededBatchNumber;
    private long lastMessageTimeNs = node.getMonotonicTimeNs();

    Child(Connection connection) {
      this.connection = connection;
      connection.setMaxQueuedBytes(MAX_QUEUED_KEY_BYTES);
    }

    @Override
    public void onConnected(Connection established) {
      children.add(this);
    }

    @Override
    public void onMessage(
        Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      lastMessageTimeNs = receiveTimeNs;
      switch (codec.readHeader(buffer, offset, length)) {
        case RelayReportDecoder.TEMPLATE_ID -> {
          onReport.accept(codec.wrapDecoder(reportDecoder));
          if (isReporter && reportCount++ % REPORTS_PER_KEEPALIVE == 0) {
            codec.sendMessage(connection::send, codec.startMessage(new TreeKeepaliveEncoder()));
          }
        }
        case ReportsOnlyDecoder.TEMPLATE_ID -> {
          isReporter = true;
          if (children.remove(this)) {
            reporters.add(this);
          }
        }
        case StripePositionDecoder.TEMPLATE_ID -> {
          hasSentPosition = true;
          firstNeededBatchNumber =
              codec.wrapDecoder(new StripePositionDecoder()).firstNeededBatchNumber();
        }
        default -> sendTicket(codec.wrapDecoder(new StripeRequestDecoder()).stripeIndex());
      }
    }

    void closeIfIdle(long nowNs) {
      if (nowNs - lastMessageTimeNs > IDLE_TIMEOUT_NS) {
        connection.close("the relay sends no report");
      }
    }

    private void sendTicket(int stripeIndex) {
      ticketCount++;
      byte[] ticket =
          tickets.issueTicket(
              connection, data -> subscribers.add(new StripeSubscriber(stripeIndex, data)));
      var reply = codec.startMessage(new StripeTicketEncoder());
      codec.sendMessage(
          connection::send, reply.putTicket(ticket, 0, ticket.length).dataPort(tickets.getPort()));
    }

    @Override
    public void onClosed(Connection closed, String reason) {
      children.remove(this);
      reporters.remove(this);
      subscribers.forEach(subscriber -> subscriber.connection.close("key connection closed"));
    }
  }
}
