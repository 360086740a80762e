package org.bilbrook.server.node.witness;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * The times at which this process has seen each leadership commit. A rollback ends a leadership, so
 * a receipt from within one's period is of a copy that ran beside this cluster.
 */
final class LeadershipPeriods {
  /** The issuer's clock may be ahead by this much. */
  static final long MAX_CLOCK_ERROR_MS = TimeUnit.MINUTES.toMillis(1);

  private record Period(long epoch, long startTimeMs, long endTimeMs) {}

  private final SequencedMap<Long, Period> periodsByLeadershipId = new LinkedHashMap<>();

  /** Ignores a {@code utcTimeMs} of 0. */
  void recordCommit(Lineage lineage, long utcTimeMs) {
    if (utcTimeMs == 0) {
      return;
    }
    periodsByLeadershipId.merge(
        lineage.lastSpan().leadershipId(),
        new Period(lineage.getEpoch(), utcTimeMs, utcTimeMs),
        (stored, added) -> new Period(stored.epoch, stored.startTimeMs, added.endTimeMs));
    if (periodsByLeadershipId.size() > Lineage.MAX_SPAN_COUNT) {
      periodsByLeadershipId.pollFirstEntry();
    }
  }

  /**
   * Returns whether the epoch of {@code current} had a leader at {@code utcTimeMs}. The period of
   * the current leadership is open, so the result can become false when the next one begins.
   */
  boolean wasLedAt(Lineage current, long utcTimeMs) {
    long currentId = current.lastSpan().leadershipId();
    return periodsByLeadershipId.entrySet().stream()
        .anyMatch(
            it ->
                it.getValue().epoch == current.getEpoch()
                    && utcTimeMs >= it.getValue().startTimeMs + MAX_CLOCK_ERROR_MS
                    && (utcTimeMs <= it.getValue().endTimeMs || it.getKey() == currentId));
  }
}
