package org.bilbrook.log.consensus;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.bilbrook.log.storage.LogVersion;
import org.bilbrook.log.storage.Metadata;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a starting replica may confirm records and vote. A restored old disk looks like an
 * ordinary restart, so every start is assumed to have forgotten confirmations and votes.
 *
 * <p>The gate learns a <em>floor</em>, a log version that covers everything the replica can have
 * confirmed, in one of two ways: a leader admits it, or all replicas report their logs. It opens
 * when the replica's own disk reaches the floor. The Spin models in model/ check both rules.
 */
final class RecoveryGate {
  enum State {
    /** Neither confirms nor votes. */
    CLOSED,
    /** Admitted by a leader: confirms, but does not vote. */
    ADMITTED,
    /** All replicas reported: confirms, and votes for logs that reach the floor. */
    RESTRICTED,
    OPEN
  }

  /**
   * What the reports allow.
   *
   * @param term the term to adopt, with the vote in it spent
   * @param obstacle why recovery is not automatic; empty if it is
   */
  record Decision(long term, LogVersion floor, String obstacle) {}

  private final int quorumSize;
  private final @Nullable ReplicaReport[] roundReports;
  private List<Long> previousIncarnations = List.of();
  private long round;
  private State state = State.CLOSED;
  private LogVersion floor = LogVersion.EMPTY;

  RecoveryGate(int peerCount, int quorumSize) {
    this.quorumSize = quorumSize;
    roundReports = new ReplicaReport[peerCount];
  }

  State getState() {
    return state;
  }

  boolean isOpen() {
    return state == State.OPEN;
  }

  LogVersion getFloor() {
    return floor;
  }

  /** Returns the number with which status requests are tagged. */
  long getRound() {
    return round;
  }

  boolean permitsVote(LogVersion candidateVersion) {
    return isOpen() || (state == State.RESTRICTED && candidateVersion.isAtLeast(floor));
  }

  /** Applies a leader's proof that it committed {@code version} without this incarnation. */
  void admitReplica(LogVersion version) {
    state = State.ADMITTED;
    floor = version;
  }

  /** Applies the floor of a {@link Decision}. */
  void restrictVotes(LogVersion version) {
    state = State.RESTRICTED;
    floor = version;
  }

  /** Opens the gate if the disk has reached the floor, and returns whether it did so now. */
  boolean tryOpen(LogVersion durableVersion) {
    if (state == State.CLOSED || isOpen() || !durableVersion.isAtLeast(floor)) {
      return false;
    }
    state = State.OPEN;
    return true;
  }

  void addReport(int peerIndex, long reportRound, ReplicaReport report) {
    if (reportRound == round) {
      roundReports[peerIndex] = report;
    }
  }

  /**
   * Ends the round once every peer has reported. Returns its reports if the previous round came
   * from the same incarnations, and null otherwise.
   *
   * <p>One round is not enough: disks that are lost one after another while it is collected could
   * each report an empty log. Two equal rounds prove an instant at which all of these incarnations
   * were running, and at any instant a majority of disks holds what it confirmed.
   */
  @Nullable List<ReplicaReport> pollStableReports() {
    for (ReplicaReport report : roundReports) {
      if (report == null) {
        return null;
      }
    }
    List<ReplicaReport> reports = Arrays.stream(roundReports).map(Objects::requireNonNull).toList();
    List<Long> incarnations = reports.stream().map(ReplicaReport::incarnation).toList();
    boolean isStable = incarnations.equals(previousIncarnations);
    previousIncarnations = incarnations;
    Arrays.fill(roundReports, null);
    round++;
    return isStable ? reports : null;
  }

  /** Evaluates the reports of all replicas. */
  Decision decideRecovery(ReplicaReport own, List<ReplicaReport> peerReports) {
    var reports = new ArrayList<>(peerReports);
    reports.add(own);
    long term = reports.stream().mapToLong(ReplicaReport::term).max().orElseThrow();
    LogVersion best = Collections.max(reports.stream().map(ReplicaReport::version).toList());
    long intactCount = reports.stream().filter(ReplicaReport::isIntact).count();
    long observed = reports.stream().mapToLong(ReplicaReport::observedPosition).max().orElseThrow();
    String obstacle = "";
    if (observed > best.endPosition()) {
      obstacle = "an ingress or relay has seen a commit beyond position " + (observed - 1);
    } else if (intactCount < quorumSize) {
      obstacle = "only " + intactCount + " disks are intact, and a majority is " + quorumSize;
    }
    return new Decision(term, best, obstacle);
  }

  /** Evaluates the reports of the reachable replicas for an operator who accepts data loss. */
  Decision decideForced(ReplicaReport own, List<ReplicaReport> peerReports) {
    Decision decision = decideRecovery(own, peerReports);
    return new Decision(decision.term() + Metadata.RECOVERY_TERM_INCREMENT, decision.floor(), "");
  }
}
