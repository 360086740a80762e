package org.bilbrook.client.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.bilbrook.protocol.GatewayMessages.checkBlock;
import static org.bilbrook.protocol.GatewayMessages.getBodyOffset;

import java.net.InetSocketAddress;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.Endpoint;
import org.bilbrook.protocol.DisconnectCode;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.GatewayMessages;
import org.bilbrook.protocol.sbe.gateway.DisconnectDecoder;
import org.bilbrook.protocol.sbe.gateway.EndpointsDecoder;
import org.bilbrook.protocol.sbe.gateway.LogonAcceptedDecoder;
import org.bilbrook.protocol.sbe.gateway.LogonEncoder;
import org.bilbrook.protocol.sbe.gateway.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.gateway.MoveDecoder;
import org.bilbrook.protocol.sbe.gateway.OutcomesDecoder;
import org.bilbrook.protocol.sbe.gateway.ReceiptDecoder;
import org.bilbrook.protocol.sbe.gateway.SessionClosedDecoder;
import org.bilbrook.protocol.sbe.gateway.StandbyAcceptedDecoder;
import org.bilbrook.protocol.sbe.gateway.StandbyEchoEncoder;
import org.bilbrook.protocol.sbe.gateway.StandbyEncoder;
import org.bilbrook.protocol.sbe.gateway.StatusDecoder;
import org.bilbrook.protocol.sbe.gateway.StoredOutcomesDecoder;
import org.bilbrook.protocol.sbe.gateway.UseStreamDecoder;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.ReconnectingLink;
import org.jspecify.annotations.Nullable;

/** A gateway's connection to one ingress worker at a time: its requests, timeouts and decoding. */
final class IngressLink implements ConnectionHandler {
  private static final long MIN_RETRY_DELAY_NS = MILLISECONDS.toNanos(5);
  private static final long MAX_RETRY_DELAY_NS = MILLISECONDS.toNanos(250);

  /** For a handshake or a first reply between processes that may just have started. */
  static final long COLD_TIMEOUT_NS = MILLISECONDS.toNanos(5000);

  /** Half of a session's lease, so that the other half remains for the next attempt. */
  private static final long MIN_RECONNECT_TIMEOUT_NS = MILLISECONDS.toNanos(500);

  private static final int SCHEMA_VERSION = MessageHeaderEncoder.SCHEMA_VERSION;

  /** Receives the events of a link. */
  interface Listener {
    void onConnected(IngressLink link);

    void onStandbyAccepted(IngressLink link, long marketTimeNs, long receiveTimeNs);

    void onMove(IngressLink link);

    void onStreamRequested(IngressLink link, long receiveTimeNs);

    /** The message is in {@link IngressLink#getStatus}. */
    void onStatus(IngressLink link);

    void onLogonAccepted(IngressLink link, LogonAcceptedDecoder message, long receiveTimeNs);

    void onOutcomes(IngressLink link, DirectBuffer buffer, int offset, int limit);

    void onReceipt(String receipt);

    void onStoredOutcomes(
        Connection connection, long firstSequence, DirectBuffer buffer, int offset, int limit);

    void onDisconnect(IngressLink link, DisconnectCode code, String reason);

    /** The session or logon has ended, and the connection stays open. */
    void onSessionClosed(IngressLink link, DisconnectCode code, String reason);

    /** The ingress is silent, and the connection is still open. */
    void onSilence(IngressLink link, String reason);

    /** An established connection has closed. */
    void onClosed(IngressLink link, String reason);
  }

