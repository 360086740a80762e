package org.bilbrook.server.replica.release;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.bilbrook.core.health.PeerHealth;
import org.bilbrook.protocol.sbe.feed.RelayReportDecoder;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.release.ChildRelays;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.server.node.release.TreeTiming;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the edge relays' reports: what the schedule must allow for, and which relays are slow.
 */
final class EdgeMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(EdgeMonitor.class);
  private static final long MIN_LAG_WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A wide spread target means noisy hosts, on which a short lag costs less than a move. */
  private static final int LAG_WINDOW_PER_SPREAD_TARGET = 115;

  private static final long HOLD_DOWN_NS = TimeUnit.SECONDS.toNanos(10);

  /** For this long, a relay is not given back a load that has also made its successor lag. */
  private static final long LOAD_LIMIT_DURATION_NS = TimeUnit.MINUTES.toNanos(1);

  /** Covers the 10 to 20 s after which participants return to their preferred relay. */
  private static final long RETURN_PERIOD_NS = TimeUnit.SECONDS.toNanos(30);

  /** After this time without a report, a relay is no longer waited for. */
  private static final long REPORT_TIMEOUT_NS = 10 * ChildRelays.HEARTBEAT_INTERVAL_NS;

  private static final class Edge {
    final String name;
    final PeerHealth.Node health;
    TreeTiming timing = TreeTiming.EMPTY;
    String slowParent = "";
    boolean isReporting;
    long reportTimeNs;
    long receiveTimeNs;
    int participantCount;
    long arrivalLagNs;
    long lagNs;
    int loadLimit = Integer.MAX_VALUE;
    long loadLimitEndNs;
    boolean wasExcluded;
    boolean isDrainRecorded;

    /** The participants that it had when its reports stopped, until the return period ends. */
    int displacedCount;

    long returnEndNs;
    long lateArrivalDurationNs;

    Edge(String name, PeerHealth.Node health) {
      this.name = name;
      this.health = health;
    }
  }

  private final long spreadTargetNs;
  private final long windowNs;
  private final PeerHealth health;
  private final Map<String, Edge> edgesByName = new LinkedHashMap<>();
  private long drainCount;

  EdgeMonitor(TreeNode node) {
    spreadTargetNs = node.settings().spreadTargetNs();
    windowNs = Math.max(MIN_LAG_WINDOW_NS, LAG_WINDOW_PER_SPREAD_TARGET * spreadTargetNs);
    health = new PeerHealth(spreadTargetNs, windowNs, HOLD_DOWN_NS);
    for (NodeConfig relay : node.cluster().getEdgeRelays()) {
      edgesByName.put(relay.name(), new Edge(relay.name(), health.addNode()));
    }
  }

  /** Records a report, unless a newer one has already come through another parent. */
  void recordReport(String relay, String slowParent, RelayReportDecoder report, long nowNs) {
    // An edge relay that was added since this replica started counts too.
    Edge edge =
        report.participantCapacity() > 0
            ? edgesByName.computeIfAbsent(relay, name -> new Edge(name, health.addNode()))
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
    edge.health.setDelayNs(edge.lagNs);
    edge.participantCount = report.participantCount();
    edge.health.setLoad(
        edge.participantCount, Math.min(getLoadLimit(edge), report.participantCapacity()));
  }

  /** Updates the exclusions. Call it every {@link ChildRelays#HEARTBEAT_INTERVAL_NS}. */
  void updateHealth(long nowNs) {
    for (Edge edge : edgesByName.values()) {
      if (edge.isReporting && nowNs - edge.receiveTimeNs > REPORT_TIMEOUT_NS) {
        edge.isReporting = false;
        edge.health.clearDelay();
        edge.health.setLoad(0, 0);
        edge.displacedCount = Math.max(edge.displacedCount, edge.participantCount);
      }
      if (!edge.isReporting) {
        edge.returnEndNs = nowNs + RETURN_PERIOD_NS;
      } else if (nowNs - edge.returnEndNs >= 0) {
        edge.displacedCount = 0;
      }
      reviewArrivals(edge);
    }
    health.updateNodes(ChildRelays.HEARTBEAT_INTERVAL_NS);
    edgesByName.values().forEach(edge -> updateLoadLimit(edge, nowNs));
  }

  /** Logs and counts the changes of exclusion, on which only a leader acts. */
  void recordDrains() {
    for (Edge edge : edgesByName.values()) {
      if (edge.isDrainRecorded != edge.health.isExcluded()) {
        edge.isDrainRecorded = edge.health.isExcluded();
        drainCount += edge.isDrainRecorded ? 1 : 0;
        LOG.warn(
            "{} relay {} with {} participants: {}",
            edge.isDrainRecorded ? "Draining" : "Readmitting",
            edge.name,
            edge.participantCount,
            streamReportingEdges().map(EdgeMonitor::describeLag).collect(Collectors.joining("; ")));
      }
    }
  }

  long getDrainCount() {
    return drainCount;
  }

  int getEdgeCount() {
    return (int) streamReportingEdges().count();
  }

  List<String> getExcludedRelays() {
    return edgesByName.values().stream()
        .filter(edge -> edge.health.isExcluded())
        .map(edge -> edge.name)
        .toList();
  }

  /** Names the edge relay that lags most, if by more than the spread target, and slow parents. */
  List<String> describeBottlenecks() {
    List<String> descriptions = new ArrayList<>();
    streamReportingEdges()
        .filter(edge -> edge.lagNs > spreadTargetNs)
        .max(Comparator.comparingLong(edge -> edge.lagNs))
        .map(EdgeMonitor::describeLag)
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

  /**
   * A relay that has restarted has no send lag until its participants return. That does not show
   * that it could carry those of the relay that took them, too.
   */
  private static int getLoadLimit(Edge edge) {
    return edge.participantCount < edge.displacedCount
        ? Math.min(edge.loadLimit, edge.displacedCount)
        : edge.loadLimit;
  }

  /** Late arrivals do not follow the participants, so no load limit may keep them on that relay. */
  private void reviewArrivals(Edge edge) {
    boolean isLate =
        edge.isReporting && edge.health.isLagging() && !edge.wasExcluded && !hasSendLag(edge);
    edge.lateArrivalDurationNs =
        isLate ? edge.lateArrivalDurationNs + ChildRelays.HEARTBEAT_INTERVAL_NS : 0;
    if (edge.lateArrivalDurationNs >= windowNs) {
      for (Edge other : edgesByName.values()) {
        if (other.isReporting && !other.equals(edge)) {
          other.loadLimit = Integer.MAX_VALUE;
          other.displacedCount = 0;
        }
      }
    }
  }

  /**
   * An excluded relay has no participants, and so no send lag. Without a limit it would seem able
   * to relieve the relay that took them, and the two would be excluded in turn.
   */
  private void updateLoadLimit(Edge edge, long nowNs) {
    boolean isExcluded = edge.health.isExcluded();
    if (isExcluded) {
      edge.loadLimitEndNs = nowNs + LOAD_LIMIT_DURATION_NS;
      if (!edge.wasExcluded && hasSendLag(edge)) {
        edge.loadLimit = Math.max(0, edge.participantCount - 1);
      }
    } else if (nowNs - edge.loadLimitEndNs >= 0
        || (edge.wasExcluded && streamReportingEdges().noneMatch(this::hasSendLag))) {
      edge.loadLimit = Integer.MAX_VALUE;
    }
    edge.wasExcluded = isExcluded;
  }

  private boolean hasSendLag(Edge edge) {
    return edge.lagNs > spreadTargetNs && edge.arrivalLagNs <= edge.lagNs / 2;
  }

  private Stream<Edge> streamReportingEdges() {
    return edgesByName.values().stream().filter(edge -> edge.isReporting);
  }

  private static String describeLag(Edge edge) {
    String stage =
        edge.arrivalLagNs > edge.lagNs / 2
            ? "receiving from its parents"
            : "sending to its participants";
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
