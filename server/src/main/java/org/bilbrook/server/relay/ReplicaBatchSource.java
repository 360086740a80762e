package org.bilbrook.server.relay;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.server.node.config.NodeConfig;
import org.bilbrook.server.node.config.NodeRole;
import org.bilbrook.server.node.release.BatchLookup;
import org.bilbrook.server.node.release.BatchSource;
import org.bilbrook.server.node.release.TreeNode;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.feed.ReplayClient;
import org.jspecify.annotations.Nullable;

/**
 * Released batches, fetched from the replicas' logs and cached. One fetch is in flight at a time,
 * so the many participants that miss the same batches cost the replicas one read.
 */
final class ReplicaBatchSource implements BatchSource {
  private static final int FETCH_LENGTH = 4 << 20;

  /**
   * For a reader that gets few turns, in whose time a longer fetch would leave the cache unread.
   */
  private static final int SHORT_FETCH_LENGTH = 1 << 20;

  private static final long FETCH_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A replica that has not begun its reply by then may be the leader that was just lost. */
  private static final long HEDGE_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Keeps hedging from multiplying the load of replicas that are all slow. */
  private static final long MIN_HEDGE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

  private final TreeNode node;
  private final ReleasedWatermark watermark;
  private final BatchCache cache;
  private final List<ReplayClient> replicas = new ArrayList<>();
  private final LookupQueue lookups = new LookupQueue();
  private @Nullable BatchLookup currentLookup;
  private int replicaIndex;
  private boolean isFetching;
  private boolean hasReplyBegun;
  private long fetchStartNs;
  private long lastHedgeTimeNs;

  /** Whether the thread has sent in every duty cycle since it selected the last lookup. */
  private boolean isSendingSaturated;

  private int fetchLength;
  private int attemptCount;
  private int expiredCount;
  private int laggingCount;
  private String expiredReason = "";

  ReplicaBatchSource(TreeNode node, ReleasedWatermark watermark) {
    this.node = node;
    this.watermark = watermark;
    lastHedgeTimeNs = node.getMonotonicTimeNs() - MIN_HEDGE_INTERVAL_NS;
    cache = new BatchCache((int) node.settings().replayCacheBytes());
    List<NodeConfig> candidates = new ArrayList<>(node.cluster().getNodes(NodeRole.REPLICA));
    Collections.rotate(candidates, -node.cluster().getRoleIndex(node.config()));
    candidates.sort(Comparator.comparing(replica -> !replica.zone().equals(node.config().zone())));
    for (NodeConfig replica : candidates) {
      replicas.add(
          new ReplayClient(
              node.network(),
              replica.getAddress(replica.ports().getReplayPort()),
              Security.forClient(node.tlsMaterial(), replica.name()),
              _ -> {},
              FETCH_TIMEOUT_NS,
              new ReplyReceiver(replicas.size())));
    }
  }

  @Override
  public long getLastBatchNumber() {
    return watermark.getBatchNumber();
  }

  @Override
  public boolean isCurrent() {
    return watermark.isCurrent(node.getMonotonicTimeNs());
  }

  @Override
  public @Nullable BatchView getBatch(long batchNumber) {
    return cache.get(batchNumber);
  }

  @Override
  public void startLookup(BatchLookup lookup) {
    lookups.add(lookup);
  }

  /** {@code hasSent} is false if no reader could be served in this duty cycle. */
  int doWork(long nowNs, boolean hasSent) {
    isSendingSaturated &= hasSent;
    int workCount = 0;
    for (ReplayClient replica : replicas) {
      workCount += replica.doWork(nowNs);
    }
    if (isHedgeDue(nowNs)) {
      lastHedgeTimeNs = nowNs;
      endFetch(Status.UNAVAILABLE, 0, "");
    }
    while (!isFetching && (currentLookup != null || !lookups.isEmpty())) {
      if (currentLookup == null) {
        currentLookup = lookups.removeNext(isSendingSaturated);
        boolean isShort = isSendingSaturated && !currentLookup.isPreferred();
        fetchLength = isShort ? SHORT_FETCH_LENGTH : FETCH_LENGTH;
        isSendingSaturated = true;
      }
      advanceLookup(currentLookup);
      workCount++;
    }
    return workCount;
  }

  private boolean isHedgeDue(long nowNs) {
    return isFetching
        && !hasReplyBegun
        && nowNs - fetchStartNs > HEDGE_DELAY_NS
        && nowNs - lastHedgeTimeNs > MIN_HEDGE_INTERVAL_NS;
  }

  private void endFetch(Status status, long nextBatchNumber, String reason) {
    isFetching = false;
    BatchLookup lookup = Objects.requireNonNull(currentLookup);
    switch (status) {
      case OK -> {
        long batchNumber = lookup.getBatchNumber();
        removeLookup().completeLookup(batchNumber == 0 ? nextBatchNumber : batchNumber);
      }
      case BEYOND_END -> removeLookup().failLookup(status, reason);
      case BEFORE_START -> {
        expiredCount++;
        expiredReason = reason;
        selectNextReplica();
      }
      default -> {
        laggingCount++;
        selectNextReplica();
      }
    }
  }

  private void advanceLookup(BatchLookup lookup) {
    long batchNumber = lookup.getBatchNumber();
    ReplayClient replica = replicas.get(replicaIndex);
    if (cache.contains(batchNumber)) {
      removeLookup().completeLookup(batchNumber);
    } else if (attemptCount == replicas.size()) {
      // One replica may lack history because it is being restored, so it takes a majority.
      boolean isExpired = laggingCount == 0 && expiredCount > replicas.size() / 2;
      removeLookup()
          .failLookup(
              isExpired ? Status.BEFORE_START : Status.UNAVAILABLE,
              isExpired ? expiredReason : "no replica can supply this position now");
    } else if (replica.isReady()) {
      boolean isLocating = batchNumber == 0;
      replica.sendRequest(
          batchNumber,
          lookup.getSequence(),
          isLocating ? lookup.getLastBatchNumber() : getLastBatchNumber(),
          isLocating ? 0 : fetchLength);
      isFetching = true;
      hasReplyBegun = false;
      fetchStartNs = node.getMonotonicTimeNs();
    } else {
      selectNextReplica();
    }
  }

  private void selectNextReplica() {
    attemptCount++;
    replicaIndex = (replicaIndex + 1) % replicas.size();
  }

  private BatchLookup removeLookup() {
    attemptCount = 0;
    expiredCount = 0;
    laggingCount = 0;
    BatchLookup lookup = Objects.requireNonNull(currentLookup);
    currentLookup = null;
    return lookup;
  }

  /** Receives one replica's replies, of which an abandoned one only fills the cache. */
  private final class ReplyReceiver implements ReplayClient.Receiver {
    private final int index;

    ReplyReceiver(int index) {
      this.index = index;
    }

    @Override
    public void onReplayBatch(BatchView batch) {
      hasReplyBegun |= index == replicaIndex;
      cache.add(batch);
      lookups.completeLookups(batch.getBatchNumber());
    }

    @Override
    public void onReplayEnd(Status status, long nextBatchNumber, String reason) {
      if (isFetching && index == replicaIndex) {
        endFetch(status, nextBatchNumber, reason);
      }
    }
  }
}
