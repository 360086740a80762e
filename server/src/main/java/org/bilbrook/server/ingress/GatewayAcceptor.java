package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.protocol.DisconnectCode;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.GatewayMessages;
import org.bilbrook.protocol.sbe.gateway.LeaseRenewalDecoder;
import org.bilbrook.protocol.sbe.gateway.LogonDecoder;
import org.bilbrook.protocol.sbe.gateway.MessageHeaderDecoder;
import org.bilbrook.protocol.sbe.gateway.StandbyDecoder;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.limits.ConnectionBudget;
import org.bilbrook.server.node.witness.WitnessStore.ReceiptVerdict;
import org.bilbrook.transport.Acceptor;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.jspecify.annotations.Nullable;

/** Handles firms' connections: authenticates the logon, and then decodes and dispatches frames. */
final class GatewayAcceptor implements Acceptor, ConnectionHandler {
  private static final int LOGON_TIMEOUT_SECONDS = 5;
  private static final int MAX_ANONYMOUS_COUNT = 4096;
  private static final int MAX_QUEUED_BYTES = 16 << 20;

  private record Rejection(DisconnectCode code, String reason) {}

  private final SequencedMap<Connection, Long> anonymousSinceNs = new LinkedHashMap<>();

  /** The final rejection of each {@code Standby} whose connection may still bring a receipt. */
  private final Map<Connection, Rejection> deferredRejections = new HashMap<>();

  /** The start of the TLS handshake of each open connection. */
  private final Map<Connection, Long> openTimesNs = new HashMap<>();

  private final Int2ObjectHashMap<GatewayLimits> limitsByGatewayId = new Int2ObjectHashMap<>();

  private final ConnectionBudget budget = new ConnectionBudget();
  private final MessageHeaderDecoder header = new MessageHeaderDecoder();
  private final Supplier<FirmRegistry> registry;
  private final ReceiptIssuer receipts;
  private final NanoClock clock;
  private final SessionTable sessions;
  private final StandbyTable standbys;
  private final FrameReceiver frames;
  private final ResultWindow results;
  private final LeaseRenewalReceiver renewals;
  private final ReplyWriter replies;
  private final IngressMonitor monitor;
  private final EndpointPublisher endpoints;
  private boolean hasLeader;

  private @Nullable String unavailableReason = "the ingress is starting";

  GatewayAcceptor(
      IngressConfig config,
      NanoClock clock,
      SessionTable sessions,
      StandbyTable standbys,
      FrameReceiver frames,
      ResultWindow results,
      LeaseRenewalReceiver renewals,
      ReplyWriter replies,
      IngressMonitor monitor) {
    registry = config.firmRegistry();
    receipts = config.receipts();
    this.clock = clock;
    this.sessions = sessions;
    this.standbys = standbys;
    this.frames = frames;
    this.results = results;
    this.renewals = renewals;
    this.replies = replies;
    this.monitor = monitor;
    endpoints = new EndpointPublisher(config.topology());
    sessions.setDetachListener(this::awaitNextLogon);
  }

  void setHasLeader(boolean value) {
    hasLeader = value;
  }

  /** Sets why logons are sent elsewhere, or null to accept them. */
  void setUnavailableReason(@Nullable String reason) {
    unavailableReason = reason;
  }

  /** Accepts a connection without TLS, which may only renew a lease. */
  ConnectionHandler acceptPlaintext(Connection connection) {
    accept(connection);
    return new PlaintextHandler();
  }

  void sendEndpointChanges(long nowNs) {
    endpoints.sendChanges(nowNs);
  }

  /** Closes the connections that have not logged on in time. */
  void closeExpiredConnections(long drainTimeNs) {
    while (!anonymousSinceNs.isEmpty()) {
      Map.Entry<Connection, Long> oldest = anonymousSinceNs.firstEntry();
      if (drainTimeNs - oldest.getValue() < SECONDS.toNanos(LOGON_TIMEOUT_SECONDS)) {
        return;
      }
      String reason = "no logon within " + LOGON_TIMEOUT_SECONDS + " s";
      Rejection rejection =
          deferredRejections.getOrDefault(
              oldest.getKey(), new Rejection(DisconnectCode.TIMEOUT, reason));
      rejectConnection(oldest.getKey(), rejection.code, rejection.reason);
    }
  }

