package org.bilbrook.bench.acceptance;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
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
 * Injects faults that the service claims to tolerate. One thread targets the replicas, and waits
 * until all are ready between two faults, so that at most a minority of disks is ever stale.
 * Another independently targets one ingress or relay at a time.
 */
final class RandomFaults implements Recorder.FaultSource {
  private enum ReplicaFault {
    KILL,
    TERMINATE,
    PAUSE,
    WIPE,
    OLD_DISK,
    KILL_ALL,
    KILL_ALL_AND_WIPE,
    KILL_CLUSTER
  }

  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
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
                while (waitForNextFault(context, edgeNodes, edgeRandom.nextLong(1000, 5000))) {
                  injectEdgeFault(context, edgeRandom);
                }
                return null;
              });
      // Drawing without replacement covers every kind in a short run.
      List<ReplicaFault> remaining = new ArrayList<>();
      while (waitForNextFault(context, replicas, random.nextLong(500, 3000))) {
        if (remaining.isEmpty()) {
          remaining.addAll(List.of(ReplicaFault.values()));
        }
        injectReplicaFault(context, remaining.remove(random.nextInt(remaining.size())), random);
      }
      edgeFaults.get();
    }
  }

  /** Waits until {@code nodes} are ready and then for the delay; returns false after the load. */
  private static boolean waitForNextFault(
      RecordingContext context, List<ClusterNode> nodes, long delayMs) throws InterruptedException {
    BooleanSupplier isLoadOver = () -> context.getPhase() != RecordingContext.Phase.LOADING;
    if (!Poller.waitUntil(
        () ->
            isLoadOver.getAsBoolean()
                || nodes.stream().anyMatch(ClusterNode::hasExited)
                || nodes.stream().allMatch(ClusterNode::isReady),
        RECOVERY_TIMEOUT)) {
      context.reportError(
          "a node was not ready " + RECOVERY_TIMEOUT.toSeconds() + " s after a fault");
      return false;
    }
    boolean isOver = Poller.waitUntil(isLoadOver, Duration.ofMillis(delayMs));
    List<ClusterNode> exited = nodes.stream().filter(ClusterNode::hasExited).toList();
    exited.forEach(node -> context.reportError(node.getName() + " exited without a fault"));
    return !isOver && exited.isEmpty();
  }

  private void injectEdgeFault(RecordingContext context, RandomGenerator random)
      throws IOException, InterruptedException {
    ClusterNode node = edgeNodes.get(random.nextInt(edgeNodes.size()));
    String role = node.getName().split("-", 2)[0];
    String kind =
        List.of("kill", "terminate", "pause", "wipe")
            .get(random.nextInt(role.equals("relay") ? 4 : 3));
    long durationMs = drawDurationMs(random);
    synchronized (edgeNodes) {
      context.reportFault(kind + "_" + role + " " + node.getName() + " for " + durationMs + " ms");
      if (kind.equals("pause")) {
        pauseNodes(List.of(node), durationMs);
      } else if (kind.equals("terminate")) {
        terminateAndRestartNodes(context, List.of(node), durationMs);
      } else {
        killNodes(List.of(node), durationMs);
        if (kind.equals("wipe")) {
          node.wipeDisk();
        }
        startNodes(List.of(node));
      }
    }
  }

  private void injectReplicaFault(
      RecordingContext context, ReplicaFault fault, RandomGenerator random)
      throws IOException, InterruptedException {
    List<ClusterNode> minority = drawMinority(random);
    long durationMs = drawDurationMs(random);
    boolean isWholeRole = fault == ReplicaFault.KILL_ALL || fault == ReplicaFault.KILL_CLUSTER;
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

  /** Log-uniform from 30 ms to 2 s, which lies on both sides of the service's timeouts. */
  private static long drawDurationMs(RandomGenerator random) {
    return (long) Math.exp(random.nextDouble(Math.log(30), Math.log(2000)));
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
