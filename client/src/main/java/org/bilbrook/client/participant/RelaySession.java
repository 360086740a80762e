package org.bilbrook.client.participant;

import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.client.clock.ProbeSampler;
import org.bilbrook.protocol.MessageSchema;
import org.bilbrook.protocol.sbe.feed.FeedFlagsDecoder;
import org.bilbrook.protocol.sbe.feed.HeartbeatDecoder;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;
import org.bilbrook.protocol.sbe.feed.LogonEncoder;
import org.bilbrook.protocol.sbe.feed.LogonReplyDecoder;
import org.bilbrook.protocol.sbe.feed.ProgressEncoder;
import org.bilbrook.protocol.sbe.feed.RejectDecoder;
import org.bilbrook.protocol.sbe.feed.RelayTimeDecoder;
import org.bilbrook.protocol.sbe.feed.SealRequestEncoder;
import org.bilbrook.protocol.sbe.feed.SealedKeyDecoder;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.feed.CiphertextChannel;
import org.bilbrook.transport.feed.FeedCodec;
import org.bilbrook.transport.feed.ReplayClient;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to receive the feed from one relay worker: its key, data and replay connections.
 *
 * <p>A standby session runs beside the active one. It measures its path first, then requests the
 * live stream, and takes over at its first key, so that moving to it makes no batch late.
 */
final class RelaySession implements ConnectionHandler, CiphertextChannel.Receiver {
  /** Learns how the session ends. */
  interface Observer {
    /** The relay refused the session; {@link #onSessionClosed} follows. */
    void onRejected(Status status, String reason);

    /** Something arrived that may change the state or require replay. */
    void onActivity(long nowNs);

    /** The standby session has taken over. */
    void onPromoted();

    void onSessionClosed(RelaySession closed, String reason);
  }

