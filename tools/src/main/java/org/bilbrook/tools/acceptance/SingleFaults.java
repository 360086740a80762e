package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.bilbrook.transport.Poller;

/**
 * Fails one node at a time, each after every node has been ready for a while, so that refusals can
 * be counted for each fault. With only {@link FaultKind#TERMINATE}, this is a rolling restart. An
 * interval without a fault in each round shows what the host refuses anyway.
 */
final class SingleFaults implements Recorder.FaultSource {
  private enum Target {
    LEADER,
    FOLLOWER,
    INGRESS,
    RELAY
  }

  private record Fault(FaultKind kind, Target target) {}

  /** Gateways return to a recovered ingress after 3 s, and reopen their standby within 1 s. */
  private static final Duration STABLE_DURATION = Duration.ofSeconds(5);

  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final long MAX_FAULT_DURATION_MS = 1000;

  private final List<ClusterNode> nodes;

  SingleFaults(List<ClusterNode> nodes) {
    this.nodes = nodes;
  }

  @Override
  public void injectFaults(RecordingContext context) throws IOException, InterruptedException {
    var random = new SplittableRandom(~context.getOptions().seed());
    List<Fault> remaining = new ArrayList<>();
    context.startSingleFault("load_start");
    while (waitForRecovery(context)) {
      if (remaining.isEmpty()) {
        context.startSingleFault("no_fault");
        remaining.addAll(listFaults(context));
        Collections.shuffle(remaining, random);
      } else {
        injectFault(context, remaining.removeLast(), random);
      }
    }
  }

  private static List<Fault> listFaults(RecordingContext context) {
    List<Fault> faults = new ArrayList<>();
    for (Target target : Target.values()) {
      for (FaultKind kind :
          FaultKind.listNodeFaults(
              switch (target) {
                case LEADER, FOLLOWER -> "replica";
                case INGRESS -> "ingress";
                case RELAY -> "relay";
              })) {
        if (context.getOptions().faultKinds().contains(kind)) {
          faults.add(new Fault(kind, target));
        }
      }
    }
    return faults;
  }

  /** Returns false after the load, or if the cluster has failed. */
  private boolean waitForRecovery(RecordingContext context) throws InterruptedException {
    if (!Poller.waitUntil(
        () -> context.isLoadOver() || nodes.stream().allMatch(ClusterNode::isReady),
        RECOVERY_TIMEOUT)) {
      context.reportError(
          "not every node was ready " + RECOVERY_TIMEOUT.toSeconds() + " s after a fault");
      return false;
    }
    boolean isOver = Poller.waitUntil(context::isLoadOver, STABLE_DURATION);
    return NodeFaults.checkProcesses(context, nodes) && !isOver;
  }

  private void injectFault(RecordingContext context, Fault fault, RandomGenerator random)
      throws IOException, InterruptedException {
    List<ClusterNode> candidates =
        nodes.stream().filter(node -> getTarget(node) == fault.target()).toList();
    if (candidates.isEmpty()) {
      // An election is in progress.
      return;
    }
    ClusterNode node = candidates.get(random.nextInt(candidates.size()));
    long durationMs = Math.min(NodeFaults.drawDurationMs(random), MAX_FAULT_DURATION_MS);
    String kind = (fault.kind() + "_" + fault.target()).toLowerCase(Locale.ROOT);
    context.reportFault(kind + " " + node.getName() + " for " + durationMs + " ms");
    context.startSingleFault(kind);
    NodeFaults.injectFault(context, fault.kind(), List.of(node), durationMs);
  }

  private static Target getTarget(ClusterNode node) {
    return switch (node.getRole()) {
      case "ingress" -> Target.INGRESS;
      case "relay" -> Target.RELAY;
      default -> node.isLeader() ? Target.LEADER : Target.FOLLOWER;
    };
  }
}
