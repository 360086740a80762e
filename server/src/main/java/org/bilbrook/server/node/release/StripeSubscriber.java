package org.bilbrook.server.node.release;

import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.bilbrook.transport.Connection;

/** One stripe connection to a child relay, and the messages that its socket has not taken yet. */
final class StripeSubscriber {
  /** Bounds the time of one turn, for which a key may have to wait. */
  private static final int TURN_LENGTH = 128 << 10;

  final int stripeIndex;
  final Connection connection;
  private final ArrayDeque<StripeRing.Message> backlog = new ArrayDeque<>();

  StripeSubscriber(int stripeIndex, Connection connection) {
    this.stripeIndex = stripeIndex;
    this.connection = connection;
  }

  void addMessage(StripeRing.Message message) {
    backlog.addLast(message);
  }

  /** Sends {@code message} unless stripes are waiting, which then show that the path works. */
  void sendKeepalive(DirectBuffer message, int length) {
    if (backlog.isEmpty() && connection.getQueuedBytes() == 0) {
      connection.send(message, 0, length);
    }
  }

  boolean hasBacklog() {
    return !backlog.isEmpty();
  }

  /** Drops what the child no longer needs, writes for one turn, and returns the bytes written. */
  int sendBacklog(StripeRing ring, long firstNeededBatchNumber) {
    // The newest message is always sent, since the child's position may be of an earlier epoch.
    while (!backlog.isEmpty()
        && (ring.isOverwritten(backlog.getFirst())
            || (backlog.size() > 1 && backlog.getFirst().batchNumber() < firstNeededBatchNumber))) {
      backlog.removeFirst();
    }
    int turnLength = 0;
    if (!backlog.isEmpty() && connection.getQueuedBytes() == 0) {
      while (!backlog.isEmpty() && turnLength < TURN_LENGTH) {
        turnLength += backlog.getFirst().length();
        ring.sendMessage(backlog.removeFirst(), connection);
      }
      connection.flush();
    }
    return turnLength;
  }
}