  private static final long PROGRESS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The first probes come faster, so that the relay soon knows the path delay. */
  private static final long INITIAL_PROGRESS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final int INITIAL_PROGRESS_COUNT = 10;
  private static final long REPLAY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);

  /** Longer than a cold relay lags, so that its participants do not crowd the other relays. */
  private static final long DEGRADED_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  /** A feed above 16 MB/s needs its TCP acknowledgements promptly; see journal/fanout-cost.md. */
  private static final long MIN_NS_PER_BYTE_FOR_DELAYED_ACK = 64;

  private final FeedCodec codec = new FeedCodec();
  private final HeartbeatDecoder heartbeatDecoder = new HeartbeatDecoder();
  private final ProgressEncoder progressEncoder = new ProgressEncoder();
  private final Network network;
  private final Credentials credentials;
  private final Security security;
  private final FeedAssembler assembler;
  private final BatchDecryptor decryptor;
  private final SealedKeyMerger keyMerger;
  private final MarketTimeBracket marketTime = new MarketTimeBracket();
  private final ProbeSampler probeSampler;
  private final Observer observer;
  private final long idleTimeoutNs;
  private final long logonTimeoutNs;
  private final Connection connection;

  private @Nullable CiphertextChannel data;
  private @Nullable ReplayClient replay;
  private long lastMessageTimeNs;
  private long lastCiphertextTimeNs;
  private long lastHealthyTimeNs;
  private long lastReplayTimeNs;
  private long nextProgressTimeNs;
  private long progressCount;
  private long spreadTargetNs;
  private long echoTransitNs;
  private boolean hasFreshEcho;
  private boolean isStandby;
  private boolean wasLiveRequested;
  private boolean isTimeoutSuspected;

  RelaySession(
      Network network,
      Credentials credentials,
      ParticipantSettings settings,
      Endpoint relay,
      Security security,
      long logonTimeoutNs,
      FeedAssembler assembler,
      boolean isStandby,
      Observer observer) {
    this.network = network;
    this.credentials = credentials;
    this.security = security;
    this.assembler = assembler;
    decryptor = assembler.getDecryptor();
    keyMerger = new SealedKeyMerger(decryptor.keySeal, this::onKeyMessage);
    this.isStandby = isStandby;
    this.observer = observer;
    this.logonTimeoutNs = logonTimeoutNs;
    idleTimeoutNs = settings.idleTimeout().toNanos();
    probeSampler = new ProbeSampler(settings.clockSource(), network.getClock());
    lastMessageTimeNs = network.getClock().nanoTime();
    lastCiphertextTimeNs = lastMessageTimeNs;
    connection = network.connect(relay.toSocketAddress(), security, this);
    connection.setMaxMessageLength(FeedCodec.MAX_CONTROL_MESSAGE_LENGTH);
    sendLogon(connection);
  }

  boolean isLoggedOn() {
    return replay != null;
  }

  /** Runs the timers, and returns the time until they must run again. */
  long runTimers(long nowNs) {
    long timeoutNs = isLoggedOn() ? idleTimeoutNs : logonTimeoutNs;
    if (nowNs - lastMessageTimeNs > timeoutNs) {
      // This thread may have been paused since its last poll, so confirm after one more poll.
      if (isTimeoutSuspected) {
        close("no message for " + TimeUnit.NANOSECONDS.toMillis(timeoutNs) + " ms");
      }
      isTimeoutSuspected = true;
      return INITIAL_PROGRESS_INTERVAL_NS;
    }
    if (replay == null) {
      return INITIAL_PROGRESS_INTERVAL_NS;
    }
    replay.doWork(nowNs);
    if (nowNs - nextProgressTimeNs >= 0 || isLiveRequested() != wasLiveRequested) {
      sendProgress(nowNs);
    }
    if (isStandby) {
      return nextProgressTimeNs - nowNs;
    }
    assembler.requestReplay(replay, nowNs);
    boolean isReplayNeeded = assembler.isReplayNeeded();
    if (!isReplayNeeded || replay.isConnected()) {
      lastReplayTimeNs = nowNs;
    } else if (nowNs - lastReplayTimeNs > 2 * REPLAY_TIMEOUT_NS) {
      close("the replay port is unreachable");
    }
    // A reply that ends without a batch has no callback, so replay is polled.
    return isReplayNeeded ? TimeUnit.MICROSECONDS.toNanos(50) : nextProgressTimeNs - nowNs;
  }

  void close(String reason) {
    connection.close(reason);
    if (data != null) {
      data.close();
    }
    if (replay != null) {
      replay.close();
    }
  }

  @Override
  public void onMessage(
      Connection source, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    lastMessageTimeNs = receiveTimeNs;
    isTimeoutSuspected = false;
    if (MessageSchema.FEED.hasUnsupportedVersion(buffer, offset, length)) {
      observer.onRejected(Status.UNSUPPORTED_VERSION, "the relay uses another protocol version");
      return;
    }
    int templateId = codec.readHeader(buffer, offset, length);
    if (templateId == SealedKeyDecoder.TEMPLATE_ID && isLoggedOn()) {
      keyMerger.addMessage(buffer, offset, length, receiveTimeNs);
    } else if (templateId == KeyDecoder.TEMPLATE_ID && isLoggedOn()) {
      onKeyMessage(codec.getMessage(), receiveTimeNs);
    } else if (templateId == HeartbeatDecoder.TEMPLATE_ID && isLoggedOn()) {
      codec.wrapDecoder(heartbeatDecoder);
      recordRelayState(heartbeatDecoder.relayTime(), heartbeatDecoder.flags(), receiveTimeNs);
      // In an idle market no key comes, so a heartbeat long after the request is as good.
      if ((!isStandby || progressCount > INITIAL_PROGRESS_COUNT + 1) && takeOverIfReady()) {
        assembler.onReleased(heartbeatDecoder.releasedBatchNumber());
      }
    } else if (templateId == LogonReplyDecoder.TEMPLATE_ID && !isLoggedOn()) {
      lastHealthyTimeNs = receiveTimeNs;
      onLogonReply(codec.wrapDecoder(new LogonReplyDecoder()));
    } else if (templateId == RejectDecoder.TEMPLATE_ID) {
      var reject = codec.wrapDecoder(new RejectDecoder());
      String reason = reject.reason();
      close(reason);
      observer.onRejected(reject.status(), reason);
    } else {
      throw codec.createUnexpectedMessageError();
    }
    observer.onActivity(receiveTimeNs);
  }

  @Override
  public void onCiphertext(long ciphertextId, DirectBuffer buffer, int offset, int length) {
    if (data != null && !connection.isClosed()) {
      assembler.onCiphertext(ciphertextId, buffer, offset, length);
      long nowNs = network.getClock().nanoTime();
      if (nowNs - lastCiphertextTimeNs > length * MIN_NS_PER_BYTE_FOR_DELAYED_ACK) {
        data.prepareForKey();
      }
      lastCiphertextTimeNs = nowNs;
    }
  }

  @Override
  public void onSealedKey(DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    lastMessageTimeNs = receiveTimeNs;
    isTimeoutSuspected = false;
    keyMerger.addMessage(buffer, offset, length, receiveTimeNs);
    observer.onActivity(receiveTimeNs);
  }

  @Override
  public void onClosed(Connection closed, String reason) {
    close(reason);
    observer.onSessionClosed(this, reason);
  }

  private void sendLogon(Connection target) {
    var logon = codec.startMessage(new LogonEncoder());
    codec.sendMessage(target, logon.firm(credentials.firm()).token(credentials.token()));
  }

  private void onLogonReply(LogonReplyDecoder reply) {
    spreadTargetNs = reply.spreadTargetNs();
    if (!isStandby) {
      assembler.setRelay(marketTime, spreadTargetNs);
    }
    byte[] secret = keyMerger.getSecret();
    codec.sendMessage(
        connection,
        codec.startMessage(new SealRequestEncoder()).putSecret(secret, 0, secret.length));
    data = new CiphertextChannel(network, connection, reply, this);
    replay =
        new ReplayClient(
            network,
            CiphertextChannel.getAddress(connection, reply.replayPort()),
            security,
            this::sendLogon,
            REPLAY_TIMEOUT_NS,
            assembler);
    lastReplayTimeNs = lastMessageTimeNs;
    replay.doWork(lastMessageTimeNs);
    sendProgress(lastMessageTimeNs);
  }

  private void onKeyMessage(DirectBuffer message, long receiveTimeNs) {
    if (connection.isClosed()) {
      return;
    }
    KeyDecoder key =
        decryptor.keyCodec.readMessage(decryptor.keyDecoder, message, 0, message.capacity());
    recordRelayState(key.relayTime(), key.flags(), receiveTimeNs);
    if (takeOverIfReady()) {
      assembler.onKey(key);
    }
  }

  private void recordRelayState(RelayTimeDecoder time, FeedFlagsDecoder flags, long receiveTimeNs) {
    if (time.sendTimeNs() != 0) {
      // Echo the message with the shortest transit since the last probe, which queued least.
      long transitNs = receiveTimeNs - time.sendTimeNs();
      if (!hasFreshEcho || transitNs - echoTransitNs < 0) {
        hasFreshEcho = true;
        echoTransitNs = transitNs;
        probeSampler.recordServiceTime(time.sendTimeNs(), receiveTimeNs);
      }
      marketTime.addRelayTime(time.sendTimeNs(), receiveTimeNs);
      if (time.probeReceiveTimeNs() != 0) {
        marketTime.addProbeArrival(time.probeMonotonicNs(), time.probeReceiveTimeNs());
      }
    }
    if (!flags.relayDegraded()) {
      lastHealthyTimeNs = receiveTimeNs;
    } else if (isStandby
        || (receiveTimeNs - lastHealthyTimeNs > DEGRADED_TIMEOUT_NS
            && credentials.relays().size() > 1)) {
      close("the relay is slow or has no leader");
    }
  }

  /** Returns whether this session is now the active one. */
  private boolean takeOverIfReady() {
    if (isStandby && wasLiveRequested && !connection.isClosed()) {
      isStandby = false;
      assembler.setRelay(marketTime, spreadTargetNs);
      observer.onPromoted();
    }
    return !isStandby;
  }

  private boolean isLiveRequested() {
    return isStandby ? progressCount >= INITIAL_PROGRESS_COUNT : assembler.isLiveRequested();
  }

  private void sendProgress(long nowNs) {
    wasLiveRequested = isLiveRequested();
    codec
        .startMessage(progressEncoder)
        .nextBatchNumber(assembler.getNextBatchNumber())
        .maxLagNs(isStandby ? 0 : assembler.takeMaxLagNs())
        .isLiveRequested((short) (wasLiveRequested ? 1 : 0));
    probeSampler
        .sampleProbe()
        .encode(
            codec.getSendBuffer(), FeedCodec.HEADER_LENGTH + ProgressEncoder.probeEncodingOffset());
    codec.sendMessage(connection, progressEncoder);
    connection.flush();
    hasFreshEcho = false;
    boolean isInitial = progressCount++ < INITIAL_PROGRESS_COUNT;
    nextProgressTimeNs = nowNs + (isInitial ? INITIAL_PROGRESS_INTERVAL_NS : PROGRESS_INTERVAL_NS);
  }
}
