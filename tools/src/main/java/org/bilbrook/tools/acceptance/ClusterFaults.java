package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.bilbrook.checker.RunDescription.Fault.Effect;
import org.bilbrook.local.LocalCluster;
import org.bilbrook.local.LocalNode;
import org.bilbrook.server.node.admin.NodeHealth;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.replica.log.LogOperations;
import org.bilbrook.tools.fault.FaultableNode;
import org.bilbrook.transport.Poller;

/**
 * Applies one fault to some nodes of a local cluster, and returns once their processes run again.
 */
final class ClusterFaults {
  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(30);

  private final LocalCluster cluster;
  private final Map<LocalNode, FaultableNode> faultableNodes = new HashMap<>();

  ClusterFaults(LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    for (LocalNode node : cluster.getNodes()) {
      faultableNodes.put(node, new FaultableNode(node, cluster.getConfig().getFile()));
    }
  }

  /** From 30 ms to 6 s, which lies on both sides of the service's timeouts. */
  static long drawDurationMs(RandomGenerator random) {
    return RandomWorkload.drawLogUniform(random, 30, 6000);
  }

  List<LocalNode> getNodes(NodeRole... roles) {
    return Arrays.stream(roles).flatMap(role -> cluster.getNodes(role).stream()).toList();
  }

  boolean areReady(List<LocalNode> nodes) {
    return fetchHealth(nodes).values().stream()
        .allMatch(health -> health.unmetConditions().isEmpty());
  }

  Optional<LocalNode> findLeader() {
    return fetchHealth(getNodes(NodeRole.REPLICA)).entrySet().stream()
        .filter(entry -> entry.getValue().isLeader())
        .map(entry -> cluster.getNode(entry.getKey().name()))
        .findFirst();
  }

  /** Applies one fault of single nodes to each node, all at the same time. */
  void injectFaults(
      RecordingContext context, String name, Map<LocalNode, FaultKind> kinds, long durationMs)
      throws IOException, InterruptedException {
    boolean isOldDisk = kinds.containsValue(FaultKind.OLD_DISK);
    if (isOldDisk) {
      var log = new LogOperations(cluster.getAdminClient());
      for (LocalNode node : kinds.keySet()) {
        getFaultableNode(node).captureDiskImage(log);
      }
      Thread.sleep(1000 + durationMs);
    }
    String kind = name.toLowerCase(Locale.ROOT);
    context.reportFault(
        kind
            + " "
            + kinds.keySet().stream().map(LocalNode::getName).sorted().toList()
            + " for "
            + durationMs
            + " ms");
    long startNs = context.getClock().nanoTime();
    setFaultsActive(kinds, true);
    for (Map.Entry<LocalNode, FaultKind> entry : kinds.entrySet()) {
      LocalNode node = entry.getKey();
      if (entry.getValue() == FaultKind.TERMINATE
          && !Poller.waitUntil(() -> !node.isAlive(), TERMINATION_TIMEOUT)) {
        context.reportFailure(
            node.getName() + " still ran " + TERMINATION_TIMEOUT.toSeconds() + " s after SIGTERM");
        node.kill();
      }
      getFaultableNode(node).damageDisk(entry.getValue().toActiveFault().kind());
    }
    Thread.sleep(isOldDisk ? 0 : durationMs);
    setFaultsActive(kinds, false);
    boolean restartsIngress =
        getNodes(NodeRole.INGRESS).stream()
            .anyMatch(
                node ->
                    kinds
                        .getOrDefault(node, FaultKind.PAUSE)
                        .toActiveFault()
                        .kind()
                        .killsProcess());
    context.addNodeFault(kind, startNs, restartsIngress ? Effect.INGRESS_RESTART : Effect.OTHER);
  }

  private void setFaultsActive(Map<LocalNode, FaultKind> kinds, boolean isActive)
      throws IOException {
    for (Map.Entry<LocalNode, FaultKind> entry : kinds.entrySet()) {
      getFaultableNode(entry.getKey()).setFaultActive(entry.getValue().toActiveFault(), isActive);
    }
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
