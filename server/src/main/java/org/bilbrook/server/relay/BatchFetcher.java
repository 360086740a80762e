package org.bilbrook.server.relay;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.Agent;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.release.FetchResult;
import org.bilbrook.server.node.release.ReleasePosition;
import org.bilbrook.server.node.release.TreeNode;

/**
 * Fetches what an edge relay's participants need and its spool lacks. A gap is fetched once for all
 * readers, in parallel from other edge relays and followers. The leader is the last resort.
 */
final class BatchFetcher implements Agent {
  private static final int SIBLING_COUNT = 4;

  private static final int READ_AHEAD_BATCH_COUNT = 2048;

  /** A gap is also requested from the next source when its request has taken this long. */
  private static final long PARALLEL_FETCH_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(60);

  /** The same for old history. A link that delivers any data never reaches its idle timeout. */
  private static final long PARALLEL_HISTORY_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  private final TreeNode node;
  private final RelayState state;
  private final List<FetchLink> links = new ArrayList<>();
  private final Queue<Fetch> submitted = new ConcurrentLinkedQueue<>();
  private final ArrayDeque<Fetch> gapFetches = new ArrayDeque<>();
  private final ArrayDeque<Fetch> historyFetches = new ArrayDeque<>();

  private ClusterConfig followedCluster;

  /** The first batch that a reader lacks, from which all gaps are filled ahead of it. */
  private long readAheadBatchNumber = Long.MAX_VALUE;

  BatchFetcher(TreeNode node, RelayState state) {
    this.node = node;
    this.state = state;
    followedCluster = node.cluster();
    updateLinks();
  }

  /** Thread-safe. A session has one request at a time, which bounds their number. */
  void submitFetch(Fetch fetch) {
    submitted.add(fetch);
    node.network().wakeup();
  }

  @Override
  public int doWork() {
    if (!followedCluster.equals(node.topology().getCluster())) {
      followedCluster = node.topology().getCluster();
      updateLinks();
    }
    int workCount = 0;
    for (FetchLink link : links) {
      workCount += link.maintainLink();
    }
    for (Fetch fetch = submitted.poll(); fetch != null; fetch = submitted.poll()) {
      (fetch.isGap ? gapFetches : historyFetches).addLast(fetch);
      if (fetch.isGap) {
        readAheadBatchNumber = Math.min(readAheadBatchNumber, fetch.batchNumber);
      }
    }
    long nowNs = node.getMonotonicTimeNs();
    gapFetches.removeIf(fetch -> advanceFetch(fetch, nowNs));
    Spool spool = state.spool;
    if (spool != null && readAheadBatchNumber != Long.MAX_VALUE) {
      readAhead(spool, nowNs);
    }
    historyFetches.removeIf(fetch -> advanceFetch(fetch, nowNs));
    return workCount;
  }

  @Override
  public String roleName() {
    return "fetcher";
  }

  /** Links to the next edge relays and to the replicas, and keeps the links that exist. */
  private void updateLinks() {
    List<NodeConfig> edges = new ArrayList<>(followedCluster.getEdgeRelays());
    int edgeIndex = edges.indexOf(followedCluster.findNode(node.config().name()));
    if (edgeIndex < 0 && !links.isEmpty()) {
      return;
    }
    List<FetchLink> previousLinks = new ArrayList<>(links);
    links.clear();
    Collections.rotate(edges, -edgeIndex);
    // Geometric distances let a batch that few edges have reach all others in few steps.
    int distance = 0;
    for (int rank = 0; rank < Math.min(edges.size() - 1, SIBLING_COUNT); rank++) {
      distance =
          Math.max(distance + 1, (int) Math.pow(edges.size(), (double) rank / SIBLING_COUNT));
      NodeConfig sibling = edges.get(distance);
      addLink(previousLinks, sibling, sibling.ports().getFirmReplayPort(0));
    }
    List<NodeConfig> replicas = new ArrayList<>(followedCluster.getNodes(NodeRole.REPLICA));
    Collections.rotate(replicas, -edgeIndex);
    replicas.forEach(replica -> addLink(previousLinks, replica, replica.ports().getReplayPort()));
    previousLinks.removeAll(links);
    previousLinks.forEach(FetchLink::close);
  }

  private void addLink(List<FetchLink> previousLinks, NodeConfig source, int port) {
    links.add(
        previousLinks.stream()
            .filter(link -> link.getSource().name().equals(source.name()))
            .findAny()
            .orElseGet(() -> new FetchLink(node, source, port)));
  }

  /** Asks the next source if it is time to, and returns whether the request has ended. */
  private boolean advanceFetch(Fetch fetch, long nowNs) {
    if (fetch.isGap && fetch.spool.getCompleteEntry(fetch.batchNumber) != null) {
      fetch.result = FetchResult.createSuccess(fetch.batchNumber + 1);
    }
    if (fetch.isCancelled && fetch.result == null && fetch.batchNumber == readAheadBatchNumber) {
      readAheadBatchNumber = Long.MAX_VALUE;
    }
    if (fetch.result != null || fetch.isCancelled) {
      return true;
    }
    if (isInFlight(fetch, nowNs)) {
      return false;
    }
    FetchLink best = null;
    for (FetchLink link : links) {
      if (link.isConnected()
          && !fetch.resultsBySource.containsKey(link.getSource().name())
          && (fetch.isGap || link.getSource().role() == NodeRole.REPLICA)
          && (best == null || rankLink(link, fetch, nowNs) < rankLink(best, fetch, nowNs))) {
        best = link;
      }
    }
    if (best != null && best.getFetch() == null) {
      best.startFetch(fetch, nowNs);
    } else if (best == null
        && !fetch.resultsBySource.containsValue(null)
        && !changeReference(fetch, nowNs)) {
      fetch.result = combineFailures(fetch);
      if (fetch.batchNumber == readAheadBatchNumber) {
        readAheadBatchNumber = Long.MAX_VALUE;
      }
    }
    return fetch.result != null;
  }

