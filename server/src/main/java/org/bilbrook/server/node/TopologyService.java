package org.bilbrook.server.node;

import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.Agent;
import org.bilbrook.server.node.admin.ConfigurationStore;
import org.bilbrook.server.node.admin.MemberCommands;
import org.bilbrook.server.node.admin.TopologyPublisher;
import org.bilbrook.server.node.admin.TopologySubscriber;
import org.bilbrook.server.node.admin.UpgradeCommands;
import org.bilbrook.server.node.topology.Announcement;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.transport.Network;
import org.jspecify.annotations.Nullable;

/**
 * The agents of a node's control thread that check its identity and keep its topology current.
 *
 * @param publisher null unless the node is a replica
 */
public record TopologyService(
    TopologySubscriber subscriber, @Nullable TopologyPublisher publisher) {
  /** The status section that holds a replica's topology. */
  public static final String STATUS_SECTION = "topology";

  /** Creates the agents on {@code network}; {@code store} is null unless the node is a replica. */
  public static TopologyService create(
      NodeContext context, Network network, @Nullable ConfigurationStore store) {
    LiveTopology topology = context.getTopology();
    String name = context.getNode().name();
    var announcement =
        Announcement.fromConfig(context.createRandom().nextLong(), context.getNode());
    var subscriber =
        new TopologySubscriber(
            network,
            context.getTlsMaterial(),
            topology,
            name,
            announcement,
            context.getFirmRegistry(),
            reason -> context.failNode("the identity check", new IllegalStateException(reason)));
    TopologyPublisher publisher = null;
    if (store != null) {
      publisher = new TopologyPublisher(topology, store, network.getClock(), name, announcement);
      context.addStatus(TopologyPublisher.CONFLICTS_SECTION, publisher::getConflicts);
      context.addStatus(STATUS_SECTION, topology);
      MemberCommands.addCommands(context::addAdminCommand, topology);
      UpgradeCommands.addCommands(context::addAdminCommand, topology, publisher::getFormatLevels);
    }
    context
        .getMetrics()
        .addGauge(
            "topology_version",
            "Version of the logged topology that this node follows",
            () -> topology.get().version());
    return new TopologyService(subscriber, publisher);
  }

  public List<Agent> getAgents() {
    List<Agent> agents = new ArrayList<>(List.of(subscriber));
    if (publisher != null) {
      agents.add(publisher);
    }
    return agents;
  }
}