  @Override
  public boolean admitConnection(InetSocketAddress remoteAddress) {
    long nowNs = clock.nanoTime();
    boolean isAdmitted = budget.admitConnection(remoteAddress, nowNs);
    if (!isAdmitted) {
      String reason = "too many connections of this address have not logged on";
      monitor.recordDisconnect(remoteAddress, DisconnectCode.THROTTLED, reason, nowNs);
    }
    return isAdmitted;
  }

  @Override
  public ConnectionHandler accept(Connection connection) {
    connection.setMaxMessageLength(GatewayMessages.MAX_LOGON_LENGTH);
    connection.setMaxQueuedBytes(MAX_QUEUED_BYTES);
    if (anonymousSinceNs.size() >= MAX_ANONYMOUS_COUNT) {
      // Closing the oldest keeps idle connections from locking out a gateway that logs on at once.
      rejectConnection(
          anonymousSinceNs.firstEntry().getKey(),
          DisconnectCode.THROTTLED,
          "more than " + MAX_ANONYMOUS_COUNT + " connections have not logged on");
    }

    anonymousSinceNs.put(connection, clock.nanoTime());
    openTimesNs.put(connection, clock.nanoTime() - connection.getHandshakeDurationNs());
    return this;
  }

  @Override
  public void onMessage(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    try {
      if (GatewayMessages.readTemplateId(buffer, offset, length) == StandbyDecoder.TEMPLATE_ID) {
        acceptStandby(connection, StandbyRequest.decode(buffer, offset, length), receiveTimeNs);
      } else if (hasTemplateId(buffer, offset, length, LeaseRenewalDecoder.TEMPLATE_ID)) {
        acceptRenewal(connection, buffer, offset, length);
      } else {
        acceptLogon(connection, Logon.decode(buffer, offset, length), receiveTimeNs);
      }
    } catch (FormatException e) {
      rejectConnection(connection, DisconnectCode.PROTOCOL_ERROR, String.valueOf(e.getMessage()));
    }
  }

  @Override
  public void onOversizedMessage(Connection connection, String reason) {
    rejectConnection(connection, DisconnectCode.PROTOCOL_ERROR, reason);
  }

  @Override
  public void onClosed(Connection connection, String reason) {
    standbys.remove(connection);
    deferredRejections.remove(connection);
    openTimesNs.remove(connection);
    if (anonymousSinceNs.remove(connection) != null) {
      monitor.recordClosed(connection.getRemoteAddress(), reason, clock.nanoTime());
    }
  }

  private void awaitNextLogon(GatewaySession session) {
    anonymousSinceNs.put(session.connection, clock.nanoTime());
    session.connection.setHandler(new DetachedHandler(session.limits));
    session.connection.setReadEnabled(true);
  }

  private boolean hasTemplateId(DirectBuffer buffer, int offset, int length, int templateId) {
    return length >= GatewayMessages.HEADER_LENGTH
        && header.wrap(buffer, offset).templateId() == templateId;
  }

  private void acceptLogon(Connection connection, Logon logon, long nowNs) {
    // A delayed first logon must not fence a later client, so it has its connection's time.
    long connectTimeNs = logon.isReconnect() ? nowNs : openTimesNs.getOrDefault(connection, nowNs);
    // The receipt comes first, because a rollback may have erased the token, role or firm.
    ReceiptVerdict verdict = receipts.checkReceipt(logon);
    if (verdict == ReceiptVerdict.CONTRADICTING) {
      String reason = "the receipt of " + logon + " proves a commit that the log lacks";
      rejectConnection(connection, DisconnectCode.UNAVAILABLE, reason);
      return;
    }
    Firm firm = authorizeGateway(connection, logon, verdict == ReceiptVerdict.UNDECIDED, nowNs);
    if (firm != null) {
      standbys.remove(connection);
      connection.setMaxMessageLength(GatewayMessages.MAX_FRAME_LENGTH);
      connection.setHandler(
          new SessionHandler(
              sessions.openSession(
                  connection, logon, firm, getLimits(logon, nowNs), connectTimeNs, nowNs)));
    }
  }

