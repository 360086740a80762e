package org.bilbrook.server.relay;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import javax.crypto.SecretKey;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.feed.SessionTagCipher;
import org.bilbrook.protocol.sbe.feed.CiphertextEncoder;
import org.bilbrook.protocol.sbe.feed.HeartbeatEncoder;
import org.bilbrook.protocol.sbe.feed.KeyEncoder;
import org.bilbrook.protocol.sbe.feed.LocateReplyEncoder;
import org.bilbrook.protocol.sbe.feed.LogonReplyEncoder;
import org.bilbrook.protocol.sbe.feed.RelayTimeEncoder;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.bilbrook.server.node.release.ReleaseSettings;
import org.bilbrook.server.node.release.TicketAcceptor;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.SharedBody;
import org.jspecify.annotations.Nullable;

/** Encodes a relay's messages to one participant, marks them late, and selects their connection. */
final class FeedWriter {
  /** No further ciphertext is queued while this much waits for the socket. */
  private static final int MAX_QUEUED_BYTES = 64 << 10;

  private static final int MIN_QUEUE_CAPACITY = 512;

  /** A batch that is sent this long after its release time counts as replayed, and not as live. */
  static final long MAX_LIVE_LAG_NS = TimeUnit.MILLISECONDS.toNanos(250);

  /**
   * A ciphertext that awaits its key.
   *
   * @param endPosition {@link #sentBytes} after it
   * @param tag null if the key carries the digest
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or modified.
  private record SentCiphertext(
      long batchNumber, Ciphertext ciphertext, long endPosition, byte @Nullable [] tag) {}

  private final WorkerContext context;
  private final Connection control;
  private final SessionView view;
  private final byte[] secret = new byte[BatchCipher.KEY_LENGTH];

  private final ArrayDeque<SentCiphertext> sentAhead = new ArrayDeque<>();

  private @Nullable Connection data;
  private @Nullable SecretKey tagKey;
  private Runnable ticketRevocation = () -> {};
  private boolean isResultsOnly;
  private boolean isDetached;
  private long sentBytes;
  private long sentCiphertextCount;
  private long probeMonotonicNs;
  private long probeReceiveTimeNs;
  private boolean isSilent;
  private boolean hasSentKey;
  private boolean wasLastKeyLate;
  private boolean wasLastKeyReplayed;

  FeedWriter(WorkerContext context, Connection control, boolean isResultsOnly, SessionView view) {
    this.view = view;
    this.context = context;
    this.control = control;
    this.isResultsOnly = isResultsOnly;
    control.setMaxQueuedBytes(MAX_QUEUED_BYTES);
    context.node.random().nextBytes(secret);
  }

  /** Authenticates long ciphertexts of the full feed by a session tag instead of the digest. */
  void enableTags() {
    tagKey = SessionTagCipher.deriveKey(secret);
  }

  void writeLogonReply(TicketAcceptor tickets, long epoch, long endBatchNumber, String endpoints) {
    byte[] ticket = tickets.issueTicket(control, connection -> data = connection);
    ticketRevocation = () -> tickets.revokeTicket(ticket);
    var reply = context.codec.startMessage(new LogonReplyEncoder());
    reply
        .putTicket(ticket, 0, ticket.length)
        .putSecret(secret, 0, secret.length)
        .epoch(epoch)
        .spreadTargetNs((int) context.node.settings().spreadTargetNs())
        .dataPort(tickets.getPort())
        .isResultsOnly((short) (isResultsOnly ? 1 : 0))
        .endBatchNumber(endBatchNumber)
        .endpoints(endpoints);
    context.codec.sendMessage(control::send, reply);
  }

  /** Limits the session to the encoded {@code topics} and to its private results. */
  void selectTopics(DirectBuffer topics) {
    context.memory.reserveBytes((long) SessionView.BYTES_PER_TOPIC_BYTE * topics.capacity());
    view.selectTopics(topics);
    isResultsOnly = true;
  }

  /** Makes a results-only session receive the ordering feed. */
  void selectOrdering() {
    if (isResultsOnly) {
      view.selectOrdering();
    }
  }

  /** Returns whether the session's batches are made from the full ones, and so have models. */
  boolean hasOrders() {
    return !isResultsOnly || view.isOrderingOnly();
  }

  DirectBuffer getTopics() {
    return view.getTopics();
  }

  /** Returns false if the control connection's queue is full. */
  boolean writeLocateReply(
      long batchNumber,
      long sequence,
      long endBatchNumber,
      boolean hasEarlierRecord,
      DirectBuffer topicSequences) {
    var reply =
        context
            .codec
            .startMessage(new LocateReplyEncoder())
            .batchNumber(batchNumber)
            .sequence(sequence)
            .endBatchNumber(endBatchNumber)
            .hasEarlierRecord((short) (hasEarlierRecord ? 1 : 0));
    context.codec.appendBody(reply, topicSequences);
    return context.codec.sendMessage(control::send, reply);
  }

  void rejectSession(Status status, String reason) {
    if (!isDetached) {
      recordDisconnect();
      FirmAcceptor.rejectConnection(control, status, reason);
    }
  }

