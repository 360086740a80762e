package org.bilbrook.core.health;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.bilbrook.core.health.PlacementHistory.MAX_HOLD_DOWN_NS;
import static org.bilbrook.core.health.PlacementHistory.MEMORY_NS;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import org.bilbrook.core.health.NodeReport.Condition;
import org.bilbrook.core.health.NodeReport.Load;
import org.bilbrook.core.health.PlacementAction.Kind;
import org.jspecify.annotations.Nullable;

/**
 * The pure function that decides where work runs: it drains a node, readmits one, or transfers the
 * leadership. See journal/placement-function.md.
 *
 * @param nodes the leader's reports. The replicas are the leader, and then its preferred successors
 * @param drainedNames the drained nodes in the log
 * @param nowNs market time
 */
public record Placement(
    List<NodeReport> nodes, Set<String> drainedNames, PlacementHistory history, long nowNs) {

  /** After an action, every delay may be its transient for this long. */
  private static final long SETTLING_TIME_NS = SECONDS.toNanos(1);

  /** A group's next drain waits until the sustained delays show the last one's effect. */
  private static final long REVIEW_TIME_NS = SECONDS.toNanos(2);

  /** A lag of the other nodes that is sustained this soon after a drain may be its result. */
  private static final long ATTRIBUTION_TIME_NS = SECONDS.toNanos(5);

  /**
   * A drain has not helped if the others lag by this share of the drained node's peak, or queue and
   * carry less than this share of the previous rate.
   */
  private static final double UNHELPFUL_SHARE = 0.75;

  /** Other nodes that lag by this much need the drained one, however slow it was. */
  private static final long MAX_TOLERATED_DELAY_NS = SECONDS.toNanos(1) / 2;

  /** The share of a thread's time at which its work starts to queue. */
  private static final double MAX_UTILIZATION = 0.8;

  private static final int FAR_SLOWER_FACTOR = 2;
  private static final int DRAIN_BACKOFF_FACTOR = 2;
  private static final int TRANSFER_BACKOFF_FACTOR = 4;

  /** A transfer that cut the delay by this factor helped, so the rest has another cause. */
  private static final int MIN_TRANSFER_GAIN_FACTOR = 10;

  /**
   * The result of {@link #selectAction}.
   *
   * @param action null if the degraded node {@code subject} has to keep its work
   * @param reason why; for a transfer, the name of the successor
   */
  public record Decision(@Nullable PlacementAction action, NodeReport subject, String reason) {}

  /** Returns the one action to take, or else why a degraded node gets none, or else null. */
  public @Nullable Decision selectAction() {
    Decision objection = null;
    List<NodeReport> candidates =
        nodes.stream()
            .filter(node -> node.isDegraded() || isDrained(node))
            .sorted(
                Comparator.comparing((NodeReport node) -> node.group() != NodeGroup.REPLICA)
                    .thenComparing(node -> !isDrained(node))
                    .thenComparing(NodeReport::group)
                    .thenComparingLong(node -> -node.lag().delayNs()))
            .toList();
    for (NodeReport node : candidates) {
      Decision decision =
          node.group() == NodeGroup.REPLICA
              ? reviewLeader(node)
              : isDrained(node) ? reviewDrainedNode(node) : reviewDegradedNode(node);
      if (decision != null && decision.action() != null) {
        return decision;
      }
      objection = objection == null ? decision : objection;
    }
    return objection;
  }

  /** Returns why the slow {@code leader} must stay, or null. Followers obey this too. */
  public @Nullable String findTransferObjection(NodeReport leader) {
    if (leader.condition() == Condition.FAULTY) {
      return null;
    }
    PlacementAction previous = findSimilarTransfer(leader);
    if (previous != null
        && leader.lag().peakNs() * MIN_TRANSFER_GAIN_FACTOR >= previous.delayNs()
        && previous.computeAgeNs(nowNs) - leader.lag().durationNs() < previous.holdDownNs()
        && previous.computeAgeNs(nowNs) < MAX_HOLD_DOWN_NS) {
      return "the transfer from " + previous.name() + " did not help";
    }
    return findBudgetObjection(NodeGroup.REPLICA);
  }

  /** Returns the record of the replacement of {@code leader}, which its successor logs. */
  public PlacementAction createTransfer(NodeReport leader) {
    PlacementAction previous = findSimilarTransfer(leader);
    boolean isRelapse =
        previous != null && previous.computeAgeNs(nowNs) < previous.holdDownNs() + MEMORY_NS;
    return createAction(
        Kind.TRANSFER,
        leader,
        computeHoldDownNs(leader, isRelapse ? previous : null, TRANSFER_BACKOFF_FACTOR));
  }

  private Decision reviewLeader(NodeReport leader) {
    List<NodeReport> successors = listSurvivors(leader);
    String objection =
        successors.isEmpty() ? "no follower is fit to lead" : findTransferObjection(leader);
    return objection != null
        ? new Decision(null, leader, objection)
        : new Decision(createTransfer(leader), leader, successors.get(0).name());
  }

  private @Nullable Decision reviewDrainedNode(NodeReport node) {
    PlacementAction drain = history.findLast(it -> it.name().equals(node.name()));
    List<NodeReport> survivors = listSurvivors(node);
    long holdDownNs = drain == null ? 0 : drain.holdDownNs();
    Condition condition = node.condition();
    if (condition != Condition.UNAVAILABLE
        && survivors.stream().allMatch(it -> isFitterThan(condition, it.condition()))) {
      return createReadmission(Kind.READMIT, node, holdDownNs, "no other node can take its work");
    }
    // A drain that is not this function's is not its to end.
    if (drain == null || drain.kind() != Kind.DRAIN || condition == Condition.FAULTY) {
      return null;
    }
    long ageNs = drain.computeAgeNs(nowNs);
    long survivorDelayNs = computeMedianDelayNs(survivors);
    long maxDelayNs = Math.min(MAX_TOLERATED_DELAY_NS, (long) (UNHELPFUL_SHARE * drain.delayNs()));
    if (computeTotalRate(node.group()) < UNHELPFUL_SHARE * drain.rate()) {
      // Load shedding limits the others' queues, and so turns their overload into a loss of rate.
      maxDelayNs /= 4;
    }
    if (condition != Condition.UNAVAILABLE
        && ageNs >= SETTLING_TIME_NS
        && survivorDelayNs > maxDelayNs) {
      return createReadmission(
          ageNs < ATTRIBUTION_TIME_NS && survivors.stream().anyMatch(NodeReport::hasUnprovenLoad)
              ? Kind.UNDO
              : Kind.READMIT,
          node,
          holdDownNs,
          "the others now lag by %d us, and it lagged by %d us"
              .formatted(survivorDelayNs / 1000, drain.delayNs() / 1000));
    }
    return Math.min(ageNs, node.lag().sinceSlowNs()) >= holdDownNs && !isSettling()
        ? createReadmission(
            Kind.READMIT,
            node,
            holdDownNs,
            "it has not been slow for " + holdDownNs / 1_000_000 + " ms")
        : null;
  }

  private @Nullable Decision reviewDegradedNode(NodeReport node) {
    // A node that is starting has no clients yet, and its lag delays nobody.
    if ((node.condition() == Condition.SLOW && node.load().clientCount() == 0)
        || isSettling()
        || history.findAgeNs(it -> it.group() == node.group() && it.kind() == Kind.DRAIN, nowNs)
            < REVIEW_TIME_NS) {
      return null;
    }
    List<NodeReport> receivers =
        listSurvivors(node).stream()
            .filter(
                it ->
                    node.condition() == Condition.FAULTY
                        ? it.condition() != Condition.FAULTY
                        : !it.isDegraded())
            .toList();
    String objection =
        receivers.isEmpty()
            ? "no other node is healthy"
            : node.condition() == Condition.FAULTY ? null : findDrainObjection(node, receivers);
    if (objection != null) {
      return new Decision(null, node, objection);
    }
    PlacementAction previous =
        history.findLast(it -> it.name().equals(node.name()) && it.computeAgeNs(nowNs) < MEMORY_NS);
    long holdDownNs = computeHoldDownNs(node, previous, DRAIN_BACKOFF_FACTOR);
    return new Decision(createAction(Kind.DRAIN, node, holdDownNs), node, node.cause());
  }

  private @Nullable String findDrainObjection(NodeReport node, List<NodeReport> receivers) {
    if (node.condition() == Condition.SLOW && !isFarSlowerThanReadmittedNode(node)) {
      if (node.load().isSurging()) {
        return "its load has risen with its lag";
      }
      double totalRate = computeTotalRate(node.group());
      if (history.findAgeNs(
              it ->
                  it.kind() == Kind.UNDO
                      && it.group() == node.group()
                      && totalRate >= it.rate() / 2,
              nowNs)
          < MEMORY_NS) {
        return "a drain at a similar load did not help";
      }
      if (receivers.stream().anyMatch(it -> isAwaitingClientsOf(it, node))) {
        return "it may still have the clients of a node that has returned";
      }
    }
    return hasSpareCapacity(receivers, node.load())
        ? findBudgetObjection(node.group())
        : "the others have no spare capacity";
  }

  /**
   * A second fault soon after a drain looks like its result. The clients then move back, once, if
   * that has turned out far worse than what they left.
   */
  private boolean isFarSlowerThanReadmittedNode(NodeReport node) {
    Predicate<PlacementAction> isRecent =
        it -> it.group() == node.group() && it.computeAgeNs(nowNs) < MEMORY_NS;
    PlacementAction last = history.findLast(isRecent);
    return last != null
        && last.kind() != Kind.DRAIN
        && history.findLast(isRecent.and(it -> it.name().equals(node.name()))) == null
        && node.lag().sustainedNs()
            > FAR_SLOWER_FACTOR * Math.max(last.delayNs(), MAX_TOLERATED_DELAY_NS);
  }

  /** A node without load has no lag, which does not show that it could carry all the load. */
  private static boolean isAwaitingClientsOf(NodeReport receiver, NodeReport node) {
    long sinceReturnNs = receiver.lag().sinceReturnNs();
    return sinceReturnNs < receiver.group().getReturnPeriodNs()
        && node.hasUnprovenLoad()
        && 2 * receiver.load().clientCount() < node.load().clientCount();
  }

  private static boolean hasSpareCapacity(List<NodeReport> receivers, Load load) {
    double rate = sumLoads(receivers, Load::rate);
    double busyCount = sumLoads(receivers, Load::busyThreadCount);
    // The first estimate is too high if the node's host is slow, the second if the others are idle.
    double movedCount =
        Math.min(
            load.busyThreadCount(), busyCount * load.rate() / Math.max(Double.MIN_NORMAL, rate));
    return rate + load.rate() <= sumLoads(receivers, Load::maxRate)
        && busyCount + movedCount <= MAX_UTILIZATION * sumLoads(receivers, Load::threadCount);
  }

  private @Nullable String findBudgetObjection(NodeGroup group) {
    return history.countRemainingBudget(group, nowNs) > 0
        ? null
        : "the budget of " + PlacementHistory.BUDGET + " actions a minute is spent";
  }

  private boolean isSettling() {
    return history.findAgeNs(it -> it.kind() != Kind.READMIT, nowNs) < SETTLING_TIME_NS;
  }

  /** A drained node's lack of load hides whether it is {@code SLOW}, so that is not compared. */
  private static boolean isFitterThan(Condition drained, Condition other) {
    return other.compareTo(Condition.SLOW) > 0 && other.compareTo(drained) > 0;
  }

  /** Returns the last transfer, unless it is known to have had another cause. */
  private @Nullable PlacementAction findSimilarTransfer(NodeReport leader) {
    PlacementAction last = history.findLast(it -> it.kind() == Kind.TRANSFER);
    boolean hasOtherCause =
        last != null
            && last.causeMask() != 0
            && leader.causeMask() != 0
            && (last.causeMask() & leader.causeMask()) == 0;
    return hasOtherCause ? null : last;
  }

  private static long computeHoldDownNs(
      NodeReport node, @Nullable PlacementAction previous, int backoffFactor) {
    long holdDownNs = previous == null ? 0 : backoffFactor * previous.holdDownNs();
    return Math.min(MAX_HOLD_DOWN_NS, Math.max(node.group().getMinHoldDownNs(), holdDownNs));
  }

  private Decision createReadmission(Kind kind, NodeReport node, long holdDownNs, String reason) {
    return new Decision(createAction(kind, node, holdDownNs), node, reason);
  }

  private PlacementAction createAction(Kind kind, NodeReport node, long holdDownNs) {
    return new PlacementAction(
        kind,
        node.group(),
        node.name(),
        nowNs,
        holdDownNs,
        node.lag().peakNs(),
        computeTotalRate(node.group()),
        node.causeMask());
  }

  /** Returns the other available nodes of the group of {@code node} that are not drained. */
  private List<NodeReport> listSurvivors(NodeReport node) {
    return nodes.stream()
        .filter(it -> it.group() == node.group() && !it.name().equals(node.name()))
        .filter(it -> it.condition() != Condition.UNAVAILABLE && !isDrained(it))
        .toList();
  }

  private boolean isDrained(NodeReport node) {
    return drainedNames.contains(node.name());
  }

  private double computeTotalRate(NodeGroup group) {
    return sumLoads(nodes.stream().filter(it -> it.group() == group).toList(), Load::rate);
  }

  private static long computeMedianDelayNs(List<NodeReport> reports) {
    long[] delaysNs =
        reports.stream().mapToLong(Placement::selectLastingDelayNs).sorted().toArray();
    return delaysNs.length == 0 ? 0 : delaysNs[delaysNs.length / 2];
  }

  /**
   * A degraded node that has carried its clients before has no transient to outwait. Its clients
   * would also leave within the second of a sustained delay, and take the evidence with them.
   */
  private static long selectLastingDelayNs(NodeReport report) {
    return report.isDegraded() && !report.hasUnprovenLoad()
        ? Math.max(report.lag().delayNs(), report.lag().sustainedNs())
        : report.lag().sustainedNs();
  }

  private static double sumLoads(List<NodeReport> reports, ToDoubleFunction<Load> field) {
    return reports.stream().map(NodeReport::load).mapToDouble(field).sum();
  }
}
