package org.bilbrook.server.replica.release;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bilbrook.core.health.LagDetector;
import org.bilbrook.core.health.NodeGroup;
import org.bilbrook.core.health.NodeReport;
import org.bilbrook.core.health.NodeReport.Condition;
import org.bilbrook.protocol.sbe.feed.RelayReportDecoder;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.release.ChildRelays;
import org.bilbrook.server.node.release.TreeTiming;
import org.bilbrook.server.node.topology.Member;
import org.bilbrook.server.node.topology.Topology;

/**
 * Measures the edge relays by their reports, for the release schedule and the placement function.
 */
final class EdgeMeter {
  private static final long MIN_LAG_WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A wide spread target means noisy hosts, on which a short lag costs less than a move. */
  private static final int LAG_WINDOW_PER_SPREAD_TARGET = 115;

  /** After this time without a report, a relay is no longer waited for. */
  private static final long REPORT_TIMEOUT_NS = 10 * ChildRelays.HEARTBEAT_INTERVAL_NS;

  private static final class Edge {
    final String name;
    final LagDetector.Node node;
    TreeTiming timing = TreeTiming.EMPTY;
    NodeReport.Load load = NodeReport.Load.NONE;
    String slowParent = "";
    boolean isReporting;
    long reportTimeNs;
    long receiveTimeNs;
    int participantCount;

    /** A drain would move none of its participants. */
    boolean hasOnlyLocalParticipants;

    long arrivalLagNs;
    long lagNs;

    Edge(String name, LagDetector.Node node) {
      this.name = name;
      this.node = node;
    }

    boolean isArrivalLate() {
      return arrivalLagNs > lagNs / 2;
    }
  }

  private final long spreadTargetNs;
  private final Supplier<Topology> topology;
  private final LagDetector detector;
  private final Map<String, Edge> edgesByName = new LinkedHashMap<>();

  EdgeMeter(long spreadTargetNs, Supplier<Topology> topology) {
    this.spreadTargetNs = spreadTargetNs;
    this.topology = topology;
    long windowNs = Math.max(MIN_LAG_WINDOW_NS, LAG_WINDOW_PER_SPREAD_TARGET * spreadTargetNs);
    detector = new LagDetector(spreadTargetNs, windowNs, true);
  }

  /** Records a report, unless a newer one has already come through another parent. */
  void recordReport(String relay, String slowParent, RelayReportDecoder report, long nowNs) {
    Edge edge =
        report.participantCapacity() > 0
            ? edgesByName.computeIfAbsent(relay, name -> new Edge(name, detector.addNode()))
            : null;
    if (edge == null || (edge.isReporting && report.timeNs() - edge.reportTimeNs <= 0)) {
      return;
    }
    edge.isReporting = true;
    edge.reportTimeNs = report.timeNs();
    edge.receiveTimeNs = nowNs;
    edge.timing = TreeTiming.decode(report);
    edge.slowParent = slowParent;
    edge.arrivalLagNs = report.arrivalLagNs();
    edge.lagNs = Math.max(report.arrivalLagNs(), report.sendLagNs());
    edge.node.setDelayNs(edge.lagNs);
    if (report.isWarmingUp() != 0) {
      edge.node.clearLag();
    }
    edge.participantCount = report.participantCount();
    edge.hasOnlyLocalParticipants =
        edge.participantCount > 0 && report.localParticipantCount() == edge.participantCount;
    edge.node.setClientCount(edge.participantCount);
    // The batch interval absorbs a worker's running time, so only its wait for a CPU counts.
    edge.load =
        new NodeReport.Load(
            edge.participantCount,
            edge.participantCount,
            report.participantCapacity(),
            report.processorWaitShare(),
            1,
            false);
  }

  /** Compares the relays. Call it every {@link ChildRelays#HEARTBEAT_INTERVAL_NS}. */
  List<NodeReport> updateReports(long nowNs) {
    Set<String> drainedNames = topology.get().findDrainedNames();
    for (Edge edge : edgesByName.values()) {
      if (edge.isReporting && nowNs - edge.receiveTimeNs > REPORT_TIMEOUT_NS) {
        edge.isReporting = false;
        edge.node.clearDelay();
        edge.load = NodeReport.Load.NONE;
      }
      edge.node.setDrained(drainedNames.contains(edge.name));
    }
    detector.updateNodes(ChildRelays.HEARTBEAT_INTERVAL_NS);
    return edgesByName.values().stream().map(EdgeMeter::createReport).toList();
  }

  int getEdgeCount() {
    return (int) streamReportingEdges().count();
  }

  List<String> listDrainedRelays() {
    return topology.get().getMembers(NodeRole.RELAY).stream()
        .filter(Member::isDrained)
        .map(Member::name)
        .toList();
  }

