package org.bilbrook.server.relay;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.bilbrook.client.feed.ReplayClient;
import org.bilbrook.protocol.BatchView;
import org.bilbrook.protocol.sbe.feed.Status;
import org.bilbrook.server.config.NodeConfig;
import org.bilbrook.server.config.NodeRole;
import org.bilbrook.server.release.BatchLookup;
import org.bilbrook.server.release.BatchSource;
import org.bilbrook.server.release.TreeNode;
import org.bilbrook.transport.Security;
import org.jspecify.annotations.Nullable;

/**
 * Released batches, fetched from the replicas' logs and cached. One fetch is in flight at a time,
 * so the many participants that miss the same batches cost the replicas one read.
 */
final class ReplicaBatchSource implements BatchSource, ReplayClient.Receiver {
  private static final int FETCH_LENGTH = 4 << 20;
  private static final long FETCH_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final TreeNode node;
  private final ReleasedWatermark watermark;
  private final BatchCache cache;
  private final List<ReplayClient> replicas = new ArrayList<>();
  private final LookupQueue lookups = new LookupQueue();
  private @Nullable BatchLookup currentLookup;
  private int replicaIndex;
  private boolean isFetching;
  private int attemptCount;
  private int expiredCount;
  private int laggingCount;
  private String expiredReason = "";

  ReplicaBatchSource(TreeNode node, ReleasedWatermark watermark) {
    this.node = node;
    this.watermark = watermark;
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
              this));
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

  int doWork(long nowNs) {
    int workCount = 0;
    for (ReplayClient replica : replicas) {
      workCount += replica.doWork(nowNs);
    }
    while (!isFetching && (currentLookup != null || !lookups.isEmpty())) {
      if (currentLookup == null) {
        currentLookup = lookups.removeNext();
      }
      advanceLookup(currentLookup);
      workCount++;
    }
    return workCount;
  }

  @Override
  public void onReplayBatch(BatchView batch) {
    cache.add(batch);
    lookups.completeLookups(batch.getBatchNumber());
  }

  @Override
  public void onReplayEnd(Status status, long nextBatchNumber, String reason) {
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
          isLocating ? 0 : FETCH_LENGTH);
      isFetching = true;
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
}