  private final GatewaySettings settings;
  private final Listener listener;
  private final ReconnectingLink link;
  private final UnsafeBuffer statusBuffer = new UnsafeBuffer(new byte[StatusDecoder.BLOCK_LENGTH]);
  private final StatusDecoder status =
      new StatusDecoder().wrap(statusBuffer, 0, StatusDecoder.BLOCK_LENGTH, SCHEMA_VERSION);
  private final StandbyAcceptedDecoder standbyAccepted = new StandbyAcceptedDecoder();
  private final StandbyEchoEncoder standbyEcho =
      new StandbyEchoEncoder()
          .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder());
  private long statusReceiveTimeNs;
  private long logonReplyTimeoutNs = COLD_TIMEOUT_NS;
  private int endpointIndex;
  private int handledFailureCount;
  private boolean hasStatus;
  private boolean isStandbyAccepted;
  private boolean isLogonSent;

  /** Whether the messages of an abandoned session may still precede StandbyAccepted. */
  private boolean isLeavingSession;

  /** Starts at the first endpoint, and connects only in {@link #doWork}. */
  IngressLink(GatewaySettings settings, Network network, Listener listener) {
    this.settings = settings;
    this.listener = listener;
    Endpoint endpoint = settings.ingresses().get(0);
    link =
        new ReconnectingLink(
            network, getAddress(endpoint), settings.security().apply(endpoint), this);
    link.setRetryDelayNs(MIN_RETRY_DELAY_NS, MAX_RETRY_DELAY_NS);
    link.setConnectTimeoutNs(COLD_TIMEOUT_NS);
    link.setIdleHandler(reason -> listener.onSilence(this, reason));
  }

  long getLogonReplyTimeoutNs() {
    return logonReplyTimeoutNs;
  }

  int getEndpointIndex() {
    return endpointIndex;
  }

  Endpoint getEndpoint() {
    return settings.ingresses().get(endpointIndex);
  }

  /** Selects the target of the next attempt. */
  void setEndpointIndex(int index) {
    endpointIndex = index;
    link.setEndpoint(getAddress(getEndpoint()), settings.security().apply(getEndpoint()));
  }

  @Nullable Connection getConnection() {
    return link.getConnection();
  }

  /** Returns whether the ingress has accepted the connection as a standby, and has no logon yet. */
  boolean isOnStandby() {
    return isStandbyAccepted && !isLogonSent && link.isConnected();
  }

  /** Unlike {@link #isLogonSent}, this stays true until {@link Listener#onClosed}. */
  boolean hasLogon() {
    return isLogonSent;
  }

  boolean isLogonSent() {
    return isLogonSent && link.isConnected();
  }

  /** Returns the last status on this connection, or null. */
  @Nullable StatusDecoder getStatus() {
    return hasStatus ? status : null;
  }

  long getStatusReceiveTimeNs() {
    return statusReceiveTimeNs;
  }

  /** Returns the cause if an attempt to connect has failed since the last call, or null. */
  @Nullable String pollFailure() {
    if (link.getFailureCount() == handledFailureCount) {
      return null;
    }
    handledFailureCount = link.getFailureCount();
    return link.getLastCloseReason();
  }

  int doWork() {
    return link.doWork();
  }

  /**
   * Shortens the timeouts and the backoff, once the client has had a session. With cancel on
   * disconnect, the client must log on again within 1 s of the end of an outage.
   */
  void shortenTimeouts(long silenceTimeoutNs) {
    logonReplyTimeoutNs = Math.max(MIN_RECONNECT_TIMEOUT_NS, silenceTimeoutNs);
    link.setTcpConnectTimeoutNs(logonReplyTimeoutNs);
    link.disableHandshakeBackoff();
  }

  void sendLogon(long instanceId, long attempt, long epoch, String receipt) {
    boolean isReconnect = epoch != 0;
    var buffer = new ExpandableArrayBuffer();
    LogonEncoder logon =
        new LogonEncoder()
            .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
            .clientInstanceId(instanceId)
            .attempt(attempt)
            .gatewayId(settings.gatewayId())
            .isReconnect(encodeFlag(isReconnect))
            .epoch(epoch)
            .isPublisher(encodeFlag(settings.isPublisher()))
            .maxVersion(SCHEMA_VERSION)
            .firm(settings.firm())
            .token(settings.token())
            .receipt(receipt);
    isLogonSent = true;
    link.setIdleTimeoutNs(logonReplyTimeoutNs);
    link.restartIdleTimer();
    link.send(buffer, 0, logon.limit());
  }

  /** Also ends the session or logon of this connection. */
  void sendStandby(boolean isPreferred) {
    isLeavingSession = isLogonSent;
    resetSession();
    link.setIdleTimeoutNs(COLD_TIMEOUT_NS);
    link.restartIdleTimer();
    var buffer = new ExpandableArrayBuffer();
    StandbyEncoder standby =
        new StandbyEncoder()
            .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
            .gatewayId(settings.gatewayId())
            .isPublisher(encodeFlag(settings.isPublisher()))
            .isPreferred(encodeFlag(isPreferred))
            .maxVersion(SCHEMA_VERSION)
            .firm(settings.firm())
            .token(settings.token());
    link.send(buffer, 0, standby.limit());
  }

  /** Reports a timestamp of the standby link, with which the ingress tells a route from a clock. */
  void sendStandbyEcho(long marketTimeNs, long receiveTimeNs) {
    standbyEcho.marketTimeNs(marketTimeNs).receiveTimeNs(receiveTimeNs);
    link.send(standbyEcho.buffer(), 0, standbyEcho.limit());
  }

  /** Closes the current connection or attempt. */
  void disconnect(String reason) {
    link.reconnect(reason);
  }

  void close() {
    link.close();
  }

  @Override
  public void onConnected(Connection connection) {
    handledFailureCount = 0;
    link.setIdleTimeoutNs(COLD_TIMEOUT_NS);
    listener.onConnected(this);
  }

  @Override
  public void onMessage(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    int templateId = GatewayMessages.readTemplateId(buffer, offset, length);
    if (isLeavingSession && templateId != StandbyAcceptedDecoder.TEMPLATE_ID) {
      return;
    }
    isLeavingSession = false;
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
            connection, message.firstGatewaySequence(), buffer, bodyOffset, offset + length);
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
        isStandbyAccepted = true;
        int blockLength = StandbyAcceptedDecoder.BLOCK_LENGTH;
        int blockOffset = checkBlock(buffer, offset, length, blockLength);
        standbyAccepted.wrap(buffer, blockOffset, blockLength, SCHEMA_VERSION);
        listener.onStandbyAccepted(this, standbyAccepted.marketTimeNs(), receiveTimeNs);
      }
      case UseStreamDecoder.TEMPLATE_ID -> listener.onStreamRequested(this, receiveTimeNs);
      case ReceiptDecoder.TEMPLATE_ID ->
          listener.onReceipt(
              GatewayMessages.readText(
                  buffer, GatewayMessages.getBodyOffset(buffer, offset), offset + length));
      case EndpointsDecoder.TEMPLATE_ID -> {}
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
    isLeavingSession = false;
    resetSession();
    listener.onClosed(this, reason);
  }

  private void resetSession() {
    hasStatus = false;
    isStandbyAccepted = false;
    isLogonSent = false;
  }

  private void readStatus(DirectBuffer buffer, int blockOffset, long receiveTimeNs) {
    statusBuffer.putBytes(0, buffer, blockOffset, StatusDecoder.BLOCK_LENGTH);
    if (status.frameIntervalNs() <= 0 || status.silenceTimeoutMs() <= 0) {
      throw new FormatException("frameIntervalNs and silenceTimeoutMs must be positive");
    }
    hasStatus = true;
    statusReceiveTimeNs = receiveTimeNs;
    link.setIdleTimeoutNs(MILLISECONDS.toNanos(status.silenceTimeoutMs()));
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

  private static InetSocketAddress getAddress(Endpoint endpoint) {
    return InetSocketAddress.createUnresolved(endpoint.host(), endpoint.port());
  }
}
