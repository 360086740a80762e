package org.bilbrook.server.relay;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.bilbrook.protocol.MessageSchema;
import org.bilbrook.protocol.sbe.feed.LogonDecoder;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.server.node.admin.Firm;
import org.bilbrook.server.node.admin.FirmRegistry;
import org.bilbrook.server.node.admin.FirmRole;
import org.bilbrook.server.node.release.LogonTimer;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.feed.FeedCodec;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates participants on one port, limits their connections, and applies revocations. */
final class FirmAcceptor {
  /** What happens when a firm opens more connections than it may. */
  enum OverflowPolicy {
    REJECT_NEWEST,

    /** For connections without heartbeats, whose oldest may belong to a vanished peer. */
    CLOSE_OLDEST
  }

  /** Creates the handler of a connection that has logged on with {@code protocolVersion}. */
  interface SessionFactory {
    ConnectionHandler createSession(Connection connection, Firm firm, int protocolVersion);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(FirmAcceptor.class);

  private final TreeNode node;
  private final Supplier<FirmRegistry> registrySupplier;
  private final int maxConnectionCount;
  private final OverflowPolicy overflowPolicy;
  private final SessionFactory sessionFactory;
  private final FeedCodec codec = new FeedCodec();
  private final LogonTimer logonTimer = new LogonTimer();
  private final Map<Connection, Firm> firmsByConnection = new LinkedHashMap<>();
  private FirmRegistry appliedRegistry = FirmRegistry.NOT_LOADED;

  FirmAcceptor(
      TreeNode node,
      int port,
      Supplier<FirmRegistry> registrySupplier,
      int maxConnectionCount,
      OverflowPolicy overflowPolicy,
      SessionFactory sessionFactory) {
    this.node = node;
    this.registrySupplier = registrySupplier;
    this.maxConnectionCount = maxConnectionCount;
    this.overflowPolicy = overflowPolicy;
    this.sessionFactory = sessionFactory;
    node.network()
        .listen(
            node.config().getBindAddress(port),
            Security.forServer(node.tlsMaterial()),
            this::accept);
  }

  /** Closes connections that have not logged on in time, or whose firm has been revoked. */
  void closeExpired(long nowNs) {
    logonTimer.closeExpired(nowNs);
    FirmRegistry registry = registrySupplier.get();
    if (registry == appliedRegistry) {
      return;
    }
    appliedRegistry = registry;
    firmsByConnection.forEach(
        (connection, firm) -> {
          if (registry.revalidateFirm(firm) == null && !connection.isClosed()) {
            rejectConnection(
                connection,
                Status.UNAUTHORIZED,
                "the credentials of firm " + firm.name() + " have been revoked or replaced");
          }
        });
  }

  private ConnectionHandler accept(Connection connection) {
    logonTimer.add(connection, node.getMonotonicTimeNs());
    return this::onFirstMessage;
  }

  private void onFirstMessage(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {
    if (MessageSchema.FEED.hasUnsupportedVersion(buffer, offset, length)) {
      rejectConnection(
          connection,
          Status.UNSUPPORTED_VERSION,
          "this relay implements feed protocol versions up to " + LogonDecoder.SCHEMA_VERSION);
      return;
    }
    String firmName;
    String token;
    try {
      var logon = codec.readMessage(new LogonDecoder(), buffer, offset, length);
      firmName = logon.firm();
      token = logon.token();
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      rejectConnection(connection, Status.MALFORMED, "expected a Logon message: " + e.getMessage());
      return;
    }
    logOn(connection, firmName, token);
  }

  private void logOn(Connection connection, String firmName, String token) {
    FirmRegistry registry = registrySupplier.get();
    Firm firm = registry.authenticateFirm(firmName, token);
    if (!registry.isLoaded()) {
      codec.rejectConnection(
          connection, Status.UNAVAILABLE, "the relay has not loaded the list of firms");
    } else if (firm == null) {
      rejectConnection(connection, Status.UNAUTHORIZED, "unknown firm, or wrong or revoked token");
    } else if (!firm.hasRole(FirmRole.PARTICIPANT)) {
      rejectConnection(
          connection, Status.UNAUTHORIZED, "firm " + firmName + " is not a participant");
    } else if (admitConnection(connection, firm)) {
      logonTimer.remove(connection);
      firmsByConnection.put(connection, firm);
      connection.setHandler(sessionFactory.createSession(connection, firm, codec.getVersion()));
    }
  }

  private boolean admitConnection(Connection connection, Firm firm) {
    firmsByConnection.keySet().removeIf(Connection::isClosed);
    List<Connection> existing =
        firmsByConnection.entrySet().stream()
            .filter(entry -> entry.getValue().id() == firm.id())
            .map(Map.Entry::getKey)
            .toList();
    if (existing.size() < maxConnectionCount) {
      return true;
    }
    boolean isAdmitted = overflowPolicy == OverflowPolicy.CLOSE_OLDEST;
    rejectConnection(
        isAdmitted ? existing.getFirst() : connection,
        Status.TOO_MANY_CONNECTIONS,
        "firm %s has %d connections to this port".formatted(firm.name(), existing.size()));
    return isAdmitted;
  }

  private void rejectConnection(Connection connection, Status status, String reason) {
    LOGGER.info("rejected the participant at {}: {}", connection.getRemoteAddress(), reason);
    codec.rejectConnection(connection, status, reason);
  }
}
