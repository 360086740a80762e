package org.bilbrook.client.participant;

import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.MessageSchema;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.AttachEncoder;
import org.bilbrook.protocol.sbe.feed.CiphertextDecoder;
import org.bilbrook.protocol.sbe.feed.HeartbeatDecoder;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;
import org.bilbrook.protocol.sbe.feed.LocateEncoder;
import org.bilbrook.protocol.sbe.feed.LocateReplyDecoder;
import org.bilbrook.protocol.sbe.feed.LogonReplyDecoder;
import org.bilbrook.protocol.sbe.feed.RejectDecoder;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.protocol.sbe.feed.SubscribeEncoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.TlsMaterial;
import org.jspecify.annotations.Nullable;

/**
 * The control and data connections to one relay worker, and the ordered stream that they carry.
 *
 * <p>A candidate session runs beside the active one. It measures its path before it subscribes, and
 * takes over once it is level with the client, so that moving to it makes no batch late.
 */
final class RelaySession implements ConnectionHandler {
  /** Receives the events of a session. */
  interface Observer {
    void onLogon(RelaySession source, String endpoints);

    /** The session is silent before its logon. The observer closes it, or lets it continue. */
    void onLogonTimeout(RelaySession source, String reason);

    /**
     * The session is level with the client's position, or replays toward it.
     *
     * @param isReplaying the relay's flag, as of the time at which it sent the message
     * @param lagNs the message's age beyond the path delay, or {@link RelayClock#UNKNOWN_LAG}
     */
    void onStreaming(RelaySession session, boolean isReplaying, long lagNs);

    void onLocated(long startSequence);

    void onBatch(Delivery delivery);

    /** A session is stalled while it has neither the next batch nor a confirmed live end. */
    void onStallChanged(RelaySession session, boolean isStalled);

    /** A held batch needs {@link #runTimers} at {@code timeNs}. */
    void onHold(long timeNs);

    void onError(FeedException error);

    /** The relay has rejected the session with a status that forbids a retry. */
    void onRejected(RelaySession rejected, FeedException error);

    void onSessionClosed(RelaySession closed, String reason);
  }

  /** What all sessions of one client share. */
  record Context(
      Network network,
      Credentials credentials,
      TlsMaterial tlsMaterial,
      ParticipantSettings settings,
      BatchDecryptor decryptor,
      FeedHistory history,
      Observer observer) {}

  private static final long LOGON_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A feed above 16 MB/s needs its TCP acknowledgements promptly; see journal/fanout-cost.md. */
  private static final long MIN_NS_PER_BYTE_FOR_DELAYED_ACK = 64;

  /** This much of a message is progress. Less may be heartbeats behind a corrupt length prefix. */
  private static final int MIN_PROGRESS_LENGTH = 8 << 10;

  private final Context context;
  private final FeedHistory history;
  private final BatchDecryptor decryptor;
  private final NanoClock clock;
  private final Endpoint relay;
  private final boolean isCandidate;
  private final long logonTimeoutNs;
  private final long openTimeNs;
  private final RelayClock relayClock;
  private final PendingBatches pending;
  private final Delivery delivery = new Delivery();
  private final byte[] secret = new byte[BatchCipher.KEY_LENGTH];
  private final Connection control;
  private @Nullable Connection data;
  private long epoch;
  private long spreadTargetNs;
  private boolean isResultsOnly;

  /** The next batch of this session's stream, or 0 before its subscription. */
  private long streamBatchNumber;

  private long lastProgressTimeNs;
  private long lastCiphertextTimeNs;

  private boolean isDegraded;
  private boolean isLeaderLost;
  private boolean isRejected;
  private boolean isWorkerFull;
  private boolean isTimeoutSuspected;

  RelaySession(Context context, Endpoint relay, long logonTimeoutNs, boolean isCandidate) {
    this.context = context;
    this.relay = relay;
    this.logonTimeoutNs = logonTimeoutNs;
    this.isCandidate = isCandidate;
    history = context.history();
    decryptor = context.decryptor();
    clock = context.network().getClock();
    relayClock =
        new RelayClock(
            context.settings().clockSource(), clock, context.network().getUnslewedClock());
    pending = new PendingBatches(decryptor);
    openTimeNs = clock.nanoTime();
    lastProgressTimeNs = openTimeNs;
    lastCiphertextTimeNs = lastProgressTimeNs;
    control =
        context
            .network()
            .connect(
                relay.toSocketAddress(),
                Security.forClient(context.tlsMaterial(), relay.node()),
                this);
    Credentials credentials = context.credentials();
    sendControl(decryptor.codec.encodeLogon(credentials.firm(), credentials.token()));
  }

