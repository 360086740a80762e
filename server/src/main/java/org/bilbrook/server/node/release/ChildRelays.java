package org.bilbrook.server.node.release;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.RelayReportDecoder;
import org.bilbrook.protocol.sbe.feed.StripeEncoder;
import org.bilbrook.protocol.sbe.feed.StripeRequestDecoder;
import org.bilbrook.protocol.sbe.feed.StripeTicketEncoder;
import org.bilbrook.protocol.sbe.feed.TreeKeepaliveDecoder;
import org.bilbrook.protocol.sbe.feed.TreeKeepaliveEncoder;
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

  /** For all data stripes together; about 200 ms of the peak rate. */
  private static final int MAX_QUEUED_STRIPE_BYTES = 16 << 20;

  private record Subscriber(int stripeIndex, Connection owner, Connection connection) {}

  private final TreeNode node;
  private final int dataStripeCount;
  private final Consumer<RelayReportDecoder> onReport;
  private final TicketAcceptor tickets;
  private final FeedCodec codec = new FeedCodec();
  private final RelayReportDecoder reportDecoder = new RelayReportDecoder();
  private final List<Child> children = new ArrayList<>();
  private final List<Subscriber> subscribers = new ArrayList<>();

  /** {@code onReport} gets the reports of the whole subtree, each in a buffer of its own length. */
  public ChildRelays(
      TreeNode node, int keyPort, int dataPort, Consumer<RelayReportDecoder> onReport) {
    this.node = node;
    this.onReport = onReport;
    dataStripeCount = new StripeLayout(node.cluster()).getDataStripeCount();
    tickets = new TicketAcceptor(node, dataPort);
    node.listenForRelays(keyPort, Child::new);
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

  /**
   * Writes a {@code Stripe} message to its subscribers. A full queue drops it, and the edge relay
   * then uses the parity or fetches the batch.
   */
  public void sendStripe(
      int stripeIndex, DirectBuffer header, DirectBuffer body, int bodyOffset, int bodyLength) {
    for (int index = 0; index < subscribers.size(); index++) {
      Subscriber subscriber = subscribers.get(index);
      if (subscriber.stripeIndex() == stripeIndex) {
        subscriber
            .connection()
            .send(
                header,
                0,
                FeedCodec.HEADER_LENGTH + StripeEncoder.BLOCK_LENGTH,
                body,
                bodyOffset,
                bodyLength);
        subscriber.connection().flush();
      }
    }
  }

  /** Sends a keepalive and applies the timeouts. Call it every {@link #HEARTBEAT_INTERVAL_NS}. */
  public void runTimers(long nowNs) {
    broadcastMessage(codec.getSendBuffer(), codec.startMessage(new TreeKeepaliveEncoder()).limit());
    tickets.closeExpired(nowNs);
    for (Child child : children) {
      if (nowNs - child.lastMessageTimeNs > IDLE_TIMEOUT_NS) {
        child.connection.close("the relay sends no report");
      }
    }
  }

  public int getChildCount() {
    return children.size();
  }

  private final class Child implements ConnectionHandler {
    private final Connection connection;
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
        case RelayReportDecoder.TEMPLATE_ID -> onReport.accept(codec.wrapDecoder(reportDecoder));
        case TreeKeepaliveDecoder.TEMPLATE_ID -> {}
        default -> sendTicket(codec.wrapDecoder(new StripeRequestDecoder()).stripeIndex());
      }
    }

    private void sendTicket(int stripeIndex) {
      byte[] ticket = tickets.issueTicket(connection, data -> addSubscriber(stripeIndex, data));
      var reply = codec.startMessage(new StripeTicketEncoder());
      codec.sendMessage(
          connection::send, reply.putTicket(ticket, 0, ticket.length).dataPort(tickets.getPort()));
    }

    @Override
    public void onClosed(Connection closed, String reason) {
      children.remove(this);
      for (Subscriber subscriber : subscribers) {
        if (subscriber.owner().equals(connection)) {
          subscriber.connection().close("key connection closed");
        }
      }
      subscribers.removeIf(subscriber -> subscriber.connection().isClosed());
    }

    private void addSubscriber(int stripeIndex, Connection data) {
      data.setMaxQueuedBytes(MAX_QUEUED_STRIPE_BYTES / dataStripeCount);
      subscribers.add(new Subscriber(stripeIndex, connection, data));
    }
  }
}