  /** Sends a ciphertext ahead of its key, unless it is short or the socket is full. */
  boolean sendAhead(long batchNumber, Ciphertext ciphertext) {
    if (view.isFiltered()
        || view.isOrderingOnly()
        || ciphertext.getLength(isResultsOnly) <= FeedCodec.MAX_INLINE_LENGTH) {
      return false;
    }
    SentCiphertext sent = writeCiphertext(batchNumber, ciphertext);
    if (sent == null) {
      return false;
    }
    sentAhead.addLast(sent);
    flush();
    return true;
  }

  /** Queues a key, after its ciphertext unless that was sent ahead; false if the socket is full. */
  boolean writeBatch(
      SpoolEntry stored, long marketTimeNs, int compensationNs, boolean isModelOnly) {
    SpoolEntry entry = view.selectEntry(stored);
    if (entry == null) {
      return false;
    }
    Ciphertext ciphertext = entry.requireCiphertext();
    SentCiphertext sent = takeSentAhead(entry.batchNumber(), ciphertext);
    if (sent == null) {
      sent = writeCiphertext(entry.batchNumber(), ciphertext);
    }
    if (sent == null || data == null || control.isClosed()) {
      return false;
    }
    KeyEncoder message = encodeKey(entry.requireKey(), marketTimeNs, compensationNs);
    message.flags().modelOnly(isModelOnly);
    // Otherwise the digest stays in the key, and the client rejects an altered ciphertext.
    if (sent.tag() != null && context.tagger.hasLeaderDigest(entry)) {
      message.putDigest(
          Arrays.copyOf(sent.tag(), BatchCipher.DIGEST_LENGTH), 0, BatchCipher.DIGEST_LENGTH);
      message.flags().sessionTag(true);
    }
    view.appendResults(message);
    boolean isBehindData = sentBytes - sent.endPosition() > FeedCodec.MAX_LENGTH_BEFORE_KEY;
    if (!isBehindData
        || !reserveQueue(control, message.limit())
        || !control.send(message.buffer(), 0, message.limit())) {
      writeSealed(message);
    }
    hasSentKey = true;
    return true;
  }

  /** Sends a heartbeat, unless a key was sent since the last call. */
  void sendHeartbeatIfIdle(boolean isCaughtUp, long nextBatchNumber) {
    if (!hasSentKey && data != null && isWritable()) {
      HeartbeatEncoder message = context.codec.startMessage(context.heartbeatEncoder);
      message
          .flags()
          .clear()
          .relayDegraded(context.state.isDegraded)
          .noLeader(context.state.isLeaderLost)
          .replayed(!isCaughtUp);
      message.nextBatchNumber(nextBatchNumber);
      encodeRelayTime(message.relayTime(), context.node.marketClock().getTimeNs());
      writeSealed(message);
      flush();
    }
    hasSentKey = false;
  }

  void flush() {
    if (data != null && data.getQueuedBytes() > 0) {
      data.flush();
    }
    if (control.getQueuedBytes() > 0) {
      control.flush();
    }
  }

  /** Sets the probe that later messages echo. */
  void setProbe(long monotonicNs, long receiveTimeNs) {
    probeMonotonicNs = monotonicNs;
    probeReceiveTimeNs = receiveTimeNs;
  }

  /** The keys of a participant that sends no reports are marked late. */
  void setSilent(boolean silent) {
    isSilent = silent;
  }

  boolean isSilent() {
    return isSilent;
  }

  boolean isWritable() {
    return data != null && !control.isClosed() && data.getQueuedBytes() < MAX_QUEUED_BYTES;
  }

  long getDataQueueCapacity() {
    return data == null ? 0 : data.getQueueCapacity();
  }

  boolean isResultsOnly() {
    return isResultsOnly;
  }

  boolean wasLastKeyLate() {
    return wasLastKeyLate;
  }

  boolean wasLastKeyReplayed() {
    return wasLastKeyReplayed;
  }

  void close(String reason) {
    if (!isDetached) {
      recordDisconnect();
      control.close(reason);
      detach(reason);
    }
  }

  /** Closes only the data connection, and writes nothing further to the control connection. */
  void detach(String reason) {
    isDetached = true;
    ticketRevocation.run();
    if (data != null) {
      data.setHandler((_, _, _, _, _) -> {});
      data.close(reason);
      data = null;
    }
  }

  private void recordDisconnect() {
    if (!control.isClosed()) {
      context.disconnectCount.incrementAndGet();
    }
  }

  /** Returns null if the socket is full. */
  private @Nullable SentCiphertext writeCiphertext(long batchNumber, Ciphertext ciphertext) {
    if (data == null || !isWritable()) {
      return null;
    }
    int length = ciphertext.getLength(isResultsOnly);
    if (!sendCiphertext(data, batchNumber, ciphertext)) {
      return null;
    }
    sentBytes += length;
    long ciphertextIndex = sentCiphertextCount++;
    byte[] tag =
        tagKey == null || isResultsOnly || length <= FeedCodec.MAX_INLINE_LENGTH
            ? null
            : context.tagger.computeTag(tagKey, ciphertextIndex, batchNumber, ciphertext);
    return new SentCiphertext(batchNumber, ciphertext, sentBytes, tag);
  }

