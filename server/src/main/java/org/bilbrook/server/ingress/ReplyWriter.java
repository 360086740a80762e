package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.bilbrook.protocol.DatagramCipher;
import org.bilbrook.protocol.DisconnectCode;
import org.bilbrook.protocol.GatewayMessages;
import org.bilbrook.protocol.sbe.gateway.DisconnectEncoder;
import org.bilbrook.protocol.sbe.gateway.LogonAcceptedEncoder;
import org.bilbrook.protocol.sbe.gateway.MessageHeaderEncoder;
import org.bilbrook.protocol.sbe.gateway.MoveEncoder;
import org.bilbrook.protocol.sbe.gateway.OutcomesEncoder;
import org.bilbrook.protocol.sbe.gateway.ServerStatusEncoder;
import org.bilbrook.protocol.sbe.gateway.SessionClosedEncoder;
import org.bilbrook.protocol.sbe.gateway.StandbyAcceptedEncoder;
import org.bilbrook.protocol.sbe.gateway.StatusEncoder;
import org.bilbrook.protocol.sbe.gateway.StoredOutcomesEncoder;
import org.bilbrook.protocol.sbe.gateway.UseStreamEncoder;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.transport.Connection;
import org.jspecify.annotations.Nullable;

/** Encodes and sends the messages from an ingress worker to its gateways. */
final class ReplyWriter {
  private static final int STATUS_LENGTH =
      GatewayMessages.HEADER_LENGTH + StatusEncoder.BLOCK_LENGTH;

  /**
   * Longer outcomes would delay the timestamp in the same write measurably, and so bias the clocks
   * of the busiest gateways. They follow in a second write.
   */
  private static final int MAX_UNBIASED_LENGTH = 1024;

  private static final long SERVER_STATUS_INTERVAL_NS = MILLISECONDS.toNanos(100);

  /** A closed session's queue counts against no limit, so a longer one is discarded. */
  private static final int MAX_DRAINED_BYTES = 64 * 1024;

  private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
  private final StatusEncoder statusEncoder = new StatusEncoder();
  private final ExpandableArrayBuffer scratch = new ExpandableArrayBuffer();
  private final ExpandableArrayBuffer outcomesHeader = new ExpandableArrayBuffer();
  private final MarketClock marketClock;
  private final LeaderProgress progress;
  private final ServerStatusEncoder serverStatus = new ServerStatusEncoder();
  private final FramePacer pacer;
  private final ConfirmationLimits confirmationLimits;
  private final ReceiptIssuer receipts;
  private final int silenceTimeoutMs;
  private @Nullable RandomGenerator keySource;

  ReplyWriter(
      MarketClock marketClock,
      LeaderProgress progress,
      FramePacer pacer,
      ConfirmationLimits confirmationLimits,
      IngressSettings settings,
      ReceiptIssuer receipts) {
    this.receipts = receipts;
    this.marketClock = marketClock;
    this.progress = progress;
    this.pacer = pacer;
    this.confirmationLimits = confirmationLimits;
    silenceTimeoutMs = (int) NANOSECONDS.toMillis(settings.silenceTimeoutNs());
    new OutcomesEncoder().wrapAndApplyHeader(outcomesHeader, 0, headerEncoder);
  }

  /** Gives each later session of a gateway a datagram key from {@code keySource}. */
  void offerDatagrams(RandomGenerator keySource) {
    this.keySource = keySource;
  }

  /** Adds an outcome block to the next reply. */
  void appendOutcomes(GatewaySession session, DirectBuffer buffer, int offset, int length) {
    session.unsentOutcomes.putBytes(session.unsentOutcomesLength, buffer, offset, length);
    session.unsentOutcomesLength += length;
  }

