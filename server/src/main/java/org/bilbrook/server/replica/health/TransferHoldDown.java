package org.bilbrook.server.replica.health;

import java.util.concurrent.TimeUnit;

/**
 * Prevents a series of transfers when the load of leading makes any replica slow. After a slow
 * leader, its successor is not replaced for slowness until it has led well for a while.
 */
final class TransferHoldDown {
  private static final long MIN_HOLD_DOWN_NS = TimeUnit.SECONDS.toNanos(5);
  private static final long MAX_HOLD_DOWN_NS = TimeUnit.MINUTES.toNanos(5);
  private static final int BACKOFF_FACTOR = 4;

  private long term;
  private boolean wasLeaderSlow;
  private long holdDownNs = MIN_HOLD_DOWN_NS;
  private long remainingNs;

  /** Records that the leader of {@code newTerm} has led for another {@code elapsedNs}. */
  void recordLeader(long newTerm, boolean isLeaderSlow, long elapsedNs) {
    if (newTerm != term && wasLeaderSlow) {
      remainingNs = holdDownNs;
    } else if (isActive() && isLeaderSlow && !wasLeaderSlow) {
      holdDownNs = Math.min(BACKOFF_FACTOR * holdDownNs, MAX_HOLD_DOWN_NS);
      remainingNs = holdDownNs;
    } else if (!isLeaderSlow) {
      remainingNs = Math.max(0, remainingNs - elapsedNs);
      holdDownNs = Math.max(MIN_HOLD_DOWN_NS, holdDownNs - elapsedNs / BACKOFF_FACTOR);
    }
    term = newTerm;
    wasLeaderSlow = isLeaderSlow;
  }

  boolean isActive() {
    return remainingNs > 0;
  }
}
