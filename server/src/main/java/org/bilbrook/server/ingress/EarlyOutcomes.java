package org.bilbrook.server.ingress;

import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.node.time.VerifiedClock;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.jspecify.annotations.Nullable;

/**
 * Holds an {@code Outcomes} message that arrives before its send time, and with it the rest of its
 * connection. The leader's clock has then jumped by less than its {@link VerifiedClock} notices,
 * and the outcomes may precede their release time. See journal/bugs/leader-clock-jump.md.
 */
final class EarlyOutcomes {
  private record Message(Connection connection, DirectBuffer content, long dueTimeNs) {}

  private final MarketClock marketClock;
  private @Nullable Message heldMessage;

  EarlyOutcomes(MarketClock marketClock) {
    this.marketClock = marketClock;
  }

  /** Returns whether the message is held. {@code sendTimeNs} is in market time. */
  boolean tryHoldMessage(
      Connection connection,
      DirectBuffer buffer,
      int offset,
      int length,
      long sendTimeNs,
      long nowNs) {
    long leadNs = sendTimeNs - marketClock.toMarketTimeNs(nowNs);
    // The leader's release position omits a larger jump.
    if (leadNs <= 0 || leadNs > VerifiedClock.MAX_GAP_NS) {
      return false;
    }
    byte[] content = new byte[length];
    buffer.getBytes(offset, content);
    heldMessage = new Message(connection, new UnsafeBuffer(content), nowNs + leadNs);
    connection.setReadEnabled(false);
    return true;
  }

  /** Passes the held message to {@code handler} once it is due; returns the work count. */
  int deliverDueMessage(ConnectionHandler handler, long nowNs) {
    Message message = heldMessage;
    if (message == null || nowNs - message.dueTimeNs < 0) {
      return 0;
    }
    heldMessage = null;
    if (!message.connection.isClosed()) {
      message.connection.setReadEnabled(true);
      handler.onMessage(message.connection, message.content, 0, message.content.capacity(), nowNs);
    }
    return 1;
  }
}