  /** A worker that rejects logons renews no lease, since the client could not trade there. */
  private void acceptRenewal(Connection connection, DirectBuffer buffer, int offset, int length) {
    if (unavailableReason == null) {
      renewals.forwardRenewal(buffer, offset, length);
    }
    budget.refundConnection(connection.getRemoteAddress(), clock.nanoTime());
    anonymousSinceNs.remove(connection);
    connection.close("the lease renewal was read");
  }

  private void acceptStandby(Connection connection, StandbyRequest request, long nowNs) {
    Firm firm = authorizeGateway(connection, request, false, nowNs);
    if (firm != null) {
      connection.setHandler(this);
      connection.setMaxMessageLength(GatewayMessages.MAX_LOGON_LENGTH);
      standbys.add(connection, request, firm, nowNs);
    }
  }

  /**
   * Returns the gateway's firm, or rejects the connection and returns null.
   *
   * @param hasLaterReceipt whether the gateway has proved a commit that this ingress has not seen
   */
  private @Nullable Firm authorizeGateway(
      Connection connection, GatewayIdentity identity, boolean hasLaterReceipt, long nowNs) {
    if (unavailableReason != null) {
      rejectConnection(connection, DisconnectCode.UNAVAILABLE, unavailableReason);
      return null;
    }
    if (identity.isPublisher() && !registry.get().isConfirmed()) {
      rejectConnection(connection, DisconnectCode.UNAVAILABLE, FirmRegistry.UNCONFIRMED_REASON);
      return null;
    }
    Firm firm = registry.get().authenticateFirm(identity.firmName(), identity.token());
    if (firm == null) {
      String reason =
          "firm " + identity.firmName() + " is unknown or revoked, or the token is wrong";
      rejectCredentials(
          connection, identity, DisconnectCode.NOT_AUTHENTICATED, reason, hasLaterReceipt);
      return null;
    }
    FirmRole role = identity.isPublisher() ? FirmRole.PUBLISHER : FirmRole.GATEWAY;
    if (!firm.hasRole(role) || !firm.gatewayIds().contains(identity.gatewayId())) {
      String reason =
          "firm %s has roles %s and gateways %s, but logs on as %s %d"
              .formatted(firm.name(), firm.roles(), firm.gatewayIds(), role, identity.gatewayId());
      rejectCredentials(
          connection, identity, DisconnectCode.NOT_AUTHORIZED, reason, hasLaterReceipt);
      return null;
    }
    StandbyRequest standby =
        identity instanceof Logon ? standbys.findRequest(connection, identity.gatewayId()) : null;
    if (!getLimits(identity, nowNs).tryAdmitLogon(identity, standby, nowNs)) {
      String reason =
          identity
              + " exceeds "
              + GatewayLimits.getMaxLogonsPerSecond(identity)
              + " logons a second";
      rejectConnection(connection, DisconnectCode.THROTTLED, reason);
      return null;
    }
    anonymousSinceNs.remove(connection);
    deferredRejections.remove(connection);
    endpoints.addConnection(connection, identity.gatewayId());
    budget.recordLogon(connection.getRemoteAddress(), firm.name(), nowNs);
    return firm;
  }

