package org.bilbrook.server.relay;

import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.FormatException;
import org.bilbrook.protocol.MessageSchema;
import org.bilbrook.protocol.feed.FeedCodec;
import org.bilbrook.protocol.sbe.feed.LogonDecoder;
import org.bilbrook.protocol.sbe.feed.RejectEncoder;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.release.LogonTimer;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Security;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates the participants that connect to one worker. */
final class FirmAcceptor implements ConnectionHandler {
  /** Must set the connection's handler, or reject it. */
  interface LogonListener {
    void onLogon(Connection connection, Firm firm, boolean isStandby);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(FirmAcceptor.class);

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
        .listen(
            node.config().getBindAddress(port),
            Security.forServer(node.tlsMaterial()),
            this::acceptConnection);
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

  private ConnectionHandler acceptConnection(Connection connection) {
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
          logon.options().standby());
    } catch (FormatException e) {
      rejectConnection(connection, Status.MALFORMED, "expected a Logon message: " + e.getMessage());
    }
  }

  private void logOn(Connection connection, String firmName, String token, boolean isStandby) {
    FirmRegistry registry = registrySupplier.get();
    Firm firm = registry.authenticateFirm(firmName, token);
    if (!registry.isLoaded()) {
      rejectConnection(
          connection, Status.UNAVAILABLE, "the relay has not loaded the list of firms");
    } else if (registry.hasLostCommit()) {
      rejectConnection(connection, Status.UNAVAILABLE, FirmRegistry.LOST_COMMIT_REASON);
    } else if (!registry.isConfirmed()) {
      rejectConnection(connection, Status.UNAVAILABLE, FirmRegistry.UNCONFIRMED_REASON);
    } else if (firm == null) {
      LOGGER.info(
          "refused the credentials of the participant at {}", connection.getRemoteAddress());
      rejectCredentials(connection, "unknown firm, or wrong or revoked token");
    } else if (!firm.hasRole(FirmRole.PARTICIPANT) && !firm.hasRole(FirmRole.RESULTS)) {
      rejectCredentials(connection, "firm " + firmName + " is not a participant");
    } else {
      logonTimer.remove(connection);
      listener.onLogon(connection, firm, isStandby);
    }
  }

  /** {@code UNAUTHORIZED} is final, so only a relay with a current registry may send it. */
  private void rejectCredentials(Connection connection, String reason) {
    if (state.hasLeader && !registrySupplier.get().isStale()) {
      rejectConnection(connection, Status.UNAUTHORIZED, reason);
    } else {
      rejectConnection(
          connection,
          Status.UNAVAILABLE,
          reason + "; the relay is cut off, so its list of firms may be out of date");
    }
  }
}
