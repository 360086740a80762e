package org.bilbrook.server.node;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.agrona.concurrent.SystemEpochNanoClock;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.time.HostClock;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.node.time.TimeSynchronizer;
import org.bilbrook.server.node.time.TimeSynchronizer.ReplicaAddress;
import org.bilbrook.transport.IdlePolicy;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.Security;

/** Starts market time on a node of any role. */
public final class TimeService {
  /** The admin command that returns this node's market time, in epoch nanoseconds. */
  public static final String READ_COMMAND = "time.read";

  private TimeService() {}

  /** Returns the node's clock at once; it is synchronized when a majority of replicas is up. */
  public static MarketClock start(NodeContext context) {
    NodeConfig node = context.getNode();
    List<NodeConfig> replicas = context.getCluster().getNodes(NodeRole.REPLICA);
    List<ReplicaAddress> addresses =
        replicas.stream()
            .map(
                replica ->
                    new ReplicaAddress(
                        replica.getAddress(replica.ports().getTimePort()),
                        Security.forClient(context.getTlsMaterial(), replica.name())))
            .toList();
    Network network = context.createNetwork();
    HostClock host =
        new HostClock(network.getClock(), new SystemEpochNanoClock(), HostClock.readKernelId());
    boolean isReplica = node.role() == NodeRole.REPLICA;
    int ownIndex =
        isReplica ? context.getCluster().getRoleIndex(node) : TimeSynchronizer.NOT_A_REPLICA;
    TimeSynchronizer synchronizer = new TimeSynchronizer(network, host, addresses, ownIndex);
    if (isReplica) {
      listenForNodes(context, network, synchronizer);
    }
    context.startEventLoop("time", network, IdlePolicy.BLOCKING, List.of(synchronizer));

    MarketClock clock = synchronizer.getClock();
    context.addReadinessCheck("market time is synchronized", clock::isSynchronized);
    context.addAdminCommand(READ_COMMAND, _ -> readSynchronizedTimeNs(clock));
    context.addStatus("time", synchronizer::getStatus);
    context
        .getMetrics()
        .addGauge(
            "market_time_bound_seconds",
            "Largest possible error of this node's market time",
            () -> clock.getBoundNs() / 1e9);
    context
        .getMetrics()
        .addGauge(
            "host_clock_error_seconds",
            "This host's real-time clock minus market time",
            () -> synchronizer.getStatus().hostErrorNs() / 1e9);
    return clock;
  }

  private static long readSynchronizedTimeNs(MarketClock clock) {
    if (!clock.isSynchronized()) {
      throw new IllegalStateException("market time is not synchronized");
    }
    return clock.getTimeNs();
  }

  private static void listenForNodes(
      NodeContext context, Network network, TimeSynchronizer synchronizer) {
    NodeConfig node = context.getNode();
    Set<String> nodeNames =
        context.getCluster().getNodes().stream().map(NodeConfig::name).collect(Collectors.toSet());
    network.listen(
        node.getBindAddress(node.ports().getTimePort()),
        Security.forMutualServer(context.getTlsMaterial()),
        connection -> {
          if (!nodeNames.contains(connection.getPeerName())) {
            connection.close("peer " + connection.getPeerName() + " is not a node of this cluster");
          }
          return synchronizer.acceptNode(connection);
        });
  }
}
