package org.bilbrook.client.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.Endpoint;
import org.bilbrook.protocol.LeaseRenewal;
import org.bilbrook.transport.Connection;
import org.bilbrook.transport.ConnectionHandler;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.Security;

/**
 * Renews the lease of cancel on disconnect while the client logs on again. A renewal needs no TLS,
 * so other firms' handshakes cannot delay it. See journal/session-lease.md.
 */
final class LeaseRenewer implements ConnectionHandler {
  /** A quarter of the lease. */
  private static final long INTERVAL_NS = MILLISECONDS.toNanos(250);

  private static final long CONNECT_TIMEOUT_NS = 4 * INTERVAL_NS;

  private record Attempt(Connection connection, long startNs) {}

  private final Queue<Attempt> attempts = new ArrayDeque<>();
  private final GatewaySettings settings;
  private final Network network;
  private final long instanceId;
  private List<Endpoint> endpoints;
  private long roundNumber;
  private long dueNs;

  LeaseRenewer(GatewaySettings settings, Network network, long instanceId) {
    this.settings = settings;
    this.network = network;
    this.instanceId = instanceId;
    endpoints = settings.ingresses();
  }

  void setAdvertisedEndpoints(List<Endpoint> advertised) {
    endpoints =
        Stream.concat(settings.ingresses().stream(), advertised.stream()).distinct().toList();
  }

  /** Sends a renewal to one worker of each node in each interval for which {@code isNeeded}. */
  void renewLease(boolean isNeeded, long nowNs) {
    while (!attempts.isEmpty() && nowNs - attempts.element().startNs() > CONNECT_TIMEOUT_NS) {
      attempts.remove().connection().close("the lease renewal is obsolete");
    }
    if (!isNeeded) {
      dueNs = nowNs + INTERVAL_NS;
    } else if (nowNs - dueNs >= 0) {
      dueNs = nowNs + INTERVAL_NS;
      byte[] message =
          new LeaseRenewal(settings.gatewayId(), instanceId, ++roundNumber)
              .encodeWithSecret(settings.token());
      var nodes = new HashSet<List<String>>();
      for (int index = 0; index < endpoints.size(); index++) {
        Endpoint endpoint = endpoints.get((int) ((roundNumber + index) % endpoints.size()));
        if (nodes.add(List.of(endpoint.node(), endpoint.host()))) {
          var address = InetSocketAddress.createUnresolved(endpoint.host(), endpoint.port());
          Connection connection = network.connect(address, Security.PLAIN, this);
          connection.send(new UnsafeBuffer(message), 0, message.length);
          attempts.add(new Attempt(connection, nowNs));
        }
      }
    }
  }

  void close() {
    attempts.forEach(attempt -> attempt.connection().close("the client is closed"));
  }

  /** A reply is not authenticated, so it is ignored. */
  @Override
  public void onMessage(
      Connection connection, DirectBuffer buffer, int offset, int length, long receiveTimeNs) {}
}
