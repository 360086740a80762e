package org.bilbrook.checker;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.checker.RunDescription.Gateway.Role;
import org.bilbrook.protocol.Limits;

/**
 * Joins the feed's orders of some gateways with those gateways' events, and records the figures
 * that do not depend on the total order. Shards run in parallel; see journal/checker.md.
 */
final class JoinShard {
  static final int SHARD_COUNT = 6;

  private static final byte[] SHARD_INDEXES = assignShards();
  private static final int MAX_EVENTS_PER_DRAIN = 16 * 1024;
  private static final int GROUPS_PER_PREFETCH = 32;

  private final List<GatewayEventQueue> queues = new CopyOnWriteArrayList<>();
  private final ExecutorService executor;
  private final int shardIndex;
  private final RunPeriods periods;
  private final ViolationLog violations;
  private final int[] gatewayIds;
  private final boolean[] isHealthy;
  private final Role[] roles;
  private final boolean hasHealthyParticipants;
  private final LatencyStatistics latency;
  private final GatewayAudit gateways;
  private final ClockStatistics clocks;

  // This thread's copy of the window in progress. Its indexes are grouped by gateway, so that each
  // ledger is read sequentially; the last group is for identifiers that no gateway has.
  private final OrderStream orders = new OrderStream();
  private final UnsafeBuffer payloads = new UnsafeBuffer(new byte[FeedWindow.MAX_PAYLOADS_LENGTH]);
  private final int[] groupedIndexes = new int[FeedWindow.MAX_ORDER_COUNT];
  private final int[] groupCursors;
  private final int[] groupEnds;
  private List<FeedWindow.Batch> batches = List.of();

  /** Keeps the compiler from removing the prefetching loads. */
  private long prefetchSum;

