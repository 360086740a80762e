package org.bilbrook.tools.fault;

import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Objects;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.tools.network.Peers;
import org.bilbrook.tools.scenario.Scenario.Fault.Target;
import org.bilbrook.transport.Connection;

/** The peers of one node. A peer without a certificate is named after its {@link Target}. */
final class NodePeers implements Peers {
  private final ClusterConfig cluster;
  private final Map<String, Long> inboundDelaysNs;
  private final Target anonymousTarget;

  NodePeers(ClusterConfig cluster, NodeConfig node, Map<String, Long> inboundDelaysNs) {
    this.cluster = cluster;
    this.inboundDelaysNs = inboundDelaysNs;
    if (node.role() == NodeRole.INGRESS) {
      anonymousTarget = Target.GATEWAY;
    } else {
      anonymousTarget =
          cluster.getEdgeRelays().contains(node) ? Target.PARTICIPANT : Target.FANOUT_NODE;
    }
  }

  @Override
  public String findListenerName(InetSocketAddress address) {
    for (NodeConfig node : cluster.getNodes()) {
      int portOffset = address.getPort() - node.ports().basePort();
      if (portOffset >= 0
          && portOffset < node.getPortCount()
          && node.host().equals(address.getHostString())) {
        return node.name();
      }
    }
    return UNKNOWN_NAME;
  }

  @Override
  public String findConnectorName(Connection accepted) {
    return Objects.requireNonNullElse(accepted.getPeerName(), anonymousTarget.name());
  }

  @Override
  public long getInboundDelayNs(String peerName) {
    return inboundDelaysNs.getOrDefault(peerName, 0L);
  }
}
