package org.bilbrook.server.simulation;

import static org.bilbrook.server.simulation.ScriptedRun.MILLISECOND_NS;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.server.ingress.IngressSettings;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.transport.CpuCosts;
import org.bilbrook.transport.SimulatedCpu;
import org.bilbrook.transport.Simulation;

/**
 * A market of 600 gateways with default settings, on machines with limited CPU. Each simulated
 * gateway and order represents {@link #SCALE} real ones. The sources of the costs are in
 * journal/overload-simulation.md.
 */
final class LoadedRun {
  static final int TRADER_COUNT = 30;
  static final int CORE_COUNT = 4;
  static final String GATEWAY_MACHINE = "gateways";

  private static final int SCALE = 20;
  private static final int ORDER_LENGTH = 44;
  private static final long STEP_NS = 250_000;
  private static final long TIMELINE_INTERVAL_NS = 500 * MILLISECOND_NS;
  private static final long DATAGRAM_NS = 6_500;
  private static final long SEGMENT_NS = 8_600;
  private static final long BATCH_NS = 50_000;
  private static final long GATEWAY_IN_BATCH_NS = 300;
  private static final long FULL_HANDSHAKE_NS = 1_800_000;
  private static final long RESUMED_HANDSHAKE_NS = 900_000;
  private static final Pattern ACTION_COUNTER =
      Pattern.compile(".*_(evictions|suspicions|drains|transfers|leaderships|disconnects)");

  final Simulation simulation;
  final SimulatedCluster cluster;
  final Map<String, SimulatedCpu> cpusByMachine = new LinkedHashMap<>();
  private final List<String> timeline = new ArrayList<>();
  private final Map<String, Long> busyTimesByMachineNs = new HashMap<>();
  private final Map<String, Long> earlierActionCounts = new HashMap<>();
  private long intervalStartNs;

  /** Starts all nodes and clients at once. The traders offer {@code ordersPerSecond} together. */
  LoadedRun(ClusterTemplate template, long seed, long ordersPerSecond) {
    simulation = new Simulation(new SplittableRandom(seed).nextLong());
    simulation.setTickNs(1);
    intervalStartNs = simulation.getTimeNs();
    for (NodeConfig node : template.config().getNodes()) {
      switch (node.role()) {
        case REPLICA -> assignCpu(node.name(), node.name(), createCosts(6.4, 1.5, 1));
        case INGRESS -> assignCpu(node.name(), node.name(), createCosts(1.5, 0.8, 1));
        case RELAY -> assignCpu(node.name(), node.name(), createCosts(2.3, 0.45, 1));
      }
    }
    for (int index = 0; index <= TRADER_COUNT; index++) {
      assignCpu("gateway-" + index, GATEWAY_MACHINE, createCosts(0.8, 1.2, SCALE));
      assignCpu("participant-" + index, "participants", createCosts(1.4, 0.8, 1));
    }
    int maxFramesPerSecond = IngressSettings.DEFAULTS.maxFramesPerSecond() / SCALE;
    var limits =
        new RunLimits(
            Map.of(IngressSettings.class, Map.of("maxFramesPerSecond", maxFramesPerSecond)),
            8 << 20,
            false,
            true);
    cluster = new SimulatedCluster(simulation, template, limits, PlantedBug.NONE, TRADER_COUNT + 1);
    cluster.batchCostsNs = LoadedRun::computeBatchCostNs;
    setLoad(0, TRADER_COUNT, ordersPerSecond);
  }

  /**
   * Divides {@code ordersPerSecond} among the gateways from {@code startId} to before {@code
   * endId}.
   */
  void setLoad(int startId, int endId, long ordersPerSecond) {
    long intervalNs = 1000 * MILLISECOND_NS * SCALE * (endId - startId) / ordersPerSecond;
    cluster
        .gateways
        .subList(startId, endId)
        .forEach(gateway -> gateway.setOpenLoopLoad(intervalNs, SCALE * ORDER_LENGTH));
  }

