package org.bilbrook.server.replica;

import org.bilbrook.log.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/**
 * The last sequence number that the restore or forced recovery which started {@code epoch} kept.
 */
record RestorePoint(long epoch, long keptSequence) {
  static final RestorePoint NONE = new RestorePoint(0, -1);

  /** Returns the point of the current epoch, also before it is logged, or null if it has none. */
  static @Nullable RestorePoint findCurrent(ReplicatedState state, ReplicatedLog log) {
    RestorePoint loggedPoint = state.getRestorePoint();
    if (!loggedPoint.equals(NONE) && loggedPoint.epoch == log.getEpoch()) {
      return loggedPoint;
    }
    return state.getTradingDecision().findHaltCause(log) == HaltCause.RESTORE
        ? new RestorePoint(log.getEpoch(), state.getNextSequence() - 1)
        : null;
  }
}
