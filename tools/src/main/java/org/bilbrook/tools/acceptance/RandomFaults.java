package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.bilbrook.local.LocalNode;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.tools.scenario.FaultSeries;
import org.bilbrook.tools.scenario.FaultSeries.Draw;
import org.bilbrook.tools.scenario.SeededRandom;
import org.bilbrook.transport.Poller;

/**
 * Injects faults that the service claims to tolerate. One thread targets the replicas. It damages
 * disks only while all are ready, so that at most a minority is ever stale; its other faults also
 * hit a long recovery. Another thread independently targets one ingress or relay at a time.
 */
final class RandomFaults {
  private static final long MAX_RECOVERY_WAIT_MS = 12_000;

  private final ClusterFaults cluster;
  private final List<LocalNode> replicas;

  /** The ingresses and relays; also the lock for a fault on them. */
  private final List<LocalNode> otherNodes;

  private final DiskFiller diskFiller;

  RandomFaults(ClusterFaults cluster, DiskFiller diskFiller) {
    this.cluster = cluster;
    this.diskFiller = diskFiller;
    replicas = cluster.getNodes(NodeRole.REPLICA);
    otherNodes = cluster.getNodes(NodeRole.INGRESS, NodeRole.RELAY);
  }

  List<Recorder.FaultSource> listSources() {
    return List.of(this::injectReplicaFaults, this::injectOtherNodeFaults);
  }

  private void injectReplicaFaults(RecordingContext context)
      throws IOException, InterruptedException {
    RecordOptions options = context.getOptions();
    var random = new SeededRandom(options.seed(), "replica faults", 0);
    FaultSeries series = FaultSeries.createForReplicas(options.seed(), options.faultKinds());
    while (waitForNextFault(context, replicas, random)) {
      Optional<Draw> draw = series.drawFault(cluster.areReady(replicas));
      if (draw.isPresent()) {
        injectReplicaFault(context, draw.get(), random);
      }
    }
  }

  private void injectOtherNodeFaults(RecordingContext context)
      throws IOException, InterruptedException {
    RecordOptions options = context.getOptions();
    var random = new SeededRandom(options.seed(), "ingress and relay faults", 0);
    FaultSeries series =
        FaultSeries.createForIngressesAndRelays(options.seed(), options.faultKinds());
    while (waitForNextFault(context, otherNodes, random)) {
      Optional<Draw> draw = series.drawFault(true);
      if (draw.isPresent()) {
        List<LocalNode> nodes = cluster.drawNodes(draw.get().target(), 1, random);
        String roleName = nodes.getFirst().getConfig().role().name();
        synchronized (otherNodes) {
          cluster.injectFault(context, draw.get(), nodes, roleName);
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

  private void injectReplicaFault(RecordingContext context, Draw draw, RandomGenerator random)
      throws IOException, InterruptedException {
    List<LocalNode> minority =
        cluster.drawNodes(draw.target(), random.nextInt(1, replicas.size() / 2 + 1), random);
    switch (draw.kind()) {
      case FULL_DISK -> diskFiller.fillDisk(context, draw.durationNs() / 1_000_000);
      case KILL_CLUSTER -> {
        synchronized (otherNodes) {
          cluster.injectFault(context, draw, minority, "nodes");
        }
      }
      default -> cluster.injectFault(context, draw, minority, "replicas");
    }
  }
}
