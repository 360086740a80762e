package org.bilbrook.client.participant;

import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.NanoClock;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.bilbrook.protocol.BatchCipher;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.AttachEncoder;
import org.bilbrook.protocol.sbe.feed.CiphertextDecoder;
import org.bilbrook.protocol.sbe.feed.HeartbeatDecoder;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;
import org.bilbrook.protocol.sbe.feed.LocateEncoder;
import org.bilbrook.protocol.sbe.feed.LocateReplyDecoder;
import org.bilbrook.protocol.sbe.feed.LogonReplyDecoder;
import org.bilbrook.protocol.sbe.feed.SubscribeEncoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.Security;
import org.jspecify.annotations.Nullable;

/**
 * One session on a {@link RelayLink}: its data connection, and the ordered stream of batches.
 *
 * <p>A candidate session runs beside the active one. It measures its path before it subscribes, and
 * takes over once it is level with the client, so that moving to it makes no batch late.
 */
final class RelaySession {
  /** Receives the events of a session. */
  interface Observer {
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

    /** A part of a long message, which is not authenticated yet, has taken {@code durationNs}. */
    void onTransfer(RelaySession session, long durationNs);

    /** A held batch needs {@link #runTimers} at {@code timeNs}. */
    void onHold(long timeNs);

    void onError(FeedException error);
  }

  /** What all sessions of one client share. */
  record Context(
      Network network,
      ParticipantSettings settings,
      BatchDecryptor decryptor,
      FeedHistory history,
      Observer observer) {}

  private static final long TIMEOUT_CONFIRMATION_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A feed above 16 MB/s needs its TCP acknowledgements promptly; see journal/fanout-cost.md. */
  private static final long MIN_NS_PER_BYTE_FOR_DELAYED_ACK = 64;

  /** This much of a message is progress. Less may be heartbeats behind a corrupt length prefix. */
  private static final int MIN_PROGRESS_LENGTH = 8 << 10;

  private final Context context;
  private final FeedHistory history;
  private final BatchDecryptor decryptor;
  private final NanoClock clock;
  private final RelayClock relayClock;
  private final PendingBatches pending;
  private final DataValidator validator = new DataValidator();
  private final Delivery delivery;
  private final byte[] secret = new byte[BatchCipher.KEY_LENGTH];
  private final Connection control;
  private @Nullable Connection data;
  private boolean isCandidate;
  private long epoch;
  private long spreadTargetNs;
  private boolean isResultsOnly;

  /** The next batch of this session's stream, or 0 before its subscription. */
  private long streamBatchNumber;

  private long lastProgressTimeNs;
  private long lastCiphertextTimeNs;

  private boolean isTimeoutSuspected;
  private boolean isLocating;
  private boolean isStopped;

  RelaySession(Context context, Connection control, boolean isCandidate) {
    this.context = context;
    this.control = control;
    this.isCandidate = isCandidate;
    history = context.history();
    delivery = new Delivery(history.streams);
    decryptor = context.decryptor();
    clock = context.network().getClock();
    relayClock =
        new RelayClock(
            context.settings().clockSource(), clock, context.network().getUnslewedClock());
    pending = new PendingBatches(decryptor);
    lastProgressTimeNs = clock.nanoTime();
    lastCiphertextTimeNs = lastProgressTimeNs;
  }

  boolean isLoggedOn() {
    return data != null;
  }

  long getLastProgressTimeNs() {
    return lastProgressTimeNs;
  }

  /** Makes a candidate subscribe without waiting for the measurement of its path. */
  void takeOver() {
    isCandidate = false;
  }

  /** Runs the timers, and returns the time until they must run again. */
  long runTimers(long nowNs) {
    deliverBatches();
    if (!isLoggedOn() || isStopped) {
      return Long.MAX_VALUE;
    }
    long timeoutNs = context.settings().idleTimeout().toNanos();
    if (nowNs - lastProgressTimeNs > timeoutNs) {
      // This thread may have been paused since its last poll, so confirm after one more poll.
      if (isTimeoutSuspected) {
        close("no progress for " + TimeUnit.NANOSECONDS.toMillis(timeoutNs) + " ms");
      }
      isTimeoutSuspected = true;
      return TIMEOUT_CONFIRMATION_NS;
    }
    if (streamBatchNumber == 0 && !isLocating && (!isCandidate || relayClock.isPathMeasured())) {
      startStream();
    }
    return relayClock.sendProgress(control, history.getNextBatchNumber(), nowNs);
  }

