package org.bilbrook.core.ordering;

import java.util.Arrays;
import org.bilbrook.protocol.Limits;

/**
 * Puts the orders of one batch in their final order: a sort by key, a seeded hash for exact ties,
 * and one pass that leaves every neighbouring pair in its likelier order.
 *
 * <p>The result depends only on the multiset of keys and gateways, the model and the seed, so any
 * participant can recompute it. Allocates nothing after construction. Not thread-safe.
 */
public final class BatchOrderer {
  /** An entry is {@code (keyNs - baseTimeNs) << GATEWAY_BITS | gatewayId}. */
  public static final int GATEWAY_BITS = 16;

  private static final long GATEWAY_MASK = (1L << GATEWAY_BITS) - 1;

  private final RadixSorter sorter;

  /** Creates an orderer for batches of up to {@link Limits#MAX_BATCH_RECORD_COUNT} orders. */
  public BatchOrderer() {
    sorter = new RadixSorter(Limits.MAX_BATCH_RECORD_COUNT);
  }

  /**
   * Packs an entry from {@code keyOffsetNs = keyNs - baseTimeNs}, which is in {@code [0, 2^31)}.
   */
  public static long packEntry(long keyOffsetNs, int gatewayId) {
    return keyOffsetNs << GATEWAY_BITS | gatewayId;
  }

  public static long getKeyOffsetNs(long entry) {
    return entry >>> GATEWAY_BITS;
  }

  public static int getGatewayId(long entry) {
    return (int) (entry & GATEWAY_MASK);
  }

  /**
   * Returns the 47-bit hash by which orders with the same {@code keyNs} are sorted, lowest first.
   * The key is absolute, so the result does not depend on the choice of a base time.
   */
  public static long computeTieHash(long seed, long keyNs, int gatewayId) {
    return mixBits(mixBits(seed + keyNs) + gatewayId) >>> (GATEWAY_BITS + 1);
  }

  /**
   * Reorders {@code entries[0, count)} in place. Each gateway's entries end in ascending key order.
   *
   * @param entries see {@link #packEntry}; a key is the corrected time plus the penalty
   * @param seed must be unpredictable to firms until the batch is closed
   */
  public void orderKeys(
      long[] entries, int count, PreparedModel model, long baseTimeNs, long seed) {
    if (count > Limits.MAX_BATCH_RECORD_COUNT) {
      throw new IllegalArgumentException(
          "count " + count + " exceeds the batch limit " + Limits.MAX_BATCH_RECORD_COUNT);
    }
    sorter.sortRange(entries, 0, count, GATEWAY_BITS);
    int index = 0;
    while (index < count) {
      long keyOffsetNs = getKeyOffsetNs(entries[index]);
      int end = index + 1;
      while (end < count && getKeyOffsetNs(entries[end]) == keyOffsetNs) {
        end++;
      }
      if (end == index + 1) {
        insertCopies(entries, index, 1, model);
      } else {
        breakTie(entries, index, end, baseTimeNs, seed);
        insertTiedEntries(entries, index, end, model);
      }
      index = end;
    }
  }

  private void breakTie(long[] entries, int from, int to, long baseTimeNs, long seed) {
    long keyOffsetNs = getKeyOffsetNs(entries[from]);
    int firstOther = from + 1;
    while (firstOther < to && entries[firstOther] == entries[from]) {
      firstOther++;
    }
    if (firstOther == to) {
      return;
    }
    for (int i = from; i < to; i++) {
      int gatewayId = getGatewayId(entries[i]);
      entries[i] = packEntry(computeTieHash(seed, baseTimeNs + keyOffsetNs, gatewayId), gatewayId);
    }
    sorter.sortRange(entries, from, to - from, 0);
    for (int i = from; i < to; i++) {
      entries[i] = packEntry(keyOffsetNs, getGatewayId(entries[i]));
    }
  }

  /** Equal entries (a basket) pass the same predecessors, so they move as one block. */
  private static void insertTiedEntries(long[] entries, int from, int to, PreparedModel model) {
    int index = from;
    while (index < to) {
      int end = index + 1;
      while (end < to && entries[end] == entries[index]) {
        end++;
      }
      insertCopies(entries, index, end - index, model);
      index = end;
    }
  }

  /** Moves the equal entries at {@code index} ahead of each neighbour that they likely precede. */
  private static void insertCopies(long[] entries, int index, int copyCount, PreparedModel model) {
    long entry = entries[index];
    long keyOffsetNs = getKeyOffsetNs(entry);
    int gatewayId = getGatewayId(entry);
    int target = index;
    while (target > 0
        && model.isLaterKeyLikelierFirst(
            getGatewayId(entries[target - 1]),
            gatewayId,
            keyOffsetNs - getKeyOffsetNs(entries[target - 1]))) {
      entries[target - 1 + copyCount] = entries[target - 1];
      target--;
    }
    if (target < index) {
      Arrays.fill(entries, target, target + copyCount, entry);
    }
  }

  /** The SplitMix64 finalizer, fixed here because the hash is part of the published rule. */
  private static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
