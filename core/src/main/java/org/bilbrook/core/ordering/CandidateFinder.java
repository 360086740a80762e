package org.bilbrook.core.ordering;

import static org.bilbrook.core.ordering.BatchOrderer.getGatewayId;
import static org.bilbrook.core.ordering.BatchOrderer.getKeyOffsetNs;

import org.bilbrook.protocol.Limits;

/**
 * Finds the <i>candidates</i> among sorted entries: those that tie with a predecessor of another
 * gateway, or may pass their predecessor. The margin table exceeds the processor's cache, so it is
 * read in short loops without branches, whose misses overlap; see journal/leader-merge-cost.md.
 */
final class CandidateFinder {
  private static final int BLOCK_LENGTH = 512;

  private final int[] candidateIndexes = new int[Limits.MAX_BATCH_RECORD_COUNT + 1];

  // The entries of one block that are close to their predecessors.
  private final int[] closeIndexes = new int[BLOCK_LENGTH + 1];
  private final int[] pairIndexes = new int[2 * BLOCK_LENGTH];
  private final byte[] coarseMargins = new byte[2 * BLOCK_LENGTH];

  /** Returns the number of candidates, whose ascending indexes {@link #getIndex} then returns. */
  int findCandidates(long[] entries, int count, PreparedModel model) {
    int candidateCount = 0;
    for (int first = 1; first < count; first += BLOCK_LENGTH) {
      int closeCount = findClosePairs(entries, first, Math.min(count, first + BLOCK_LENGTH), model);
      model.copyCoarseMargins(pairIndexes, coarseMargins, closeCount);
      int firstCandidate = candidateCount;
      candidateCount = addCandidates(entries, closeCount, candidateCount);
      prefetchNextPairs(entries, count, firstCandidate, candidateCount, model);
    }
    return candidateCount;
  }

  int getIndex(int candidateNumber) {
    return candidateIndexes[candidateNumber];
  }

  /**
   * Lists the pairs that their gateways' largest margins do not decide, and returns their count.
   */
  private int findClosePairs(long[] entries, int first, int end, PreparedModel model) {
    int[] indexes = closeIndexes;
    int[] pairs = pairIndexes;
    int closeCount = 0;
    long previous = entries[first - 1];
    for (int index = first; index < end; index++) {
      long entry = entries[index];
      int earlierId = getGatewayId(previous);
      int laterId = getGatewayId(entry);
      long gapNs = getKeyOffsetNs(entry) - getKeyOffsetNs(previous);
      // Writing always and advancing by 0 or 1 avoids an unpredictable branch.
      indexes[closeCount] = index;
      pairs[closeCount] = model.getPairIndex(earlierId, laterId);
      closeCount +=
          (int) (((gapNs - model.getMaxMarginNs(earlierId, laterId)) & -(entry ^ previous)) >>> 63);
      previous = entry;
    }
    return closeCount;
  }

  private int addCandidates(long[] entries, int closeCount, int firstCandidate) {
    int[] indexes = closeIndexes;
    byte[] margins = coarseMargins;
    int[] candidates = candidateIndexes;
    int candidateCount = firstCandidate;
    for (int i = 0; i < closeCount; i++) {
      int index = indexes[i];
      long gapNs = getKeyOffsetNs(entries[index]) - getKeyOffsetNs(entries[index - 1]);
      candidates[candidateCount] = index;
      candidateCount +=
          (int) (((gapNs - 1) | (gapNs - PreparedModel.decodeMarginLimitNs(margins[i]))) >>> 63);
    }
    return candidateCount;
  }

  /** Loads the margins of the two pairs that each candidate's exchange makes neighbours. */
  private void prefetchNextPairs(
      long[] entries, int count, int firstCandidate, int endCandidate, PreparedModel model) {
    int pairCount = 0;
    for (int i = firstCandidate; i < endCandidate; i++) {
      int index = candidateIndexes[i];
      pairIndexes[pairCount++] =
          model.getPairIndex(
              getGatewayId(entries[Math.max(0, index - 2)]), getGatewayId(entries[index]));
      pairIndexes[pairCount++] =
          model.getPairIndex(
              getGatewayId(entries[index - 1]),
              getGatewayId(entries[Math.min(count - 1, index + 1)]));
    }
    model.copyCoarseMargins(pairIndexes, coarseMargins, pairCount);
  }
}
