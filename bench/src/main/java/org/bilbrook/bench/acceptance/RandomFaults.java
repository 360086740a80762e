package org.bilbrook.bench.acceptance;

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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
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
      EnumSet.range(FaultKind.KILL, FaultKind.KILL_CLUSTER);
  private static final Set<FaultKind> RELAY_FAULTS = EnumSet.range(FaultKind.KILL, FaultKind.WIPE);
  private static final Set<FaultKind> INGRESS_FAULTS =
      EnumSet.range(FaultKind.KILL, FaultKind.PAUSE);
  private static final Set<FaultKind> DISK_FAULTS =
      EnumSet.of(FaultKind.WIPE, FaultKind.OLD_DISK, FaultKind.KILL_ALL_AND_WIPE);
  private static final long MAX_RECOVERY_WAIT_MS = 12_000;
  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(30);

  private final List<ClusterNode> replicas;

  /** The ingresses and relays; also the lock for a fault on them. */
  private final List<ClusterNode> edgeNodes;

  RandomFaults(List<ClusterNode> replicas, List<ClusterNode> edgeNodes) {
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
    BooleanSupplier isLoadOver = () -> context.getPhase() != RecordingContext.Phase.LOADING;
    Poller.waitUntil(
        () -> isLoadOver.getAsBoolean() || nodes.stream().allMatch(ClusterNode::isReady),
        Duration.ofMillis(random.nextLong(MAX_RECOVERY_WAIT_MS)));
    boolean isOver = Poller.waitUntil(isLoadOver, Duration.ofMillis(random.nextLong(500, 4000)));
    List<ClusterNode> exited = nodes.stream().filter(ClusterNode::hasExited).toList();
    exited.forEach(node -> context.reportError(node.getName() + " exited without a fault"));
    return !isOver && exited.isEmpty();
  }

  private static List<FaultKind> selectFaults(RecordingContext context, Set<FaultKind> kinds) {
    return kinds.stream().filter(context.getOptions().faultKinds()::contains).toList();
  }

  private void injectEdgeFault(RecordingContext context, RandomGenerator random)
      throws IOException, InterruptedException {
    ClusterNode node = edgeNodes.get(random.nextInt(edgeNodes.size()));
    String role = node.getName().split("-", 2)[0];
    List<FaultKind> kinds =
        selectFaults(context, role.equals("relay") ? RELAY_FAULTS : INGRESS_FAULTS);
    if (kinds.isEmpty()) {
      return;
    }
    FaultKind kind = kinds.get(random.nextInt(kinds.size()));
    long durationMs = drawDurationMs(random);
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
      if (kind == FaultKind.PAUSE) {
        pauseNodes(List.of(node), durationMs);
      } else if (kind == FaultKind.TERMINATE) {
        terminateAndRestartNodes(context, List.of(node), durationMs);
      } else {
        restartNodes(List.of(node), durationMs, kind == FaultKind.WIPE ? List.of(node) : List.of());
      }
    }
  }

  private void injectReplicaFault(RecordingContext context, FaultKind fault, RandomGenerator random)
      throws IOException, InterruptedException {
    List<ClusterNode> minority = drawMinority(random);
    long durationMs = drawDurationMs(random);
    boolean isWholeRole = fault == FaultKind.KILL_ALL || fault == FaultKind.KILL_CLUSTER;
    context.reportFault(
        "%s_replicas %s for %d ms"
            .formatted(
                fault.name().toLowerCase(Locale.ROOT),
                (isWholeRole ? replicas : minority).stream().map(ClusterNode::getName).toList(),
                durationMs));
    switch (fault) {
      case PAUSE -> pauseNodes(minority, durationMs);
      case KILL -> restartNodes(minority, durationMs, List.of());
      case TERMINATE -> terminateAndRestartNodes(context, minority, durationMs);
      case WIPE -> restartNodes(minority, durationMs, minority);
      case KILL_ALL -> restartNodes(replicas, durationMs, List.of());
      case KILL_ALL_AND_WIPE -> restartNodes(replicas, durationMs, minority);
      case OLD_DISK -> restoreOldDisks(minority, durationMs);
      case CLIENT, CLOCK -> throw new IllegalArgumentException(fault + " is no fault of replicas");
      case KILL_CLUSTER -> {
        synchronized (edgeNodes) {
          restartNodes(
              Stream.concat(replicas.stream(), edgeNodes.stream()).toList(), durationMs, List.of());
        }
      }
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

  /** Log-uniform from 30 ms to 6 s, which lies on both sides of the service's timeouts. */
  private static long drawDurationMs(RandomGenerator random) {
    return (long) Math.exp(random.nextDouble(Math.log(30), Math.log(6000)));
  }

  private static void restoreOldDisks(List<ClusterNode> nodes, long durationMs)
      throws IOException, InterruptedException {
    for (ClusterNode node : nodes) {
      node.setPaused(true);
      node.saveDisk();
      node.setPaused(false);
    }
    Thread.sleep(1000 + durationMs);
    killNodes(nodes, 0);
    for (ClusterNode node : nodes) {
      node.restoreDisk();
    }
    startNodes(nodes);
  }

  private static void pauseNodes(List<ClusterNode> nodes, long durationMs)
      throws IOException, InterruptedException {
    for (ClusterNode node : nodes) {
      node.setPaused(true);
    }
    Thread.sleep(durationMs);
    for (ClusterNode node : nodes) {
      node.setPaused(false);
    }
  }

  private static void restartNodes(
      List<ClusterNode> nodes, long durationMs, List<ClusterNode> wiped)
      throws IOException, InterruptedException {
    killNodes(nodes, durationMs);
    wiped.forEach(ClusterNode::wipeDisk);
    startNodes(nodes);
  }

  private static void terminateAndRestartNodes(
      RecordingContext context, List<ClusterNode> nodes, long durationMs)
      throws IOException, InterruptedException {
    for (ClusterNode node : nodes) {
      if (!node.terminateProcess(TERMINATION_TIMEOUT)) {
        context.reportError(
            node.getName() + " still ran " + TERMINATION_TIMEOUT.toSeconds() + " s after SIGTERM");
      }
    }
    Thread.sleep(durationMs);
    startNodes(nodes);
  }

  private static void killNodes(List<ClusterNode> nodes, long durationMs)
      throws InterruptedException {
    nodes.stream().map(ClusterNode::killProcess).toList().forEach(CompletableFuture::join);
    Thread.sleep(durationMs);
  }

  private static void startNodes(List<ClusterNode> nodes) throws IOException {
    for (ClusterNode node : nodes) {
      node.startProcess(false);
    }
  }
}