  void close(String reason) {
    control.close(reason);
    closeData(reason);
  }

  /** Ignores the data connection from now on. Closing it before the relay does would end both. */
  void stop() {
    isStopped = true;
  }

  void closeData(String reason) {
    if (data != null) {
      data.close(reason);
    }
  }

  /** Handles the control message whose header the decryptor's codec has just read. */
  void onControlMessage(int templateId, long receiveTimeNs) {
    FeedCodec codec = decryptor.codec;
    if (templateId == LocateReplyDecoder.TEMPLATE_ID && streamBatchNumber == 0) {
      if (history.getNextBatchNumber() == FeedHistory.NOT_LOCATED) {
        history.readLocateReply(codec);
        context.observer().onLocated(history.getNextSequence());
      }
      startStream();
    } else {
      onKey(codec.wrapDecoder(decryptor.keyDecoder), false, receiveTimeNs);
    }
  }

  /** Returns the error for the status {@code BEYOND_END}, or null if a retry may succeed. */
  @Nullable FeedException explainBeyondEnd(String reason) {
    return history.explainBeyondEnd(epoch, reason);
  }

  void onLogonReply(LogonReplyDecoder reply, long receiveTimeNs) {
    byte[] ticket = new byte[LogonReplyDecoder.ticketLength()];
    reply.getTicket(ticket, 0, ticket.length);
    reply.getSecret(secret, 0, secret.length);
    pending.setSecret(secret);
    epoch = reply.epoch();
    spreadTargetNs = reply.spreadTargetNs();
    isResultsOnly = reply.isResultsOnly() != 0 || history.streams.isFiltered();
    data =
        context
            .network()
            .connect(control.getRemoteAddress(reply.dataPort()), Security.PLAIN, new DataHandler());
    data.setMaxMessageLength(FeedCodec.MAX_BATCH_MESSAGE_LENGTH);
    FeedCodec codec = decryptor.codec;
    codec.sendMessage(
        data::send, codec.startMessage(new AttachEncoder()).putTicket(ticket, 0, ticket.length));
    history.streams.sendSelection(codec, control);
    recordProgress(receiveTimeNs);
    relayClock.sendProgress(control, history.getNextBatchNumber(), receiveTimeNs);
    if (!isCandidate) {
      boolean hasEnd = codec.hasField(LogonReplyDecoder.endBatchNumberEncodingOffset(), Long.BYTES);
      history.onLogon(epoch, hasEnd ? reply.endBatchNumber() : 0);
      startStream();
    }
  }

  private void startStream() {
    streamBatchNumber = history.getNextBatchNumber();
    isLocating = streamBatchNumber == FeedHistory.NOT_LOCATED;
    if (isLocating) {
      sendControl(
          decryptor
              .codec
              .startMessage(new LocateEncoder())
              .sequence(history.getNextSequence())
              .includesEvents((short) (context.settings().includesEvents() ? 1 : 0)));
    } else {
      var message = decryptor.codec.startMessage(new SubscribeEncoder());
      history.encodeSubscription(message);
      sendControl(message);
    }
  }

  private void onKey(KeyDecoder key, boolean followsCiphertext, long receiveTimeNs) {
    relayClock.recordRelayTime(key.relayTime(), receiveTimeNs);
    pending.addKey(key);
    PendingBatch batch = pending.findCompleteBatch(key.batchNumber());
    if (batch == null && followsCiphertext) {
      throw new FormatException("the ciphertext of batch " + key.batchNumber() + " was altered");
    }
    if (batch != null && key.flags().modelOnly()) {
      history.adoptModel(pending.decryptBatch(batch));
      pending.removeBatch(key.batchNumber());
      recordAuthenticProgress(receiveTimeNs);
    }
    deliverBatches();
  }

