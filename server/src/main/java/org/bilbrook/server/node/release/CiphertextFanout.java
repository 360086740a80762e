package org.bilbrook.server.node.release;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.sbe.feed.AttachDecoder;
import org.bilbrook.protocol.sbe.feed.LogonReplyEncoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.feed.FeedCodec;

/**
 * Sends each ciphertext to every subscriber over plain TCP, which a one-time ticket ties to an
 * authenticated key connection.
 *
 * <p>It sends to one subscriber per call, so that the owner can put a due key first. A round covers
 * every ciphertext that was queued at its start. Subscribers that could not take their whole round
 * get further turns between rounds.
 */
public final class CiphertextFanout {
  private final TreeNode node;
  private final int port;
  private final int replayPort;
  private final FeedCodec codec = new FeedCodec();
  private final CiphertextRing ring;
  private final ArrayDeque<Subscription> behind = new ArrayDeque<>();
  private final LogonTimer logonTimer = new LogonTimer();
  private final Map<UUID, Subscription> subscriptionsByTicket = new HashMap<>();
  private final List<Subscription> relays = new ArrayList<>();
  private final List<Subscription> participants = new ArrayList<>();
  private final List<Subscription> round = new ArrayList<>();
  private final SendCost sendCost = new SendCost();
  private final Random orderRandom;

  private long roundStartPosition;
  private long roundEndPosition;
  private int roundIndex;
  private long roundLastId;
  private long lastQueuedId;
  private long lastSentId;

  /** Listens for data connections on {@code port}, and refers subscribers to {@code replayPort}. */
  public CiphertextFanout(TreeNode node, int port, int replayPort) {
    this.replayPort = replayPort;
    this.node = node;
    this.port = port;
    long ringBytes = node.settings().backlogBytes() / node.config().threadCount();
    ring = new CiphertextRing((int) Math.max(ReleaseSettings.MIN_BACKLOG_BYTES, ringBytes));
    orderRandom = new Random(node.random().nextLong());
    node.network().listen(node.config().getBindAddress(port), Security.PLAIN, this::accept);
  }

  /** Issues a ticket, and sends it on {@code keyConnection} in a {@code LogonReply}. */
  public Subscription addSubscription(Connection keyConnection, boolean isRelay) {
    var ticket = new UUID(node.random().nextLong(), node.random().nextLong());
    var subscription = new Subscription(ticket, keyConnection);
    subscriptionsByTicket.put(ticket, subscription);
    (isRelay ? relays : participants).add(subscription);
    var reply =
        codec
            .startMessage(new LogonReplyEncoder())
            .spreadTargetNs((int) node.settings().spreadTargetNs())
            .dataPort(port)
            .replayPort(replayPort);
    int ticketOffset = FeedCodec.HEADER_LENGTH + LogonReplyEncoder.ticketEncodingOffset();
    codec.getSendBuffer().putLong(ticketOffset, ticket.getMostSignificantBits());
    codec.getSendBuffer().putLong(ticketOffset + Long.BYTES, ticket.getLeastSignificantBits());
    codec.sendMessage(keyConnection, reply);
    return subscription;
  }

  /** Voids the ticket and closes the data connection. */
  public void removeSubscription(Subscription subscription) {
    subscriptionsByTicket.remove(subscription.ticket);
    relays.remove(subscription);
    participants.remove(subscription);
    subscription.close();
  }

  /** Copies a ciphertext, unless it is a duplicate or older than one that was already queued. */
  public void enqueueCiphertext(long ciphertextId, DirectBuffer buffer, int offset, int length) {
    if (ciphertextId > lastQueuedId
        && ring.append(
            ciphertextId, buffer, offset, length, node.getMonotonicTimeNs(), roundStartPosition)) {
      lastQueuedId = ciphertextId;
    }
  }

  /**
   * Sends to the next subscriber of the round, or to one that is behind; returns the work count.
   */
  public int sendNext() {
    if (roundStartPosition == ring.getEndPosition()) {
      return sendToNextBehind();
    }
    if (roundStartPosition == roundEndPosition) {
      startRound();
    }
    if (roundIndex < round.size()) {
      sendRoundTo(round.get(roundIndex++));
    }
    if (roundIndex == round.size()) {
      roundStartPosition = roundEndPosition;
      lastSentId = roundLastId;
    }
    return 1;
  }

  public long getLastQueuedId() {
    return lastQueuedId;
  }

  /** Returns the identifier up to which every subscriber has had its turn. */
  public long getLastSentId() {
    return lastSentId;
  }

  /** Returns the mean duration of one {@link #sendNext}, apart from its cost per byte. */
  public long getSendCostNs() {
    return sendCost.getMeanNs();
  }

  /**
   * Returns whether {@link #sendNext} should run although a key is due in {@code waitNs}. A round
   * starts only if it can end by then, so that readers are not busy with it when the keys arrive.
   */
  public boolean hasTimeToSend(long waitNs) {
    boolean isRoundOpen = roundStartPosition != roundEndPosition;
    long length = (isRoundOpen ? roundEndPosition : ring.getEndPosition()) - roundStartPosition;
    int sendCount = isRoundOpen || length == 0 ? 1 : relays.size() + participants.size();
    return waitNs
        > (sendCount + 1) * sendCost.getMeanNs() * SendCost.getLengthFactor((double) length);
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
    roundEndPosition = ring.getEndPosition();
    roundLastId = lastQueuedId;
  }

  private void sendRoundTo(Subscription subscription) {
    long startNs = node.getMonotonicTimeNs();
    int messageCount = subscription.sendTurn(ring, roundStartPosition, roundEndPosition, startNs);
    if (messageCount == 1 && !subscription.isListedBehind) {
      double lengthFactor =
          SendCost.getLengthFactor((double) (roundEndPosition - roundStartPosition));
      sendCost.addSample((long) ((node.getMonotonicTimeNs() - startNs) / lengthFactor));
    }
    if (!subscription.isListedBehind && subscription.isBehind(roundEndPosition)) {
      subscription.isListedBehind = true;
      behind.addLast(subscription);
    }
  }

  private int sendToNextBehind() {
    int messageCount = 0;
    for (int i = behind.size(); i > 0 && messageCount == 0; i--) {
      Subscription subscription = behind.removeFirst();
      messageCount =
          subscription.sendTurn(
              ring, roundEndPosition, roundEndPosition, node.getMonotonicTimeNs());
      subscription.isListedBehind = subscription.isBehind(roundEndPosition);
      if (subscription.isListedBehind) {
        behind.addLast(subscription);
      }
    }
    if (behind.isEmpty()) {
      ring.clear();
      roundStartPosition = 0;
      roundEndPosition = 0;
    }
    return messageCount;
  }

  private ConnectionHandler accept(Connection connection) {
    logonTimer.add(connection, node.getMonotonicTimeNs());
    return this::attachConnection;
  }

  private void attachConnection(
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
    subscription.attachConnection(connection);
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
