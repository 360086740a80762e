package org.bilbrook.server.node.admin;

import java.util.function.Supplier;
import org.bilbrook.protocol.sbe.admin.NodeAnnouncementDecoder;
import org.bilbrook.server.node.topology.Topology;
import org.bilbrook.transport.Acceptor;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Authorizes connections to the admin port by certificate name. Only the admin certificate runs
 * commands, so the key of an ingress or a relay, which face firms, gives no operator rights.
 */
public final class AdminAcceptor implements Acceptor {
  private static final Logger LOG = LoggerFactory.getLogger(AdminAcceptor.class);

  private final CommandDispatcher dispatcher;
  private final @Nullable ConnectionHandler nodeHandler;

  /** Creates an acceptor; {@code nodeHandler} is null unless this node is a replica. */
  public AdminAcceptor(CommandDispatcher dispatcher, @Nullable ConnectionHandler nodeHandler) {
    this.dispatcher = dispatcher;
    this.nodeHandler = nodeHandler;
  }

  /** Returns a handler that passes a node's connection to the publisher for its first message. */
  public static ConnectionHandler createNodeHandler(
      RegistryPublisher registryPublisher,
      TopologyPublisher topologyPublisher,
      Supplier<Topology> topology) {
    var codec = new AdminCodec();
    return (connection, buffer, offset, length, receiveTimeNs) -> {
      if (!topology.get().hasName(String.valueOf(connection.getPeerName()))) {
        registryPublisher
            .getNonMemberHandler()
            .onMessage(connection, buffer, offset, length, receiveTimeNs);
        return;
      }
      boolean isAnnouncement =
          codec.readHeader(buffer, offset, length) == NodeAnnouncementDecoder.TEMPLATE_ID;
      if (!topologyPublisher.admitConnection(connection, isAnnouncement)) {
        return;
      }
      ConnectionHandler handler = isAnnouncement ? topologyPublisher : registryPublisher;
      connection.setHandler(handler);
      handler.onMessage(connection, buffer, offset, length, receiveTimeNs);
    };
  }

  @Override
  public ConnectionHandler accept(Connection connection) {
    String peerName = connection.getPeerName();
    if (CertificateStore.ADMIN_NAME.equals(peerName)) {
      return dispatcher;
    }
    if (nodeHandler != null && peerName != null) {
      return nodeHandler;
    }
    LOG.warn(
        "refused admin connection from {}: certificate {} is not authorized",
        connection.getRemoteAddress(),
        peerName);
    connection.close("certificate " + peerName + " is not authorized");
    return (_, _, _, _, _) -> {};
  }
}
