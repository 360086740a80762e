package org.bilbrook.server.log;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one replica, for status output, metrics and readiness.
 *
 * @param role this replica's consensus role
 * @param leaderName the current leader, if known
 * @param firstIndex the lowest stored index
 * @param lastIndex the highest stored index, committed or not
 * @param restored whether the replica votes and holds the whole retained history, undamaged
 * @param electionCount the number of elections that this replica has stood in since it started
 * @param detail why the replica is not restored or has failed; empty otherwise
 * @param followers the progress of the other replicas; empty unless this replica leads
 */
public record LogStatus(
    Role role,
    long term,
    @Nullable String leaderName,
    long firstIndex,
    long lastIndex,
    long commitIndex,
    long snapshotIndex,
    boolean restored,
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
    LEADER,
    /** Stopped after a storage failure; the process must be restarted. */
    FAILED
  }

  /**
   * The leader's view of another replica.
   *
   * @param matchIndex the highest index known to be durable there
   */
  public record Follower(String name, boolean connected, long matchIndex, boolean restored) {}
}
