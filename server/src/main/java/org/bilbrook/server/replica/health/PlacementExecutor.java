package org.bilbrook.server.replica.health;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.bilbrook.core.health.NodeGroup;
import org.bilbrook.core.health.NodeReport;
import org.bilbrook.core.health.Placement;
import org.bilbrook.core.health.Placement.Decision;
import org.bilbrook.core.health.PlacementAction;
import org.bilbrook.core.health.PlacementAction.Kind;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.node.topology.Member;
import org.bilbrook.server.node.topology.Topology;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies {@link Placement} to the logged topology, and records each action with its evidence. */
public final class PlacementExecutor {
  private static final Logger LOG = LoggerFactory.getLogger(PlacementExecutor.class);
  private static final int MAX_LOGGED_NODE_COUNT = 6;
  private static final long OBJECTION_LOG_INTERVAL_NS = 10_000_000_000L;

  private final LiveTopology topology;
  private final Map<Map.Entry<NodeGroup, Kind>, Long> actionCounts = new ConcurrentHashMap<>();
  private CompletableFuture<Boolean> pendingChange = CompletableFuture.completedFuture(true);
  private @Nullable PlacementAction pendingAction;
  private long objectionLogTimeNs;
  private volatile String objection = "";

  public PlacementExecutor(LiveTopology topology) {
    this.topology = topology;
  }

  /** Returns the input of the function, including an action that has not committed yet. */
  public Placement createPlacement(List<NodeReport> reports, long marketTimeNs) {
    PlacementAction action = pendingChange.isDone() ? null : pendingAction;
    Topology current = topology.get();
    if (action != null && !current.history().actions().contains(action)) {
      current = current.applyAction(action);
    }
    return new Placement(reports, current.findDrainedNames(), current.history(), marketTimeNs);
  }

  /** Drains or readmits at most one node. Returns a transfer for the caller to make, or null. */
  public @Nullable Decision placeWork(List<NodeReport> reports, long marketTimeNs) {
    reports.stream().filter(this::isLeaving).forEach(it -> reviewLeavingNode(it, reports));
    List<NodeReport> placedReports =
        reports.stream()
            .filter(it -> !isLeaving(it) || !topology.get().isDrained(it.name()))
            .toList();
    Decision decision = createPlacement(placedReports, marketTimeNs).selectAction();
    PlacementAction action = decision == null ? null : decision.action();
    if (decision == null || action == null) {
      recordObjection(decision, reports, marketTimeNs);
      return null;
    }
    objection = "";
    if (action.kind() == Kind.TRANSFER) {
      return decision;
    }
    if (pendingChange.isDone()) {
      submitAction(action);
      countAction(action.group(), action.kind());
      LOG.warn(
          "{} {} {}: {}; {}",
          action.kind() == Kind.DRAIN ? "Draining" : "Readmitting",
          action.group() == NodeGroup.INGRESS ? "ingress" : "relay",
          action.name(),
          decision.reason(),
          describeNodes(decision.subject(), reports));
    }
    return null;
  }

  /** Returns why a degraded node keeps its work, or an empty string. Thread-safe. */
  public String getObjection() {
    return objection;
  }

  /** Returns the number of such actions that this replica has started. Thread-safe. */
  public long getActionCount(NodeGroup group, Kind kind) {
    return actionCounts.getOrDefault(Map.entry(group, kind), 0L);
  }

  void submitAction(PlacementAction action) {
    pendingAction = action;
    pendingChange = topology.submitChange(it -> it.applyAction(action));
  }

  void countAction(NodeGroup group, Kind kind) {
    actionCounts.merge(Map.entry(group, kind), 1L, Long::sum);
  }

  private boolean isLeaving(NodeReport node) {
    Member member = topology.get().findMember(node.name());
    return member != null && member.state() == Member.State.LEAVING;
  }

  /** A node that an operator is removing keeps its clients only while no other node can serve. */
  private void reviewLeavingNode(NodeReport node, List<NodeReport> reports) {
    boolean isDrained =
        !canServe(node)
            || reports.stream()
                .anyMatch(it -> it.group() == node.group() && canServe(it) && !isLeaving(it));
    if (isDrained != topology.get().isDrained(node.name()) && pendingChange.isDone()) {
      LOG.warn(
          isDrained
              ? "Draining the leaving node {} again"
              : "The leaving node {} keeps its clients until another node can take its work",
          node.name());
      pendingAction = null;
      pendingChange =
          topology.submitChange(
              current ->
                  current.updateMember(
                      node.name(),
                      it -> it.state() == Member.State.LEAVING ? it.withDrained(isDrained) : it));
    }
  }

  private static boolean canServe(NodeReport node) {
    return node.condition() != NodeReport.Condition.UNAVAILABLE
        && node.condition() != NodeReport.Condition.FAULTY;
  }

  private void recordObjection(
      @Nullable Decision decision, List<NodeReport> reports, long marketTimeNs) {
    objection =
        decision == null ? "" : decision.subject().name() + " is slow, but " + decision.reason();
    if (decision != null && marketTimeNs - objectionLogTimeNs >= OBJECTION_LOG_INTERVAL_NS) {
      objectionLogTimeNs = marketTimeNs;
      LOG.warn("{}; {}", objection, describeNodes(decision.subject(), reports));
    }
  }

  /** Describes {@code subject}, and the slowest of the other nodes of its group. */
  private static String describeNodes(NodeReport subject, List<NodeReport> reports) {
    if (subject.group() == NodeGroup.REPLICA) {
      return subject.cause();
    }
    return reports.stream()
        .filter(it -> it.group() == subject.group())
        .sorted(
            Comparator.comparing((NodeReport it) -> !it.equals(subject))
                .thenComparingLong(it -> -it.lag().delayNs()))
        .limit(MAX_LOGGED_NODE_COUNT)
        .map(PlacementExecutor::describeNode)
        .collect(Collectors.joining("; "));
  }

  private static String describeNode(NodeReport node) {
    NodeReport.Load load = node.load();
    return node.condition() == NodeReport.Condition.UNAVAILABLE
        ? node.name() + " is unavailable"
        : "%s lags by %d us (peak %d) with %d clients, at %d%% of its capacity and %d%% of its CPU time"
            .formatted(
                node.name(),
                node.lag().delayNs() / 1000,
                node.lag().peakNs() / 1000,
                load.clientCount(),
                Math.round(100 * load.rate() / load.maxRate()),
                Math.round(100 * load.busyThreadCount() / load.threadCount()));
  }
}