  Endpoint getRelay() {
    return relay;
  }

  boolean isLoggedOn() {
    return data != null;
  }

  /** Returns whether the relay asks its participants to move. */
  boolean isDegraded() {
    return isDegraded;
  }

  /** Returns whether the relay is degraded because it has no leader, and not merely slow. */
  boolean isLeaderLost() {
    return isLeaderLost;
  }

  /** Returns whether the relay fell silent or rejected the session. */
  boolean isRelayAtFault() {
    return isTimeoutSuspected || isRejected;
  }

  boolean isWorkerFull() {
    return isWorkerFull;
  }

  long getAgeNs() {
    return clock.nanoTime() - openTimeNs;
  }

  void restartTimeout() {
    recordProgress(clock.nanoTime());
  }

  /** Runs the timers, and returns the time until they must run again. */
  long runTimers(long nowNs) {
    deliverBatches();

    long timeoutNs = isLoggedOn() ? context.settings().idleTimeout().toNanos() : logonTimeoutNs;
    if (nowNs - lastProgressTimeNs > timeoutNs) {
      // This thread may have been paused since its last poll, so confirm after one more poll.
      if (isTimeoutSuspected) {
        String reason = "no message for " + TimeUnit.NANOSECONDS.toMillis(timeoutNs) + " ms";
        if (isLoggedOn()) {
          close(reason);
        } else {
          context.observer().onLogonTimeout(this, reason);
        }
      }
      isTimeoutSuspected = true;
      return LOGON_POLL_INTERVAL_NS;
    }
    if (!isLoggedOn()) {
      return LOGON_POLL_INTERVAL_NS;
    }
    if (isCandidate && streamBatchNumber == 0 && relayClock.isPathMeasured()) {
      startStream();
    }
    return relayClock.sendProgress(control, history.getNextBatchNumber(), nowNs);
  }

  void close(String reason) {
    control.close(reason);
    if (data != null) {
      data.close(reason);
    }
  }

  @Override
  public void onMessage(
      Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    if (MessageSchema.FEED.hasUnsupportedVersion(buffer, offset, length)) {
      onReject(
          Status.UNSUPPORTED_VERSION,
          "the relay uses feed protocol version "
              + MessageSchema.readVersion(buffer, offset)
              + ", but this client implements version "
              + MessageSchema.FEED.version());
      return;
    }
    FeedCodec codec = decryptor.codec;
    int templateId = codec.readHeader(buffer, offset, length);
    if (templateId == RejectDecoder.TEMPLATE_ID) {
      var reject = codec.wrapDecoder(new RejectDecoder());
      onReject(FeedCodec.readField(reject::status), FeedCodec.readField(reject::reason));
    } else if (!isLoggedOn()) {
      onLogonReply(codec.wrapDecoder(new LogonReplyDecoder()), receiveTimeNs);
    } else if (templateId == LocateReplyDecoder.TEMPLATE_ID && streamBatchNumber == 0) {
      var reply = codec.wrapDecoder(new LocateReplyDecoder());
      if (history.getNextBatchNumber() == FeedHistory.NOT_LOCATED) {
        context.observer().onLocated(reply.sequence());
      }
      history.onLocated(reply.batchNumber(), reply.sequence());
      startStream();
    } else {
      onKey(codec.wrapDecoder(decryptor.keyDecoder), false, receiveTimeNs);
    }
  }

  @Override
  public void onClosed(Connection closed, String reason) {
    close(reason);
    context.observer().onSessionClosed(this, reason);
  }

