package org.bilbrook.server.relay;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayList;
import org.agrona.concurrent.Agent;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.server.node.config.ClusterConfig;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.release.FetchResult;
import org.bilbrook.server.node.release.ReleasePosition;
import org.bilbrook.server.node.release.TreeNode;
import org.jspecify.annotations.Nullable;

/**
 * Fetches what an edge relay's participants need and its spool lacks. A gap is fetched once for all
 * readers, in parallel from other edge relays and followers. The leader is the last resort.
 */
final class BatchFetcher implements Agent {
  private static final int SIBLING_COUNT = 4;

  /** While so many siblings answer, nothing is read ahead from followers, which commits need. */
  private static final int MIN_SIBLING_COUNT = 2;

  private static final int READ_AHEAD_BATCH_COUNT = 2048;

  /** A gap is also requested from the next source when its request has taken this long. */
  private static final long PARALLEL_FETCH_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(60);

  /**
   * The same for old history, and while the downlink may be full. A link that delivers any data
   * never reaches its idle timeout.
   */
  private static final long PARALLEL_HISTORY_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

  private final TreeNode node;
  private final RelayState state;
  private final List<FetchLink> links = new ArrayList<>();
  private final Queue<Fetch> submitted = new ConcurrentLinkedQueue<>();
  private final ArrayDeque<Fetch> gapFetches = new ArrayDeque<>();
  private final ArrayDeque<Fetch> historyFetches = new ArrayDeque<>();

  private final FetchProgress progress;
  private final RecentHistory recentHistory = new RecentHistory();

  /** The batches of old history that readers will need after their present replies. */
  private final LongArrayList prefetchBatchNumbers = new LongArrayList();

  private ClusterConfig followedCluster;

  /** Whether batches arrive while no link is spare: the downlink may be full. */
  private boolean isSaturated;

  /** The first batch that a reader lacks, from which all gaps are filled ahead of it. */
  private long readAheadBatchNumber = Long.MAX_VALUE;