  /**
   * Copies what the socket rejects if the worker has the memory to do so for every session.
   * Otherwise the connection reads it from the spool, and closes if the batch is evicted first.
   */
  private boolean sendCiphertext(Connection connection, long batchNumber, Ciphertext ciphertext) {
    CiphertextEncoder header =
        context.codec.startMessage(context.ciphertextEncoder).batchNumber(batchNumber);
    int offset = ciphertext.getOffset(isResultsOnly);
    int length = ciphertext.getLength(isResultsOnly);
    Spool spool = context.state.spool;
    if (length <= SharedBody.PART_LENGTH
        || context.memory.canCopyForAll(2L * length)
        || spool == null
        || !spool.isStored(batchNumber, ciphertext)) {
      return reserveQueue(connection, length)
          && connection.send(
              header.buffer(), 0, header.limit(), ciphertext.buffer(), offset, length);
    }
    var body =
        new SharedBody(
            ciphertext.buffer(), offset, length, () -> spool.isStored(batchNumber, ciphertext));
    return reserveQueue(connection, SharedBody.PART_LENGTH)
        && connection.sendShared(header.buffer(), 0, header.limit(), body);
  }

  private KeyEncoder encodeKey(TreeKeyDecoder key, long marketTimeNs, int compensationNs) {
    MarketClock clock = context.node.marketClock();
    ReleaseSettings settings = context.node.settings();
    long lagNs = marketTimeNs - key.releaseTimeNs();
    wasLastKeyReplayed = key.releaseTimeNs() == 0 || lagNs > MAX_LIVE_LAG_NS;
    wasLastKeyLate =
        wasLastKeyReplayed
            || isSilent
            || !clock.isSynchronized()
            || context.state.isClockBehind
            || key.maxLeadNs() + lagNs + compensationNs + context.getClockMarginNs()
                > settings.spreadTargetNs();
    context.deliveryCount.incrementAndGet();
    if (wasLastKeyLate) {
      context.lateDeliveryCount.incrementAndGet();
    }
    KeyEncoder message =
        context
            .codec
            .startMessage(context.keyEncoder)
            .batchNumber(key.batchNumber())
            .hash(key.hash())
            .releaseTimeNs(wasLastKeyReplayed ? 0 : key.releaseTimeNs())
            .pathCompensationNs(compensationNs)
            .maxLeadNs(key.maxLeadNs())
            .clockBoundNs((int) Math.min(clock.getBoundNs(), Integer.MAX_VALUE));
    // In both messages, each digest directly follows its key.
    message
        .buffer()
        .putBytes(
            message.offset() + KeyEncoder.keyEncodingOffset(),
            key.buffer(),
            isResultsOnly
                ? TreeKeyDecoder.resultsKeyEncodingOffset()
                : TreeKeyDecoder.keyEncodingOffset(),
            BatchCipher.KEY_LENGTH + BatchCipher.DIGEST_LENGTH);
    message
        .flags()
        .clear()
        .late(wasLastKeyLate)
        .replayed(wasLastKeyReplayed)
        .hold(settings.trustedHold() && clock.isSynchronized() && !wasLastKeyReplayed)
        .relayDegraded(context.state.isDegraded)
        .noLeader(context.state.isLeaderLost);
    encodeRelayTime(message.relayTime(), marketTimeNs);
    return message;
  }

  private void encodeRelayTime(RelayTimeEncoder encoder, long marketTimeNs) {
    encoder
        .sendTimeNs(context.node.marketClock().isSynchronized() ? marketTimeNs : 0)
        .probeMonotonicNs(probeMonotonicNs)
        .probeReceiveTimeNs(probeReceiveTimeNs);
  }

  /** Reserves the most that a queue can grow by a message, and returns whether it is still open. */
  private boolean reserveQueue(Connection connection, int length) {
    long copiedBytes = Math.min(connection.getQueuedBytes(), connection.getQueueCapacity());
    context.memory.reserveBytes(MIN_QUEUE_CAPACITY + 3 * copiedBytes + 2L * length);
    return !connection.isClosed();
  }

  private void writeSealed(MessageEncoderFlyweight message) {
    Connection connection = data;
    DirectBuffer sealed = context.seal.sealMessage(secret, message.buffer(), message.limit());
    if (connection != null && reserveQueue(connection, sealed.capacity())) {
      connection.send(sealed, 0, sealed.capacity());
    }
  }

  /** Returns null unless {@code ciphertext} was sent ahead. */
  private @Nullable SentCiphertext takeSentAhead(long batchNumber, Ciphertext ciphertext) {
    while (!sentAhead.isEmpty() && sentAhead.getFirst().batchNumber() <= batchNumber) {
      SentCiphertext sent = sentAhead.removeFirst();
      if (ciphertext.isSameAs(sent.ciphertext())) {
        return sent;
      }
    }
    return null;
  }
}