  void setReplicaCoreCount(double coreCount) {
    cluster.replicas.forEach(host -> cpusByMachine.get(host.name).setCoreCount(coreCount));
  }

  void runForMs(long durationMs) {
    long endNs = simulation.getTimeNs() + durationMs * MILLISECOND_NS;
    while (simulation.getTimeNs() < endNs) {
      simulation.runStep();
      simulation.advanceTime(STEP_NS);
      if (simulation.getTimeNs() >= intervalStartNs + TIMELINE_INTERVAL_NS) {
        recordInterval();
      }
    }
  }

  void resetActionCounts() {
    countActions().forEach((name, count) -> earlierActionCounts.merge(name, count, Long::sum));
  }

  /**
   * Returns the automatic actions since the last reset, from the metrics and the gateways. A return
   * to the preferred ingress is none.
   */
  Map<String, Long> countActions() {
    Map<String, Long> counts = new TreeMap<>();
    for (ServiceHost service : cluster.services) {
      for (MetricSnapshot snapshot : service.getContext().getMetrics().collect()) {
        String name = snapshot.getMetadata().getName().replace("bilbrook_", "");
        if (snapshot instanceof CounterSnapshot counter && ACTION_COUNTER.matcher(name).matches()) {
          counter
              .getDataPoints()
              .forEach(it -> counts.merge(name, (long) it.getValue(), Long::sum));
        }
      }
    }
    cluster.gateways.forEach(
        it -> counts.merge("gateway_departures", it.getDepartureCount(), Long::sum));
    earlierActionCounts.forEach((name, count) -> counts.merge(name, -count, Long::sum));
    counts.values().removeIf(count -> count == 0);
    return counts;
  }

  /** Describes each half second: its orders' results, the CPU use and the actions so far. */
  String describeTimeline() {
    var text = new StringBuilder();
    long startNs = intervalStartNs - timeline.size() * TIMELINE_INTERVAL_NS;
    for (String state : timeline) {
      var entries = cluster.ledger.listEntries(startNs, startNs + TIMELINE_INTERVAL_NS);
      text.append(
          "%n%d ms: %s within %d ms, %s"
              .formatted(
                  startNs / MILLISECOND_NS,
                  OrderLedger.countResults(entries),
                  OrderLedger.findMaxLatencyNs(entries) / MILLISECOND_NS,
                  state));
      startNs += TIMELINE_INTERVAL_NS;
    }
    return text.toString();
  }

  private void recordInterval() {
    intervalStartNs += TIMELINE_INTERVAL_NS;
    List<Long> cpuPercentages = new ArrayList<>();
    cpusByMachine.forEach(
        (name, cpu) -> {
          long busyNs = cpu.getBusyNs() - busyTimesByMachineNs.getOrDefault(name, 0L);
          busyTimesByMachineNs.put(name, cpu.getBusyNs());
          cpuPercentages.add(100 * busyNs / TIMELINE_INTERVAL_NS);
        });
    timeline.add("CPU % " + cpuPercentages + ", actions " + countActions());
  }

  private void assignCpu(String host, String machine, CpuCosts costs) {
    simulation.assignCpu(
        host, cpusByMachine.computeIfAbsent(machine, _ -> simulation.createCpu(CORE_COUNT)), costs);
  }

  private static long computeBatchCostNs(BatchView batch) {
    long gatewayCount =
        IntStream.range(0, batch.getRecordCount()).map(batch::getGatewayId).distinct().count();
    return BATCH_NS + SCALE * gatewayCount * GATEWAY_IN_BATCH_NS;
  }

  private static CpuCosts createCosts(double receivedByteNs, double sentByteNs, int weight) {
    return new CpuCosts(
        DATAGRAM_NS,
        SEGMENT_NS,
        receivedByteNs,
        sentByteNs,
        FULL_HANDSHAKE_NS,
        RESUMED_HANDSHAKE_NS,
        weight);
  }
}
