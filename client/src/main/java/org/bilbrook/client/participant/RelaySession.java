package org.bilbrook.client.participant;

import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.client.clock.ProbeSampler;
import org.bilbrook.client.feed.CiphertextChannel;
import org.bilbrook.client.feed.FeedCodec;
import org.bilbrook.client.feed.ReplayClient;
import org.bilbrook.protocol.sbe.feed.FeedFlagsDecoder;
import org.bilbrook.protocol.sbe.feed.HeartbeatDecoder;
import org.bilbrook.protocol.sbe.feed.KeyDecoder;
import org.bilbrook.protocol.sbe.feed.LogonEncoder;
import org.bilbrook.protocol.sbe.feed.LogonReplyDecoder;
import org.bilbrook.protocol.sbe.feed.ProgressEncoder;
import org.bilbrook.protocol.sbe.feed.RejectDecoder;
import org.bilbrook.protocol.sbe.feed.RelayTimeDecoder;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.Security;
import org.jspecify.annotations.Nullable;

/** One attempt to receive the feed from one relay worker: its key, data and replay connections. */
final class RelaySession implements ConnectionHandler {
  /** Learns how the session ends. */
  interface Observer {
    /** The relay refused the session; {@link #onSessionClosed} follows. */
    void onRejected(Status status, String reason);

    /** Something arrived that may change the state or require replay. */
    void onActivity(long nowNs);

    void onSessionClosed(String reason);
  }

  private static final long PROGRESS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The first probes come faster, so that the relay soon knows the path delay. */
  private static final long INITIAL_PROGRESS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final int INITIAL_PROGRESS_COUNT = 10;
  private static final long REPLAY_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(3);
  private static final long DEGRADED_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  private final FeedCodec codec = new FeedCodec();
  private final KeyDecoder keyDecoder = new KeyDecoder();
  private final HeartbeatDecoder heartbeatDecoder = new HeartbeatDecoder();
  private final ProgressEncoder progressEncoder = new ProgressEncoder();
  private final Network network;
  private final Credentials credentials;
  private final Security security;
  private final FeedAssembler assembler;
  private final MarketTimeBracket marketTime;
  private final ProbeSampler probeSampler;
  private final Observer observer;
  private final long idleTimeoutNs;
  private final long logonTimeoutNs;
  private final Connection connection;

  private @Nullable CiphertextChannel data;
  private @Nullable ReplayClient replay;
  private long lastMessageTimeNs;
  private long lastHealthyTimeNs;
  private long lastReplayTimeNs;
  private long nextProgressTimeNs;
  private int progressCount;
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
      MarketTimeBracket marketTime,
      Observer observer) {
    this.network = network;
    this.credentials = credentials;
    this.security = security;
    this.assembler = assembler;
    this.marketTime = marketTime;
    this.observer = observer;
    this.logonTimeoutNs = logonTimeoutNs;
    idleTimeoutNs = settings.idleTimeout().toNanos();
    probeSampler = new ProbeSampler(settings.clockSource(), network.getClock());
    lastMessageTimeNs = network.getClock().nanoTime();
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
    assembler.requestReplay(replay, nowNs);
    if (nowNs - nextProgressTimeNs >= 0 || assembler.isLiveRequested() != wasLiveRequested) {
      sendProgress(nowNs);
    }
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
    if (codec.hasOtherVersion(buffer, offset, length)) {
      observer.onRejected(Status.UNSUPPORTED_VERSION, "the relay uses another protocol version");
      return;
    }
    int templateId = codec.readHeader(buffer, offset, length);
    if (templateId == KeyDecoder.TEMPLATE_ID && isLoggedOn()) {
      codec.wrapDecoder(keyDecoder);
      recordRelayState(keyDecoder.relayTime(), keyDecoder.flags(), receiveTimeNs);
      assembler.onKey(keyDecoder);
    } else if (templateId == HeartbeatDecoder.TEMPLATE_ID && isLoggedOn()) {
      codec.wrapDecoder(heartbeatDecoder);
      recordRelayState(heartbeatDecoder.relayTime(), heartbeatDecoder.flags(), receiveTimeNs);
      assembler.onReleased(heartbeatDecoder.releasedBatchNumber());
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
  public void onClosed(Connection closed, String reason) {
    close(reason);
    observer.onSessionClosed(reason);
  }

  private void sendLogon(Connection target) {
    var logon = codec.startMessage(new LogonEncoder());
    codec.send(target, logon.firm(credentials.firm()).token(credentials.token()));
  }

  private void onLogonReply(LogonReplyDecoder reply) {
    marketTime.reset();
    assembler.onLogon(reply.spreadTargetNs());
    data = new CiphertextChannel(network, connection, reply, assembler::onCiphertext);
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

  private void recordRelayState(RelayTimeDecoder time, FeedFlagsDecoder flags, long receiveTimeNs) {
    if (time.sendTimeNs() != 0) {
      probeSampler.recordServiceTime(time.sendTimeNs(), receiveTimeNs);
      marketTime.addRelayTime(time.sendTimeNs(), receiveTimeNs);
      if (time.probeReceiveTimeNs() != 0) {
        marketTime.addProbeArrival(time.probeMonotonicNs(), time.probeReceiveTimeNs());
      }
    }
    if (!flags.relayDegraded()) {
      lastHealthyTimeNs = receiveTimeNs;
    } else if (receiveTimeNs - lastHealthyTimeNs > DEGRADED_TIMEOUT_NS
        && credentials.relays().size() > 1) {
      close("the relay is slow or has no leader");
    }
  }

  private void sendProgress(long nowNs) {
    wasLiveRequested = assembler.isLiveRequested();
    codec
        .startMessage(progressEncoder)
        .nextBatchNumber(assembler.getNextBatchNumber())
        .maxLagNs(assembler.takeMaxLagNs())
        .isLiveRequested((short) (wasLiveRequested ? 1 : 0));
    probeSampler
        .sampleProbe()
        .encode(
            codec.getSendBuffer(), FeedCodec.HEADER_LENGTH + ProgressEncoder.probeEncodingOffset());
    codec.send(connection, progressEncoder);
    connection.flush();
    boolean isInitial = progressCount < INITIAL_PROGRESS_COUNT;
    progressCount += isInitial ? 1 : 0;
    nextProgressTimeNs = nowNs + (isInitial ? INITIAL_PROGRESS_INTERVAL_NS : PROGRESS_INTERVAL_NS);
  }
}