  private void onLogonReply(LogonReplyDecoder reply, long receiveTimeNs) {
    byte[] ticket = new byte[LogonReplyDecoder.ticketLength()];
    reply.getTicket(ticket, 0, ticket.length);
    reply.getSecret(secret, 0, secret.length);
    epoch = reply.epoch();
    spreadTargetNs = reply.spreadTargetNs();
    isResultsOnly = reply.isResultsOnly() != 0;
    data =
        context
            .network()
            .connect(control.getRemoteAddress(reply.dataPort()), Security.PLAIN, new DataHandler());
    data.setMaxMessageLength(FeedCodec.MAX_BATCH_MESSAGE_LENGTH);
    FeedCodec codec = decryptor.codec;
    codec.sendMessage(
        data::send, codec.startMessage(new AttachEncoder()).putTicket(ticket, 0, ticket.length));
    recordProgress(receiveTimeNs);
    relayClock.sendProgress(control, history.getNextBatchNumber(), receiveTimeNs);
    if (!isCandidate) {
      history.onLogon(epoch);
      startStream();
    }
    context.observer().onLogon(this, FeedCodec.readField(reply::endpoints));
  }

  private void startStream() {
    streamBatchNumber = history.getNextBatchNumber();
    if (streamBatchNumber == FeedHistory.NOT_LOCATED) {
      sendControl(
          decryptor.codec.startMessage(new LocateEncoder()).sequence(history.getNextSequence()));
    } else {
      var message = decryptor.codec.startMessage(new SubscribeEncoder());
      history.encodeSubscription(message);
      sendControl(message);
    }
  }

  private void onReject(Status status, String reason) {
    isRejected = true;
    isWorkerFull = status == Status.TOO_MANY_CONNECTIONS;
    close(reason);
    FeedException error =
        switch (status) {
          case UNAUTHORIZED -> new FeedException(FeedException.Reason.UNAUTHORIZED, reason);
          case UNSUPPORTED_VERSION ->
              new FeedException(FeedException.Reason.UNSUPPORTED_VERSION, reason);
          case BEFORE_START -> new FeedException(FeedException.Reason.BEFORE_START, reason);
          case HISTORY_CHANGED -> new FeedException(FeedException.Reason.HISTORY_CHANGED, reason);
          case BEYOND_END -> history.explainBeyondEnd(epoch, reason);
          default -> null;
        };
    if (error != null) {
      context.observer().onRejected(this, error);
    }
  }

  private void onKey(KeyDecoder key, boolean followsCiphertext, long receiveTimeNs) {
    relayClock.recordRelayTime(key.relayTime(), receiveTimeNs);
    isDegraded = key.flags().relayDegraded();
    isLeaderLost = key.flags().noLeader();
    pending.addKey(key);
    PendingBatch batch = pending.findCompleteBatch(key.batchNumber());
    if (batch == null && followsCiphertext) {
      throw new FormatException("the ciphertext of batch " + key.batchNumber() + " was altered");
    }
    if (batch != null && key.flags().modelOnly()) {
      history.adoptModel(decryptor.decryptBatch(batch));
      pending.removeBatch(key.batchNumber());
    }
    deliverBatches();
  }

  private void onHeartbeat(HeartbeatDecoder heartbeat, long receiveTimeNs) {
    relayClock.recordRelayTime(heartbeat.relayTime(), receiveTimeNs);
    isDegraded = heartbeat.flags().relayDegraded();
    isLeaderLost = heartbeat.flags().noLeader();
    // A key that stays undeliverable or absent means that a message was lost, so it must time out.
    if (!pending.hasKeys() && heartbeat.nextBatchNumber() <= streamBatchNumber) {
      recordProgress(receiveTimeNs);
      boolean isReplaying = heartbeat.flags().replayed();
      context.observer().onStallChanged(this, isReplaying || isLeaderLost);
      if (streamBatchNumber != 0
          && streamBatchNumber == history.getNextBatchNumber()
          && !(isCandidate && isReplaying)) {
        // The listener may have run since receiveTimeNs.
        long lagNs = relayClock.measureLagNs(heartbeat.relayTime().sendTimeNs(), clock.nanoTime());
        context.observer().onStreaming(this, isReplaying, lagNs);
      }
    }
  }

