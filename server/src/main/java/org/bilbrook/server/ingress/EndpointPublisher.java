package org.bilbrook.server.ingress;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.agrona.ExpandableArrayBuffer;
import org.bilbrook.protocol.sbe.gateway.EndpointsEncoder;
import org.bilbrook.protocol.sbe.gateway.MessageHeaderEncoder;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.node.topology.Member;
import org.bilbrook.transport.Connection;
import org.jspecify.annotations.Nullable;

/** Sends {@code Endpoints} on each authenticated connection, and again when an ingress changes. */
final class EndpointPublisher {
  private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private final @Nullable LiveTopology topology;
  private final Map<Connection, Integer> gatewayIdsByConnection = new LinkedHashMap<>();
  private final ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
  private List<Member> sentIngresses = List.of();
  private long checkTimeNs;

  /** {@code topology} is null for a worker outside a cluster, which sends nothing. */
  EndpointPublisher(@Nullable LiveTopology topology) {
    this.topology = topology;
  }

  void addConnection(Connection connection, int gatewayId) {
    if (topology != null && gatewayIdsByConnection.put(connection, gatewayId) == null) {
      sendEndpoints(topology, connection, gatewayId);
    }
  }

  void sendChanges(long nowNs) {
    if (topology == null || Math.abs(nowNs - checkTimeNs) < CHECK_INTERVAL_NS) {
      return;
    }
    checkTimeNs = nowNs;
    gatewayIdsByConnection.keySet().removeIf(Connection::isClosed);
    List<Member> ingresses =
        topology.get().getMembers(NodeRole.INGRESS).stream()
            .map(it -> it.withDrained(false))
            .toList();
    if (!ingresses.equals(sentIngresses)) {
      sentIngresses = ingresses;
      gatewayIdsByConnection.forEach((connection, id) -> sendEndpoints(topology, connection, id));
    }
  }

  private void sendEndpoints(LiveTopology current, Connection connection, int gatewayId) {
    var message = new EndpointsEncoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder());
    connection.send(
        buffer, 0, message.endpoints(current.formatIngressEndpoints(gatewayId)).limit());
  }
}
