package org.bilbrook.server.simulation;

import java.util.List;
import java.util.Random;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.transport.Simulation;

/** A fault that leaves a node running, but slow or cut off from the nodes of one role. */
enum GreyFault {
  SLOW_CPU,
  SLOW_DISK,
  THROTTLE,
  DELAY,
  PARTITION,
  BLOCK_OUTBOUND,
  BLOCK_INBOUND;

  /** Starts the fault with a random severity. A network fault affects the links to {@code role}. */
  void injectFault(ServiceHost host, NodeRole role) {
    injectFault(host, role, host.random);
  }

  void injectFault(ServiceHost host, NodeRole role, Random random) {
    List<String> peers = host.cluster.config.getNodes(role).stream().map(NodeConfig::name).toList();
    injectFault(host, peers, random);
  }

  void injectFault(ServiceHost host, List<String> peers, Random random) {
    Simulation simulation = host.simulation;
    switch (this) {
      case SLOW_CPU -> simulation.setCpuShare(host.name, random.nextDouble(0.02, 0.5));
      case SLOW_DISK -> {
        if (host instanceof ReplicaHost replica) {
          replica.log.setWriteLatencyNs(random.nextLong(40_000_000, 100_000_000));
        }
      }
      case THROTTLE -> simulation.impairLinks(host.name, peers, 0, random.nextLong(2_000, 20_000));
      case DELAY ->
          simulation.impairLinks(
              host.name, peers, random.nextLong(1_000_000, 20_000_000), Long.MAX_VALUE);
      case PARTITION -> peers.forEach(peer -> simulation.partitionHosts(host.name, peer));
      case BLOCK_OUTBOUND -> peers.forEach(peer -> simulation.partitionOneWay(host.name, peer));
      case BLOCK_INBOUND -> peers.forEach(peer -> simulation.partitionOneWay(peer, host.name));
    }
  }
}
