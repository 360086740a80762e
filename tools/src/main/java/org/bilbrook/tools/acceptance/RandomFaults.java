package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.bilbrook.local.LocalNode;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.tools.scenario.SeededRandom;
import org.bilbrook.transport.Poller;

/**
 * Injects faults that the service claims to tolerate. One thread targets the replicas. It damages
 * disks only while all are ready, so that at most a minority is ever stale; its other faults also
 * hit a long recovery. Another thread independently targets one ingress or relay at a time.
 */
final class RandomFaults {
  private static final Set<FaultKind> REPLICA_FAULTS =
      EnumSet.range(FaultKind.KILL, FaultKind.FULL_DISK);
  private static final Set<FaultKind> DISK_FAULTS =
      EnumSet.of(
          FaultKind.WIPE, FaultKind.OLD_DISK, FaultKind.KILL_ALL_AND_WIPE, FaultKind.FULL_DISK);
  private static final long MAX_RECOVERY_WAIT_MS = 12_000;

  private final ClusterFaults cluster;
  private final List<LocalNode> replicas;

  /** The ingresses and relays; also the lock for a fault on them. */
  private final List<LocalNode> edgeNodes;

  private final DiskFiller diskFiller;

  RandomFaults(ClusterFaults cluster, DiskFiller diskFiller) {
    this.cluster = cluster;
    this.diskFiller = diskFiller;
    replicas = cluster.getNodes(NodeRole.REPLICA);
    edgeNodes = cluster.getNodes(NodeRole.INGRESS, NodeRole.RELAY);
  }

  List<Recorder.FaultSource> listSources() {
    return List.of(this::injectReplicaFaults, this::injectEdgeFaults);
  }

  private void injectReplicaFaults(RecordingContext context)
      throws IOException, InterruptedException {
    var random = new SeededRandom(context.getOptions().seed(), "replica faults", 0);
    // Drawing without replacement covers every kind in a short run.
    List<FaultKind> remaining = new ArrayList<>();
    while (waitForNextFault(context, replicas, random)) {
      boolean isRecovered = cluster.areReady(replicas);
      if (remaining.stream().allMatch(kind -> !isRecovered && DISK_FAULTS.contains(kind))) {
        REPLICA_FAULTS.stream()
            .filter(kind -> context.isSelected(kind) && !remaining.contains(kind))
            .forEach(remaining::add);
      }
      Collections.shuffle(remaining, random);
      Optional<FaultKind> fault =
          remaining.stream().filter(kind -> isRecovered || !DISK_FAULTS.contains(kind)).findFirst();
      if (fault.isPresent()) {
        remaining.remove(fault.get());
        injectReplicaFault(context, fault.get(), random);
      }
    }
  }

  private void injectEdgeFaults(RecordingContext context) throws IOException, InterruptedException {
    var random = new SeededRandom(context.getOptions().seed(), "edge faults", 0);
    while (waitForNextFault(context, edgeNodes, random)) {
      LocalNode node = edgeNodes.get(random.nextInt(edgeNodes.size()));
      NodeRole role = node.getConfig().role();
      List<FaultKind> kinds =
          FaultKind.listNodeFaults(role).stream().filter(context::isSelected).toList();
      if (!kinds.isEmpty()) {
        FaultKind kind = kinds.get(random.nextInt(kinds.size()));
        synchronized (edgeNodes) {
          cluster.injectFaults(
              context, kind + "_" + role, Map.of(node, kind), ClusterFaults.drawDurationMs(random));
        }
      }
    }
  }

  /** Waits a random time, which is shorter if {@code nodes} are ready; false after the load. */
  private boolean waitForNextFault(
      RecordingContext context, List<LocalNode> nodes, RandomGenerator random)
      throws InterruptedException {
    Poller.waitUntil(
        () -> context.isLoadOver() || cluster.areReady(nodes),
        Duration.ofMillis(random.nextLong(MAX_RECOVERY_WAIT_MS)));
    return context.sleepDuringLoad(random.nextLong(500, 4000));
  }

  private void injectReplicaFault(RecordingContext context, FaultKind fault, RandomGenerator random)
      throws IOException, InterruptedException {
    long durationMs = ClusterFaults.drawDurationMs(random);
    Map<LocalNode, FaultKind> kinds = new HashMap<>();
    switch (fault) {
      case FULL_DISK -> {
        diskFiller.fillDisk(context, durationMs);
        return;
      }
      case KILL_CLUSTER -> {
        cluster.getNodes(NodeRole.values()).forEach(node -> kinds.put(node, FaultKind.KILL));
        synchronized (edgeNodes) {
          cluster.injectFaults(context, fault.name(), kinds, durationMs);
        }
        return;
      }
      case KILL_ALL -> replicas.forEach(node -> kinds.put(node, FaultKind.KILL));
      case KILL_ALL_AND_WIPE -> {
        replicas.forEach(node -> kinds.put(node, FaultKind.KILL));
        drawMinority(random).forEach(node -> kinds.put(node, FaultKind.WIPE));
      }
      default -> drawMinority(random).forEach(node -> kinds.put(node, fault));
    }
    cluster.injectFaults(context, fault + "_replicas", kinds, durationMs);
  }

  /** Returns a random minority; two times in three it includes the leader. */
  private List<LocalNode> drawMinority(RandomGenerator random) {
    List<LocalNode> nodes = new ArrayList<>(replicas);
    Collections.shuffle(nodes, random);
    if (random.nextInt(3) > 0) {
      cluster.findLeader().ifPresent(leader -> Collections.swap(nodes, 0, nodes.indexOf(leader)));
    }
    return nodes.subList(0, random.nextInt(1, replicas.size() / 2 + 1));
  }
}