  /** Writes a status and the unsent outcomes. A gateway whose queue is full is disconnected. */
  void sendReply(GatewaySession session, long nowNs) {
    if (session.isRemoved) {
      return;
    }
    Connection connection = session.connection;
    boolean isSeparate = session.unsentOutcomesLength > MAX_UNBIASED_LENGTH;
    // The status goes first, so that the gateway has the timestamp before it runs its listener.
    MutableDirectBuffer status = connection.claim(STATUS_LENGTH);
    if (status != null) {
      encodeStatus(status, session);
      connection.commit(STATUS_LENGTH);
    }
    if (isSeparate) {
      connection.flush();
    }
    if (status == null || !sendOutcomes(session)) {
      connection.close("the gateway does not read its messages");
    }
    sendReceipt(session);
    if (nowNs - session.serverStatusTimeNs >= SERVER_STATUS_INTERVAL_NS) {
      session.serverStatusTimeNs = nowNs;
      sendServerStatus(connection);
    }
    connection.flush();
    session.lastReplyTimeNs = nowNs;
  }

  /**
   * Like {@link #sendReply} without the status, for a worker that is behind with its sockets. The
   * gateway would take a status that lacks its frames as a fault of their path.
   */
  void sendKeepalive(GatewaySession session, long nowNs) {
    if (!sendOutcomes(session)) {
      session.connection.close("the gateway does not read its messages");
    }
    sendServerStatus(session.connection);
    session.serverStatusTimeNs = nowNs;
    session.lastReplyTimeNs = nowNs;
  }

  void sendLogonAccepted(GatewaySession session, long epoch) {
    LogonAcceptedEncoder message =
        new LogonAcceptedEncoder()
            .wrapAndApplyHeader(scratch, 0, headerEncoder)
            .nextGatewaySequence(session.nextGatewaySequence)
            .firstUnconfirmedGatewaySequence(session.nextOutcomeSequence)
            .hasLease((short) (session.cancelsOnDisconnect ? 1 : 0))
            .canSkip((short) (session.canSkip ? 1 : 0))
            .epoch(epoch);
    SessionDatagrams datagrams =
        keySource == null || session.isPublisher()
            ? null
            : new SessionDatagrams(session.gatewayId, keySource);
    session.datagrams = datagrams;
    message
        .datagramToken(datagrams == null ? 0 : datagrams.token)
        .putDatagramKey(
            datagrams == null ? new byte[DatagramCipher.KEY_LENGTH] : datagrams.key,
            0,
            DatagramCipher.KEY_LENGTH);
    session.connection.send(scratch, 0, message.limit());
  }

  /** Answers an {@code OutcomeRequest}. A gateway whose queue is full is disconnected. */
  void sendStoredOutcomes(
      Connection connection, long firstSequence, DirectBuffer blocks, int offset, int length) {
    StoredOutcomesEncoder message =
        new StoredOutcomesEncoder()
            .wrapAndApplyHeader(scratch, 0, headerEncoder)
            .firstGatewaySequence(firstSequence);
    if (!connection.send(scratch, 0, message.limit(), blocks, offset, length)) {
      connection.close("the gateway does not read its messages");
    }
  }

  void sendStandbyAccepted(Connection connection) {
    connection.send(
        scratch,
        0,
        new StandbyAcceptedEncoder()
            .wrapAndApplyHeader(scratch, 0, headerEncoder)
            .marketTimeNs(marketClock.getTimeNs())
            .limit());
    sendServerStatus(connection);
  }

  /** Sends a status without progress, at which a client that has no session logs on. */
  void sendEmptyServerStatus(Connection connection) {
    scratch.setMemory(
        0, GatewayMessages.HEADER_LENGTH + ServerStatusEncoder.BLOCK_LENGTH, (byte) 0);
    connection.send(scratch, 0, serverStatus.wrapAndApplyHeader(scratch, 0, headerEncoder).limit());
  }

  private void sendServerStatus(Connection connection) {
    progress.encode(serverStatus.wrapAndApplyHeader(scratch, 0, headerEncoder).progress());
    connection.send(scratch, 0, serverStatus.limit());
  }

