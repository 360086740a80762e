package org.bilbrook.tools.run;

import java.util.Locale;
import org.bilbrook.server.setup.LocalTopology;
import org.bilbrook.tools.fault.NodeFaults;
import org.bilbrook.tools.load.ThreadedClientProcess;
import org.bilbrook.tools.scenario.Scenario;

/** Divides a layout's workers among nodes, and chooses retention, as an operator would. */
final class TopologyPlanner {
  private static final int MIN_NODE_COUNT = 2;
  private static final int MAX_WORKERS_PER_NODE = 4;

  private static final long MAX_RETENTION_BYTES = 6L << 30;
  private static final long MIN_RETENTION_BYTES = 1L << 30;

  /** The logs may fill this share of the free space; disk faults keep further copies. */
  private static final double MAX_DISK_SHARE = 0.4;

  private record Tier(int nodeCount, int threadCount) {}

  private final Scenario scenario;
  private final Tier ingresses;
  private final Tier relays;
  private final long retentionBytes;
  private final int loadThreadCount;

  TopologyPlanner(Scenario scenario, ThreadLayout layout, long freeDiskBytes) {
    this.scenario = scenario;
    loadThreadCount = layout.gatewayThreadCount() + layout.participantThreadCount();
    ingresses = divideWorkers(layout.ingressWorkerCount());
    relays = divideWorkers(layout.relayWorkerCount());
    long limitBytes =
        Math.clamp(
            (long) (freeDiskBytes * MAX_DISK_SHARE / scenario.service().replicaCount()),
            MIN_RETENTION_BYTES,
            MAX_RETENTION_BYTES);
    double logBytes =
        scenario.withPeakLoad().load().getFeedBytesPerSecond()
            * (scenario.warmupNs() + scenario.durationNs())
            / 1e9;
    retentionBytes = logBytes > limitBytes ? limitBytes : 0;
  }

  LocalTopology createTopology() {
    LocalTopology topology =
        LocalTopology.createDefault()
            .withReplicas(scenario.service().replicaCount())
            .withIngresses(ingresses.nodeCount(), ingresses.threadCount())
            .withRelays(relays.nodeCount(), relays.threadCount())
            .withPinnedThreads(loadThreadCount + ThreadedClientProcess.CPU_COUNT)
            .withMainClass(NodeFaults.selectMainClass(scenario));
    return retentionBytes == 0 ? topology : topology.withRetention(0, retentionBytes);
  }

  String describeTopology() {
    return String.format(
        Locale.ROOT,
        "%d replicas, %d ingresses x %d threads, %d relays x %d threads%s",
        scenario.service().replicaCount(),
        ingresses.nodeCount(),
        ingresses.threadCount(),
        relays.nodeCount(),
        relays.threadCount(),
        retentionBytes == 0 ? "" : ", retention " + (retentionBytes >> 20) + " MiB");
  }

  /** Uses the fewest equal nodes that give exactly {@code workerCount} workers. */
  private static Tier divideWorkers(int workerCount) {
    int nodeCount = Math.max(MIN_NODE_COUNT, Math.ceilDiv(workerCount, MAX_WORKERS_PER_NODE));
    while (nodeCount < workerCount && workerCount % nodeCount != 0) {
      nodeCount++;
    }
    return new Tier(nodeCount, Math.ceilDiv(workerCount, nodeCount));
  }
}
