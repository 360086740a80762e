package org.bilbrook.bench.check;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/**
 * Joins the feed's orders of some gateways with those gateways' events, and records the figures
 * that do not depend on the total order. Shards run in parallel; see journal/checker.md.
 */
final class JoinShard {
  static final int SHARD_COUNT = 4;

  private static final int MAX_EVENTS_PER_DRAIN = 16 * 1024;

  private final List<GatewayEventQueue> queues = new CopyOnWriteArrayList<>();
  private final RunPeriods periods;
  private final ViolationLog violations;
  private final int[] gatewayIds;
  private final boolean[] isHealthy;
  private final boolean hasHealthyParticipants;
  private final DurationSeries latency;
  private final GatewayAudit gateways;
  private final ClockStatistics clocks;

  JoinShard(
      int shardIndex, RunFacts facts, ViolationLog violations, boolean hasHealthyParticipants) {
    this.violations = violations;
    this.hasHealthyParticipants = hasHealthyParticipants;
    periods = new RunPeriods(facts);
    isHealthy = new boolean[facts.gateways().size()];
    gatewayIds =
        IntStream.range(0, isHealthy.length)
            .filter(gatewayId -> getShardIndex(gatewayId) == shardIndex)
            .toArray();
    for (int gatewayId : gatewayIds) {
      isHealthy[gatewayId] = facts.gateways().get(gatewayId).healthy();
    }
    latency = new DurationSeries(periods);
    gateways = new GatewayAudit(facts, violations, latency);
    clocks = new ClockStatistics(facts);
  }

  /** Lower identifiers are busier, so shards are assigned in ascending and descending turns. */
  static int getShardIndex(int gatewayId) {
    int position = gatewayId & (2 * SHARD_COUNT - 1);
    return Math.min(position, 2 * SHARD_COUNT - 1 - position);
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

  DurationSeries getLatency() {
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
    latency.addSeries(other.latency);
    gateways.mergeAudit(other.gateways, other.gatewayIds);
    clocks.mergeStatistics(other.clocks, other.gatewayIds);
  }

  /**
   * Continues with {@code window}. Returns false if it needs events that are not recorded yet; the
   * caller then passes the same window again. An empty window reads all recorded events.
   *
   * @param isFinal true to treat missing events as missing for good
   */
  boolean joinWindow(FeedWindow window, boolean isFinal) {
    var order = new SequencedOrder();
    // Reading only as far as the window needs leaves the ledgers' records in the cache.
    long deliveryNs =
        window.isEmpty() ? RunFacts.NEVER : window.getBatches().getLast().lastDeliveryNs();
    if (deliveryNs != RunFacts.NEVER) {
      drainEvents(Integer.MAX_VALUE, deliveryNs);
    }
    while (window.isEmpty() || !joinOrders(window, order, false)) {
      if (drainEvents(MAX_EVENTS_PER_DRAIN, Long.MAX_VALUE) < MAX_EVENTS_PER_DRAIN) {
        return joinOrders(window, order, isFinal);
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

  private boolean joinOrders(FeedWindow window, SequencedOrder order, boolean isFinal) {
    boolean isComplete = true;
    for (int gatewayId : gatewayIds) {
      OrderLedger ledger = gateways.getLedger(gatewayId);
      int slot = window.getNextSlot(gatewayId);
      int endSlot = window.getEndSlot(gatewayId);
      while (slot < endSlot && joinOrder(window, slot, ledger, order, isFinal)) {
        slot++;
      }
      window.setNextSlot(gatewayId, slot);
      isComplete &= slot == endSlot;
    }
    return isComplete;
  }

  private boolean joinOrder(
      FeedWindow window, int slot, OrderLedger ledger, SequencedOrder order, boolean isFinal) {
    FeedWindow.Batch batch = window.readSlot(slot, order);
    order.earliestAcknowledgementNs = batch.earliestAcknowledgementNs();
    long gatewaySequence = ledger.findOrder(order, window.getPayloads(), isFinal);
    if (gatewaySequence == OrderLedger.NOT_FOUND) {
      if (isFinal) {
        violations.addUnmatchedOrder(order);
        window.writeEmptyResult(slot);
      }
      return isFinal;
    }
    if (ledger.addFeedRecord(gatewaySequence, order, window.getPayloads())) {
      window.writeResult(slot, order);
      recordOrder(order, batch.lastDeliveryNs());
    } else {
      window.writeEmptyResult(slot);
    }
    return true;
  }

  private void recordOrder(SequencedOrder order, long lastDeliveryNs) {
    if (!periods.isMeasured(order.trueTimeNs)) {
      return;
    }
    if (lastDeliveryNs != RunFacts.NEVER) {
      latency.record(order.trueTimeNs, lastDeliveryNs);
    } else if (hasHealthyParticipants) {
      latency.recordInfinite(order.trueTimeNs, order.trueTimeNs);
    }
    order.isHealthy = isHealthy[order.gatewayId];
    clocks.record(order);
  }
}
