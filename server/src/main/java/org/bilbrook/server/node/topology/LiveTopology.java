package org.bilbrook.server.node.topology;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bilbrook.client.Endpoint;
import org.bilbrook.log.Configuration;
import org.bilbrook.log.storage.Epoch;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeRole;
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
   * @param isReconciled whether a leader of {@code epoch} has found its replicas to be the log's
   */
  public record State(
      long epoch,
      Topology topology,
      ClusterConfig cluster,
      List<String> coreNames,
      boolean isReconciled) {}

  private static final int MAX_ENDPOINT_COUNT = 16;

  private final ClusterConfig file;
  private final Queue<Change> changes = new ConcurrentLinkedQueue<>();
  private final PeerAddresses addresses;

  private volatile State state;
  private volatile boolean isIdentityUnchecked;
  private volatile Supplier<@Nullable Configuration> configurationSource = () -> null;
  private volatile Supplier<Epoch> logEpochSource = () -> Epoch.NONE;

  public LiveTopology(ClusterConfig file) {
    this.file = file;
    addresses = new PeerAddresses(file);
    Topology initial = Topology.fromCluster(file);
    state = new State(0, initial, file, initial.listCoreNames(), false);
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
    return formatEndpoints(
        selectServers(get(), NodeRole.INGRESS, file).getIngressEndpoints(gatewayId));
  }

  /** Returns the text of an {@code Endpoints} message for a participant of {@code firmId}. */
  public String formatRelayEndpoints(int firmId) {
    return formatEndpoints(selectServers(get(), NodeRole.RELAY, file).getRelayEndpoints(firmId));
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
      addresses.setTopology(topology, epoch != state.epoch && state.epoch != 0);
      setState(epoch, topology, state.isReconciled && epoch == state.epoch);
    }
  }

  /**
   * Records that the replicas of {@code topology} are those of the leader's log. The cluster file
   * then has no say in {@code epoch}.
   */
  public synchronized void markReconciled(long epoch, Topology topology) {
    if (!state.isReconciled
        && epoch == state.epoch
        && topology.version() > 0
        && topology.version() <= state.topology.version()) {
      setState(epoch, state.topology, true);
    }
  }

  public PeerAddresses getAddresses() {
    return addresses;
  }

  /** Returns the members that this node follows, each at its preferred address. */
  public MemberView createView() {
    State current = state;
    return MemberView.fromTopology(
        current.epoch,
        selectReplicas(current.topology, current.isReconciled).updateMembers(this::locateMember));
  }

  /** Sets the source of {@link #getLogEpoch}. */
  public void setLogEpochSource(Supplier<Epoch> source) {
    logEpochSource = source;
  }

  /** Returns the epoch of this replica's log, or {@link Epoch#NONE} on another node. */
  public Epoch getLogEpoch() {
    return logEpochSource.get();
  }

  /** Sets the source of {@link #getConfiguration}. */
  public void setConfigurationSource(Supplier<@Nullable Configuration> source) {
    configurationSource = source;
  }

  /** Returns the log's committed configuration on its leader, and otherwise null. */
  public @Nullable Configuration getConfiguration() {
    return configurationSource.get();
  }

  /** While {@code isUnchecked} is true, {@link #locateForService} gives no address. */
  public void setIdentityUnchecked(boolean isUnchecked) {
    isIdentityUnchecked = isUnchecked;
  }

  /** Returns whether this process has not had a replica's answer, although one may be reachable. */
  public boolean isIdentityUnchecked() {
    return isIdentityUnchecked;
  }

  /** Like {@link PeerAddresses#locatePort}, but postpones while this process may be a duplicate. */
  public Supplier<List<InetSocketAddress>> locateForService(
      String peerName, InetSocketAddress address, int portOffset) {
    Supplier<List<InetSocketAddress>> source = addresses.locatePort(peerName, address, portOffset);
    return () -> isIdentityUnchecked ? List.of() : source.get();
  }

  private void setState(long epoch, Topology topology, boolean isReconciled) {
    Topology effective = selectReplicas(topology, isReconciled);
    state =
        new State(
            epoch, topology, effective.applyTo(file), effective.listCoreNames(), isReconciled);
  }

  private Member locateMember(Member member) {
    List<PeerAddresses.Address> candidates = addresses.listCandidates(member.name());
    if (member.role() != NodeRole.REPLICA || candidates.isEmpty()) {
      return member;
    }
    PeerAddresses.Address address = candidates.getFirst();
    return member.withLocation(
        new Location(address.host(), address.basePort(), member.location().zone(), 1));
  }

  /**
   * A cluster file with a replica that {@code topology} lacks may be the newer of the two, as after
   * a restore on other replicas, so its replicas apply. Only a leader can show that it is the older
   * one, whose replica a restore has dropped.
   */
  private Topology selectReplicas(Topology topology, boolean isReconciled) {
    List<Member> listed = Topology.fromCluster(file).getMembers(NodeRole.REPLICA);
    if (isReconciled
        || listed.stream()
            .map(Member::name)
            .allMatch(
                it -> topology.findMember(it) != null || topology.removedNames().contains(it))) {
      return topology;
    }
    return topology.withMembers(
        Stream.concat(
                listed.stream(),
                topology.members().stream().filter(it -> it.role() != NodeRole.REPLICA))
            .toList());
  }

  /**
   * Returns a view with the active servers of {@code role} at known addresses, or else with all.
   */
  public static ClusterConfig selectServers(Topology topology, NodeRole role, ClusterConfig file) {
    List<Member> servers = topology.listServers(role);
    List<Member> active =
        servers.stream().filter(it -> it.isActive() && it.location().isKnown()).toList();
    return file.withNodes(
        (active.isEmpty() ? servers : active).stream().map(it -> it.toConfig(file)).toList());
  }

  private static String formatEndpoints(List<Endpoint> endpoints) {
    return endpoints.stream()
        .limit(MAX_ENDPOINT_COUNT)
        .map(it -> String.join(" ", it.node(), it.zone(), it.host(), String.valueOf(it.port())))
        .collect(Collectors.joining("\n"));
  }
}
