package org.bilbrook.client.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.bilbrook.protocol.GatewayMessages.checkBlock;
import static org.bilbrook.protocol.GatewayMessages.getBodyOffset;

import java.net.InetSocketAddress;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.Endpoint;
import org.bilbrook.client.selection.ServerProgress;
import org.bilbrook.protocol.DisconnectCode;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.GatewayMessages;
import org.bilbrook.protocol.LeaseRenewal;
import org.bilbrook.protocol.sbe.gateway.DisconnectDecoder;
import org.bilbrook.protocol.sbe.gateway.EndpointsDecoder;
import org.bilbrook.protocol.sbe.gateway.LogonAcceptedDecoder;
import org.bilbrook.protocol.sbe.gateway.LogonEncoder;
import org.bilbrook.protocol.sbe.gateway.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.gateway.MoveDecoder;
import org.bilbrook.protocol.sbe.gateway.OutcomesDecoder;
import org.bilbrook.protocol.sbe.gateway.ReceiptDecoder;
import org.bilbrook.protocol.sbe.gateway.ServerStatusDecoder;
import org.bilbrook.protocol.sbe.gateway.SessionClosedDecoder;
import org.bilbrook.protocol.sbe.gateway.StandbyAcceptedDecoder;
import org.bilbrook.protocol.sbe.gateway.StandbyEncoder;
import org.bilbrook.protocol.sbe.gateway.StatusDecoder;
import org.bilbrook.protocol.sbe.gateway.StoredOutcomesDecoder;
import org.bilbrook.protocol.sbe.gateway.UseStreamDecoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.TimeoutClock;
import org.jspecify.annotations.Nullable;

/** A gateway's connection to one ingress worker: its requests, timeouts and decoding. */
final class IngressLink implements ConnectionHandler {
  /** For a handshake or a first reply between processes that may just have started. */
  static final long COLD_TIMEOUT_NS = MILLISECONDS.toNanos(5000);

  /** For a TCP connect, a logon's first reply and a standby's silence, after the first session. */
  static final long MIN_RECONNECT_TIMEOUT_NS = MILLISECONDS.toNanos(500);

  private static final long TIMESTAMP_INTERVAL_NS = MILLISECONDS.toNanos(100);

  private static final int SCHEMA_VERSION = MessageHeaderEncoder.SCHEMA_VERSION;

  /** Receives the events of a link. */
  interface Listener {
    /** Returns whether any link of this client has received LogonAccepted. */
    boolean hasHadSession();

    /** The report is in {@link IngressLink#getProgress}. */
    void onServerStatus(IngressLink link, long receiveTimeNs);

    /** Passes about ten timestamps in each second of arrival. */
    void onTimestamp(IngressLink link, long marketTimeNs, long receiveTimeNs);

    void onEndpoints(List<Endpoint> endpoints, long receiveTimeNs);

    void onMove(IngressLink link);

    void onStreamRequested(IngressLink link, long receiveTimeNs);

    /** The message is in {@link IngressLink#getStatus}. */
    void onStatus(IngressLink link);

    void onLogonAccepted(IngressLink link, LogonAcceptedDecoder message, long receiveTimeNs);

    void onOutcomes(IngressLink link, DirectBuffer buffer, int offset, int limit);

    void onReceipt(String receipt);

    void onStoredOutcomes(
        IngressLink link, long firstSequence, DirectBuffer buffer, int offset, int limit);

    void onDisconnect(IngressLink link, DisconnectCode code, String reason);

    /** The session or logon has ended, and the connection stays open. */
    void onSessionClosed(IngressLink link, DisconnectCode code, String reason);

    void onSilence(IngressLink link);

    /** The connection or the attempt has ended. */
    void onClosed(IngressLink link, String reason);
  }

  private final GatewaySettings settings;
  private final Listener listener;
  private final Endpoint endpoint;
  private final boolean isPreferred;
  private final Connection connection;
  private final NanoClock clock;
  private final TimeoutClock silence;
  private final ServerStatusDecoder serverStatus = new ServerStatusDecoder();
  private final UnsafeBuffer statusBuffer = new UnsafeBuffer(new byte[StatusDecoder.BLOCK_LENGTH]);
  private final StatusDecoder status =
      new StatusDecoder().wrap(statusBuffer, 0, StatusDecoder.BLOCK_LENGTH, SCHEMA_VERSION);
  private final StandbyAcceptedDecoder standbyAccepted = new StandbyAcceptedDecoder();

  private long statusReceiveTimeNs;
  private long timestampTimeNs;
  private long replyTimeoutNs;
  private long silenceTimeoutNs;
  private @Nullable ServerProgress progress;
  private boolean isDraining;
  private boolean isConnected;
  private boolean isSilent;
  private boolean hasStatus;
  private boolean isLogonSent;

  /**
   * The abandoned logons whose SessionClosed has not arrived. An ingress ends each logon with
   * exactly one, so every message up to it belongs to that logon or an earlier request.
   */
  private int abandonedLogonCount;

