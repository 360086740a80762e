package org.bilbrook.log;

import org.agrona.DirectBuffer;

/**
 * One replica's view of the replicated log.
 *
 * <p>{@link #append} and {@link #poll} belong to one thread, the sequencer's. The other methods may
 * be called from any thread. No method blocks.
 */
public interface ReplicatedLog {
  /**
   * Proposes an entry by copying it. The entries accepted in one leadership commit as a gap-free
   * prefix: if one never commits, no later one does.
   *
   * @param term the term passed to {@link LogListener#onLeadershipGained}
   * @param length entry length in bytes, from 1 to {@code Limits.MAX_ENTRY_LENGTH}
   * @return false if the entry was not accepted, because too much is uncommitted (retry the same
   *     entry later) or because the leadership has ended ({@link LogListener#onLeadershipLost}
   *     follows)
   */
  boolean append(long term, DirectBuffer buffer, int offset, int length);

  /**
   * Delivers a bounded number of pending events, in order, and returns how many. Call it at least
   * every 20 ms, or the replica counts as stalled.
   */
  int poll(LogListener listener);

  /**
   * Returns the identifier of the history that this replica holds. It is the same on all replicas,
   * and not zero once an entry or a snapshot has been delivered or leadership has been gained. A
   * restore or a forced recovery starts a new epoch. Compare epochs for equality only.
   */
  long getEpoch();

  /**
   * Returns a position such that every entry with a lower index has been delivered, by itself or in
   * a snapshot. It can exceed the last entry's index, because indexes are sparse. Thread-safe.
   */
  default long getDeliveredPosition() {
    return 0;
  }

  /**
   * Returns a position above the index of every entry that this replica has appended in {@code
   * term} and that can commit, or {@link Long#MAX_VALUE} if it knows none.
   */
  default long getEndPosition(long term) {
    return Long.MAX_VALUE;
  }

  /** Returns whether the history has had no restore and no forced recovery. */
  default boolean isFirstEpoch() {
    return true;
  }

  /**
   * Returns whether the epoch is a hash of the identifier of a log of 0.1.0, and so would be the
   * same after another upgrade of that log.
   */
  default boolean isEpochDerived() {
    return false;
  }

  /**
   * Returns whether free disk space is below the reserve on so many replicas that no majority has
   * space. The sequencer then logs a halt, for which the reserve leaves space.
   */
  boolean isSpaceExhausted();

  /**
   * Records that a witness has seen {@code index} committed in this epoch. After a restart of all
   * replicas, automatic recovery is refused if no replica holds that index.
   */
  void reportObservedCommit(long index);

  /**
   * Records that this log holds another entry where a witness has seen a commit of {@code epoch}.
   * The replica then does not lead in that epoch.
   */
  default void reportLostCommit(long epoch) {}

  /**
   * Returns whether a commit of this epoch is known to be lost: the log holds another entry at its
   * index, or a majority of intact disks lack it and no connected replica has it.
   */
  default boolean isCommitLost() {
    return false;
  }

  /** Returns the state of this replica, at most a few tens of milliseconds old. */
  LogStatus getStatus();

  /** Opens a reader of this replica's committed entries. The caller closes it. */
  LogReader openReader();
}
