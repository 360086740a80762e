package org.bilbrook.tools.run;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.bilbrook.checker.report.Report;
import org.bilbrook.protocol.FragmentWriter;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.replica.metrics.BatchTrace;

/**
 * Joins the slowest batches that the clients saw with the leaders' traces, and names the stage and
 * the thread that took most of each batch's time.
 *
 * @param gatewayThreadNames by gateway identifier
 * @param participantThreadNames by participant index
 */
record TailAnalysis(
    Map<Long, LeaderTrace> tracesByBatchNumber,
    IntFunction<String> gatewayThreadNames,
    IntFunction<String> participantThreadNames,
    long measurementStartNs) {

  private static final int MAX_LISTED_THREAD_COUNT = 3;

  record LeaderTrace(String leaderName, BatchTrace trace) {}

  /** One element of the report's {@code slowest_batches}. */
  record Attribution(
      long batchNumber,
      double timeSeconds,
      long latencyUs,
      String stage,
      String thread,
      Map<String, Long> stagesUs) {}

  private record StageEnd(String stage, String thread, long timeNs) {}

  Attribution attributeBatch(Report.SlowBatch batch) {
    Map<String, Long> stagesUs = new LinkedHashMap<>();
    List<StageEnd> ends = listStageEnds(batch);
    long startNs = batch.oldestOrderNs();
    for (StageEnd end : ends) {
      // The clocks differ slightly, and a batch that commits late has an earlier release time.
      long endNs = Math.clamp(end.timeNs(), startNs, Math.max(startNs, batch.lastDeliveryNs()));
      stagesUs.put(end.stage(), (endNs - startNs) / 1000);
      startNs = endNs;
    }
    StageEnd longest =
        Collections.max(ends, Comparator.comparing(end -> stagesUs.getOrDefault(end.stage(), 0L)));
    return new Attribution(
        batch.batchNumber(),
        (batch.oldestOrderNs() - measurementStartNs) / 1e9,
        batch.getLatencyNs() / 1000,
        longest.stage(),
        longest.thread(),
        stagesUs);
  }

  /** Returns a heading, and a line for each stage that was the longest of some batch. */
  static List<String> formatLines(List<Attribution> batches) {
    if (batches.isEmpty()) {
      return List.of();
    }
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT,
            "Slowest %d batches, from %.1f ms, by their longest stage:",
            batches.size(),
            batches.getLast().latencyUs() / 1e3));
    for (String stage : countByKey(batches, Attribution::stage).keySet()) {
      List<Attribution> group = batches.stream().filter(b -> b.stage().equals(stage)).toList();
      double totalUs = group.stream().mapToLong(b -> b.stagesUs().getOrDefault(stage, 0L)).sum();
      String threads =
          countByKey(group, Attribution::thread).entrySet().stream()
              .limit(MAX_LISTED_THREAD_COUNT)
              .map(entry -> entry.getKey() + " (" + entry.getValue() + ")")
              .collect(joining(", "));
      lines.add(
          String.format(
              Locale.ROOT,
              "  %s %.0f%%, mean %.1f ms: %s",
              stage,
              100.0 * group.size() / batches.size(),
              totalUs / group.size() / 1e3,
              threads));
    }
    return lines;
  }

  /** Returns the counts in descending order. */
  private static Map<String, Long> countByKey(
      List<Attribution> batches, Function<Attribution, String> keyFunction) {
    Map<String, Long> counts = new LinkedHashMap<>();
    batches.stream().collect(groupingBy(keyFunction, TreeMap::new, counting())).entrySet().stream()
        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
        .forEachOrdered(entry -> counts.put(entry.getKey(), entry.getValue()));
    return counts;
  }

  private List<StageEnd> listStageEnds(Report.SlowBatch batch) {
    List<StageEnd> ends = new ArrayList<>();
    LeaderTrace leaderTrace = tracesByBatchNumber.get(batch.batchNumber());
    if (leaderTrace == null) {
      ends.add(new StageEnd("untraced", "unknown", batch.releaseTimeNs()));
    } else {
      BatchTrace trace = leaderTrace.trace();
      BatchTrace.Closure closure = trace.closure();
      String leaderName = leaderTrace.leaderName();
      String sequencer = leaderName + " sequencer";
      ends.add(new StageEnd("window", describeHolder(closure), closure.closeTimeNs()));
      ends.add(new StageEnd("read", sequencer, closure.readTimeNs()));
      ends.add(new StageEnd("queue", sequencer, trace.mergeStartNs()));
      ends.add(new StageEnd("merge", sequencer, trace.mergeEndNs()));
      ends.add(new StageEnd("commit", leaderName + " log", trace.commitTimeNs()));
      ends.add(new StageEnd("release", leaderName + " release", batch.releaseTimeNs()));
    }
    ends.add(new StageEnd("first_delivery", "every relay", batch.firstDeliveryNs()));
    String participantThread = participantThreadNames.apply(batch.lastParticipantIndex());
    ends.add(new StageEnd("last_delivery", participantThread, batch.lastDeliveryNs()));
    return ends;
  }

  private String describeHolder(BatchTrace.Closure closure) {
    if (closure.lastGatewayId() != FragmentWriter.NO_GATEWAY_ID) {
      return gatewayThreadNames.apply(closure.lastGatewayId());
    }
    return closure.ingressName().isEmpty()
        ? "a failed ingress"
        : closure.ingressName() + " worker " + closure.sourceId() % ClusterConfig.MAX_THREAD_COUNT;
  }
}
