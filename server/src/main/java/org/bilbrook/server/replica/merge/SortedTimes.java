package org.bilbrook.server.replica.merge;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;
import org.bilbrook.core.ordering.BatchOrderer;
import org.bilbrook.protocol.Limits;

/**
 * Pending times in one sorted queue for each gateway. They are removed by span, or one at a time by
 * a <i>merge</i> in the order of their keys, at a cost that follows the number removed and not the
 * number that remain.
 */
final class SortedTimes {
  private final SortedLongQueue[] queues = new SortedLongQueue[Limits.MAX_GATEWAY_COUNT];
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
    Arrays.setAll(queues, _ -> new SortedLongQueue());
  }

  int getCount() {
    return count;
  }

  /** Returns the lowest key, or {@link Long#MAX_VALUE}. */
  long findMinKeyNs() {
    long minKeyNs = Long.MAX_VALUE;
    for (int id = gatewayIds.nextSetBit(0); id >= 0; id = gatewayIds.nextSetBit(id + 1)) {
      minKeyNs = Math.min(minKeyNs, queues[id].getMinimum() + shiftsNs[id]);
    }
    return minKeyNs;
  }

  /** Adds a time, which invalidates the current merge. */
  void addTime(int gatewayId, long timeNs) {
    queues[gatewayId].addValue(timeNs);
    gatewayIds.set(gatewayId);
    count++;
  }

  void removeGateway(int gatewayId) {
    count -= queues[gatewayId].getCount();
    queues[gatewayId].removeAllValues();
    gatewayIds.clear(gatewayId);
  }

  /** Returns the sum of {@code weightsByGateway} over the keys below {@code limitNs}. */
  long sumKeyWeights(long limitNs, IntUnaryOperator weightsByGateway) {
    long sum = 0;
    for (int id = gatewayIds.nextSetBit(0); id >= 0; id = gatewayIds.nextSetBit(id + 1)) {
      sum += (long) countKeys(id, limitNs) * weightsByGateway.applyAsInt(id);
    }
    return sum;
  }

  /**
   * Moves the times whose keys are below {@code limitNs}, and their gateway ids, to the arrays from
   * {@code firstIndex} on. Returns the index after the last.
   */
  int moveTimes(long limitNs, long[] timesNs, short[] timeGatewayIds, int firstIndex) {
    int index = firstIndex;
    for (int id = gatewayIds.nextSetBit(0); id >= 0; id = gatewayIds.nextSetBit(id + 1)) {
      int keyCount = countKeys(id, limitNs);
      queues[id].moveLowestValues(keyCount, timesNs, index);
      Arrays.fill(timeGatewayIds, index, index + keyCount, (short) id);
      index += keyCount;
      count -= keyCount;
      if (queues[id].getCount() == 0) {
        removeGateway(id);
      }
    }
    return index;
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
    long timeNs = queues[gatewayId].removeMinimum();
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

  /** A {@code limitNs} of {@link Long#MAX_VALUE} counts all keys, without an overflow. */
  private int countKeys(int gatewayId, long limitNs) {
    return limitNs == Long.MAX_VALUE
        ? queues[gatewayId].getCount()
        : queues[gatewayId].countValuesBelow(limitNs - shiftsNs[gatewayId]);
  }

  /** Returns {@link Long#MAX_VALUE} for a gateway without times. */
  private long getFirstOffsetNs(int gatewayId) {
    SortedLongQueue queue = queues[gatewayId];
    return queue.getCount() == 0
        ? Long.MAX_VALUE
        : Math.max(0, queue.getMinimum() + shiftsNs[gatewayId] - baseTimeNs);
  }
}
