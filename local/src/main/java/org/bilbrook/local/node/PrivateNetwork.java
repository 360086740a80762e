package org.bilbrook.local.node;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.agrona.concurrent.NanoClock;
import org.bilbrook.transport.Acceptor;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.ForwardingNetwork;
import org.bilbrook.transport.Listener;
import org.bilbrook.transport.NioNetwork;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.TlsMaterial;

/**
 * A network whose connections reach only its own listeners. Each configured port is replaced by an
 * ephemeral one on the loopback interface, so that no port of a real node is bound or contacted.
 */
final class PrivateNetwork extends ForwardingNetwork {
  private static final InetSocketAddress LOOPBACK_ADDRESS =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private final Security clientSecurity;
  private final Map<Integer, InetSocketAddress> addressByPort = new HashMap<>();

  /** Accepts the connections to ports without a listener, and discards their messages. */
  private final Listener sink;

  /** Every TLS connection has {@code material} at both ends. */
  PrivateNetwork(NanoClock clock, TlsMaterial material) {
    super(new NioNetwork(clock, Runnable::run));
    clientSecurity = Security.forClient(material, Objects.requireNonNull(material.getName()));
    sink =
        super.listen(
            LOOPBACK_ADDRESS, Security.forMutualServer(material), _ -> (_, _, _, _, _) -> {});
  }

  @Override
  public Listener listen(InetSocketAddress address, Security security, Acceptor acceptor) {
    Listener listener = super.listen(LOOPBACK_ADDRESS, security, acceptor);
    addressByPort.put(address.getPort(), listener.getLocalAddress());
    return listener;
  }

  @Override
  public Connection connect(
      InetSocketAddress address, Security security, ConnectionHandler handler) {
    return super.connect(
        addressByPort.getOrDefault(address.getPort(), sink.getLocalAddress()),
        security.equals(Security.PLAIN) ? security : clientSecurity,
        handler);
  }
}
