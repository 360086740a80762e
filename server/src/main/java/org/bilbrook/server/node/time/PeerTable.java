package org.bilbrook.server.node.time;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What the time probes show about the other nodes. They run between each replica and every node,
 * whichever replica leads, so they make the replicas comparable. Thread-safe.
 */
public final class PeerTable {
  /** The delay of a peer that has been silent for this long, or was never heard. */
  public static final long MAX_DELAY_NS = 1_000_000_000;

  /** A replica's health measures, and whether it finds itself too slow to lead. */
  public record Report(List<Long> delaysNs, boolean isSlow) {
    public static final Report NONE = new Report(List.of(), false);
  }

  /** The latest exchange with a peer, which should be followed by another by {@code dueTimeNs}. */
  private record Exchange(long roundTripNs, long dueTimeNs, Report report) {}

  private final Map<String, Exchange> exchangeByName = new ConcurrentHashMap<>();
  private volatile Report ownReport = Report.NONE;

  /**
   * Returns the latest round trip to a peer, or by how much the next is overdue if that is more.
   */
  public long getDelayNs(String peerName, long nowNs) {
    Exchange exchange = exchangeByName.get(peerName);
    return exchange == null
        ? MAX_DELAY_NS
        : Math.min(MAX_DELAY_NS, Math.max(exchange.roundTripNs, nowNs - exchange.dueTimeNs));
  }

  /** Returns the last value that a peer passed to {@link #publishReport}, or {@code NONE}. */
  public Report getReport(String peerName) {
    Exchange exchange = exchangeByName.get(peerName);
    return exchange == null ? Report.NONE : exchange.report;
  }

  /** Sends {@code report} with this node's probes from now on. */
  public void publishReport(Report report) {
    ownReport = report;
  }

  Report getOwnReport() {
    return ownReport;
  }

  void recordExchange(String peerName, long roundTripNs, long dueTimeNs, Report report) {
    exchangeByName.put(peerName, new Exchange(roundTripNs, dueTimeNs, report));
  }
}
