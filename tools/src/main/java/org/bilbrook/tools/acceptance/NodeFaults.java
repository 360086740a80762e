package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Applies one fault to some nodes, and returns once their processes run again. */
final class NodeFaults {
  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(30);

  private NodeFaults() {}

  /** Log-uniform from 30 ms to 6 s, which lies on both sides of the service's timeouts. */
  static long drawDurationMs(RandomGenerator random) {
    return (long) Math.exp(random.nextDouble(Math.log(30), Math.log(6000)));
  }

  /** {@code kind} is one from {@link FaultKind#KILL} to {@link FaultKind#OLD_DISK}. */
  static void injectFault(
      RecordingContext context, FaultKind kind, List<ClusterNode> nodes, long durationMs)
      throws IOException, InterruptedException {
    switch (kind) {
      case KILL -> restartNodes(context, nodes, durationMs, List.of());
      case TERMINATE -> terminateAndRestartNodes(context, nodes, durationMs);
      case PAUSE -> pauseNodes(nodes, durationMs);
      case WIPE -> restartNodes(context, nodes, durationMs, nodes);
      case OLD_DISK -> restoreOldDisks(context, nodes, durationMs);
      default -> throw new IllegalArgumentException(kind + " is no fault of single nodes");
    }
  }

  /** Reports each of {@code nodes} that has exited by itself, and returns whether none has. */
  static boolean checkProcesses(RecordingContext context, List<ClusterNode> nodes) {
    List<ClusterNode> exited = nodes.stream().filter(ClusterNode::hasExited).toList();
    exited.forEach(node -> context.reportError(node.getName() + " exited without a fault"));
    return exited.isEmpty();
  }

  private static void restoreOldDisks(
      RecordingContext context, List<ClusterNode> nodes, long durationMs)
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
    startNodes(context, nodes);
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

  static void restartNodes(
      RecordingContext context, List<ClusterNode> nodes, long durationMs, List<ClusterNode> wiped)
      throws IOException, InterruptedException {
    killNodes(nodes, durationMs);
    wiped.forEach(ClusterNode::wipeDisk);
    startNodes(context, nodes);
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
    startNodes(context, nodes);
  }

  private static void killNodes(List<ClusterNode> nodes, long durationMs)
      throws InterruptedException {
    nodes.stream().map(ClusterNode::killProcess).toList().forEach(CompletableFuture::join);
    Thread.sleep(durationMs);
  }

  private static void startNodes(RecordingContext context, List<ClusterNode> nodes)
      throws IOException {
    for (ClusterNode node : nodes) {
      if (node.getRole().equals("ingress")) {
        context.reportIngressRestart();
      }
      node.startProcess(false);
    }
  }
}