  /** Starts to connect. {@code replyTimeoutNs} is as for {@link #setReplyTimeoutNs}. */
  IngressLink(
      GatewaySettings settings,
      Endpoint endpoint,
      boolean isPreferred,
      long replyTimeoutNs,
      Network network,
      Listener listener) {
    this.settings = settings;
    this.endpoint = endpoint;
    this.listener = listener;
    this.replyTimeoutNs = replyTimeoutNs;
    silenceTimeoutNs = replyTimeoutNs;
    clock = network.getClock();
    timestampTimeNs = clock.nanoTime();
    silence = new TimeoutClock(timestampTimeNs);
    var address = InetSocketAddress.createUnresolved(endpoint.host(), endpoint.port());
    connection = network.connect(address, settings.security().apply(endpoint), this);
    this.isPreferred = isPreferred;
  }

  Endpoint getEndpoint() {
    return endpoint;
  }

  Connection getConnection() {
    return connection;
  }

  /** Returns the ingress's last report, or null before it has authenticated the connection. */
  @Nullable ServerProgress getProgress() {
    return progress;
  }

  boolean isDraining() {
    return isDraining;
  }

  boolean isSilent() {
    return isSilent;
  }

  /** Returns whether the connection has a session or a pending logon. */
  boolean hasLogon() {
    return isLogonSent;
  }

  /** Returns the last status on this connection, or null. */
  @Nullable StatusDecoder getStatus() {
    return hasStatus ? status : null;
  }

  long getStatusReceiveTimeNs() {
    return statusReceiveTimeNs;
  }

  /** Sets the timeout for a TCP connect, and for silence outside a session. */
  void setReplyTimeoutNs(long timeoutNs) {
    replyTimeoutNs = timeoutNs;
  }

  /** Reports silence once. A handshake has no timeout here, since it may wait at a busy ingress. */
  void checkTimeout(long nowNs) {
    if (isSilent || connection.isHandshaking() || !silence.checkExpiry(nowNs, silenceTimeoutNs)) {
      return;
    }
    isSilent = true;
    if (isConnected) {
      listener.onSilence(this);
    } else {
      connection.close("no connection for " + NANOSECONDS.toMillis(silenceTimeoutNs) + " ms");
    }
  }

  void sendLogon(long instanceId, long attempt, long epoch, String receipt) {
    boolean isReconnect = epoch != 0;
    var buffer = new ExpandableArrayBuffer();
    LogonEncoder logon =
        new LogonEncoder()
            .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
            .clientInstanceId(instanceId)
            .attempt(attempt)
            .renewalDigest(LeaseRenewal.computeRenewalDigest(settings.token(), instanceId))
            .gatewayId(settings.gatewayId())
            .isReconnect(encodeFlag(isReconnect))
            .epoch(epoch)
            .isPublisher(encodeFlag(settings.isPublisher()))
            .isConditional(encodeFlag(settings.isConditional()))
            .maxVersion(SCHEMA_VERSION)
            .firm(settings.firm())
            .token(settings.token())
            .receipt(receipt);
    isLogonSent = true;
    awaitReply();
    connection.send(buffer, 0, logon.limit());
  }

  /** Also ends the session or logon of this connection. */
  void sendStandby() {
    abandonedLogonCount += isLogonSent ? 1 : 0;
    resetSession();
    awaitReply();
    var buffer = new ExpandableArrayBuffer();
    StandbyEncoder standby =
        new StandbyEncoder()
            .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
            .gatewayId(settings.gatewayId())
            .isPublisher(encodeFlag(settings.isPublisher()))
            .isPreferred(encodeFlag(isPreferred))
            .isConditional(encodeFlag(settings.isConditional() && !listener.hasHadSession()))
            .maxVersion(SCHEMA_VERSION)
            .firm(settings.firm())
            .token(settings.token());
    connection.send(buffer, 0, standby.limit());
  }

  @Override
  public void onConnected(Connection connection) {
    isConnected = true;
    sendStandby();
  }

  @Override
  public void onPartialMessage(Connection connection, int receivedLength, long receiveTimeNs) {
    silence.restartAt(receiveTimeNs);
  }

