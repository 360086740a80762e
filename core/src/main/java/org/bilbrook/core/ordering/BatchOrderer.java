package org.bilbrook.core.ordering;

import static org.bilbrook.core.SplitMix64.mixBits;

import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.bilbrook.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Puts the orders of one batch in their final order: a sort by key, a seeded hash for exact ties,
 * and one pass that leaves every neighbouring pair in its likelier order.
 *
 * <p>The result depends only on the multiset of keys and gateways, the model and the seed, so any
 * participant can recompute it. Allocates nothing after construction. Not thread-safe.
 */
public final class BatchOrderer {
  /** An entry is {@code (sortKeyNs - baseTimeNs) << GATEWAY_BITS | gatewayId}. */
  public static final int GATEWAY_BITS = 16;

  private static final long GATEWAY_MASK = (1L << GATEWAY_BITS) - 1;

  private final RadixSorter sorter;
  private final CandidateFinder candidates = new CandidateFinder();

  /** Replaces the tie hash during {@link #orderKeysWithTieRanks}. */
  private @Nullable LongUnaryOperator tieRanks;

  /** Creates an orderer for batches of up to {@link Limits#MAX_BATCH_RECORD_COUNT} orders. */
  public BatchOrderer() {
    sorter = new RadixSorter(Limits.MAX_BATCH_RECORD_COUNT);
  }

  /**
   * Packs an entry from {@code keyOffsetNs = sortKeyNs - baseTimeNs}, which is in {@code [0,
   * 2^31)}.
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
   * Returns the 47-bit hash by which orders with the same {@code sortKeyNs} are sorted, lowest
   * first. The key is absolute, so the result does not depend on the choice of a base time.
   */
  public static long computeTieHash(long seed, long sortKeyNs, int gatewayId) {
    return mixBits(mixBits(seed + sortKeyNs) + gatewayId) >>> (GATEWAY_BITS + 1);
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
    int candidateCount = candidates.findCandidates(entries, count, model);
    int index = 0;
    for (int i = 0; i < candidateCount; i++) {
      int from = candidates.getIndex(i);
      if (from >= index) {
        // A tie's hash order may also move its first entries, which are not candidates themselves.
        while (from > index && getKeyOffsetNs(entries[from]) == getKeyOffsetNs(entries[from - 1])) {
          from--;
        }
        index = insertUntilStable(entries, from, count, model, baseTimeNs, seed);
      }
    }
  }

  /**
   * Like {@link #orderKeys}, for a reader without the seed. If {@code ranks} maps each entry to its
   * first index in the result of any seed, then that is the result.
   */
  public void orderKeysWithTieRanks(
      long[] entries, int count, PreparedModel model, LongUnaryOperator ranks) {
    tieRanks = ranks;
    try {
      orderKeys(entries, count, model, 0, 0);
    } finally {
      tieRanks = null;
    }
  }

  /**
   * Inserts entries from {@code from} on, until one stays in its sorted position: its successor
   * then has the predecessor that {@link CandidateFinder} assumed. Returns the successor's index.
   */
  private int insertUntilStable(
      long[] entries, int from, int count, PreparedModel model, long baseTimeNs, long seed) {
    int index = from;
    while (index < count) {
      long entry = entries[index];
      int end = index + 1;
      boolean hasOneGateway = true;
      for (; end < count && getKeyOffsetNs(entries[end]) == getKeyOffsetNs(entry); end++) {
        hasOneGateway &= entries[end] == entry;
      }
      if (!hasOneGateway) {
        breakTie(entries, index, end, baseTimeNs, seed);
        insertTiedEntries(entries, index, end, model);
      } else if (!insertCopies(entries, index, end - index, model)) {
        return end;
      }
      index = end;
    }
    return count;
  }

  private void breakTie(long[] entries, int from, int to, long baseTimeNs, long seed) {
    long keyOffsetNs = getKeyOffsetNs(entries[from]);
    for (int i = from; i < to; i++) {
      int gatewayId = getGatewayId(entries[i]);
      long rank =
          tieRanks == null
              ? computeTieHash(seed, baseTimeNs + keyOffsetNs, gatewayId)
              : tieRanks.applyAsLong(entries[i]);
      entries[i] = packEntry(rank, gatewayId);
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

  /**
   * Moves the equal entries at {@code index} ahead of each neighbour that they likely precede, and
   * returns whether they moved.
   */
  private static boolean insertCopies(
      long[] entries, int index, int copyCount, PreparedModel model) {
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
    entries[target] = entry;
    if (copyCount > 1) {
      Arrays.fill(entries, target, target + copyCount, entry);
    }
    return target < index;
  }
}