  /**
   * The only copy of a batch may be on a replica that lacks the release position. That replica is
   * asked again with the hash that another one has for its last batch. Returns whether the request
   * continues.
   */
  private boolean changeReference(Fetch fetch, long nowNs) {
    if (!fetch.canChangeReference) {
      return false;
    }
    Fetch referenceFetch = fetch.referenceFetch;
    if (referenceFetch == null) {
      long lastBatchNumber =
          fetch.resultsBySource.values().stream()
              .filter(Objects::nonNull)
              .mapToLong(result -> result.nextBatchNumber() - 1)
              .filter(number -> number < fetch.releasedBatchNumber)
              .max()
              .orElse(0);
      if (lastBatchNumber <= fetch.batchNumber) {
        return false;
      }
      referenceFetch = new Fetch(fetch.spool, lastBatchNumber, 0);
      referenceFetch.canChangeReference = false;
      fetch.referenceFetch = referenceFetch;
    }
    if (!advanceFetch(referenceFetch, nowNs)) {
      return true;
    }
    fetch.canChangeReference = false;
    SpoolEntry entry =
        referenceFetch.isGap
            ? fetch.spool.getCompleteEntry(referenceFetch.batchNumber)
            : referenceFetch.entries.peekFirst();
    if (entry == null) {
      return false;
    }
    fetch.reference = new ReleasePosition(entry.batchNumber(), entry.requireKey().hash());
    fetch.resultsBySource.clear();
    return true;
  }

  /** Gives each idle source the next part of a gap that no request covers. */
  private void readAhead(Spool spool, long nowNs) {
    long endBatchNumber =
        Math.min(spool.getReleasedBatchNumber(), readAheadBatchNumber + READ_AHEAD_BATCH_COUNT);
    long batchNumber = readAheadBatchNumber;
    for (FetchLink link : links) {
      if (link.canReadAhead(nowNs) && !link.getSource().name().equals(state.leaderName)) {
        while (batchNumber <= endBatchNumber
            && (!spool.isMissing(batchNumber) || isRequested(batchNumber, nowNs))) {
          batchNumber++;
        }
        if (batchNumber > endBatchNumber || !spool.isGap(batchNumber)) {
          readAheadBatchNumber = Long.MAX_VALUE;
          return;
        }
        link.startFetch(new Fetch(spool, batchNumber, 0), nowNs);
      }
    }
  }

  private boolean isInFlight(Fetch fetch, long nowNs) {
    return fetch.isGap
        ? isRequested(fetch.batchNumber, nowNs)
        : links.stream()
            .anyMatch(link -> fetch.equals(link.getFetch()) && !isStalled(link, fetch, nowNs));
  }

  /**
   * Returns whether {@code fetch} should bypass {@code link}. Old history does not bypass to the
   * last idle replica link, since a link has one request at a time and a gap would wait for the
   * reply.
   */
  private boolean isStalled(FetchLink link, Fetch fetch, long nowNs) {
    long busyDurationNs = link.getBusyDurationNs(nowNs);
    return fetch.isGap
        ? busyDurationNs >= PARALLEL_FETCH_DELAY_NS
        : busyDurationNs >= PARALLEL_HISTORY_DELAY_NS && countIdleReplicaLinks() > 1;
  }

  private long countIdleReplicaLinks() {
    return links.stream()
        .filter(link -> link.getSource().role() == NodeRole.REPLICA)
        .filter(link -> link.isConnected() && link.getFetch() == null)
        .count();
  }

  private boolean isRequested(long batchNumber, long nowNs) {
    for (FetchLink link : links) {
      Fetch current = link.getFetch();
      if (current != null
          && current.isGap
          && current.batchNumber <= batchNumber
          && batchNumber <= current.lastBatchNumber
          && link.getBusyDurationNs(nowNs) < PARALLEL_FETCH_DELAY_NS) {
        return true;
      }
    }
    return false;
  }

  /** Lower is better: siblings, followers, the leader, then stalled links; idle before busy. */
  private int rankLink(FetchLink link, Fetch fetch, long nowNs) {
    NodeConfig source = link.getSource();
    int tier = source.role() == NodeRole.RELAY ? 0 : source.name().equals(state.leaderName) ? 2 : 1;
    return 2 * (isStalled(link, fetch, nowNs) ? 3 : tier) + (link.getFetch() == null ? 0 : 1);
  }

  /**
   * A final failure takes a majority: one replica may lack history because it is being restored,
   * and a minority may not know that a later leader has released more.
   */
  private FetchResult combineFailures(Fetch fetch) {
    List<String> coreNames = node.topology().getState().coreNames();
    List<FetchResult> results =
        links.stream()
            .map(FetchLink::getSource)
            .filter(source -> coreNames.contains(source.name()))
            .map(source -> fetch.resultsBySource.get(source.name()))
            .filter(Objects::nonNull)
            .toList();
    for (Status status : List.of(Status.BEFORE_START, Status.BEYOND_END)) {
      List<FetchResult> failures =
          results.stream().filter(result -> result.status() == status).toList();
      if (failures.size() > coreNames.size() / 2) {
        return failures.getLast();
      }
    }
    return FetchResult.createFailure(Status.UNAVAILABLE, "no replica can supply this position now");
  }
}
