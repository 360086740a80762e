package org.bilbrook.log.consensus;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.bilbrook.log.storage.Epoch;
import org.bilbrook.log.storage.LogVersion;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a starting replica may confirm records and vote. A restored old disk looks like an
 * ordinary restart, so every start is assumed to have forgotten confirmations and votes.
 *
 * <p>The gate learns a <em>floor</em>, a log version that covers everything the replica can have
 * confirmed, in one of two ways: a leader admits it, or every voter of the best reported log
 * reports. It opens when the replica's own disk reaches the floor. The Spin models in model/ check
 * both rules.
 */
final class RecoveryGate {
  enum State {
    /** Neither confirms nor votes. */
    CLOSED,
    /** Admitted by a leader: confirms, but does not vote. */
    ADMITTED,
    /** Every voter has reported: confirms, and votes for logs that reach the floor. */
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

  private final Map<String, ReplicaReport> roundReports = new LinkedHashMap<>();
  private Map<String, ReplicaReport> previousReports = Map.of();
  private long round;
  private State state = State.CLOSED;
  private LogVersion floor = LogVersion.EMPTY;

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

  void addReport(long reportRound, ReplicaReport report) {
    if (reportRound == round) {
      roundReports.put(report.name(), report);
    }
  }

  /** Discards the report of a peer that is gone, whose log may require reporters that are too. */
  void removeReport(String name) {
    roundReports.remove(name);
  }

  /**
   * Ends the round once every voter of its best log has reported. Returns its reports if each of
   * those voters has also answered the previous round in the same incarnation, and null otherwise.
   *
   * <p>One round is not enough: disks that are lost one after another while it is collected could
   * each report an empty log. Two equal rounds prove an instant at which all of these incarnations
   * were running, and at any instant a majority of disks holds what it confirmed.
   */
  @Nullable ReportSet pollStableReports(ReplicaReport own) {
    var reportSet = new ReportSet(own, List.copyOf(roundReports.values()));
    List<String> requiredNames = new ArrayList<>(reportSet.listRequiredNames());
    requiredNames.remove(own.name());
    if (!roundReports.keySet().containsAll(requiredNames)) {
      return null;
    }
    boolean isStable = requiredNames.stream().allMatch(this::hasAnsweredTwice);
    previousReports = Map.copyOf(roundReports);
    roundReports.clear();
    round++;
    return isStable ? reportSet : null;
  }

  private boolean hasAnsweredTwice(String name) {
    ReplicaReport previous = previousReports.get(name);
    ReplicaReport current = roundReports.get(name);
    return previous != null && current != null && previous.incarnation() == current.incarnation();
  }
}