  JoinShard(
      int shardIndex,
      RunDescription run,
      ViolationLog violations,
      HostCapacity capacity,
      boolean hasHealthyParticipants) {
    this.shardIndex = shardIndex;
    this.violations = violations;
    executor =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("checker-join-" + shardIndex).daemon().factory());
    groupCursors = new int[run.gateways().size() + 1];
    groupEnds = new int[groupCursors.length];
    this.hasHealthyParticipants = hasHealthyParticipants;
    periods = new RunPeriods(run);
    isHealthy = new boolean[run.gateways().size()];
    roles = run.gateways().stream().map(RunDescription.Gateway::role).toArray(Role[]::new);
    gatewayIds =
        IntStream.range(0, isHealthy.length)
            .filter(gatewayId -> getShardIndex(gatewayId) == shardIndex)
            .toArray();
    for (int gatewayId : gatewayIds) {
      isHealthy[gatewayId] = run.gateways().get(gatewayId).healthy();
    }
    latency = new LatencyStatistics(run);
    gateways = new GatewayAudit(run, violations, capacity, latency);
    clocks = new ClockStatistics(run);
  }

  static int getShardIndex(int gatewayId) {
    return SHARD_INDEXES[Math.min(gatewayId, SHARD_INDEXES.length - 1)];
  }

  /** An identifier is a rank, so each goes to the shard with the least load under Zipf's law. */
  private static byte[] assignShards() {
    byte[] shardIndexes = new byte[Limits.MAX_GATEWAY_COUNT];
    double[] loads = new double[SHARD_COUNT];
    for (int gatewayId = 0; gatewayId < shardIndexes.length; gatewayId++) {
      int leastIndex = 0;
      for (int index = 1; index < SHARD_COUNT; index++) {
        leastIndex = loads[index] < loads[leastIndex] ? index : leastIndex;
      }
      shardIndexes[gatewayId] = (byte) leastIndex;
      loads[leastIndex] += 1.0 / (gatewayId + 1);
    }
    return shardIndexes;
  }

  /** Thread-safe. */
  GatewayEventQueue createQueue() {
    var queue = new GatewayEventQueue();
    queues.add(queue);
    return queue;
  }

  List<GatewayEventQueue> getQueues() {
    return queues;
  }

  LatencyStatistics getLatency() {
    return latency;
  }

  GatewayAudit getGateways() {
    return gateways;
  }

  ClockStatistics getClocks() {
    return clocks;
  }

  /** Takes over the gateways and the figures of {@code other}, once both have stopped. */
  void mergeShard(JoinShard other) {
    latency.addStatistics(other.latency);
    gateways.mergeAudit(other.gateways, other.gatewayIds);
    clocks.mergeStatistics(other.clocks, other.gatewayIds);
  }

  /**
   * Starts to join {@code window} on the shard's thread. The result is false if that needs events
   * that are not recorded yet; the caller then resumes it. An empty window reads all events.
   *
   * @param isResumed true if the previous call had the same batches
   * @param isFinal true to treat missing events as missing permanently
   */
  CompletableFuture<Boolean> startJoin(FeedWindow window, boolean isResumed, boolean isFinal) {
    return CompletableFuture.supplyAsync(
        () -> {
          if (!isResumed) {
            loadWindow(window);
          }
          boolean isComplete = joinWindow(isFinal);
          window.getStream(shardIndex).copyResultsFrom(orders);
          return isComplete;
        },
        executor);
  }

  void stopThread() {
    executor.shutdown();
  }

  private void loadWindow(FeedWindow window) {
    batches = List.copyOf(window.getBatches());
    orders.copyRecordsFrom(window.getStream(shardIndex));
    window.copyPayloadsTo(payloads);
    Arrays.fill(groupEnds, 0);
    for (int index = 0; index < orders.getOrderCount(); index++) {
      groupEnds[getGroup(index)]++;
    }
    int start = 0;
    for (int group = 0; group < groupEnds.length; group++) {
      groupCursors[group] = start;
      start += groupEnds[group];
      groupEnds[group] = groupCursors[group];
    }
    for (int index = 0; index < orders.getOrderCount(); index++) {
      groupedIndexes[groupEnds[getGroup(index)]++] = index;
    }
    // Reading only as far as the window needs leaves the ledgers' records in the cache.
    if (!batches.isEmpty()
        && batches.getLast().completion().lastDeliveryNs() != RunDescription.NEVER) {
      drainEvents(Integer.MAX_VALUE, batches.getLast().completion().lastDeliveryNs());
    }
  }

  private int getGroup(int index) {
    return Math.min(orders.getGatewayId(index), isHealthy.length);
  }

  private boolean joinWindow(boolean isFinal) {
    while (batches.isEmpty() || !joinOrders(false)) {
      if (drainEvents(MAX_EVENTS_PER_DRAIN, Long.MAX_VALUE) < MAX_EVENTS_PER_DRAIN) {
        return joinOrders(isFinal);
      }
    }
    return true;
  }

  /** Returns the largest number of events read from one queue. */
  private int drainEvents(int maxEventCount, long maxTimeNs) {
    int eventCount = 0;
    for (GatewayEventQueue queue : queues) {
      eventCount = Math.max(eventCount, queue.drainTo(gateways, maxEventCount, maxTimeNs));
    }
    return eventCount;
  }

  private boolean joinOrders(boolean isFinal) {
    var order = new SequencedOrder();
    boolean isComplete = true;
    for (int group = 0; group < groupEnds.length; group++) {
      if (group % GROUPS_PER_PREFETCH == 0) {
        prefetchGroups(group, Math.min(group + GROUPS_PER_PREFETCH, isHealthy.length));
      }
      int cursor = groupCursors[group];
      while (cursor < groupEnds[group] && joinOrder(groupedIndexes[cursor], order, isFinal)) {
        cursor++;
      }
      groupCursors[group] = cursor;
      isComplete &= cursor == groupEnds[group];
    }
    return isComplete;
  }

  /** Loads ledger records and payloads in short loops, in which the cache misses overlap. */
  private void prefetchGroups(int firstGatewayId, int endGatewayId) {
    long sum = prefetchSum;
    for (int gatewayId = firstGatewayId; gatewayId < endGatewayId; gatewayId++) {
      if (groupCursors[gatewayId] < groupEnds[gatewayId]) {
        sum +=
            gateways
                .getLedger(gatewayId)
                .prefetchOrders(groupEnds[gatewayId] - groupCursors[gatewayId]);
      }
    }
    for (int i = groupCursors[firstGatewayId]; i < groupCursors[endGatewayId]; i++) {
      sum += payloads.byteArray()[orders.getPayloadOffset(groupedIndexes[i])];
    }
    prefetchSum = sum;
  }

  private boolean joinOrder(int index, SequencedOrder order, boolean isFinal) {
    FeedWindow.Batch batch = batches.get(orders.readRecord(index, order));
    order.batchIndex = batch.tableIndex();
    orders.writeEmptyResult(index);
    if (order.gatewayId < isHealthy.length) {
      if (roles[order.gatewayId] == Role.UNRECORDED) {
        return true;
      }
      OrderLedger ledger = gateways.getLedger(order.gatewayId);
      long gatewaySequence = ledger.findOrder(order, payloads, isFinal);
      if (gatewaySequence != OrderLedger.NOT_FOUND) {
        if (ledger.addFeedRecord(gatewaySequence, order, payloads)) {
          orders.writeResult(index, order);
          recordOrder(order, batch.completion());
        }
        return true;
      } else if (!isFinal) {
        return false;
      }
    }
    violations.addViolation(
        Violation.DUPLICATED,
        "sequence %d matches no recent order of gateway %d",
        order.sequence,
        order.gatewayId);
    return true;
  }

  private void recordOrder(SequencedOrder order, SpreadStatistics.Completion completion) {
    if (!periods.isMeasured(order.trueTimeNs) || roles[order.gatewayId] == Role.PUBLISHER) {
      return;
    }
    if (hasHealthyParticipants) {
      latency.recordDelivery(
          order.gatewayId,
          order.trueTimeNs,
          completion.coreDeliveryNs(),
          completion.lastDeliveryNs());
    }
    order.isHealthy = isHealthy[order.gatewayId];
    clocks.recordOrder(order);
  }
}
