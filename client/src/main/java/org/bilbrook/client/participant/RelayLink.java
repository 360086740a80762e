package org.bilbrook.client.participant;

import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.bilbrook.client.Credentials;
import org.bilbrook.client.Endpoint;
import org.bilbrook.protocol.MessageSchema;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.feed.SessionTagCipher;
import org.bilbrook.protocol.sbe.feed.EndpointsDecoder;
import org.bilbrook.protocol.sbe.feed.LogonEncoder;
import org.bilbrook.protocol.sbe.feed.LogonReplyDecoder;
import org.bilbrook.protocol.sbe.feed.RejectDecoder;
import org.bilbrook.protocol.sbe.feed.ServerStatusDecoder;
import org.bilbrook.protocol.sbe.feed.StandbyEncoder;
import org.bilbrook.protocol.sbe.feed.StartSessionEncoder;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.TimeoutClock;
import org.jspecify.annotations.Nullable;

/** The control connection to one relay worker: a standby, or the carrier of one session. */
final class RelayLink implements ConnectionHandler {
  /** Receives the events of a link. */
  interface Observer {
    void onStatus(RelayLink link, ServerStatusDecoder status, long receiveTimeNs);

    /** {@code lines} come from an {@code Endpoints} or {@code LogonReply} message. */
    void onEndpoints(String lines, long receiveTimeNs);

    /** The relay has rejected the link with a status that forbids a retry. */
    void onRejected(RelayLink link, FeedException error);

    void onClosed(RelayLink link, String reason, boolean isWorkerFull);
  }

  private static final long KEEPALIVE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  /** Four intervals of {@code ServerStatus}. */
  static final long SILENCE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  private final RelaySession.Context context;
  private final Endpoint endpoint;
  private final boolean isPreferred;
  private final Observer observer;
  private final FeedCodec codec;
  private final Connection control;
  private final TimeoutClock silenceClock;
  private final ServerStatusDecoder statusDecoder = new ServerStatusDecoder();
  private @Nullable RelaySession session;

  /** Its data connection stays open until the relay has ended that session. */
  private @Nullable RelaySession stoppedSession;

  /** While it is above 0, the messages of an earlier session may still arrive. */
  private int pendingReplyCount;

  private long nextKeepaliveTimeNs;
  private long statusTimeNs;
  private boolean hasStatus;
  private boolean isWorkerFull;

  RelayLink(
      RelaySession.Context context,
      Credentials credentials,
      Security security,
      Endpoint endpoint,
      boolean isPreferred,
      Observer observer) {
    this.context = context;
    this.endpoint = endpoint;
    this.isPreferred = isPreferred;
    this.observer = observer;
    codec = context.decryptor().codec;
    nextKeepaliveTimeNs = context.network().getClock().nanoTime();
    silenceClock = new TimeoutClock(nextKeepaliveTimeNs);
    control = context.network().connect(endpoint.toSocketAddress(), security, this);
    LogonEncoder logon =
        codec.encodeLogon(
            credentials.firm(), credentials.token(), true, SessionTagCipher.IS_ENABLED);
    logon.options().ordering(context.settings().includesOrdering());
    codec.sendMessage(control::send, logon);
  }

  Endpoint getEndpoint() {
    return endpoint;
  }

  @Nullable RelaySession getSession() {
    return session;
  }

  void startSession(boolean isCandidate) {
    session = new RelaySession(context, control, isCandidate);
    pendingReplyCount++;
    codec.sendMessage(control::send, codec.startMessage(new StartSessionEncoder()));
  }

  void stopSession(long nowNs) {
    if (session != null) {
      session.stop();
      stoppedSession = session.isLoggedOn() ? session : stoppedSession;
      session = null;
      sendStandby(nowNs);
    }
  }

  /** Returns whether the next {@code ServerStatus} is overdue. */
  boolean checkSilence(long nowNs) {
    return silenceClock.checkExpiry(
            nowNs, Math.max(SILENCE_TIMEOUT_NS, context.settings().idleTimeout().toNanos()))
        && hasStatus;
  }

