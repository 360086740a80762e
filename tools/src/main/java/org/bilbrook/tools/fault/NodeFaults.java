package org.bilbrook.tools.fault;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.bilbrook.local.LocalNode;
import org.bilbrook.local.node.NodeMain;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.replica.log.LogOperations;
import org.bilbrook.tools.scenario.Scenario;
import org.bilbrook.tools.scenario.Scenario.Fault;
import org.bilbrook.tools.scenario.Scenario.Fault.Target;
import org.bilbrook.tools.scenario.Workload;
import org.jspecify.annotations.Nullable;

/** Resolves the targets of faults to nodes, and applies faults to the nodes of this process. */
public final class NodeFaults {
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(30);

  private final Workload workload;
  private final NodeControl control;
  private final LogOperations log;
  private final Map<String, FaultableNode> nodes = new HashMap<>();
  private final List<String> earlierFollowerVictims = new ArrayList<>();

  public NodeFaults(Workload workload, NodeControl control) throws IOException {
    this.workload = workload;
    this.control = control;
    log = new LogOperations(control.adminClient());
    for (LocalNode node : control.nodes()) {
      nodes.put(node.getName(), new FaultableNode(node, control.config().getFile()));
    }
  }

  /** Returns the main class that the nodes need for {@code scenario}. */
  public static Class<?> selectMainClass(Scenario scenario) {
    boolean isImpaired =
        scenario.service().hasSeparateClocks()
            || scenario.service().linkDelayNs().high() > 0
            || scenario.faults().stream()
                .filter(fault -> !fault.target().isClient())
                .anyMatch(
                    fault -> fault.kind().isNetworkFault() || fault.kind() == Fault.Kind.SLOW_DISK);
    return isImpaired ? ImpairedNodeMain.class : NodeMain.class;
  }

  /** Returns the names of the nodes that {@code entry} hits now; waits for a leader if needed. */
  List<String> resolveVictims(FaultPlan.Entry entry, int faultIndex) throws IOException {
    Fault fault = entry.fault();
    return switch (fault.target()) {
      case LEADER -> List.of(findLeaderName());
      case ALL_REPLICAS -> getReplicaNames(faultIndex);
      case FOLLOWER -> {
        List<String> followers = new ArrayList<>(getReplicaNames(faultIndex));
        followers.remove(findLeaderName());
        yield selectFollowers(followers, fault.count());
      }
      default -> entry.nodeNames();
    };
  }

  /** Returns the names, as {@link NodePeers} has them, of the peers in {@code toward} now. */
  Set<String> resolvePeers(@Nullable Target toward) throws IOException {
    if (toward == null) {
      return Set.of();
    }
    Set<String> names = new HashSet<>(Set.of(toward.name()));
    switch (toward) {
      case LEADER -> names.add(findLeaderName());
      case FOLLOWER -> {
        names.addAll(getNodeNames(NodeRole.REPLICA));
        names.remove(findLeaderName());
      }
      case ALL_REPLICAS -> names.addAll(getNodeNames(NodeRole.REPLICA));
      case ORDER_ENTRY_NODE -> names.addAll(getNodeNames(NodeRole.INGRESS));
      case FANOUT_NODE -> names.addAll(getNodeNames(NodeRole.RELAY));
      case GATEWAY, PARTICIPANT -> {}
    }
    return names;
  }

  private List<String> getNodeNames(NodeRole role) {
    return control.config().getNodes(role).stream().map(NodeConfig::name).toList();
  }

  /** Returns those of {@code nodeNames} that this process has started. */
  List<FaultableNode> selectOwnNodes(List<String> nodeNames) {
    return nodeNames.stream().map(nodes::get).filter(Objects::nonNull).toList();
  }

  /** Opens the admin connections, so that no later call waits for a handshake or cold code. */
  void connectToReplicas() throws IOException {
    log.collectStatus();
  }

  /** Makes the calls of {@link #resolveVictims}, which reconnects to restarted replicas. */
  void warmUpLookup(@Nullable Target target) throws IOException {
    if (target == Target.LEADER || target == Target.FOLLOWER) {
      findLeaderName();
    }
  }

  /** Takes an image of each node of this process that a {@code restore_old_disk} fault can hit. */
  void captureDiskImages(FaultPlan plan) throws IOException {
    for (FaultableNode node : selectNodesToImage(plan)) {
      node.captureDiskImage(log);
    }
  }

  private List<FaultableNode> selectNodesToImage(FaultPlan plan) {
    return selectOwnNodes(
        plan.entries().stream()
            .filter(entry -> entry.fault().kind() == Fault.Kind.RESTORE_OLD_DISK)
            .flatMap(
                entry ->
                    (entry.fault().target().isReplica() ? getReplicaNames(0) : entry.nodeNames())
                        .stream())
            .distinct()
            .toList());
  }

  /** Returns whether this process has a node that a fault on {@code target} can hit. */
  boolean hasCandidate(Target target) {
    return !target.isReplica() || !selectOwnNodes(getReplicaNames(0)).isEmpty();
  }

  /** Successive faults take turns, so that two overlapping ones hit different followers. */
  private synchronized List<String> selectFollowers(List<String> followers, int count) {
    List<String> victims =
        followers.stream()
            .sorted(Comparator.comparingInt(earlierFollowerVictims::lastIndexOf))
            .limit(count)
            .toList();
    earlierFollowerVictims.addAll(victims);
    return victims;
  }

  private String findLeaderName() throws IOException {
    return control.adminClient().findLeader(LEADER_TIMEOUT).name();
  }

  /** Returns the replicas in an order that is drawn for this fault. */
  private List<String> getReplicaNames(int faultIndex) {
    List<NodeConfig> replicas = control.config().getNodes(NodeRole.REPLICA);
    return Arrays.stream(
            workload.createRandom("replica order", faultIndex).drawPermutation(replicas.size()))
        .mapToObj(index -> replicas.get(index).name())
        .toList();
  }
}
