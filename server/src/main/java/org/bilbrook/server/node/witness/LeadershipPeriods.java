package org.bilbrook.server.node.witness;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The times at which this node has seen each leadership commit. A rollback ends a leadership, so a
 * receipt from within one's period is of a copy that ran beside this cluster.
 */
final class LeadershipPeriods {
  /** The issuer's clock may be ahead by this much. */
  static final long MAX_CLOCK_ERROR_MS = TimeUnit.MINUTES.toMillis(1);

  private static final int PERIOD_LENGTH = 3 * Long.BYTES;

  private record Period(long epoch, long startTimeMs, long endTimeMs) {
    boolean includesTime(long epoch, long utcTimeMs, boolean isOpen) {
      return this.epoch == epoch
          && utcTimeMs >= startTimeMs + MAX_CLOCK_ERROR_MS
          && (utcTimeMs <= endTimeMs || isOpen);
    }

    /** Rounds the duration down, so that the stored periods change only once a minute. */
    Period truncateDuration() {
      long remainderMs = Math.floorMod(endTimeMs - startTimeMs, MAX_CLOCK_ERROR_MS);
      return new Period(epoch, startTimeMs, endTimeMs - remainderMs);
    }
  }

  /** Never extended, since a leader can have resumed from a snapshot while this node was down. */
  private final SequencedSet<Period> earlierPeriods = new LinkedHashSet<>();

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
    long epoch = current.getEpoch();
    return earlierPeriods.stream().anyMatch(it -> it.includesTime(epoch, utcTimeMs, false))
        || periodsByLeadershipId.entrySet().stream()
            .anyMatch(it -> it.getValue().includesTime(epoch, utcTimeMs, it.getKey() == currentId));
  }

  /** Returns the epoch, the start and the end of each of the last periods, as i64. */
  byte[] encodePeriods() {
    List<Period> periods =
        Stream.concat(earlierPeriods.stream(), periodsByLeadershipId.values().stream())
            .map(Period::truncateDuration)
            .filter(it -> it.endTimeMs - it.startTimeMs > MAX_CLOCK_ERROR_MS)
            .distinct()
            .toList();
    int count = Math.min(periods.size(), Lineage.MAX_SPAN_COUNT);
    ByteBuffer buffer = ByteBuffer.allocate(count * PERIOD_LENGTH).order(LITTLE_ENDIAN);
    for (Period period : periods.subList(periods.size() - count, periods.size())) {
      buffer.putLong(period.epoch).putLong(period.startTimeMs).putLong(period.endTimeMs);
    }
    return buffer.array();
  }

  /** Adds what {@link #encodePeriods} has returned in an earlier process. */
  void addEarlierPeriods(ByteBuffer buffer) {
    while (buffer.order(LITTLE_ENDIAN).remaining() >= PERIOD_LENGTH) {
      earlierPeriods.add(new Period(buffer.getLong(), buffer.getLong(), buffer.getLong()));
    }
  }
}