  /** Returns whether the session advances without statuses, which then queue behind its keys. */
  boolean isControlBacklogged() {
    return session != null && session.getLastProgressTimeNs() - statusTimeNs > SILENCE_TIMEOUT_NS;
  }

  boolean isLoggedOn() {
    return session != null && session.isLoggedOn();
  }

  /** Runs the timers, and returns the time until they must run again. */
  long runTimers(long nowNs) {
    if (session != null) {
      return session.runTimers(nowNs);
    }
    if (hasStatus && nowNs - nextKeepaliveTimeNs >= 0) {
      sendStandby(nowNs);
    }
    return KEEPALIVE_INTERVAL_NS;
  }

  void close(String reason) {
    control.close(reason);
    closeStoppedSession(reason);
    if (session != null) {
      session.close(reason);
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
    int templateId = codec.readHeader(buffer, offset, length);
    if (templateId == RejectDecoder.TEMPLATE_ID) {
      var reject = codec.wrapDecoder(new RejectDecoder());
      onReject(FeedCodec.readField(reject::status), FeedCodec.readField(reject::reason));
    } else if (templateId == EndpointsDecoder.TEMPLATE_ID) {
      var message = codec.wrapDecoder(new EndpointsDecoder());
      observer.onEndpoints(FeedCodec.readField(message::endpoints), receiveTimeNs);
    } else if (templateId == ServerStatusDecoder.TEMPLATE_ID || !hasStatus) {
      observer.onStatus(this, codec.wrapDecoder(statusDecoder), receiveTimeNs);
      hasStatus = true;
      statusTimeNs = receiveTimeNs;
      silenceClock.restartAt(receiveTimeNs);
    } else if (templateId == LogonReplyDecoder.TEMPLATE_ID && pendingReplyCount > 0) {
      closeStoppedSession("another session has started");
      if (--pendingReplyCount == 0 && session != null) {
        var reply =
            codec.wrapDecoder(
                new LogonReplyDecoder(), LogonReplyDecoder.endBatchNumberEncodingOffset());
        session.onLogonReply(reply, receiveTimeNs);
        observer.onEndpoints(FeedCodec.readField(reply::endpoints), receiveTimeNs);
      }
    } else if (pendingReplyCount == 0 && session != null) {
      session.onControlMessage(templateId, receiveTimeNs);
    }
  }

  @Override
  public void onClosed(Connection closed, String reason) {
    close(reason);
    observer.onClosed(this, reason, isWorkerFull);
  }

  private void sendStandby(long nowNs) {
    nextKeepaliveTimeNs = nowNs + KEEPALIVE_INTERVAL_NS;
    codec.sendMessage(
        control::send,
        codec.startMessage(new StandbyEncoder()).isPreferred((short) (isPreferred ? 1 : 0)));
  }

  private void closeStoppedSession(String reason) {
    if (stoppedSession != null) {
      stoppedSession.closeData(reason);
      stoppedSession = null;
    }
  }

  private void onReject(Status status, String reason) {
    isWorkerFull = status == Status.TOO_MANY_CONNECTIONS;
    close(reason);
    FeedException error =
        switch (status) {
          case UNAUTHORIZED -> new FeedException(FeedException.Reason.UNAUTHORIZED, reason);
          case UNSUPPORTED_VERSION ->
              new FeedException(FeedException.Reason.UNSUPPORTED_VERSION, reason);
          case BEFORE_START -> new FeedException(FeedException.Reason.BEFORE_START, reason);
          case HISTORY_CHANGED -> new FeedException(FeedException.Reason.HISTORY_CHANGED, reason);
          case BEYOND_END ->
              session != null && session.isLoggedOn() ? session.explainBeyondEnd(reason) : null;
          default -> null;
        };
    if (error != null) {
      observer.onRejected(this, error);
    }
  }
}
