package org.bilbrook.log.consensus;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.bilbrook.log.storage.Epoch;
import org.bilbrook.log.storage.LogVersion;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a starting replica may confirm records and vote. A restored old disk looks like an
 * ordinary restart, so every start is assumed to have forgotten confirmations and votes.
 *
 * <p>The gate learns a <em>floor</em>, a log version that covers everything the replica can have
 * confirmed, in one of two ways: a leader admits it, or all replicas that are not suspended report
 * their logs. It opens when the replica's own disk reaches the floor. The Spin models in model/
 * check both rules.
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
   * @param refusal why recovery is not automatic; empty if it is
   */
  record Decision(long term, LogVersion floor, Epoch epoch, String refusal) {}

  private final @Nullable ReplicaReport[] roundReports;
  private List<Long> previousIncarnations = List.of();
  private long round;
  private State state = State.CLOSED;
  private LogVersion floor = LogVersion.EMPTY;

  RecoveryGate(int peerCount) {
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
   * Ends the round once every peer has reported, is suspended or is in {@code lostSet}. Returns its
   * reports if the previous round came from the same incarnations, and null otherwise.
   *
   * <p>One round is not enough: disks that are lost one after another while it is collected could
   * each report an empty log. Two equal rounds prove an instant at which all of these incarnations
   * were running, and at any instant a majority of disks holds what it confirmed.
   */
  @Nullable ReportSet pollStableReports(ReplicaReport own, int lostSet) {
    List<ReplicaReport> reports = Arrays.stream(roundReports).filter(Objects::nonNull).toList();
    var reportSet = new ReportSet(own, reports);
    int coveredSet = reportSet.getReporterSet() | reportSet.getSuspendedSet() | lostSet;
    if (Integer.bitCount(coveredSet) <= roundReports.length) {
      return null;
    }
    List<Long> incarnations = reports.stream().map(ReplicaReport::incarnation).toList();
    boolean isStable = incarnations.equals(previousIncarnations);
    previousIncarnations = incarnations;
    Arrays.fill(roundReports, null);
    round++;
    return isStable ? reportSet : null;
  }
}