  @Override
  public void onMessage(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    int templateId = GatewayMessages.readTemplateId(buffer, offset, length);
    silence.restartAt(receiveTimeNs);
    if (isSilent) {
      isSilent = false;
      listener.onServerStatus(this, receiveTimeNs);
    }
    if (abandonedLogonCount > 0) {
      abandonedLogonCount -= templateId == SessionClosedDecoder.TEMPLATE_ID ? 1 : 0;
      return;
    }
    switch (templateId) {
      case StatusDecoder.TEMPLATE_ID ->
          readStatus(
              buffer,
              checkBlock(buffer, offset, length, StatusDecoder.BLOCK_LENGTH),
              receiveTimeNs);
      case OutcomesDecoder.TEMPLATE_ID ->
          listener.onOutcomes(this, buffer, getBodyOffset(buffer, offset), offset + length);
      case StoredOutcomesDecoder.TEMPLATE_ID -> {
        int blockLength = StoredOutcomesDecoder.BLOCK_LENGTH;
        int blockOffset = checkBlock(buffer, offset, length, blockLength);
        var message =
            new StoredOutcomesDecoder().wrap(buffer, blockOffset, blockLength, SCHEMA_VERSION);
        int bodyOffset = GatewayMessages.getBodyOffset(buffer, offset);
        listener.onStoredOutcomes(
            this, message.firstGatewaySequence(), buffer, bodyOffset, offset + length);
      }
      case LogonAcceptedDecoder.TEMPLATE_ID -> {
        int blockLength = LogonAcceptedDecoder.BLOCK_LENGTH;
        int blockOffset = checkBlock(buffer, offset, length, blockLength);
        if (!isLogonSent) {
          throw new FormatException("LogonAccepted arrived before Logon was sent");
        }
        listener.onLogonAccepted(
            this,
            new LogonAcceptedDecoder().wrap(buffer, blockOffset, blockLength, SCHEMA_VERSION),
            receiveTimeNs);
      }
      case StandbyAcceptedDecoder.TEMPLATE_ID -> {
        int blockLength = StandbyAcceptedDecoder.BLOCK_LENGTH;
        int blockOffset = checkBlock(buffer, offset, length, blockLength);
        standbyAccepted.wrap(buffer, blockOffset, blockLength, SCHEMA_VERSION);
        listener.onTimestamp(this, standbyAccepted.marketTimeNs(), receiveTimeNs);
      }
      case UseStreamDecoder.TEMPLATE_ID -> listener.onStreamRequested(this, receiveTimeNs);
      case ReceiptDecoder.TEMPLATE_ID ->
          listener.onReceipt(
              GatewayMessages.readText(
                  buffer, GatewayMessages.getBodyOffset(buffer, offset), offset + length));
      case ServerStatusDecoder.TEMPLATE_ID ->
          readServerStatus(
              buffer,
              checkBlock(buffer, offset, length, ServerStatusDecoder.BLOCK_LENGTH),
              receiveTimeNs);
      case EndpointsDecoder.TEMPLATE_ID ->
          listener.onEndpoints(
              Endpoint.parseLines(
                  GatewayMessages.readText(buffer, getBodyOffset(buffer, offset), offset + length)),
              receiveTimeNs);
      case MoveDecoder.TEMPLATE_ID -> listener.onMove(this);
      case DisconnectDecoder.TEMPLATE_ID, SessionClosedDecoder.TEMPLATE_ID ->
          readDisconnect(
              templateId,
              buffer,
              checkBlock(buffer, offset, length, DisconnectDecoder.BLOCK_LENGTH),
              getBodyOffset(buffer, offset),
              offset + length);
      default -> throw new FormatException("unknown templateId " + templateId);
    }
  }

  @Override
  public void onClosed(Connection connection, String reason) {
    resetSession();
    listener.onClosed(this, reason);
  }

  private void resetSession() {
    hasStatus = false;

    isLogonSent = false;
  }

  private void awaitReply() {
    silenceTimeoutNs = replyTimeoutNs;
    silence.restartAt(clock.nanoTime());
  }

  private void readServerStatus(DirectBuffer buffer, int blockOffset, long receiveTimeNs) {
    var report =
        serverStatus
            .wrap(buffer, blockOffset, ServerStatusDecoder.BLOCK_LENGTH, SCHEMA_VERSION)
            .progress();
    progress = new ServerProgress(report.epoch(), report.term(), report.positionNs());
    isDraining = report.isDraining() != 0;

    listener.onServerStatus(this, receiveTimeNs);
  }

  private void readStatus(DirectBuffer buffer, int blockOffset, long receiveTimeNs) {
    statusBuffer.putBytes(0, buffer, blockOffset, StatusDecoder.BLOCK_LENGTH);
    if (status.frameIntervalNs() <= 0 || status.silenceTimeoutMs() <= 0) {
      throw new FormatException("frameIntervalNs and silenceTimeoutMs must be positive");
    }
    hasStatus = true;
    statusReceiveTimeNs = receiveTimeNs;
    silenceTimeoutNs = MILLISECONDS.toNanos(status.silenceTimeoutMs());
    if (receiveTimeNs - timestampTimeNs >= TIMESTAMP_INTERVAL_NS) {
      timestampTimeNs = receiveTimeNs;
      listener.onTimestamp(this, status.marketTimeNs(), receiveTimeNs);
    }
    listener.onStatus(this);
  }

  /** Also reads SessionClosed, which has the same fields. */
  private void readDisconnect(
      int templateId, DirectBuffer buffer, int blockOffset, int reasonOffset, int limit) {
    var message =
        new DisconnectDecoder()
            .wrap(buffer, blockOffset, DisconnectDecoder.BLOCK_LENGTH, SCHEMA_VERSION);
    DisconnectCode code = DisconnectCode.fromCode(message.code());
    String reason = code + ": " + GatewayMessages.readText(buffer, reasonOffset, limit);
    if (templateId == SessionClosedDecoder.TEMPLATE_ID && isLogonSent) {
      resetSession();
      listener.onSessionClosed(this, code, reason);
    } else {
      listener.onDisconnect(this, code, reason);
    }
  }

  private static short encodeFlag(boolean value) {
    return (short) (value ? 1 : 0);
  }
}
