package org.bilbrook.server.node.time;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * What the time probes show about the other nodes. They run between each replica and every node,
 * whichever replica leads, so they make the replicas comparable. Thread-safe.
 */
public final class PeerTable {
  /** The delay of a peer that has been silent for this long, or was never heard. */
  public static final long MAX_DELAY_NS = 1_000_000_000;

  /**
   * A connection without data for this long may be half-open, and fails {@link #isConnected}. It
   * exceeds half of {@link #MAX_DELAY_NS}, so that the first replica to time out a paused peer does
   * not measure twice the delay of the others.
   */
  public static final long SILENCE_TIMEOUT_NS = 600_000_000;

  /** A replica's health measures, and whether it finds itself too slow to lead. */
  public record Report(List<Long> delaysNs, boolean isSlow) {
    public static final Report NONE = new Report(List.of(), false);
  }

  /** Longer than the gaps between probes on a busy network, or between nodes on one kernel. */
  private static final long MAX_PROBE_GAP_NS = 60_000_000;

  private static final long ROUND_TRIP_WINDOW_NS = 200_000_000;

  private record Exchange(long timeNs, long roundTripNs) {}

  private record Peer(
      long lastExchangeTimeNs, long roundTripNs, long steadyRoundTripNs, Report report) {}

  private final Map<String, Peer> peerByName = new ConcurrentHashMap<>();

  /** Belongs to the time thread. */
  private final Map<String, Queue<Exchange>> recentExchangesByName = new HashMap<>();

  private final List<Predicate<String>> connectionChecks = new CopyOnWriteArrayList<>();
  private volatile Report ownReport = Report.NONE;
  private volatile boolean isMarketTimeLost;

  /**
   * Returns the round trip to a peer without transient queueing, or its silence if that is more.
   */
  public long getSteadyDelayNs(String peerName, long nowNs) {
    return computeDelayNs(peerName, nowNs, Peer::steadyRoundTripNs);
  }

  /** Returns the latest round trip to a peer, or its silence if that is more. */
  public long getDelayNs(String peerName, long nowNs) {
    return computeDelayNs(peerName, nowNs, Peer::roundTripNs);
  }

  /** Adds a service's thread-safe test of whether the peer of a given name is connected to it. */
  public void addConnectionCheck(Predicate<String> isConnected) {
    connectionChecks.add(isConnected);
  }

  /**
   * Returns whether an ingress or a root relay has the connections that this replica needs to lead.
   * The probes use another port, so they cannot show that.
   */
  public boolean isConnected(String peerName) {
    return connectionChecks.stream().anyMatch(check -> check.test(peerName));
  }

  /** Returns the last value that a peer passed to {@link #publishReport}, or {@code NONE}. */
  public Report getReport(String peerName) {
    Peer peer = peerByName.get(peerName);
    return peer == null ? Report.NONE : peer.report;
  }

  /** Sends {@code report} with this node's probes from now on. */
  public void publishReport(Report report) {
    ownReport = report;
  }

  /** Returns whether this node has had market time, and does not have it now. */
  public boolean isMarketTimeLost() {
    return isMarketTimeLost;
  }

  void setMarketTimeLost(boolean isLost) {
    isMarketTimeLost = isLost;
  }

  Report getOwnReport() {
    return ownReport;
  }

  void recordExchange(String peerName, long roundTripNs, Report report, long nowNs) {
    Queue<Exchange> exchanges =
        recentExchangesByName.computeIfAbsent(peerName, _ -> new ArrayDeque<>());
    exchanges.add(new Exchange(nowNs, roundTripNs));
    while (nowNs - exchanges.element().timeNs > ROUND_TRIP_WINDOW_NS) {
      exchanges.remove();
    }
    // A leader's probes queue behind its own traffic. That delay varies, so the minimum is
    // extrapolated downward by the scatter above it.
    LongSummaryStatistics statistics =
        exchanges.stream().mapToLong(Exchange::roundTripNs).summaryStatistics();
    long scatterNs = (long) statistics.getAverage() - statistics.getMin();
    peerByName.put(
        peerName, new Peer(nowNs, roundTripNs, statistics.getMin() - 2 * scatterNs, report));
  }

  private long computeDelayNs(String peerName, long nowNs, ToLongFunction<Peer> roundTripNs) {
    Peer peer = peerByName.get(peerName);
    if (peer == null) {
      return MAX_DELAY_NS;
    }
    long silenceNs = nowNs - peer.lastExchangeTimeNs - MAX_PROBE_GAP_NS;
    return Math.clamp(Math.max(roundTripNs.applyAsLong(peer), silenceNs), 0, MAX_DELAY_NS);
  }
}
