package org.bilbrook.server.node.admin;

import java.util.Set;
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
  private final @Nullable RegistryPublisher publisher;
  private final Set<String> nodeNames;

  /** Creates an acceptor; {@code publisher} is null unless this node is a replica. */
  public AdminAcceptor(
      CommandDispatcher dispatcher, @Nullable RegistryPublisher publisher, Set<String> nodeNames) {
    this.dispatcher = dispatcher;
    this.publisher = publisher;
    this.nodeNames = nodeNames;
  }

  @Override
  public ConnectionHandler accept(Connection connection) {
    String peerName = connection.getPeerName();
    if (CertificateStore.ADMIN_NAME.equals(peerName)) {
      return dispatcher;
    }
    if (publisher != null && peerName != null && nodeNames.contains(peerName)) {
      return publisher;
    }
    LOG.warn(
        "refused admin connection from {}: certificate {} is not authorized",
        connection.getRemoteAddress(),
        peerName);
    connection.close("certificate " + peerName + " is not authorized");
    return (_, _, _, _, _) -> {};
  }
}
