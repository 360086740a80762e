package org.bilbrook.server.replica.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.bilbrook.core.health.NodeReport;
import org.bilbrook.core.health.NodeReport.Condition;
import org.bilbrook.log.LogStatus;
import org.bilbrook.log.replica.LogReplica;
import org.bilbrook.server.node.time.PeerTable;
import org.bilbrook.transport.TimeoutClock;
import org.jspecify.annotations.Nullable;

/**
 * One replica's view of the present leader, which may be itself. A follower stands against a slow
 * leader that has not transferred the leadership, because such a leader may be unable to.
 */
final class LeaderObserver {
  /** How long a follower leaves a slow leader the time for its own transfer. */
  private static final long TRANSFER_TIMEOUT_NS = MILLISECONDS.toNanos(500);

  /** A leader transfers as it reports its slowness, so the report can arrive in the next term. */
  private static final long MAX_REPORT_DELAY_NS = MILLISECONDS.toNanos(500);

  /** A leader whose probes are this late may be unable to transfer, or even to report. */
  private static final long CONGESTED_DELAY_NS = MILLISECONDS.toNanos(100);

  /** A follower that is further behind could not catch up before the transfer times out. */
  private static final long MAX_TARGET_LAG_BYTES = 4 << 20;

  private final LogReplica log;
  private final PeerTable peers;
  private final ReplicaComparison replicas;
  private final String ownName;
  private final TimeoutClock slowLeaderClock;
  private String leaderName = "";
  private long leaderDurationNs;
  private long slowDurationNs;
  private boolean wasSuspectedAsSlow;

  /** The leader's report, unless it is healthy. */
  private @Nullable NodeReport slowLeader;

  /** The previous leader, until its replacement is recorded or is known to have no such cause. */
  private String predecessorName = "";

  private @Nullable NodeReport slowPredecessor;

  LeaderObserver(
      LogReplica log, PeerTable peers, ReplicaComparison replicas, String ownName, long nowNs) {
    this.log = log;
    this.peers = peers;
    this.replicas = replicas;
    this.ownName = ownName;
    slowLeaderClock = new TimeoutClock(nowNs);
  }

  void observeLeader(LogStatus status, long nowNs, long elapsedNs) {
    String name = status.leaderName();
    if (name == null) {
      return;
    }
    if (!name.equals(leaderName)) {
      predecessorName = leaderName;
      // A leader that has crashed also has late probes, but its replacement is no transfer.
      slowPredecessor = wasSuspectedAsSlow ? slowLeader : null;
      wasSuspectedAsSlow = false;
      leaderName = name;
      leaderDurationNs = 0;
      slowDurationNs = 0;
    }
    leaderDurationNs += elapsedNs;
    if (!predecessorName.isEmpty()
        && leaderDurationNs < MAX_REPORT_DELAY_NS
        && peers.getReport(predecessorName).isSlow()) {
      // The predecessor's delays fall once it has stopped leading, so its worst report is logged.
      NodeReport report = replicas.createReport(predecessorName, Condition.SLOW, 0);
      if (slowPredecessor == null || report.lag().peakNs() >= slowPredecessor.lag().peakNs()) {
        slowPredecessor = report;
      }
    }
    Condition condition = assessLeader(nowNs);
    slowDurationNs = condition == Condition.HEALTHY ? 0 : slowDurationNs + elapsedNs;
    slowLeader =
        condition == Condition.HEALTHY
            ? null
            : replicas.createReport(name, condition, slowDurationNs);
  }

  /** Returns, once, the slow leader that this replica has replaced; or null. */
  @Nullable NodeReport pollSlowPredecessor() {
    NodeReport predecessor = leaderName.equals(ownName) ? slowPredecessor : null;
    if (predecessor != null) {
      slowPredecessor = null;
      predecessorName = "";
    }
    return predecessor;
  }

  /** Returns nothing unless this replica is a slow leader; else it, and its successors in order. */
  List<NodeReport> listReports(LogStatus status) {
    List<NodeReport> reports = new ArrayList<>();
    if (slowLeader != null && status.role() == LogStatus.Role.LEADER) {
      reports.add(slowLeader);
      status.followers().stream()
          .filter(it -> it.connected() && it.restored() && replicas.isFit(it.name()))
          .filter(it -> it.matchIndex() >= status.commitIndex() - MAX_TARGET_LAG_BYTES)
          .sorted(
              Comparator.comparing(LogStatus.Follower::spaceLow)
                  .thenComparingLong(it -> -it.matchIndex()))
          .forEach(it -> reports.add(replicas.createReport(it.name(), Condition.HEALTHY, 0)));
    }
    return reports;
  }

  /**
   * Lets this follower stand for election against a leader that has stayed slow.
   *
   * @param isReplaceable applies the rules for a transfer
   * @return the suspected leader, or null
   */
  @Nullable NodeReport updateSuspicion(
      LogStatus status, Predicate<NodeReport> isReplaceable, long nowNs) {
    NodeReport leader =
        status.leaderName() == null || status.role() == LogStatus.Role.LEADER ? null : slowLeader;
    // A slow follower may have the only log that can win against a leader that has failed.
    if (leader == null
        || !(replicas.isFit(ownName) || leader.condition() == Condition.FAULTY)
        || !isReplaceable.test(leader)) {
      slowLeaderClock.restartAt(nowNs);
    }
    boolean isSuspected = slowLeaderClock.checkExpiry(nowNs, TRANSFER_TIMEOUT_NS);
    if (status.leaderName() != null) {
      wasSuspectedAsSlow = isSuspected && leader != null && leader.condition() == Condition.SLOW;
    }
    log.setSuspectedTerm(isSuspected ? status.term() : 0);
    return isSuspected ? leader : null;
  }

  private Condition assessLeader(long nowNs) {
    if (leaderName.equals(ownName)) {
      return replicas.hasFailed()
          ? Condition.FAULTY
          : replicas.isFit(ownName) ? Condition.HEALTHY : Condition.SLOW;
    }
    long linkDelayNs = peers.getDelayNs(leaderName, nowNs);
    long ownDelayNs = replicas.getOwnDelayNs(HealthMeasure.REPLICAS);
    if (!peers.getReport(leaderName).isSlow()
        && linkDelayNs <= 2 * ownDelayNs + CONGESTED_DELAY_NS) {
      return Condition.HEALTHY;
    }
    return linkDelayNs >= PeerTable.MAX_DELAY_NS ? Condition.FAULTY : Condition.SLOW;
  }
}
