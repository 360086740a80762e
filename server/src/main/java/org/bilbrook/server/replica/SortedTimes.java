package org.bilbrook.server.replica;

import java.util.Arrays;
import java.util.BitSet;
import org.bilbrook.core.ordering.BatchOrderer;
import org.bilbrook.protocol.Limits;

/**
 * Pending times in one heap for each gateway. A <i>merge</i> removes them in the order of their
 * keys, at a cost that follows the number removed and not the number that remain.
 */
final class SortedTimes {
  /** Receives a gateway's time. */
  @FunctionalInterface
  interface TimeConsumer {
    void acceptTime(int gatewayId, long timeNs);
  }

  private final LongMinHeap[] heaps = new LongMinHeap[Limits.MAX_GATEWAY_COUNT];
  private final BitSet gatewayIds = new BitSet();

  /** For each gateway in the merge, its next key offset or its tie hash, packed with its id. */
  private final LongMinHeap mergeEntries = new LongMinHeap();

  private final int[] shiftsNs;
  private int count;
  private long baseTimeNs;
  private long spanNs;

  /** {@code shiftsNs} has each gateway's key minus time; it may change between merges. */
  SortedTimes(int[] shiftsNs) {
    this.shiftsNs = shiftsNs;
    Arrays.setAll(heaps, _ -> new LongMinHeap());
  }

  int getCount() {
    return count;
  }

  /** Returns the lowest key, or {@link Long#MAX_VALUE}. */
  long findMinKeyNs() {
    long minKeyNs = Long.MAX_VALUE;
    for (int id = gatewayIds.nextSetBit(0); id >= 0; id = gatewayIds.nextSetBit(id + 1)) {
      minKeyNs = Math.min(minKeyNs, heaps[id].getValue(0) + shiftsNs[id]);
    }
    return minKeyNs;
  }

  /** Adds a time, which invalidates the current merge. */
  void addTime(int gatewayId, long timeNs) {
    heaps[gatewayId].addValue(timeNs);
    gatewayIds.set(gatewayId);
    count++;
  }

  void removeGateway(int gatewayId) {
    count -= heaps[gatewayId].getCount();
    heaps[gatewayId].removeAllValues();
    gatewayIds.clear(gatewayId);
  }

  /** Moves all times to {@code consumer}, in no order. */
  void drainTimes(TimeConsumer consumer) {
    for (int id = gatewayIds.nextSetBit(0); id >= 0; id = gatewayIds.nextSetBit(id + 1)) {
      for (int index = 0; index < heaps[id].getCount(); index++) {
        consumer.acceptTime(id, heaps[id].getValue(index));
      }
      removeGateway(id);
    }
  }

  /** Starts a merge of the keys below {@code baseTimeNs + spanNs}. */
  void startMerge(long baseTimeNs, long spanNs) {
    this.baseTimeNs = baseTimeNs;
    this.spanNs = spanNs;
    mergeEntries.removeAllValues();
    for (int id = gatewayIds.nextSetBit(0); id >= 0; id = gatewayIds.nextSetBit(id + 1)) {
      if (getFirstOffsetNs(id) < spanNs) {
        mergeEntries.addValue(BatchOrderer.packEntry(getFirstOffsetNs(id), id));
      }
    }
  }

  /** Starts a merge of the keys up to {@code keyNs}, by their gateways' tie hashes. */
  void startTieMerge(long keyNs, long tieSeed) {
    baseTimeNs = keyNs;
    spanNs = 1;
    mergeEntries.removeAllValues();
    for (int id = gatewayIds.nextSetBit(0); id >= 0; id = gatewayIds.nextSetBit(id + 1)) {
      if (getFirstOffsetNs(id) == 0) {
        mergeEntries.addValue(
            BatchOrderer.packEntry(BatchOrderer.computeTieHash(tieSeed, keyNs, id), id));
      }
    }
  }

  boolean hasNextKey() {
    return mergeEntries.getCount() > 0;
  }

  /** Returns the merge's next key, clamped to the base time and packed for {@link BatchOrderer}. */
  long getNextKey() {
    int gatewayId = BatchOrderer.getGatewayId(mergeEntries.getValue(0));
    return BatchOrderer.packEntry(getFirstOffsetNs(gatewayId), gatewayId);
  }

  /** Removes the merge's next key, and returns its time. */
  long removeNextTime() {
    int gatewayId = BatchOrderer.getGatewayId(mergeEntries.getValue(0));
    long offsetNs = getFirstOffsetNs(gatewayId);
    long timeNs = heaps[gatewayId].removeMinimum();
    count--;
    long nextOffsetNs = getFirstOffsetNs(gatewayId);
    if (nextOffsetNs != offsetNs) {
      mergeEntries.removeMinimum();
      if (nextOffsetNs < spanNs) {
        mergeEntries.addValue(BatchOrderer.packEntry(nextOffsetNs, gatewayId));
      } else if (nextOffsetNs == Long.MAX_VALUE) {
        removeGateway(gatewayId);
      }
    }
    return timeNs;
  }

  /** Returns {@link Long#MAX_VALUE} for a gateway without times. */
  private long getFirstOffsetNs(int gatewayId) {
    LongMinHeap heap = heaps[gatewayId];
    return heap.getCount() == 0
        ? Long.MAX_VALUE
        : Math.max(0, heap.getValue(0) + shiftsNs[gatewayId] - baseTimeNs);
  }
}