  private void onHeartbeat(HeartbeatDecoder heartbeat, long receiveTimeNs) {
    relayClock.recordRelayTime(heartbeat.relayTime(), receiveTimeNs);
    // A key that stays undeliverable or absent means that a message was lost, so it must time out.
    if (!pending.hasKeys() && heartbeat.nextBatchNumber() <= streamBatchNumber) {
      // The listener may have run since receiveTimeNs.
      long lagNs = relayClock.measureLagNs(heartbeat.relayTime().sendTimeNs(), clock.nanoTime());
      // A path can hold heartbeats back, and pass on one for each timeout.
      boolean isStale = lagNs > context.settings().idleTimeout().toNanos();
      if (!isStale) {
        recordAuthenticProgress(receiveTimeNs);
      }
      boolean isReplaying = heartbeat.flags().replayed();
      context
          .observer()
          .onStallChanged(this, isStale || isReplaying || heartbeat.flags().noLeader());
      if (streamBatchNumber != 0
          && streamBatchNumber == history.getNextBatchNumber()
          && !(isCandidate && isReplaying)) {
        if (!isReplaying) {
          history.confirmEnd();
        }
        context.observer().onStreaming(this, isReplaying, lagNs);
      }
    }
  }

  /** Delivers every batch that is next, complete and due. */
  private void deliverBatches() {
    while (pending.hasKeys() && !isStopped && !control.isClosed()) {
      PendingBatch batch = pending.findCompleteBatch(streamBatchNumber);
      if (batch == null || isHeld(batch)) {
        return;
      }
      // While two sessions overlap, each batch comes from the one that has it first.
      if (streamBatchNumber == history.getNextBatchNumber()) {
        deliverBatch(batch);
      }
      long nowNs = clock.nanoTime();
      recordAuthenticProgress(nowNs);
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
    BatchView batch = pending.decryptBatch(key);
    FeedException error = history.verifyBatch(batch, key, epoch, isResultsOnly);
    if (error != null) {
      context.observer().onError(error);
      return;
    }
    if (!key.isReplayed && relayClock.followsFirstRelayTime(key.releaseTimeNs)) {
      history.confirmEnd();
    }
    history.advancePast(batch, key.hash, epoch, delivery);
    delivery.setView(key.results.getRecords(), isResultsOnly);
    long nowNs = clock.nanoTime();
    delivery.setTiming(key, relayClock.measureLateness(key, spreadTargetNs, nowNs), nowNs);
    if (history.hasStarted(batch, isResultsOnly)) {
      context.observer().onBatch(delivery);
    }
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

  private void recordAuthenticProgress(long nowNs) {
    validator.recordAuthenticProgress();
    recordProgress(nowNs);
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
      if (receivedLength - recordedLength >= MIN_PROGRESS_LENGTH && !validator.isKeyOverdue()) {
        recordedLength = receivedLength;
        recordTransfer(receiveTimeNs);
      }
    }

    @Override
    public void onMessage(
        Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      if (isStopped) {
        return;
      }
      recordedLength = 0;
      FeedCodec codec = decryptor.codec;
      if (codec.readHeader(buffer, offset, length) == CiphertextDecoder.TEMPLATE_ID) {
        long batchNumber = codec.wrapDecoder(decryptor.ciphertextDecoder).batchNumber();
        pending.addCiphertext(
            batchNumber, codec.getMessage(), codec.getBodyOffset(), codec.getBodyLength());
        lastBatchNumber = batchNumber;
        if (validator.addCiphertext(codec.getBodyLength())) {
          recordTransfer(receiveTimeNs);
        }
        deliverBatches();
        prepareForKey(source, codec.getBodyLength());
        return;
      }
      DirectBuffer message = decryptor.seal.unsealMessage(secret, buffer, offset, length);
      validator.checkNonce(decryptor.seal.getLastNonce());
      boolean isKey = codec.readHeader(message, 0, message.capacity()) == KeyDecoder.TEMPLATE_ID;
      if (isKey) {
        onKey(codec.wrapDecoder(decryptor.keyDecoder), true, receiveTimeNs);
      } else {
        onHeartbeat(codec.wrapDecoder(decryptor.heartbeatDecoder), receiveTimeNs);
      }
    }

    @Override
    public void onClosed(Connection closed, String reason) {
      if (!isStopped) {
        control.close("data connection closed: " + reason);
      }
    }

    /** Ciphertext is progress, unless the stream has passed a key that is still undeliverable. */
    private void recordTransfer(long receiveTimeNs) {
      if (!pending.hasKeys() || lastBatchNumber <= streamBatchNumber) {
        context
            .observer()
            .onTransfer(RelaySession.this, Math.max(0, receiveTimeNs - lastProgressTimeNs));
        recordProgress(receiveTimeNs);
      }
    }
  }
}
