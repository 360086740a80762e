package org.bilbrook.server.replica.merge;

import java.util.Collection;
import java.util.Comparator;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.protocol.Limits;

/**
 * Holds clock summaries until the horizon reaches their market time, so that a flag applies to the
 * orders that were stamped under it. See journal/flags-in-backlogs.md.
 */
final class SummarySchedule {
  /** Market time between two releases. Each can publish a model to every participant. */
  private static final long MIN_RELEASE_INTERVAL_NS = 100_000_000;

  /** Further summaries are dropped; they are periodic. */
  private static final int MAX_ENTRY_COUNT = 16 * 1024;

  private record Entry(long timeNs, long arrivalNumber, ClockSummary summary) {}

  private final PriorityQueue<Entry> entries =
      new PriorityQueue<>(
          Comparator.comparingLong(Entry::timeNs).thenComparingLong(Entry::arrivalNumber));
  private final int[] entryCounts = new int[Limits.MAX_GATEWAY_COUNT];
  private final long[] lastTimesNs = new long[Limits.MAX_GATEWAY_COUNT];
  private long arrivalCount;
  private long nextReleaseTimeNs;

  /** Adds a summary that is due at {@code timeNs}, but not before the gateway's earlier ones. */
  void addSummary(ClockSummary summary, long timeNs) {
    if (entries.size() < MAX_ENTRY_COUNT) {
      int gatewayId = summary.gatewayId();
      entryCounts[gatewayId]++;
      lastTimesNs[gatewayId] = Math.max(lastTimesNs[gatewayId], timeNs);
      entries.add(new Entry(lastTimesNs[gatewayId], arrivalCount++, summary));
    }
  }

  boolean hasSummary(int gatewayId) {
    return entryCounts[gatewayId] > 0;
  }

  /** Returns the market time of the next release, or {@link Long#MAX_VALUE} if nothing is held. */
  long getDueTimeNs() {
    return entries.isEmpty()
        ? Long.MAX_VALUE
        : Math.max(entries.element().timeNs(), nextReleaseTimeNs);
  }

  /** Removes the summaries up to {@code timeNs}, and returns the last one of each gateway. */
  Collection<ClockSummary> releaseSummaries(long timeNs) {
    nextReleaseTimeNs = timeNs + MIN_RELEASE_INTERVAL_NS;
    Map<Integer, ClockSummary> summariesByGateway = new TreeMap<>();
    while (!entries.isEmpty() && entries.element().timeNs() <= timeNs) {
      ClockSummary summary = entries.remove().summary();
      entryCounts[summary.gatewayId()]--;
      summariesByGateway.put(summary.gatewayId(), summary);
    }
    return summariesByGateway.values();
  }
}
