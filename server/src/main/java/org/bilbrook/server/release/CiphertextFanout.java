package org.bilbrook.server.release;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableDirectByteBuffer;
import org.bilbrook.client.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.AttachDecoder;
import org.bilbrook.protocol.sbe.feed.CiphertextEncoder;
import org.bilbrook.protocol.sbe.feed.LogonReplyEncoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Security;

/**
 * Sends each ciphertext to every subscriber over plain TCP, which a one-time ticket ties to an
 * authenticated key connection.
 *
 * <p>It sends to one subscriber per call, so that the owner can put a due key first. A round covers
 * every ciphertext that was queued at its start, so a backlog costs no more writes than one batch.
 */
public final class CiphertextFanout {
  private static final int MAX_BACKLOG_BYTES = 32 << 20;
  private static final int MAX_PARTICIPANT_QUEUE_BYTES = 1 << 20;
  private static final int MAX_RELAY_QUEUE_BYTES = 8 << 20;
  private static final int PREFIX_LENGTH = FeedCodec.HEADER_LENGTH + CiphertextEncoder.BLOCK_LENGTH;

  private final TreeNode node;
  private final int port;
  private final FeedCodec codec = new FeedCodec();
  private final CiphertextEncoder encoder = new CiphertextEncoder();
  private final LogonTimer logonTimer = new LogonTimer();
  private final Map<UUID, Subscription> subscriptionsByTicket = new HashMap<>();
  private final List<Subscription> relays = new ArrayList<>();
  private final List<Subscription> participants = new ArrayList<>();
  private final List<Subscription> round = new ArrayList<>();
  private final SendCost sendCost = new SendCost();
  private final Random orderRandom;

  /** Messages, each after its 32-bit length. Direct memory, so that writes need no copy. */
  private final ExpandableDirectByteBuffer backlog = new ExpandableDirectByteBuffer(256 << 10);

  private int backlogLength;
  private int roundLength;
  private int roundIndex;
  private long roundLastId;
  private long lastQueuedId;
  private long lastSentId;

  /** Listens for data connections on {@code port}. */
  public CiphertextFanout(TreeNode node, int port) {
    this.node = node;
    this.port = port;
    orderRandom = new Random(node.random().nextLong());
    node.network().listen(node.config().getBindAddress(port), Security.PLAIN, this::accept);
  }

  /** Issues a ticket, and sends it on {@code keyConnection} in a {@code LogonReply}. */
  public Subscription subscribe(Connection keyConnection, boolean isRelay) {
    var ticket = new UUID(node.random().nextLong(), node.random().nextLong());
    var subscription =
        new Subscription(
            ticket, keyConnection, isRelay ? MAX_RELAY_QUEUE_BYTES : MAX_PARTICIPANT_QUEUE_BYTES);
    subscriptionsByTicket.put(ticket, subscription);
    (isRelay ? relays : participants).add(subscription);
    var reply =
        codec
            .startMessage(new LogonReplyEncoder())
            .spreadTargetNs((int) node.settings().spreadTargetNs())
            .dataPort(port)
            .replayPort(node.config().ports().getReplayPort());
    int ticketOffset = FeedCodec.HEADER_LENGTH + LogonReplyEncoder.ticketEncodingOffset();
    codec.getSendBuffer().putLong(ticketOffset, ticket.getMostSignificantBits());
    codec.getSendBuffer().putLong(ticketOffset + Long.BYTES, ticket.getLeastSignificantBits());
    codec.send(keyConnection, reply);
    return subscription;
  }

  /** Voids the ticket and closes the data connection. */
  public void unsubscribe(Subscription subscription) {
    subscriptionsByTicket.remove(subscription.ticket);
    relays.remove(subscription);
    participants.remove(subscription);
    subscription.close();
  }

