package org.bilbrook.tools.run;

import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntPredicate;
import org.bilbrook.checker.RunDescription;
import org.jspecify.annotations.Nullable;

/** The automatic actions and the sizes of a whole run. */
public record RunActivity(AutomaticActions actions, BytesPerOrder bytes) {
  /** The first four values are null unless the run hosts a replica. */
  public record AutomaticActions(
      @Nullable Long evictions,
      @Nullable Long drains,
      @Nullable Long treeChanges,
      @Nullable Long leaderChanges,
      long disconnects) {}

  /** A value is null without data. */
  public record BytesPerOrder(
      @Nullable Double feed, @Nullable Double log, @Nullable Double leaderSent) {}

  /** Sums the activity of all {@code hosts}. */
  public static RunActivity mergeHosts(Collection<HostReport> hosts, RunDescription run) {
    ReplicaActivity replicas = ReplicaActivity.NONE;
    long disconnectCount = 0;
    long feedBytes = 0;
    long feedRecordCount = 0;
    for (HostReport host : hosts) {
      HostActivity activity = host.activity();
      replicas = replicas.add(activity.replicas());
      disconnectCount +=
          sumCounts(activity.gatewayDisconnectCounts(), id -> run.gateways().get(id).healthy())
              + sumCounts(
                  activity.participantDisconnectCounts(),
                  index -> run.participants().get(index).healthy());
      feedBytes += activity.feedBytes();
      feedRecordCount += activity.feedRecordCount();
    }
    // A leader sends its whole log to a follower, so less means that they share a host.
    boolean hasNetworkTraffic = replicas.hostSentBytes() >= replicas.logBytes();
    return new RunActivity(
        replicas.equals(ReplicaActivity.NONE)
            ? new AutomaticActions(null, null, null, null, disconnectCount)
            : new AutomaticActions(
                replicas.evictionCount(),
                replicas.drainCount(),
                replicas.treeChangeCount(),
                replicas.leadershipCount(),
                disconnectCount),
        new BytesPerOrder(
            divideBytes(feedBytes, feedRecordCount),
            divideBytes(replicas.logBytes(), replicas.recordCount()),
            hasNetworkTraffic
                ? divideBytes(replicas.hostSentBytes(), replicas.recordCount())
                : null));
  }

  /** Returns the top-level keys of report.json. */
  public Map<String, Object> getReportKeys() {
    return Map.of("automatic_actions", actions, "bytes_per_order", bytes);
  }

  /** Returns lines for a terminal. */
  public List<String> formatLines() {
    return List.of(
        "Automatic actions: %s evictions, %s drains, %s tree changes, %s leader changes, %d disconnects of healthy clients"
            .formatted(
                formatValue("%d", actions.evictions()),
                formatValue("%d", actions.drains()),
                formatValue("%d", actions.treeChanges()),
                formatValue("%d", actions.leaderChanges()),
                actions.disconnects()),
        "Bytes for each order: %s in the feed, %s in the log, %s sent by the leader's host"
            .formatted(
                formatValue("%.1f", bytes.feed()),
                formatValue("%.1f", bytes.log()),
                formatValue("%.1f", bytes.leaderSent())));
  }

  private static String formatValue(String format, @Nullable Number value) {
    return value == null ? "unknown" : String.format(Locale.ROOT, format, value);
  }

  private static long sumCounts(Map<Integer, Integer> counts, IntPredicate isHealthy) {
    return counts.keySet().stream().filter(isHealthy::test).mapToLong(counts::get).sum();
  }

  private static @Nullable Double divideBytes(long byteCount, long recordCount) {
    return recordCount == 0 ? null : (double) byteCount / recordCount;
  }
}
