package org.bilbrook.server.node.release;

import java.util.random.RandomGenerator;
import org.bilbrook.server.node.NodeContext;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.time.MarketClock;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.node.topology.MemberConnections;
import org.bilbrook.transport.Acceptor;
import org.bilbrook.transport.Network;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.TlsMaterial;

/**
 * What one thread of a replica or a relay needs to take part in the relay tree.
 *
 * @param cluster the cluster file as it was at the start
 * @param config this node's entry in {@code cluster}
 * @param network the thread's network
 * @param random source of keys, tickets and shuffle seeds; seeded only in a simulation
 */
public record TreeNode(
    ClusterConfig cluster,
    NodeConfig config,
    ReleaseSettings settings,
    TlsMaterial tlsMaterial,
    MarketClock marketClock,
    Network network,
    RandomGenerator random,
    LiveTopology topology) {

  /** Creates the environment of a node whose topology is that of {@code cluster}. */
  public TreeNode(
      ClusterConfig cluster,
      NodeConfig config,
      ReleaseSettings settings,
      TlsMaterial tlsMaterial,
      MarketClock marketClock,
      Network network,
      RandomGenerator random) {
    this(
        cluster,
        config,
        settings,
        tlsMaterial,
        marketClock,
        network,
        random,
        new LiveTopology(cluster));
  }

  /** Creates the environment of a new thread, with its own network and secure random source. */
  public static TreeNode create(NodeContext context) {
    return new TreeNode(
        context.getCluster(),
        context.getNode(),
        context.getSettings(ReleaseSettings.DEFAULTS),
        context.getTlsMaterial(),
        context.getMarketClock(),
        context.createNetwork(),
        context.createRandom(),
        context.getTopology());
  }

  public long getMonotonicTimeNs() {
    return network.getClock().nanoTime();
  }

  /**
   * Listens for peers whose certificate is a relay's; other nodes have the same issuer.
   *
   * @return the task that closes the connections of removed relays, for the caller to poll
   */
  Runnable listenForRelays(int port, Acceptor acceptor) {
    var connections = new MemberConnections();
    network.listen(
        config.getBindAddress(port),
        Security.forMutualServer(tlsMaterial),
        connection -> {
          if (!topology.get().hasMember(connection.getPeerName(), NodeRole.RELAY)) {
            connection.close(connection.getPeerName() + " is not a relay of this cluster");
          } else {
            connections.admitConnection(connection, topology.get());
          }
          return acceptor.accept(connection);
        });
    return () -> connections.closeRemoved(topology.get());
  }
}