  /** Copies a ciphertext, unless it is a duplicate or older than one that was already queued. */
  public void enqueue(long ciphertextId, DirectBuffer buffer, int offset, int length) {
    if (ciphertextId <= lastQueuedId || backlogLength + length > MAX_BACKLOG_BYTES) {
      return;
    }
    int messageOffset = backlogLength + Integer.BYTES;
    backlog.putInt(backlogLength, PREFIX_LENGTH + length);
    encoder
        .wrapAndApplyHeader(backlog, messageOffset, codec.getHeaderEncoder())
        .ciphertextId(ciphertextId);
    backlog.putBytes(messageOffset + PREFIX_LENGTH, buffer, offset, length);
    backlogLength = messageOffset + PREFIX_LENGTH + length;
    lastQueuedId = ciphertextId;
  }

  /** Sends to the next subscriber, and returns the work count. */
  public int sendNext() {
    if (backlogLength == 0) {
      return 0;
    }
    if (roundLength == 0) {
      startRound();
    }
    if (roundIndex < round.size()) {
      sendRoundTo(round.get(roundIndex++));
    }
    if (roundIndex == round.size()) {
      backlogLength -= roundLength;
      backlog.putBytes(0, backlog, roundLength, backlogLength);
      roundLength = 0;
      lastSentId = roundLastId;
    }
    return 1;
  }

  /** Returns the identifier up to which every subscriber has been served. */
  public long getLastSentId() {
    return lastSentId;
  }

  /** Returns the mean duration of one {@link #sendNext}. */
  public long getSendCostNs() {
    return sendCost.getMeanNs();
  }

  /** Closes data connections that have presented no ticket in time. */
  public void closeExpired(long nowNs) {
    logonTimer.closeExpired(nowNs);
  }

  /** Child relays go first, as they have a round of their own ahead. */
  private void startRound() {
    Collections.shuffle(participants, orderRandom);
    round.clear();
    for (int i = 0; i < relays.size() + participants.size(); i++) {
      round.add(i < relays.size() ? relays.get(i) : participants.get(i - relays.size()));
    }
    roundIndex = 0;
    roundLength = backlogLength;
    roundLastId = lastQueuedId;
  }

  private void sendRoundTo(Subscription subscription) {
    long startNs = node.getMonotonicTimeNs();
    int sentCount = 0;
    int offset = 0;
    while (offset < roundLength) {
      int length = backlog.getInt(offset);
      offset += Integer.BYTES;
      long ciphertextId = backlog.getLong(offset + FeedCodec.HEADER_LENGTH);
      sentCount += subscription.send(ciphertextId, backlog, offset, length) ? 1 : 0;
      offset += length;
    }
    if (sentCount > 0) {
      subscription.flush();
      sendCost.addSample((node.getMonotonicTimeNs() - startNs) / sentCount);
    }
  }

  private ConnectionHandler accept(Connection connection) {
    logonTimer.add(connection, node.getMonotonicTimeNs());
    return this::attach;
  }

  private void attach(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    codec.readMessage(new AttachDecoder(), buffer, offset, length);
    DirectBuffer message = codec.getMessage();
    int ticketOffset = FeedCodec.HEADER_LENGTH + AttachDecoder.ticketEncodingOffset();
    Subscription subscription =
        subscriptionsByTicket.remove(
            new UUID(message.getLong(ticketOffset), message.getLong(ticketOffset + Long.BYTES)));
    if (subscription == null) {
      connection.close("unknown or used ticket");
      return;
    }
    logonTimer.remove(connection);
    subscription.attach(connection);
    connection.setHandler(
        new ConnectionHandler() {
          @Override
          public void onMessage(
              Connection source,
              DirectBuffer extra,
              int extraOffset,
              int extraLength,
              long timeNs) {
            source.close("a data connection takes no message after Attach");
          }

          @Override
          public void onClosed(Connection closed, String reason) {
            subscription.keyConnection.close("data connection closed: " + reason);
          }
        });
  }
}
