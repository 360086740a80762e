package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.bilbrook.checker.RunDescription;
import org.bilbrook.local.LocalNode;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.transport.Poller;

/**
 * Fails one node at a time, each after every node has been ready for a while, so that refusals can
 * be counted for each fault. With only {@link FaultKind#TERMINATE}, this is a rolling restart. An
 * interval without a fault in each round shows what the host refuses anyway.
 */
final class SingleFaults implements Recorder.FaultSource {
  private enum Target {
    LEADER(NodeRole.REPLICA),
    FOLLOWER(NodeRole.REPLICA),
    INGRESS(NodeRole.INGRESS),
    RELAY(NodeRole.RELAY);

    private final NodeRole role;

    Target(NodeRole role) {
      this.role = role;
    }
  }

  private record Fault(FaultKind kind, Target target) {}

  /** Gateways return to a recovered ingress after 3 s, and reopen their standby within 1 s. */
  private static final Duration STABLE_DURATION = Duration.ofSeconds(5);

  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final long MAX_FAULT_DURATION_MS = 1000;

  private final ClusterFaults cluster;

  SingleFaults(ClusterFaults cluster) {
    this.cluster = cluster;
  }

  @Override
  public void injectFaults(RecordingContext context) throws IOException, InterruptedException {
    var random = new SplittableRandom(~context.getOptions().seed());
    List<Fault> remaining = new ArrayList<>();
    startInterval(context, "load_start");
    while (waitForRecovery(context)) {
      if (remaining.isEmpty()) {
        startInterval(context, "no_fault");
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
      for (FaultKind kind : FaultKind.listNodeFaults(target.role)) {
        if (context.isSelected(kind)) {
          faults.add(new Fault(kind, target));
        }
      }
    }
    return faults;
  }

  /** Returns false after the load, or if the cluster has failed. */
  private boolean waitForRecovery(RecordingContext context) throws InterruptedException {
    if (!Poller.waitUntil(
        () -> context.isLoadOver() || cluster.areReady(cluster.getNodes(NodeRole.values())),
        RECOVERY_TIMEOUT)) {
      context.reportFailure(
          "not every node was ready " + RECOVERY_TIMEOUT.toSeconds() + " s after a fault");
      return false;
    }
    return context.sleepDuringLoad(STABLE_DURATION.toMillis());
  }

  private void injectFault(RecordingContext context, Fault fault, RandomGenerator random)
      throws IOException, InterruptedException {
    LocalNode leader = cluster.findLeader().orElse(null);
    List<LocalNode> candidates =
        cluster.getNodes(fault.target().role).stream()
            .filter(node -> node.equals(leader) == (fault.target() == Target.LEADER))
            .toList();
    if (candidates.isEmpty()) {
      // An election is in progress.
      return;
    }
    LocalNode node = candidates.get(random.nextInt(candidates.size()));
    long durationMs = Math.min(ClusterFaults.drawDurationMs(random), MAX_FAULT_DURATION_MS);
    cluster.injectFaults(
        context, fault.kind() + "_" + fault.target(), Map.of(node, fault.kind()), durationMs);
  }

  /** From now on, the checker attributes refusals to {@code name}. */
  private static void startInterval(RecordingContext context, String name) {
    context.addNodeFault(name, context.getClock().nanoTime(), RunDescription.Fault.Effect.OTHER);
  }
}
