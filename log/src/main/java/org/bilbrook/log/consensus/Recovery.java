package org.bilbrook.log.consensus;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.bilbrook.log.consensus.RecoveryGate.Decision;
import org.bilbrook.log.consensus.RecoveryGate.State;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Drives the {@link RecoveryGate} until it opens, and explains what it is waiting for. */
final class Recovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(Recovery.class);

  /** Election timeouts in which ingresses and relays can report what they have seen committed. */
  private static final int WITNESS_TIMEOUT_COUNT = 2;

  /** Election timeouts after which a floor is learned again, since its only holder may be gone. */
  private static final int FLOOR_TIMEOUT_COUNT = 5;

  /** The replicas' compilers are busy for about this long after all of them have started. */
  private static final long COLD_PERIOD_NS = TimeUnit.SECONDS.toNanos(4);

  private final ConsensusContext context;
  private final RecoveryGate gate;
  private final Follower follower;
  private final Supplier<ReplicaReport> ownReport;
  private long nextDecisionNs;
  private long coldUntilNs;
  private String obstacle = "";

  Recovery(ConsensusContext context, Follower follower, Supplier<ReplicaReport> ownReport) {
    this.context = context;
    this.follower = follower;
    this.ownReport = ownReport;
    gate = context.gate();
    nextDecisionNs = WITNESS_TIMEOUT_COUNT * context.clock().getBaseTimeoutNs();
  }

  int doWork() {
    if (gate.isOpen()) {
      return 0;
    }
    if (gate.tryOpen(context.tail().getDurableVersion())) {
      LOGGER.info("Caught up to {}; this replica now votes", gate.getFloor());
      context.state().markIntact();
      return 1;
    }
    List<ReplicaReport> reports = gate.pollStableReports();
    if (reports == null
        || context.clock().getNowNs() < nextDecisionNs
        || follower.getLiveLeader() != null
        || reports.stream().anyMatch(ReplicaReport::isLeader)) {
      return 0;
    }
    Decision decision = gate.decideRecovery(ownReport.get(), reports);
    if (decision.obstacle().isEmpty()) {
      applyDecision(decision);
    } else if (!decision.obstacle().equals(obstacle)) {
      LOGGER.error("Automatic recovery is refused: {}", decision.obstacle());
    }
    obstacle = decision.obstacle();
    return 0;
  }

  /**
   * Recovers from the replicas that are reachable now, whatever the others held.
   *
   * @throws IllegalArgumentException if there is a leader or fewer than a majority are reachable
   */
  void forceRecovery() {
    List<ReplicaReport> reports =
        context.peers().stream().map(peer -> peer.report).filter(Objects::nonNull).toList();
    if (gate.isOpen()) {
      return;
    }
    if (reports.stream().anyMatch(ReplicaReport::isLeader)) {
      throw new IllegalArgumentException("the cluster has a leader, so recovery is not needed");
    }
    if (reports.size() + 1 < context.quorumSize()) {
      throw new IllegalArgumentException(
          "a majority of " + context.quorumSize() + " replicas must be running, empty or not");
    }
    Decision decision = gate.decideForced(ownReport.get(), reports);
    LOGGER.warn("Forced recovery: whatever was committed after {} is lost", decision.floor());
    applyDecision(decision);
    obstacle = "";
  }

  /**
   * Returns whether the gate has recently been passed without a leader, as after a full restart.
   */
  boolean isClusterCold() {
    return context.clock().getNowNs() < coldUntilNs;
  }

  /** Returns why the gate is not open. */
  String describeWait() {
    if (!obstacle.isEmpty() && follower.getLiveLeader() == null) {
      return "automatic recovery is refused: " + obstacle + "; see 'bilbrook log recover'";
    }
    if (gate.getState() != State.CLOSED) {
      return "catching up to " + gate.getFloor();
    }
    List<String> missingNames =
        context.peers().stream().filter(p -> p.report == null).map(p -> p.name).toList();
    return "waiting for a leader" + (missingNames.isEmpty() ? "" : ", or for " + missingNames);
  }

  private void applyDecision(Decision decision) {
    LOGGER.info("No leader; the most complete log ends at {}", decision.floor());
    context.state().observeTerm(decision.term());
    context.state().spendVote();
    gate.restrictVotes(decision.floor());
    coldUntilNs = context.clock().getNowNs() + COLD_PERIOD_NS;
    nextDecisionNs =
        context.clock().getNowNs() + FLOOR_TIMEOUT_COUNT * context.clock().getBaseTimeoutNs();
  }
}