  /**
   * {@code code} is final, so only an ingress with a current registry may send it, and only after
   * it has read the client's receipt. A client sends that in the {@code Logon} that follows the
   * first {@code ServerStatus}.
   */
  private void rejectCredentials(
      Connection connection,
      GatewayIdentity identity,
      DisconnectCode code,
      String reason,
      boolean hasLaterReceipt) {
    if (!hasLeader || hasLaterReceipt || registry.get().isStale()) {
      rejectConnection(
          connection,
          DisconnectCode.UNAVAILABLE,
          reason + "; the ingress is cut off, so its list of firms may be out of date");
    } else if (identity instanceof StandbyRequest
        && anonymousSinceNs.containsKey(connection)
        && deferredRejections.putIfAbsent(connection, new Rejection(code, reason)) == null) {
      replies.sendEmptyServerStatus(connection);
    } else {
      rejectConnection(connection, code, reason);
    }
  }

  private GatewayLimits getLimits(GatewayIdentity identity, long nowNs) {
    return limitsByGatewayId.computeIfAbsent(identity.gatewayId(), _ -> new GatewayLimits(nowNs));
  }

  private void rejectConnection(Connection connection, DisconnectCode code, String reason) {
    anonymousSinceNs.remove(connection);
    deferredRejections.remove(connection);
    if (code == DisconnectCode.UNAVAILABLE) {
      budget.refundConnection(connection.getRemoteAddress(), clock.nanoTime());
    }
    monitor.recordDisconnect(connection.getRemoteAddress(), code, reason, clock.nanoTime());
    replies.sendDisconnect(connection, code, reason);
  }

  private final class PlaintextHandler implements ConnectionHandler {
    @Override
    public void onMessage(
        Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      acceptRenewal(connection, buffer, offset, length);
    }

    @Override
    public void onClosed(Connection connection, String reason) {
      GatewayAcceptor.this.onClosed(connection, reason);
    }
  }

  /** Skips the messages that a gateway sent before it learned of the end of its session. */
  private final class DetachedHandler implements ConnectionHandler {
    private final GatewayLimits limits;

    DetachedHandler(GatewayLimits limits) {
      this.limits = limits;
    }

    @Override
    public void onMessage(
        Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      if (hasTemplateId(buffer, offset, length, LogonDecoder.TEMPLATE_ID)
          || hasTemplateId(buffer, offset, length, StandbyDecoder.TEMPLATE_ID)) {
        GatewayAcceptor.this.onMessage(connection, buffer, offset, length, receiveTimeNs);
      } else if (!limits.shortFrames.tryTakeToken(receiveTimeNs)) {
        rejectConnection(connection, DisconnectCode.THROTTLED, "too many frames without a session");
      }
    }

    @Override
    public void onClosed(Connection connection, String reason) {
      GatewayAcceptor.this.onClosed(connection, reason);
    }
  }

  private final class SessionHandler implements ConnectionHandler {
    private final GatewaySession session;

    SessionHandler(GatewaySession session) {
      this.session = session;
    }

    @Override
    public void onMessage(
        Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
      if (hasTemplateId(buffer, offset, length, StandbyDecoder.TEMPLATE_ID)) {
        sessions.detachSession(session, DisconnectCode.UNAVAILABLE, "the client left the session");
        GatewayAcceptor.this.onMessage(connection, buffer, offset, length, receiveTimeNs);
        return;
      }
      frames.onStreamMessage(session, buffer, offset, length, receiveTimeNs);
      // Results are never refused, so a publisher gets backpressure instead.
      if (session.isPublisher() && results.shouldPausePublisher(session)) {
        session.isReadPaused = true;
        session.resultBytesSincePause = 0;
        connection.setReadEnabled(false);
      }
    }

    @Override
    public void onOversizedMessage(Connection connection, String reason) {
      sessions.disconnect(session, DisconnectCode.PROTOCOL_ERROR, reason, clock.nanoTime());
    }

    @Override
    public void onClosed(Connection connection, String reason) {
      openTimesNs.remove(connection);
      if (sessions.removeSession(session)) {
        monitor.recordClosed(session, reason, clock.nanoTime());
      }
    }
  }
}
