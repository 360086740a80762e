package org.bilbrook.server.simulation;

import java.util.Random;
import java.util.Set;
import org.bilbrook.server.ingress.IngressService;
import org.bilbrook.server.node.ControlService;
import org.bilbrook.server.node.TopologyService;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.relay.RelayService;
import org.bilbrook.transport.MemoryDisk;
import org.bilbrook.transport.SimulatedNetwork;

/** An ingress or a relay; also the base of a replica. */
class ServiceHost extends SimulatedHost {
  NodeConfig config;

  /** The data directory of an ingress or a relay. */
  final MemoryDisk dataDisk = new MemoryDisk(new Random(0), () -> 0);

  /** This host's copy of the cluster file. */
  ClusterConfig file;

  /** If not null, gets the reasons for which the process would exit, and it keeps running. */
  Set<String> expectedFailures;

  private final long maxClockErrorNs;
  private SimulatedNodeContext context;

  ServiceHost(SimulatedCluster cluster, NodeConfig config, long maxClockErrorNs) {
    super(cluster, config.name());
    this.config = config;
    file = cluster.config;
    this.maxClockErrorNs = maxClockErrorNs;
  }

  @Override
  void start() {
    context = new SimulatedNodeContext(this);
    if (config.role() == NodeRole.INGRESS) {
      IngressService.start(context);
    } else if (config.role() == NodeRole.RELAY) {
      RelayService.start(context);
    }
    if (config.role() != NodeRole.REPLICA) {
      SimulatedNetwork network = createNetwork();
      network.addAgent(
          ControlService.createSubscriber(context, network, context.subscribedRegistry));
      TopologyService.create(context, network, null).getAgents().forEach(network::addAgent);
    }
  }

  @Override
  final long getMaxClockErrorNs() {
    return maxClockErrorNs;
  }

  /** Returns the running or the last process. */
  final SimulatedNodeContext getContext() {
    return context;
  }

  final MarketClock getMarketClock() {
    return context.getMarketClock();
  }
}
