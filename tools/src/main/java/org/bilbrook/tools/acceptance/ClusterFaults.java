package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.bilbrook.checker.RunDescription;
import org.bilbrook.checker.RunDescription.Fault.Effect;
import org.bilbrook.checker.RunDescription.Fault.Impairment;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.local.LocalNode;
import org.bilbrook.server.node.admin.NodeHealth;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.replica.log.LogOperations;
import org.bilbrook.tools.fault.FaultVictims;
import org.bilbrook.tools.fault.FaultableNode;
import org.bilbrook.tools.network.ActiveFault;
import org.bilbrook.tools.run.FaultImpairments;
import org.bilbrook.tools.run.RunDescriptionBuilder;
import org.bilbrook.tools.scenario.FaultKind;
import org.bilbrook.tools.scenario.FaultSeries;
import org.bilbrook.tools.scenario.Scenario.Fault;
import org.bilbrook.transport.Poller;

/**
 * Applies one fault to some nodes of a local cluster, and returns once their processes run again.
 */
final class ClusterFaults {
  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(30);
  private static final ActiveFault KILL = new ActiveFault(Fault.Kind.KILL, 0, Set.of());

  private final LocalCluster cluster;
  private final Map<LocalNode, FaultableNode> faultableNodes = new HashMap<>();

  ClusterFaults(LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    for (LocalNode node : cluster.getNodes()) {
      faultableNodes.put(node, new FaultableNode(node, cluster.getConfig().getFile()));
    }
  }

  List<LocalNode> getNodes(NodeRole... roles) {
    return Arrays.stream(roles).flatMap(role -> cluster.getNodes(role).stream()).toList();
  }

  boolean areReady(List<LocalNode> nodes) {
    return fetchHealth(nodes).values().stream()
        .allMatch(health -> health.unmetConditions().isEmpty());
  }

  /** Draws {@code count} nodes of {@code target}; for the leader, that includes followers. */
  List<LocalNode> drawNodes(Fault.Target target, int count, RandomGenerator random) {
    NodeRole role =
        switch (target) {
          case ORDER_ENTRY_NODE -> NodeRole.INGRESS;
          case FANOUT_NODE -> NodeRole.RELAY;
          default -> NodeRole.REPLICA;
        };
    List<LocalNode> nodes = new ArrayList<>(getNodes(role));
    Collections.shuffle(nodes, random);
    if (target.isReplica()) {
      int leaderIndex = target == Fault.Target.LEADER ? 0 : nodes.size() - 1;
      findLeader().ifPresent(leader -> Collections.swap(nodes, leaderIndex, nodes.indexOf(leader)));
    }
    return nodes.subList(0, count);
  }

  /** Applies {@code draw} to all {@code nodes} at once, and records it under {@code targetName}. */
  void injectFault(
      RecordingContext context, FaultSeries.Draw draw, List<LocalNode> nodes, String targetName)
      throws IOException, InterruptedException {
    var fault = new ActiveFault(draw.kind().toScenarioKind(), draw.magnitude(), Set.of());
    Map<LocalNode, ActiveFault> faults = new HashMap<>();
    listKilledNodes(draw.kind()).forEach(node -> faults.put(node, KILL));
    nodes.forEach(node -> faults.put(node, fault));
    long durationMs = draw.durationNs() / 1_000_000;
    boolean isOldDisk = draw.kind() == FaultKind.OLD_DISK;
    if (isOldDisk) {
      var log = new LogOperations(cluster.getAdminClient());
      for (LocalNode node : nodes) {
        getFaultableNode(node).captureDiskImage(log);
      }
      Thread.sleep(1000 + durationMs);
    }
    String name = (draw.kind() + "_" + targetName).toLowerCase(Locale.ROOT);
    List<String> nodeNames = faults.keySet().stream().map(LocalNode::getName).sorted().toList();
    context.reportFault(name + " " + nodeNames + " for " + durationMs + " ms");
    long startNs = context.getClock().nanoTime();
    startFaults(context, faults);
    if (!isOldDisk) {
      long nowNs = context.getClock().nanoTime();
      FaultVictims.createForNodes(nodes.stream().map(this::getFaultableNode).toList())
          .maintainFault(fault, context.getClock(), nowNs, nowNs + draw.durationNs());
    }
    setFaultsActive(faults, false);
    boolean restartsIngress =
        fault.kind().killsProcess()
            && getNodes(NodeRole.INGRESS).stream().anyMatch(faults::containsKey);
    boolean isRelayFault = draw.target() == Fault.Target.FANOUT_NODE;
    // The record does not say which participants a relay served.
    Set<Impairment> impairments =
        isRelayFault
            ? EnumSet.of(Impairment.DELIVERY, Impairment.RELAY_REPORTS)
            : FaultImpairments.selectImpairments(fault.kind(), draw.target(), faults.size());
    context.addNodeFault(
        new RunDescription.Fault(
            name,
            startNs,
            context.getClock().nanoTime(),
            startNs + (isRelayFault ? 0 : RunDescriptionBuilder.FAULT_WINDOW_NS),
            restartsIngress ? Effect.INGRESS_RESTART : Effect.OTHER,
            impairments));
  }

  private List<LocalNode> listKilledNodes(FaultKind kind) {
    return switch (kind) {
      case KILL_ALL, KILL_ALL_AND_WIPE -> getNodes(NodeRole.REPLICA);
      case KILL_CLUSTER -> getNodes(NodeRole.values());
      default -> List.of();
    };
  }

  private void startFaults(RecordingContext context, Map<LocalNode, ActiveFault> faults)
      throws IOException, InterruptedException {
    setFaultsActive(faults, true);
    for (Map.Entry<LocalNode, ActiveFault> entry : faults.entrySet()) {
      LocalNode node = entry.getKey();
      Fault.Kind kind = entry.getValue().kind();
      if (kind == Fault.Kind.TERMINATE
          && !Poller.waitUntil(() -> !node.isAlive(), TERMINATION_TIMEOUT)) {
        context.reportFailure(
            node.getName() + " still ran " + TERMINATION_TIMEOUT.toSeconds() + " s after SIGTERM");
        node.kill();
      }
      getFaultableNode(node).damageDisk(kind);
    }
  }

  private void setFaultsActive(Map<LocalNode, ActiveFault> faults, boolean isActive)
      throws IOException {
    for (Map.Entry<LocalNode, ActiveFault> entry : faults.entrySet()) {
      getFaultableNode(entry.getKey()).setFaultActive(entry.getValue(), isActive);
    }
  }

  private Optional<LocalNode> findLeader() {
    return fetchHealth(getNodes(NodeRole.REPLICA)).entrySet().stream()
        .filter(entry -> entry.getValue().isLeader())
        .map(entry -> cluster.getNode(entry.getKey().name()))
        .findFirst();
  }

  private FaultableNode getFaultableNode(LocalNode node) {
    return Objects.requireNonNull(faultableNodes.get(node));
  }

  private Map<NodeConfig, NodeHealth> fetchHealth(List<LocalNode> nodes) {
    try {
      return cluster.getAdminClient().getHealth(nodes.stream().map(LocalNode::getConfig).toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
