package org.bilbrook.log;

import org.agrona.DirectBuffer;

/** The replicated state machine. Every method is called from within {@link ReplicatedLog#poll}. */
public interface LogListener {
  /**
   * Delivers a committed entry, on every replica and in index order. An index is the byte position
   * of the entry in the log, so indexes are sparse.
   *
   * @param buffer holds the entry until this method returns
   */
  void onCommit(long index, long term, DirectBuffer buffer, int offset, int length);

  /** Signals that this replica leads {@code term} and that all earlier entries were delivered. */
  void onLeadershipGained(long term);

  /**
   * Signals the end of the leadership. Accepted entries that were not delivered may still commit,
   * in which case they arrive through {@link #onCommit} with the old term.
   */
  void onLeadershipLost();

  /** Returns the state as of the last delivered commit. Called once per segment (32 MiB). */
  byte[] createSnapshot();

  /**
   * Replaces the whole state with one that {@link #createSnapshot} returned on any replica. Called
   * at startup if a snapshot exists, and on a follower that is too far behind.
   */
  void restoreSnapshot(byte[] snapshot);
}
