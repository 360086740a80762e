package org.bilbrook.server.node.topology;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bilbrook.client.Endpoint;
import org.bilbrook.log.Configuration;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.transport.HostResolver;
import org.jspecify.annotations.Nullable;

/**
 * A node's latest committed topology, which is that of its cluster file until it has learned one.
 * Thread-safe. A reader detects a change by comparing the references that it gets.
 */
public final class LiveTopology implements Supplier<Topology> {
  /** A submitted change. */
  public record Change(UnaryOperator<Topology> update, CompletableFuture<Boolean> result) {}

  /**
   * A topology of {@code epoch}.
   *
   * @param cluster the cluster file with its members
   * @param coreNames see {@link Topology#listCoreNames}
   */
  public record State(
      long epoch, Topology topology, ClusterConfig cluster, List<String> coreNames) {}

  private static final int MAX_ENDPOINT_COUNT = 16;

  private final ClusterConfig file;
  private final Queue<Change> changes = new ConcurrentLinkedQueue<>();

  /** Each entry that a node has had, because a link keeps the address that it was created with. */
  private final Set<NodeConfig> knownNodes = new CopyOnWriteArraySet<>();

  private volatile State state;
  private volatile boolean isIdentityUnchecked;
  private volatile Supplier<@Nullable Configuration> configurationSource = () -> null;

  public LiveTopology(ClusterConfig file) {
    this.file = file;
    knownNodes.addAll(file.getNodes());
    Topology initial = Topology.fromCluster(file);
    state = new State(0, initial, file, initial.listCoreNames());
  }

  @Override
  public Topology get() {
    return state.topology;
  }

  /** Returns the cluster file with the current members as its nodes. */
  public ClusterConfig getCluster() {
    return state.cluster;
  }

  /** Returns the text of an {@code Endpoints} message for the gateway {@code gatewayId}. */
  public String formatIngressEndpoints(int gatewayId) {
    return formatEndpoints(selectServers(NodeRole.INGRESS).getIngressEndpoints(gatewayId));
  }

  /** Returns the text of an {@code Endpoints} message for a participant of {@code firmId}. */
  public String formatRelayEndpoints(int firmId) {
    return formatEndpoints(selectServers(NodeRole.RELAY).getRelayEndpoints(firmId));
  }

  public State getState() {
    return state;
  }

  public ClusterConfig getFile() {
    return file;
  }

  /**
   * Changes the topology in the log. Call it only on a replica.
   *
   * @param update runs once on the sequencer's thread, and gets the result of all earlier changes
   * @return a future that completes with true once {@link #get} includes the change; with false if
   *     this replica does not lead or has lost the leadership, which leaves the result unknown; and
   *     exceptionally if {@code update} throws {@link IllegalArgumentException}
   */
  public CompletableFuture<Boolean> submitChange(UnaryOperator<Topology> update) {
    var result = new CompletableFuture<Boolean>();
    changes.add(new Change(update, result));
    return result;
  }

  /** Returns the oldest submitted change, or null. Only the sequencer calls it. */
  public @Nullable Change pollChange() {
    return changes.poll();
  }

  /** Adopts a committed {@code topology}, unless a later one of {@code epoch} is known. */
  public synchronized void adoptTopology(long epoch, Topology topology) {
    if (topology.version() > 0
        && (epoch != state.epoch || topology.version() > state.topology.version())) {
      Topology effective = selectReplicas(topology);
      ClusterConfig cluster = effective.applyTo(file);
      knownNodes.addAll(cluster.getNodes());
      state = new State(epoch, topology, cluster, effective.listCoreNames());
    }
  }

  /** Sets the source of {@link #getConfiguration}. */
  public void setConfigurationSource(Supplier<@Nullable Configuration> source) {
    configurationSource = source;
  }

  /** Returns the log's committed configuration on its leader, and otherwise null. */
  public @Nullable Configuration getConfiguration() {
    return configurationSource.get();
  }

  /** While {@code isUnchecked} is true, {@link #locateForService} returns null. */
  public void setIdentityUnchecked(boolean isUnchecked) {
    isIdentityUnchecked = isUnchecked;
  }

  /** Like {@link #locatePeer}, but returns null while this process may be a duplicate. */
  public @Nullable InetSocketAddress locateForService(
      String peerName, InetSocketAddress address, int failureCount) {
    return isIdentityUnchecked ? null : locatePeer(peerName, address, failureCount);
  }

  /**
   * Returns the current address of the port that the peer once had at {@code address}. Every second
   * attempt uses {@code address}, as the cluster file is right after the whole cluster has moved.
   */
  public InetSocketAddress locatePeer(
      String peerName, InetSocketAddress address, int failureCount) {
    Member member = get().findMember(peerName);
    if (member == null || failureCount % 2 == 1) {
      return address;
    }
    for (NodeConfig known : knownNodes) {
      int portOffset = address.getPort() - known.ports().basePort();
      if (known.name().equals(peerName)
          && portOffset >= 0
          && portOffset < known.getPortCount()
          && address.equals(known.getAddress(address.getPort()))) {
        Location location = member.location();
        return HostResolver.createAddress(location.host(), location.basePort() + portOffset);
      }
    }
    return address;
  }

  /**
   * A cluster file with a replica that {@code topology} has never had is the newer of the two, as
   * after a restore on other replicas. Its replicas then apply.
   */
  private Topology selectReplicas(Topology topology) {
    List<Member> listed = Topology.fromCluster(file).getMembers(NodeRole.REPLICA);
    if (listed.stream()
        .map(Member::name)
        .allMatch(it -> topology.findMember(it) != null || topology.removedNames().contains(it))) {
      return topology;
    }
    return topology.withMembers(
        Stream.concat(
                listed.stream(),
                topology.members().stream().filter(it -> it.role() != NodeRole.REPLICA))
            .toList());
  }

  /** Returns a view with the active servers of {@code role}, or with all if none is active. */
  private ClusterConfig selectServers(NodeRole role) {
    List<Member> servers = get().listServers(role);
    boolean isAnyActive = servers.stream().anyMatch(Member::isActive);
    return file.withNodes(
        servers.stream()
            .filter(it -> it.isActive() || !isAnyActive)
            .map(it -> it.toConfig(file))
            .toList());
  }

  private static String formatEndpoints(List<Endpoint> endpoints) {
    return endpoints.stream()
        .limit(MAX_ENDPOINT_COUNT)
        .map(it -> String.join(" ", it.node(), it.zone(), it.host(), String.valueOf(it.port())))
        .collect(Collectors.joining("\n"));
  }
}
