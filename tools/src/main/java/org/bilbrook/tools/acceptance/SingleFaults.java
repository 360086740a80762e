package org.bilbrook.tools.acceptance;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.bilbrook.checker.RunDescription;
import org.bilbrook.local.LocalNode;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.tools.scenario.FaultKind;
import org.bilbrook.tools.scenario.FaultSeries;
import org.bilbrook.tools.scenario.FaultSeries.Draw;
import org.bilbrook.transport.Poller;

/**
 * Fails one node at a time, each after every node has been ready for a while, so that refusals can
 * be counted for each fault. With only {@link FaultKind#TERMINATE}, this is a rolling restart. An
 * interval without a fault in each round shows what the host refuses anyway.
 */
final class SingleFaults implements Recorder.FaultSource {

  /** Gateways return to a recovered ingress after 3 s, and reopen their standby within 1 s. */
  private static final Duration STABLE_DURATION = Duration.ofSeconds(5);

  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
  private static final long MAX_FAULT_DURATION_NS = 1_000_000_000;

  private final ClusterFaults cluster;

  SingleFaults(ClusterFaults cluster) {
    this.cluster = cluster;
  }

  @Override
  public void injectFaults(RecordingContext context) throws IOException, InterruptedException {
    RecordOptions options = context.getOptions();
    var random = new SplittableRandom(~options.seed());
    FaultSeries series = FaultSeries.createForEachTarget(options.seed(), options.faultKinds());
    startInterval(context, "load_start");
    while (waitForRecovery(context)) {
      if (series.isRoundComplete()) {
        startInterval(context, "no_fault");
        if (!waitForRecovery(context)) {
          return;
        }
      }
      Optional<Draw> draw = series.drawFault(true);
      if (draw.isPresent()) {
        injectFault(context, draw.get(), random);
      }
    }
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

  private void injectFault(RecordingContext context, Draw draw, RandomGenerator random)
      throws IOException, InterruptedException {
    List<LocalNode> nodes = cluster.drawNodes(draw.target(), 1, random);
    String targetName =
        draw.target().isReplica()
            ? draw.target().name()
            : nodes.getFirst().getConfig().role().name();
    long durationNs = Math.min(draw.durationNs(), MAX_FAULT_DURATION_NS);
    var shortDraw = new Draw(draw.kind(), draw.target(), durationNs, draw.magnitude());
    cluster.injectFault(context, shortDraw, nodes, targetName);
  }

  /** From now on, the checker attributes refusals to {@code name}. */
  private static void startInterval(RecordingContext context, String name) {
    context.addNodeFault(name, context.getClock().nanoTime(), RunDescription.Fault.Effect.OTHER);
  }
}
