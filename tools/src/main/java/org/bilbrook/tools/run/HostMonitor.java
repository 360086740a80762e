package org.bilbrook.tools.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;
import org.bilbrook.local.LocalNode;
import org.bilbrook.server.node.admin.AdminJson;
import org.bilbrook.server.node.admin.NodeHealth;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.replica.metrics.BatchTrace;
import org.bilbrook.tools.fault.NodeControl;
import org.bilbrook.tools.load.ClientStatus;
import org.bilbrook.tools.load.LoadStatus;
import org.jspecify.annotations.Nullable;

/** Observes this process's host, nodes and clients during the measurement period. */
final class HostMonitor {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  private final @Nullable NodeControl control;
  private final Set<Integer> participantsNamedByFault;
  private final CpuMonitor cpuMonitor;
  private final HostUsage.Counters startCounters = HostUsage.Counters.readCounters();
  private final List<Long> feedLagMs = new ArrayList<>();
  private final List<Long> faultyFeedLagMs = new ArrayList<>();
  private final Map<String, Long> stageDelaysUs = new LinkedHashMap<>();
  private Map<String, JsonNode> nodeStatuses = Map.of();
  private HostUsage.Counters endCounters = startCounters;

  /** Starts the measurement. */
  HostMonitor(@Nullable NodeControl control, Set<Integer> participantsNamedByFault)
      throws IOException {
    this.control = control;
    this.participantsNamedByFault = participantsNamedByFault;
    cpuMonitor = new CpuMonitor(control == null ? List.of() : control.nodes());
    drainStages();
    callNodes("sequencer.clear_slowest_batches", node -> node.role() == NodeRole.REPLICA);
  }

  /** Returns the leaders' slowest batches since the start of the measurement, by batch number. */
  Map<Long, TailAnalysis.LeaderTrace> fetchTraces() throws IOException {
    Map<Long, TailAnalysis.LeaderTrace> traces = new HashMap<>();
    Map<String, JsonNode> results =
        callNodes("sequencer.slowest_batches", node -> node.role() == NodeRole.REPLICA);
    for (Map.Entry<String, JsonNode> result : results.entrySet()) {
      for (JsonNode element : result.getValue()) {
        BatchTrace trace = AdminJson.MAPPER.treeToValue(element, BatchTrace.class);
        traces.put(trace.batchNumber(), new TailAnalysis.LeaderTrace(result.getKey(), trace));
      }
    }
    return traces;
  }

  void addSample(LoadStatus status, long trueTimeNs) {
    cpuMonitor.sampleUsage();
    for (boolean isNamed : List.of(false, true)) {
      status
          .findFeedLagMs(index -> participantsNamedByFault.contains(index) == isNamed, trueTimeNs)
          .ifPresent(lagMs -> (isNamed ? faultyFeedLagMs : feedLagMs).add(lagMs));
    }
  }

  /** Ends the measurement, and returns lines about processor use and the service's stages. */
  List<String> finishMeasurement(Histogram frameLateness) throws IOException {
    endCounters = HostUsage.Counters.readCounters();
    List<String> lines = new ArrayList<>(List.of(cpuMonitor.describeUsage()));
    if (frameLateness.getTotalCount() > 0) {
      stageDelaysUs.put("load generator", frameLateness.getValueAtPercentile(99) / 1000);
      lines.add(describeLateness(frameLateness));
    }
    drainStages()
        .forEach(
            (name, stages) -> {
              if (stages.path(0).path("count").asLong() > 0) {
                lines.add("Stages on " + name + ", p50/p99 us: " + recordStages(stages));
              }
            });
    nodeStatuses = callNodes(NodeHealth.STATUS_COMMAND, _ -> true);
    var workers = new StringJoiner(", ");
    for (JsonNode status : nodeStatuses.values()) {
      status
          .path("ingress")
          .forEach(
              worker ->
                  workers.add(
                      worker.get("gateway_count")
                          + " at "
                          + worker.path("frame_interval_ns").asLong() / 1000));
    }
    if (workers.length() > 0) {
      lines.add("Ingress workers, gateways at frame interval in us: " + workers);
      lines.add(
          String.format(
              Locale.ROOT,
              "Frames: %,d, of which %,d were datagrams; %,d requests for the stream",
              sumWorkerCounts("frame_count"),
              sumWorkerCounts("datagram_count"),
              sumWorkerCounts("stream_request_count")));
    }
    return lines;
  }

  private long sumWorkerCounts(String key) {
    return nodeStatuses.values().stream()
        .flatMap(status -> status.path("ingress").valueStream())
        .mapToLong(worker -> worker.path(key).asLong())
        .sum();
  }

  HostReport createReport(LoadStatus finalStatus, HostActivity activity) {
    long orderCount =
        finalStatus.sumGateways(
            status ->
                status.acknowledgedCount() + status.refusedCount() + status.outstandingCount());
    return new HostReport(
        nodeStatuses,
        endCounters.computeUsageSince(startCounters),
        orderCount == 0
            ? null
            : (double) finalStatus.sumGateways(ClientStatus::acknowledgedCount) / orderCount,
        feedLagMs,
        faultyFeedLagMs,
        stageDelaysUs,
        activity);
  }

  private String describeLateness(Histogram lateness) {
    return String.format(
        Locale.ROOT,
        "Load generator: %,.0f frames/s, late by p50 %.0f, p99 %.0f, p99.9 %.0f, max %.0f us",
        lateness.getTotalCount() * 1e9 / (endCounters.timeNs() - startCounters.timeNs()),
        lateness.getValueAtPercentile(50) / 1e3,
        lateness.getValueAtPercentile(99) / 1e3,
        lateness.getValueAtPercentile(99.9) / 1e3,
        lateness.getMaxValue() / 1e3);
  }

  private String recordStages(JsonNode stages) {
    var text = new StringJoiner(", ");
    for (JsonNode stage : stages) {
      text.add(
          stage.path("stage").asText() + " " + stage.get("p50_us") + "/" + stage.get("p99_us"));
      stageDelaysUs.merge(stage.path("stage").asText(), stage.path("p99_us").asLong(), Math::max);
    }
    return text.toString();
  }

  /** Returns how long each replica's stages took since the previous call. */
  private Map<String, JsonNode> drainStages() throws IOException {
    return callNodes("sequencer.stages", node -> node.role() == NodeRole.REPLICA);
  }

  /** Returns each node's result, or the text of its error. */
  private Map<String, JsonNode> callNodes(String command, Predicate<NodeConfig> filter)
      throws IOException {
    if (control == null) {
      return Map.of();
    }
    List<NodeConfig> nodes =
        control.nodes().stream().map(LocalNode::getConfig).filter(filter).toList();
    Map<String, JsonNode> results = new LinkedHashMap<>();
    control
        .adminClient()
        .callNodes(nodes, command, Map.of(), CALL_TIMEOUT)
        .forEach(
            (node, reply) ->
                results.put(
                    node.name(),
                    Objects.requireNonNullElse(reply.result(), new TextNode(reply.error()))));
    return results;
  }
}
