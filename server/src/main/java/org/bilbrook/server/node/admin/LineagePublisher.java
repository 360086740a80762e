package org.bilbrook.server.node.admin;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.bilbrook.server.node.witness.Lineage;
import org.bilbrook.transport.Connection;

/** Checks the subscribers' lineages against a replica's log, and sends them the leader's. */
final class LineagePublisher {
  private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private final ConfigurationStore store;
  private final AdminCodec codec;
  private final Map<Connection, List<Lineage>> unverifiedReports = new LinkedHashMap<>();
  private final Map<Connection, Lineage> sentLineages = new HashMap<>();
  private long dueTimeNs;

  LineagePublisher(ConfigurationStore store, AdminCodec codec, long nowNs) {
    this.store = store;
    this.codec = codec;
    dueTimeNs = nowNs;
  }

  /** Returns whether the applied log has every commit that {@code subscriber} has reported. */
  boolean isVerified(Connection subscriber) {
    return !unverifiedReports.containsKey(subscriber);
  }

  void onReport(Connection subscriber, List<Lineage> report) {
    unverifiedReports.remove(subscriber);
    if (!verifyReport(subscriber, report)) {
      unverifiedReports.put(subscriber, report);
    }
  }

  void onClosed(Connection subscriber) {
    unverifiedReports.remove(subscriber);
    sentLineages.remove(subscriber);
  }

  /** Repeats the open checks and sends a leader's new commits, if due at {@code nowNs}. */
  void updateSubscribers(Set<Connection> subscribers, long nowNs) {
    if (nowNs - dueTimeNs < 0) {
      return;
    }
    dueTimeNs = nowNs + INTERVAL_NS;
    unverifiedReports.entrySet().removeIf(it -> verifyReport(it.getKey(), it.getValue()));
    ConfigurationStore.LeaderCommit commit = store.getLeaderCommit();
    if (commit != null) {
      subscribers.forEach(subscriber -> sendLineage(subscriber, commit.epoch(), commit.lineage()));
    }
  }

  private boolean verifyReport(Connection subscriber, List<Lineage> report) {
    return store.verifyLineages(String.valueOf(subscriber.getPeerName()), report);
  }

  private void sendLineage(Connection subscriber, long epoch, Lineage lineage) {
    Lineage sent = sentLineages.get(subscriber);
    boolean isContinuation = sent != null && sent.hasSameLeadership(lineage);
    if (!lineage.equals(sent)
        && codec.sendLineageUpdate(
            subscriber, epoch, isContinuation ? lineage.withEarlierSpans(List.of()) : lineage)) {
      sentLineages.put(subscriber, lineage);
    }
  }
}
