package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.bilbrook.transport.Poller;

/**
 * Injects faults that the service claims to tolerate. One thread targets the replicas. It damages
 * disks only while all are ready, so that at most a minority is ever stale; its other faults also
 * hit a long recovery. Another thread independently targets one ingress or relay at a time.
 */
final class RandomFaults implements Recorder.FaultSource {
  private static final Set<FaultKind> REPLICA_FAULTS =
      EnumSet.range(FaultKind.KILL, FaultKind.FULL_DISK);
  private static final Set<FaultKind> DISK_FAULTS =
      EnumSet.of(
          FaultKind.WIPE, FaultKind.OLD_DISK, FaultKind.KILL_ALL_AND_WIPE, FaultKind.FULL_DISK);
  private static final long MAX_RECOVERY_WAIT_MS = 12_000;

  private final List<ClusterNode> replicas;

  /** The ingresses and relays; also the lock for a fault on them. */
  private final List<ClusterNode> edgeNodes;

  private final DiskFiller diskFiller;

  RandomFaults(List<ClusterNode> replicas, List<ClusterNode> edgeNodes, DiskFiller diskFiller) {
    this.diskFiller = diskFiller;
    this.replicas = replicas;
    this.edgeNodes = edgeNodes;
  }

  @Override
  public void injectFaults(RecordingContext context)
      throws IOException, InterruptedException, ExecutionException {
    var random = new SplittableRandom(~context.getOptions().seed());
    SplittableRandom edgeRandom = random.split();
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> edgeFaults =
          executor.submit(
              () -> {
                while (waitForNextFault(context, edgeNodes, edgeRandom)) {
                  injectEdgeFault(context, edgeRandom);
                }
                return null;
              });
      // Drawing without replacement covers every kind in a short run.
      List<FaultKind> remaining = new ArrayList<>();
      while (waitForNextFault(context, replicas, random)) {
        boolean isRecovered = replicas.stream().allMatch(ClusterNode::isReady);
        if (remaining.stream().allMatch(kind -> !isRecovered && DISK_FAULTS.contains(kind))) {
          selectFaults(context, REPLICA_FAULTS).stream()
              .filter(kind -> !remaining.contains(kind))
              .forEach(remaining::add);
        }
        Collections.shuffle(remaining, random);
        Optional<FaultKind> fault =
            remaining.stream()
                .filter(kind -> isRecovered || !DISK_FAULTS.contains(kind))
                .findFirst();
        if (fault.isPresent()) {
          remaining.remove(fault.get());
          injectReplicaFault(context, fault.get(), random);
        }
      }
      edgeFaults.get();
    }
  }

  /** Waits a random time, which is shorter if {@code nodes} are ready; false after the load. */
  private static boolean waitForNextFault(
      RecordingContext context, List<ClusterNode> nodes, RandomGenerator random)
      throws InterruptedException {
    Poller.waitUntil(
        () -> context.isLoadOver() || nodes.stream().allMatch(ClusterNode::isReady),
        Duration.ofMillis(random.nextLong(MAX_RECOVERY_WAIT_MS)));
    boolean isOver =
        Poller.waitUntil(context::isLoadOver, Duration.ofMillis(random.nextLong(500, 4000)));
    return NodeFaults.checkProcesses(context, nodes) && !isOver;
  }

  private static List<FaultKind> selectFaults(RecordingContext context, Set<FaultKind> kinds) {
    return kinds.stream().filter(context.getOptions().faultKinds()::contains).toList();
  }

  private void injectEdgeFault(RecordingContext context, RandomGenerator random)
      throws IOException, InterruptedException {
    ClusterNode node = edgeNodes.get(random.nextInt(edgeNodes.size()));
    String role = node.getRole();
    List<FaultKind> kinds = selectFaults(context, FaultKind.listNodeFaults(role));
    if (kinds.isEmpty()) {
      return;
    }
    FaultKind kind = kinds.get(random.nextInt(kinds.size()));
    long durationMs = NodeFaults.drawDurationMs(random);
    synchronized (edgeNodes) {
      context.reportFault(
          kind.name().toLowerCase(Locale.ROOT)
              + "_"
              + role
              + " "
              + node.getName()
              + " for "
              + durationMs
              + " ms");
      NodeFaults.injectFault(context, kind, List.of(node), durationMs);
    }
  }

  private void injectReplicaFault(RecordingContext context, FaultKind fault, RandomGenerator random)
      throws IOException, InterruptedException {
    List<ClusterNode> minority = drawMinority(random);
    long durationMs = NodeFaults.drawDurationMs(random);
    boolean isWholeRole =
        fault == FaultKind.KILL_ALL
            || fault == FaultKind.KILL_CLUSTER
            || fault == FaultKind.FULL_DISK;
    context.reportFault(
        "%s_replicas %s for %d ms"
            .formatted(
                fault.name().toLowerCase(Locale.ROOT),
                (isWholeRole ? replicas : minority).stream().map(ClusterNode::getName).toList(),
                durationMs));
    switch (fault) {
      case KILL_ALL -> NodeFaults.restartNodes(context, replicas, durationMs, List.of());
      case KILL_ALL_AND_WIPE -> NodeFaults.restartNodes(context, replicas, durationMs, minority);
      case FULL_DISK -> diskFiller.fillDisk(context, durationMs);
      case KILL_CLUSTER -> {
        synchronized (edgeNodes) {
          NodeFaults.restartNodes(
              context,
              Stream.concat(replicas.stream(), edgeNodes.stream()).toList(),
              durationMs,
              List.of());
        }
      }
      default -> NodeFaults.injectFault(context, fault, minority, durationMs);
    }
  }

  /** Returns a random minority; two times in three it includes the leader. */
  private List<ClusterNode> drawMinority(RandomGenerator random) {
    List<ClusterNode> nodes = new ArrayList<>(replicas);
    Collections.shuffle(nodes, random);
    if (random.nextInt(3) > 0) {
      replicas.stream()
          .filter(ClusterNode::isLeader)
          .findFirst()
          .ifPresent(leader -> Collections.swap(nodes, 0, nodes.indexOf(leader)));
    }
    return nodes.subList(0, random.nextInt(1, replicas.size() / 2 + 1));
  }
}