  /** Delivers every batch that is next, complete and due. */
  private void deliverBatches() {
    while (pending.hasKeys() && !control.isClosed()) {
      PendingBatch batch = pending.findCompleteBatch(streamBatchNumber);
      if (batch == null || isHeld(batch)) {
        return;
      }
      // While two sessions overlap, each batch comes from the one that has it first.
      if (streamBatchNumber == history.getNextBatchNumber()) {
        deliverBatch(batch);
      }
      long nowNs = clock.nanoTime();
      recordProgress(nowNs);
      context.observer().onStallChanged(this, false);
      if (relayClock.isProgressOverdue(nowNs)) {
        relayClock.sendProgress(control, history.getNextBatchNumber(), nowNs);
      }
      boolean isReplayed = batch.isReplayed;
      long lagNs = relayClock.measureLagNs(batch.releaseTimeNs, nowNs);
      pending.removeBatch(streamBatchNumber++);
      if (isReplayed || streamBatchNumber == history.getNextBatchNumber()) {
        context.observer().onStreaming(this, isReplayed, lagNs);
      }
    }
  }

  private boolean isHeld(PendingBatch batch) {
    long nowNs = batch.isHeld ? clock.nanoTime() : 0;
    long remainingNs = relayClock.getRemainingHoldNs(batch, nowNs);
    if (remainingNs > 0) {
      context.observer().onHold(nowNs + remainingNs);
    }
    return remainingNs > 0;
  }

  private void deliverBatch(PendingBatch key) {
    BatchView batch = decryptor.decryptBatch(key);
    FeedException error = history.verifyBatch(batch, key, epoch, isResultsOnly);
    if (error != null) {
      context.observer().onError(error);
      return;
    }
    history.advancePast(batch, key.hash, epoch, delivery);
    long nowNs = clock.nanoTime();
    delivery.setTiming(key, relayClock.measureLateness(key, spreadTargetNs, nowNs), nowNs);
    context.observer().onBatch(delivery);
  }

  /** Keeps TCP's acknowledgement out of the time between the next key and its delivery. */
  private void prepareForKey(Connection connection, int ciphertextLength) {
    if (ciphertextLength > FeedCodec.MAX_INLINE_LENGTH) {
      long nowNs = clock.nanoTime();
      if (nowNs - lastCiphertextTimeNs > ciphertextLength * MIN_NS_PER_BYTE_FOR_DELAYED_ACK) {
        connection.delayNextAcknowledgement();
      }
      lastCiphertextTimeNs = nowNs;
    }
  }

  private void recordProgress(long nowNs) {
    lastProgressTimeNs = nowNs - lastProgressTimeNs > 0 ? nowNs : lastProgressTimeNs;
    isTimeoutSuspected = false;
  }

  private void sendControl(MessageEncoderFlyweight message) {
    decryptor.codec.sendMessage(control::send, message);
  }

  private final class DataHandler implements ConnectionHandler {
    private int recordedLength;
    private long lastBatchNumber;

    @Override
    public void onPartialMessage(Connection source, int receivedLength, long receiveTimeNs) {
      if (receivedLength - recordedLength >= MIN_PROGRESS_LENGTH) {
        recordedLength = receivedLength;
        recordTransfer(receiveTimeNs);
      }
    }

    @Override
    public void onMessage(
        Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      recordedLength = 0;
      FeedCodec codec = decryptor.codec;
      if (codec.readHeader(buffer, offset, length) == CiphertextDecoder.TEMPLATE_ID) {
        long batchNumber = codec.wrapDecoder(decryptor.ciphertextDecoder).batchNumber();
        pending.addCiphertext(
            batchNumber, codec.getMessage(), codec.getBodyOffset(), codec.getBodyLength());
        lastBatchNumber = batchNumber;
        recordTransfer(receiveTimeNs);
        deliverBatches();
        prepareForKey(source, codec.getBodyLength());
        return;
      }
      DirectBuffer message = decryptor.seal.unsealMessage(secret, buffer, offset, length);
      boolean isKey = codec.readHeader(message, 0, message.capacity()) == KeyDecoder.TEMPLATE_ID;
      if (isKey) {
        onKey(codec.wrapDecoder(decryptor.keyDecoder), true, receiveTimeNs);
      } else {
        onHeartbeat(codec.wrapDecoder(decryptor.heartbeatDecoder), receiveTimeNs);
      }
    }

    @Override
    public void onClosed(Connection closed, String reason) {
      control.close("data connection closed: " + reason);
    }

    /** Ciphertext is progress, unless the stream has passed a key that is still undeliverable. */
    private void recordTransfer(long receiveTimeNs) {
      if (!pending.hasKeys() || lastBatchNumber <= streamBatchNumber) {
        recordProgress(receiveTimeNs);
        context.observer().onStallChanged(RelaySession.this, false);
      }
    }
  }
}
