package org.bilbrook.log;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one replica, for status output, metrics and readiness.
 *
 * @param role this replica's consensus role
 * @param epoch identifies the history that the log holds; 0 if it is not known yet
 * @param leaderName the current leader, if known
 * @param firstIndex the lowest stored index
 * @param lastTerm the term of the last entry
 * @param lastIndex the position at which the log ends, committed or not
 * @param durableIndex the position up to which the log is on this disk
 * @param commitIndex the position up to which the log is known to be committed
 * @param observedIndex the position up to which a witness or a stored header shows it committed
 * @param awaitsRecovery whether a forced recovery has set {@code epoch}, which has no record yet
 * @param intact false from the detection of a wiped or damaged disk until it has caught up
 * @param scrubbing whether stored segments are being verified
 * @param restored whether the replica votes, writes, and holds the whole retained history,
 *     undamaged
 * @param electionCount the number of elections that this replica has stood in since it started
 * @param detail why the replica is not restored; empty otherwise
 * @param followers the progress of the other replicas; empty unless this replica leads
 */
public record LogStatus(
    Role role,
    long epoch,
    long term,
    @Nullable String leaderName,
    long firstIndex,
    long lastTerm,
    long lastIndex,
    long durableIndex,
    long commitIndex,
    long observedIndex,
    long snapshotIndex,
    boolean awaitsRecovery,
    boolean intact,
    boolean restored,
    boolean scrubbing,
    long freeBytes,
    long electionCount,
    String detail,
    List<Follower> followers) {

  /** The consensus role of a replica. */
  public enum Role {
    /** Started, and not yet allowed to vote by the recovery gate. */
    RECOVERING,
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  /**
   * The leader's view of another replica.
   *
   * @param matchIndex the position up to which the log is known to be durable there
   */
  public record Follower(
      String name, boolean connected, long matchIndex, boolean restored, boolean spaceLow) {}
}