  /** Names the edge relay that lags most, if by more than the spread target, and slow parents. */
  List<String> describeBottlenecks() {
    List<String> descriptions = new ArrayList<>();
    streamReportingEdges()
        .filter(edge -> edge.lagNs > spreadTargetNs)
        .max(Comparator.comparingLong(edge -> edge.lagNs))
        .map(EdgeMeter::describeLag)
        .ifPresent(descriptions::add);
    streamReportingEdges()
        .filter(edge -> !edge.slowParent.isEmpty())
        .collect(
            Collectors.groupingBy(
                edge -> edge.slowParent,
                TreeMap::new,
                Collectors.mapping(edge -> edge.name, Collectors.joining(", "))))
        .forEach(
            (parent, edges) ->
                descriptions.add("stripes from " + parent + " are late at " + edges));
    return descriptions;
  }

  /**
   * Returns what the edges need together. One that needs a whole spread target more than the median
   * one is left out: its participants are marked late instead of everyone waiting for it.
   */
  TreeTiming combineTimings() {
    List<TreeTiming> timings =
        streamReportingEdges()
            .map(edge -> edge.timing)
            .filter(timing -> timing.keyCostNs() > 0)
            .toList();
    if (timings.isEmpty()) {
      return TreeTiming.EMPTY;
    }
    // One slow edge must not widen the window until the others' participants are late.
    long maxWindowNs =
        Math.max(
            spreadTargetNs * 3 / 4,
            sortValues(timings, TreeTiming::sendWindowNs)[(timings.size() - 1) / 2]);
    return new TreeTiming(
        selectMaxWithoutOutliers(timings, TreeTiming::keyDelayNs),
        selectMaxWithoutOutliers(timings, TreeTiming::dataDelayNs),
        selectMaxWithoutOutliers(timings, TreeTiming::pathCompensationNs),
        Math.min(maxWindowNs, selectMaxWithoutOutliers(timings, TreeTiming::sendWindowNs)),
        selectMaxCostNs(TreeTiming::keyCostNs),
        selectMaxCostNs(TreeTiming::roundCostNs),
        selectMaxWithoutOutliers(timings, TreeTiming::maxLeadNs));
  }

  private static NodeReport createReport(Edge edge) {
    Condition condition = Condition.HEALTHY;
    if (!edge.isReporting) {
      condition = Condition.UNAVAILABLE;
    } else if (edge.node.isSlow() && !edge.hasOnlyLocalParticipants) {
      condition = edge.isArrivalLate() ? Condition.IMPAIRED : Condition.SLOW;
    }
    return new NodeReport(
        edge.name,
        NodeGroup.EDGE_RELAY,
        condition,
        edge.node.describeLag(),
        edge.load,
        0,
        edge.isArrivalLate() ? "its batches arrive late" : "it sends late");
  }

  private Stream<Edge> streamReportingEdges() {
    return edgesByName.values().stream().filter(edge -> edge.isReporting);
  }

  private static String describeLag(Edge edge) {
    String stage =
        edge.isArrivalLate() ? "receiving from its parents" : "sending to its participants";
    return "%s is %d ms late in %s"
        .formatted(edge.name, TimeUnit.NANOSECONDS.toMillis(edge.lagNs), stage);
  }

  /**
   * An edge is no outlier for having more participants than the median one, at up to twice its cost
   * for each. A batch interval that ignored it would leave it no time for them.
   */
  private long selectMaxCostNs(ToLongFunction<TreeTiming> field) {
    List<Edge> edges =
        streamReportingEdges()
            .filter(edge -> edge.timing.keyCostNs() > 0)
            .sorted(Comparator.comparingLong(edge -> field.applyAsLong(edge.timing)))
            .toList();
    Edge median = edges.get((edges.size() - 1) / 2);
    long medianNs = field.applyAsLong(median.timing);
    long maxNs = medianNs;
    for (Edge edge : edges) {
      long costNs = field.applyAsLong(edge.timing);
      long extraCount = Math.max(0, edge.participantCount - median.participantCount);
      long allowanceNs = 2 * medianNs * extraCount / Math.max(1, median.participantCount);
      if (costNs <= medianNs + spreadTargetNs + allowanceNs) {
        maxNs = Math.max(maxNs, costNs);
      }
    }
    return maxNs;
  }

  private long selectMaxWithoutOutliers(
      List<TreeTiming> timings, ToLongFunction<TreeTiming> field) {
    long[] sortedNs = sortValues(timings, field);
    int index = sortedNs.length - 1;
    long limitNs = sortedNs[index / 2] + spreadTargetNs;
    while (sortedNs[index] > limitNs) {
      index--;
    }
    return sortedNs[index];
  }

  private static long[] sortValues(List<TreeTiming> timings, ToLongFunction<TreeTiming> field) {
    return timings.stream().mapToLong(field).sorted().toArray();
  }
}
