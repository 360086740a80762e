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
    TradingDecision decision = state.getTradingDecision();
    if (decision.findHaltCause(log) != HaltCause.RESTORE) {
      return null;
    }
    // The feed of an epoch without a trading decision never opened, so the firms still associate
    // the sequence numbers above its point with lost orders.
    boolean isUnconfirmed = !loggedPoint.equals(NONE) && loggedPoint.epoch != decision.epoch();
    return new RestorePoint(
        log.getEpoch(), isUnconfirmed ? loggedPoint.keptSequence : state.getNextSequence() - 1);
  }
}