  BatchFetcher(TreeNode node, RelayState state) {
    this.node = node;
    this.state = state;
    progress = new FetchProgress(node.getMonotonicTimeNs());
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
    if (spool != null) {
      prefetchHistory(spool, nowNs);
    }
    isSaturated =
        nowNs - progress.receiveTimeNs < PARALLEL_FETCH_DELAY_NS
            && findSpareLink(null, nowNs) == null;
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
            .orElseGet(() -> new FetchLink(node, source, port, progress, recentHistory)));
  }

  /** Asks the next source if it is time to, and returns whether the request has ended. */
  private boolean advanceFetch(Fetch fetch, long nowNs) {
    if (fetch.isGap && fetch.spool.getCompleteEntry(fetch.batchNumber) != null) {
      fetch.result = FetchResult.createSuccess(fetch.batchNumber + 1);
    }
    if (fetch.isHistory() && fetch.result == null) {
      recentHistory.answerFetch(fetch);
    }
    if (fetch.isCancelled && fetch.result == null && fetch.batchNumber == readAheadBatchNumber) {
      readAheadBatchNumber = Long.MAX_VALUE;
    }
    if (fetch.result != null || fetch.isCancelled) {
      if (fetch.isSequential
          && fetch.result != null
          && prefetchBatchNumbers.size() < links.size()) {
        prefetchBatchNumbers.addLong(fetch.result.nextBatchNumber());
      }
      return true;
    }
    if (isInFlight(fetch, nowNs)) {
      return false;
    }
    FetchLink best = null;
    for (FetchLink link : links) {
      if (link.isConnected()
          && !fetch.resultsBySource.containsKey(link.getSource().name())
          && (fetch.isGap || canServeHistory(link, fetch, nowNs))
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
      if (isSpare(link, nowNs)) {
        while (batchNumber <= endBatchNumber
            && (!spool.isMissing(batchNumber) || isRequested(batchNumber))) {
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

  /** Gives spare links the old history that follows the replies which readers are being sent. */
  private void prefetchHistory(Spool spool, long nowNs) {
    for (int index = 0; index < prefetchBatchNumbers.size(); index++) {
      long batchNumber = prefetchBatchNumbers.getLong(index);
      if (batchNumber > 0
          && !spool.isGap(batchNumber)
          && batchNumber <= spool.getReleasedBatchNumber()
          && spool.isMissing(batchNumber)) {
        var fetch = new Fetch(spool, batchNumber, 0);
        FetchLink link = findSpareLink(fetch, nowNs);
        if (link != null && !recentHistory.answerFetch(fetch) && !isInFlight(fetch, nowNs)) {
          link.startFetch(fetch, nowNs);
        }
      }
    }
    prefetchBatchNumbers.clear();
  }

  /** Returns a spare link that can serve {@code historyFetch}, or any if that is null. */
  private @Nullable FetchLink findSpareLink(@Nullable Fetch historyFetch, long nowNs) {
    for (FetchLink link : links) {
      if (isSpare(link, nowNs)
          && (historyFetch == null || canServeHistory(link, historyFetch, nowNs))) {
        return link;
      }
    }
    return null;
  }

  private boolean isSpare(FetchLink link, long nowNs) {
    NodeConfig source = link.getSource();
    return link.canReadAhead(nowNs)
        && !source.name().equals(state.leaderName)
        && (source.role() == NodeRole.RELAY || countWorkingSiblings(nowNs) < MIN_SIBLING_COUNT);
  }

  private int countWorkingSiblings(long nowNs) {
    int count = 0;
    for (FetchLink link : links) {
      boolean isSibling = link.getSource().role() == NodeRole.RELAY;
      count += isSibling && link.isWorking() && !isStalledForGap(link, nowNs) ? 1 : 0;
    }
    return count;
  }

  /** An idle sibling may still have what this relay's spool has evicted early. */
  private static boolean canServeHistory(FetchLink link, Fetch fetch, long nowNs) {
    return link.getSource().role() == NodeRole.REPLICA
        || (fetch.isHistory()
            && fetch.spool.isRecent(fetch.batchNumber)
            && link.canReadAhead(nowNs));
  }

  private boolean isInFlight(Fetch fetch, long nowNs) {
    for (FetchLink link : links) {
      Fetch current = link.getFetch();
      if (current != null && current.isAnswerTo(fetch) && !isStalled(link, fetch, nowNs)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether {@code fetch} should bypass {@code link}. Old history does not bypass to the
   * last idle replica link, since a link has one request at a time and a gap would wait for the
   * reply.
   */
  private boolean isStalled(FetchLink link, Fetch fetch, long nowNs) {
    return fetch.isGap
        ? isStalledForGap(link, nowNs)
        : link.getBusyDurationNs(nowNs) >= PARALLEL_HISTORY_DELAY_NS && countIdleReplicaLinks() > 1;
  }

  /** On a full downlink all requests are slow, and a duplicate would slow them further. */
  private boolean isStalledForGap(FetchLink link, long nowNs) {
    boolean isDownlinkSlow = isSaturated && link.countLaterReplies() < 2L * links.size();
    return link.getBusyDurationNs(nowNs)
        >= (isDownlinkSlow ? PARALLEL_HISTORY_DELAY_NS : PARALLEL_FETCH_DELAY_NS);
  }

  private long countIdleReplicaLinks() {
    return links.stream()
        .filter(link -> link.getSource().role() == NodeRole.REPLICA)
        .filter(link -> link.isConnected() && link.getFetch() == null)
        .count();
  }

  private boolean isRequested(long batchNumber) {
    for (FetchLink link : links) {
      Fetch current = link.getFetch();
      if (current != null && current.coversGap(batchNumber)) {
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
    if (!results.isEmpty()
        && results.stream().filter(FetchResult::isDamaged).count() == coreNames.size()) {
      return FetchResult.createDamageFailure(
          "the log is damaged at this position on every replica");
    }
    return FetchResult.createFailure(Status.UNAVAILABLE, "no replica can supply this position now");
  }
}