  void sendUseStream(Connection connection) {
    connection.send(
        scratch, 0, new UseStreamEncoder().wrapAndApplyHeader(scratch, 0, headerEncoder).limit());
  }

  void sendMove(Connection connection) {
    sendServerStatus(connection);
    connection.send(
        scratch, 0, new MoveEncoder().wrapAndApplyHeader(scratch, 0, headerEncoder).limit());
  }

  /** Sends the cause, and closes {@code connection} only if its queue is long. */
  void sendSessionClosed(Connection connection, DisconnectCode code, String reason) {
    SessionClosedEncoder message =
        new SessionClosedEncoder()
            .wrapAndApplyHeader(scratch, 0, headerEncoder)
            .code((short) code.getCode())
            .reason(reason);
    flushOrClose(connection, message.limit(), code + ": " + reason);
  }

  /** Sends the cause and closes {@code connection}. */
  void sendDisconnect(Connection connection, DisconnectCode code, String reason) {
    DisconnectEncoder message =
        new DisconnectEncoder()
            .wrapAndApplyHeader(scratch, 0, headerEncoder)
            .code((short) code.getCode())
            .reason(reason);
    flushOrClose(connection, message.limit(), code + ": " + reason);
    connection.closeAfterFlush(code + ": " + reason);
  }

  private void flushOrClose(Connection connection, int messageLength, String closeReason) {
    connection.send(scratch, 0, messageLength);
    connection.flush();
    if (connection.getQueuedBytes() > MAX_DRAINED_BYTES) {
      connection.close(closeReason);
    }
  }

  /** Queues the unsent outcomes; returns false if the connection does not take them. */
  boolean sendOutcomes(GatewaySession session) {
    int length = session.unsentOutcomesLength;
    session.unsentOutcomesLength = 0;
    return length == 0
        || session.connection.send(
            outcomesHeader, 0, GatewayMessages.HEADER_LENGTH, session.unsentOutcomes, 0, length);
  }

  @SuppressWarnings("ReferenceEquality") // Comparing the content would cost each reply more.
  private void sendReceipt(GatewaySession session) {
    DirectBuffer receipt = receipts.getMessage();
    if (receipt != session.lastReceipt && receipt != null && session.isEstablished) {
      session.lastReceipt = receipt;
      session.connection.send(receipt, 0, receipt.capacity());
    }
  }

  private void encodeStatus(MutableDirectBuffer buffer, GatewaySession session) {
    SessionPace pace = session.pace;
    if (session.isPublisher()) {
      pace.announcedIntervalNs = FramePacer.MAX_HEARTBEAT_INTERVAL_NS;
      pace.announcedLingerNs = FramePacer.PUBLISHER_LINGER_NS;
    } else {
      pace.announcedIntervalNs = pacer.selectHeartbeatIntervalNs(pace);
      pace.announcedLingerNs = pacer.selectAnnouncedLingerNs(pace);
      session.window.extendAllowance(pacer.computeAllowanceNs(pace));
    }
    statusEncoder
        .wrapAndApplyHeader(buffer, 0, headerEncoder)
        .frameIntervalNs((int) pace.announcedIntervalNs)
        .lingerNs((int) pace.announcedLingerNs)
        .silenceTimeoutMs(silenceTimeoutMs)
        .clockStatus((short) session.clockStatus.getCode())
        .nextGatewaySequence(session.nextGatewaySequence)
        .datagramNumber(session.datagrams == null ? 0 : session.datagrams.lastNumber)
        .lostDatagramCount(session.datagrams == null ? 0 : session.datagrams.lostCount)
        .gatewaySequenceLimit(confirmationLimits.getSequenceLimit(session))
        .unconfirmedAllowanceBytes(confirmationLimits.getAllowanceBytes(session))
        .framePhaseNs(pacer.selectPhaseNs(pace));
    long marketTimeNs = marketClock.getTimeNs();
    statusEncoder.marketTimeNs(marketTimeNs);
    session.window.recordStatus(marketTimeNs);
  }
}
