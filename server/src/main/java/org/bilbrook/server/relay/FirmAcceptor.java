package org.bilbrook.server.relay;

import java.net.InetSocketAddress;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.MessageSchema;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.LogonDecoder;
import org.bilbrook.protocol.sbe.feed.LogonOptionsDecoder;
import org.bilbrook.protocol.sbe.feed.RejectEncoder;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.limits.ConnectionBudget;
import org.bilbrook.server.node.limits.TokenBucket;
import org.bilbrook.server.node.release.LogonTimer;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.transport.Acceptor;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Security;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates the participants that connect to one worker. */
final class FirmAcceptor implements Acceptor, ConnectionHandler {
  /** Must set the connection's handler, or reject it. */
  interface LogonListener {
    void onLogon(Connection connection, Firm firm, LogonOptionsDecoder options);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(FirmAcceptor.class);

  /** A firm's further logons are not refunded, or a valid token would allow a flood. */
  private static final int REFUNDED_LOGONS_PER_SECOND = 10;

  private final ConnectionBudget budget = new ConnectionBudget();
  private final Int2ObjectHashMap<TokenBucket> refundsByFirmId = new Int2ObjectHashMap<>();
  private final TreeNode node;
  private final RelayState state;
  private final Supplier<FirmRegistry> registrySupplier;
  private final LogonListener listener;
  private final FeedCodec codec = new FeedCodec();
  private final LogonTimer logonTimer = new LogonTimer();

  FirmAcceptor(
      TreeNode node,
      int port,
      RelayState state,
      Supplier<FirmRegistry> registrySupplier,
      LogonListener listener) {
    this.node = node;
    this.state = state;
    this.registrySupplier = registrySupplier;
    this.listener = listener;
    node.network()
        .listen(node.config().getBindAddress(port), Security.forServer(node.tlsMaterial()), this);
  }

  /** Tells the peer why the connection ends, and closes it. */
  static void rejectConnection(Connection connection, Status status, String reason) {
    LOGGER.debug("rejected the participant at {}: {}", connection.getRemoteAddress(), reason);
    var codec = new FeedCodec();
    codec.sendMessage(
        connection::send, codec.startMessage(new RejectEncoder()).status(status).reason(reason));
    connection.closeAfterFlush(reason);
  }

  /** Closes connections that have not logged on in time. */
  void closeExpired(long nowNs) {
    logonTimer.closeExpired(nowNs);
  }

  @Override
  public boolean admitConnection(InetSocketAddress remoteAddress) {
    return budget.admitConnection(remoteAddress, node.getMonotonicTimeNs());
  }

  @Override
  public ConnectionHandler accept(Connection connection) {
    logonTimer.add(connection, node.getMonotonicTimeNs());
    return this;
  }

  @Override
  public void onOversizedMessage(Connection connection, String reason) {
    rejectConnection(connection, Status.MALFORMED, reason);
  }

  @Override
  public void onMessage(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    if (MessageSchema.FEED.hasUnsupportedVersion(buffer, offset, length)) {
      rejectConnection(
          connection,
          Status.UNSUPPORTED_VERSION,
          "this relay implements feed protocol version "
              + LogonDecoder.SCHEMA_VERSION
              + ", but the client uses version "
              + MessageSchema.readVersion(buffer, offset));
      return;
    }
    try {
      var logon = codec.readMessage(new LogonDecoder(), buffer, offset, length);
      logOn(
          connection,
          FeedCodec.readField(logon::firm),
          FeedCodec.readField(logon::token),
          logon.options());
    } catch (FormatException e) {
      rejectConnection(connection, Status.MALFORMED, "expected a Logon message: " + e.getMessage());
    }
  }

  private void logOn(
      Connection connection, String firmName, String token, LogonOptionsDecoder options) {
    FirmRegistry registry = registrySupplier.get();
    Firm firm = registry.authenticateFirm(firmName, token);
    if (!registry.isLoaded()) {
      rejectAsUnavailable(connection, "the relay has not loaded the list of firms");
    } else if (registry.hasLostCommit()) {
      rejectAsUnavailable(connection, FirmRegistry.LOST_COMMIT_REASON);
    } else if (!registry.isConfirmed()) {
      rejectAsUnavailable(connection, FirmRegistry.UNCONFIRMED_REASON);
    } else if (firm == null) {
      LOGGER.info(
          "refused the credentials of the participant at {}", connection.getRemoteAddress());
      rejectCredentials(connection, "unknown firm, or wrong or revoked token");
    } else if (!firm.hasRole(FirmRole.PARTICIPANT) && !firm.hasRole(FirmRole.RESULTS)) {
      rejectCredentials(connection, "firm " + firmName + " is not a participant");
    } else {
      logonTimer.remove(connection);
      refundLogon(connection, firm);
      listener.onLogon(connection, firm, options);
    }
  }

  private void refundLogon(Connection connection, Firm firm) {
    long nowNs = node.getMonotonicTimeNs();
    TokenBucket refunds =
        refundsByFirmId.computeIfAbsent(
            firm.id(),
            _ ->
                new TokenBucket(
                    REFUNDED_LOGONS_PER_SECOND, ConnectionBudget.MAX_BURST_COUNT, nowNs));
    if (refunds.tryTakeToken(nowNs)) {
      budget.recordLogon(connection.getRemoteAddress(), firm.name(), nowNs);
    }
  }

  /** Refunds the connection, so that an outage spends no budget. */
  private void rejectAsUnavailable(Connection connection, String reason) {
    budget.refundConnection(connection.getRemoteAddress(), node.getMonotonicTimeNs());
    rejectConnection(connection, Status.UNAVAILABLE, reason);
  }

  /** {@code UNAUTHORIZED} is final, so only a relay with a current registry may send it. */
  private void rejectCredentials(Connection connection, String reason) {
    if (state.hasLeader && !registrySupplier.get().isStale()) {
      rejectConnection(connection, Status.UNAUTHORIZED, reason);
    } else {
      rejectAsUnavailable(
          connection, reason + "; the relay is cut off, so its list of firms may be out of date");
    }
  }
}
