package org.bilbrook.server.replica.health;

import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.agrona.concurrent.Agent;
import org.bilbrook.core.health.NodeReport;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.node.topology.Topology;

/** Runs the placement function for a fixture that has no {@link PlacementService}. */
public final class SimulatedPlacement implements Agent {
  private final LiveTopology topology;
  private final PlacementExecutor executor;
  private final Supplier<List<NodeReport>> reports;
  private final LongSupplier clockNs;
  private final boolean hasLog;
  private long dueTimeNs;

  /** Unless {@code hasLog}, in which case a sequencer commits them, changes apply at once. */
  public SimulatedPlacement(
      LiveTopology topology,
      Supplier<List<NodeReport>> reports,
      LongSupplier clockNs,
      boolean hasLog) {
    this.topology = topology;
    this.reports = reports;
    this.clockNs = clockNs;
    this.hasLog = hasLog;
    executor = new PlacementExecutor(topology);
  }

  /** Returns a topology with {@code ingress0}, {@code relay0} and their successors. */
  public static LiveTopology createTopology(int ingressCount, int relayCount) {
    var text = new StringBuilder("version = 1\nname = \"test\"\n");
    appendNodes(text, "replica", 3);
    appendNodes(text, "ingress", ingressCount);
    appendNodes(text, "relay", relayCount);
    return new LiveTopology(ClusterConfig.parse(text.toString(), Path.of("cluster.toml")));
  }

  public PlacementExecutor getExecutor() {
    return executor;
  }

  @Override
  public int doWork() {
    long nowNs = clockNs.getAsLong();
    if (nowNs >= dueTimeNs) {
      dueTimeNs = nowNs + HealthSampler.SAMPLE_INTERVAL_NS;
      executor.placeWork(reports.get(), nowNs);
      LiveTopology.Change change = hasLog ? null : topology.pollChange();
      if (change != null) {
        Topology current = topology.get();
        topology.adoptTopology(
            0, change.update().apply(current).withVersion(current.version() + 1));
        change.result().complete(true);
      }
    }
    return 0;
  }

  @Override
  public String roleName() {
    return "placement";
  }

  private static void appendNodes(StringBuilder text, String role, int count) {
    for (int index = 0; index < count; index++) {
      text.append(
          "[[nodes]]\nname = \"%1$s%2$d\"\nrole = \"%1$s\"\nhost = \"%1$s%2$d\"\nbase_port = 7000\n"
              .formatted(role, index));
    }
  }
}
