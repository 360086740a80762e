package org.bilbrook.server.replica.health;

import java.util.Collections;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Prevents a series of transfers when the load of leading makes any replica slow. After a slow
 * leader, its successor is not replaced for slowness in the same measures until it has led well for
 * a while.
 */
final class TransferHoldDown {
  private static final long MIN_HOLD_DOWN_NS = TimeUnit.SECONDS.toNanos(5);
  private static final long MAX_HOLD_DOWN_NS = TimeUnit.MINUTES.toNanos(5);
  private static final int BACKOFF_FACTOR = 4;

  /** A leader transfers as it reports its slowness, so the report can arrive in the next term. */
  private static final long MAX_REPORT_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Set<HealthMeasure> leaderCauses = EnumSet.noneOf(HealthMeasure.class);
  private final Set<HealthMeasure> predecessorCauses = EnumSet.noneOf(HealthMeasure.class);
  private Set<HealthMeasure> currentCauses = Set.of();
  private long term;
  private long termDurationNs;
  private boolean wasLeaderSlow;
  private long holdDownNs = MIN_HOLD_DOWN_NS;
  private long remainingNs;

  /**
   * Records that the leader of {@code newTerm} has led for another {@code elapsedNs}.
   *
   * @param causes the measures in which it lags
   */
  void recordLeader(long newTerm, boolean isLeaderSlow, Set<HealthMeasure> causes, long elapsedNs) {
    if (!isActive()) {
      predecessorCauses.clear();
    }
    if (newTerm != term && wasLeaderSlow) {
      remainingNs = holdDownNs;
      predecessorCauses.addAll(leaderCauses);
    } else if (isActive() && isLeaderSlow && !wasLeaderSlow) {
      holdDownNs = Math.min(BACKOFF_FACTOR * holdDownNs, MAX_HOLD_DOWN_NS);
      remainingNs = holdDownNs;
    } else if (!isLeaderSlow) {
      remainingNs = Math.max(0, remainingNs - elapsedNs);
      holdDownNs = Math.max(MIN_HOLD_DOWN_NS, holdDownNs - elapsedNs / BACKOFF_FACTOR);
    }
    if (newTerm != term || !isLeaderSlow) {
      leaderCauses.clear();
    }
    leaderCauses.addAll(causes);
    currentCauses = causes;
    termDurationNs = newTerm == term ? termDurationNs + elapsedNs : 0;
    term = newTerm;
    wasLeaderSlow = isLeaderSlow;
  }

  /** Records that the previous leader reports itself as slow. */
  void recordSlowPredecessor(Set<HealthMeasure> causes) {
    if (termDurationNs < MAX_REPORT_DELAY_NS) {
      remainingNs = isActive() ? remainingNs : holdDownNs;
      predecessorCauses.addAll(causes);
    }
  }

  /** Returns whether the leader must stay. An unknown cause may be the same one. */
  boolean forbidsTransfer() {
    return isActive()
        && (predecessorCauses.isEmpty()
            || currentCauses.isEmpty()
            || !Collections.disjoint(predecessorCauses, currentCauses));
  }

  private boolean isActive() {
    return remainingNs > 0;
  }
}
