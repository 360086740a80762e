package org.bilbrook.server.replica.release;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.release.ChildRelays;
import org.bilbrook.server.node.topology.ForwardingTree;
import org.bilbrook.server.node.topology.LiveTopology;
import org.bilbrook.server.node.topology.Member;
import org.bilbrook.server.node.topology.Topology;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets the {@link Member#childLimit} of forwarding edges that are silent or slow, which moves their
 * children in the {@link ForwardingTree}. It counts time in ticks of {@link
 * ChildRelays#HEARTBEAT_INTERVAL_NS}, so that a pause of this replica does not count.
 */
final class ForwarderMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ForwarderMonitor.class);
  private static final int TICKS_PER_SECOND =
      (int) (1_000_000_000 / ChildRelays.HEARTBEAT_INTERVAL_NS);
  private static final int FAILURE_TICK_COUNT = TICKS_PER_SECOND / 2;

  /** For an edge that has never reported, since the nodes of a cluster do not start together. */
  private static final int START_TICK_COUNT = 10 * TICKS_PER_SECOND;

  /** A failed edge forwards again after it has reported for this long, and is warm. */
  private static final int RETURN_TICK_COUNT = 2 * TICKS_PER_SECOND;

  /**
   * If under a third of the edges report, the fault is more likely this replica's, so it waits this
   * long before it builds the trees from them.
   */
  private static final int MINORITY_TICK_COUNT = 3 * TICKS_PER_SECOND;

  /** An uplink changes within minutes, and only a full one can be measured. */
  private static final int LIMIT_TICK_COUNT = 60 * TICKS_PER_SECOND;

  private static final int SLOW_REPORT_COUNT = 2 * TICKS_PER_SECOND;

  /** A parent that delivers more of its stripes than this has a long path, but enough uplink. */
  private static final double MAX_SLOW_STRIPE_SHARE = 0.9;

  /** The share of a measured uplink that the remaining children may take. */
  private static final double MAX_UPLINK_UTILIZATION = 0.75;

  private static final class Edge {
    int silentTickCount = FAILURE_TICK_COUNT - START_TICK_COUNT;
    long reportingTickCount;
    long limitedTickCount;
    boolean isWarmingUp;

    /** The parent that the last {@link #slowReportCount} reports have all named. */
    String slowParent = "";

    int slowReportCount;
    long slowStripeCount;
    long slowBatchCount;

    boolean isSilent() {
      return silentTickCount > FAILURE_TICK_COUNT;
    }

    boolean hasSlowParent(String name) {
      return slowReportCount >= SLOW_REPORT_COUNT
          && slowParent.equals(name)
          && slowStripeCount < MAX_SLOW_STRIPE_SHARE * slowBatchCount;
    }

    void restartMeasurement() {
      slowReportCount = 0;
      slowStripeCount = 0;
      slowBatchCount = 0;
    }
  }

  private final LiveTopology topology;
  private final Map<String, Edge> edgesByName = new HashMap<>();
  private final AtomicLong changeCount = new AtomicLong();
  private CompletableFuture<Boolean> change = CompletableFuture.completedFuture(true);
  private Topology plannedTopology;
  private ForwardingTree tree;
  private long minorityTickCount;

  ForwarderMonitor(LiveTopology topology) {
    this.topology = topology;
    plannedTopology = topology.get();
    tree = new ForwardingTree(plannedTopology);
  }

  /**
   * Records a report of the edge {@code name}.
   *
   * @param stripeCount the stripes that {@code slowParent} has sent during {@code batchCount} keys
   */
  void recordReport(
      String name, String slowParent, int stripeCount, int batchCount, boolean isWarmingUp) {
    Edge edge = getEdge(name);
    edge.silentTickCount = 0;
    edge.reportingTickCount = Math.max(1, edge.reportingTickCount);
    edge.isWarmingUp = isWarmingUp;
    if (!slowParent.equals(edge.slowParent)) {
      edge.slowParent = slowParent;
      edge.restartMeasurement();
    }
    if (!slowParent.isEmpty() && batchCount > 0) {
      edge.slowReportCount++;
      edge.slowStripeCount += stripeCount;
      edge.slowBatchCount += batchCount;
    }
  }

  /** Call it every {@link ChildRelays#HEARTBEAT_INTERVAL_NS}, on a follower too. */
  void runTick(boolean isLeading) {
    // In this order, so that the members include a change that has completed.
    boolean canChange = isLeading && change.isDone();
    Topology current = topology.get();
    List<Member> members = current.getMembers(NodeRole.RELAY);
    int reportingCount = 0;
    for (Member member : members) {
      Edge edge = getEdge(member.name());
      edge.silentTickCount += edge.isSilent() ? 0 : 1;
      boolean isReporting = edge.reportingTickCount > 0 && !edge.isSilent();
      edge.reportingTickCount = isReporting ? edge.reportingTickCount + 1 : 0;
      edge.limitedTickCount = isLimited(member) ? edge.limitedTickCount + 1 : 0;
      reportingCount += isReporting ? 1 : 0;
    }
    boolean isMostlySilent = 3 * reportingCount < members.size();
    minorityTickCount = isMostlySilent && reportingCount > 0 ? minorityTickCount + 1 : 0;
    if (canChange && (!isMostlySilent || minorityTickCount >= MINORITY_TICK_COUNT)) {
      submitLimits(selectLimits(current, members));
    }
  }

  /** Returns how many child limits this replica has changed. Thread-safe. */
  long getChangeCount() {
    return changeCount.get();
  }

  /** Limits at most one slow edge, and at most a third of all, since a shortage slows them all. */
  private Map<String, Integer> selectLimits(Topology current, List<Member> members) {
    Map<String, Integer> limitsByName = new LinkedHashMap<>();
    long limitedCount = members.stream().filter(it -> it.childLimit() != Member.UNLIMITED).count();
    for (Member member : members) {
      Edge edge = getEdge(member.name());
      int limit = member.childLimit();
      if (edge.isSilent()) {
        limit = Member.FAILED;
      } else if (limit == Member.FAILED) {
        limit =
            edge.reportingTickCount >= RETURN_TICK_COUNT && !edge.isWarmingUp
                ? Member.UNLIMITED
                : limit;
      } else if (edge.limitedTickCount >= LIMIT_TICK_COUNT) {
        limit = Member.UNLIMITED;
      } else if (limitsByName.isEmpty()
          && (isLimited(member) || 3 * (limitedCount + 1) <= members.size())) {
        limit = Math.min(limit, measureLimit(current, member.name()));
      }
      if (limit != member.childLimit()) {
        limitsByName.put(member.name(), limit);
        edge.limitedTickCount = 0;
      }
    }
    return limitsByName;
  }

  /** If most children of {@code name} trail, the stripes that they get measure its uplink. */
  private int measureLimit(Topology current, String name) {
    if (!isNamedSlow(name)) {
      return Member.UNLIMITED;
    }
    if (!current.equals(plannedTopology)) {
      plannedTopology = current;
      tree = new ForwardingTree(current);
    }
    List<Edge> children = tree.listChildren(name).stream().map(this::getEdge).toList();
    if (2 * children.stream().filter(it -> it.hasSlowParent(name)).count() <= children.size()) {
      return Member.UNLIMITED;
    }
    double uplinkStripeCount =
        children.stream()
            .mapToDouble(
                it -> it.hasSlowParent(name) ? (double) it.slowStripeCount / it.slowBatchCount : 1)
            .sum();
    children.forEach(Edge::restartMeasurement);
    return (int) (MAX_UPLINK_UTILIZATION * uplinkStripeCount);
  }

  private boolean isNamedSlow(String name) {
    for (Edge edge : edgesByName.values()) {
      if (edge.hasSlowParent(name)) {
        return true;
      }
    }
    return false;
  }

  private void submitLimits(Map<String, Integer> limitsByName) {
    if (limitsByName.isEmpty()) {
      return;
    }
    change =
        topology.submitChange(
            current ->
                current.updateMembers(
                    it ->
                        it.withChildLimit(limitsByName.getOrDefault(it.name(), it.childLimit()))));
    changeCount.addAndGet(limitsByName.size());
    limitsByName.forEach(
        (name, limit) -> {
          switch (limit) {
            case Member.UNLIMITED -> LOGGER.info("Returning its child relays to {}", name);
            case Member.FAILED -> LOGGER.warn("Moving the child relays of {}: it is silent", name);
            default ->
                LOGGER.warn(
                    "Moving the child relays of {}: its uplink carries only {}", name, limit);
          }
        });
  }

  private static boolean isLimited(Member member) {
    return member.childLimit() != Member.UNLIMITED && member.childLimit() != Member.FAILED;
  }

  private Edge getEdge(String name) {
    return edgesByName.computeIfAbsent(name, _ -> new Edge());
  }
}
