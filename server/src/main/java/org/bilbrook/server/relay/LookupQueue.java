package org.bilbrook.server.relay;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import org.bilbrook.server.node.release.BatchLookup;

/**
 * The lookups that wait for a fetch. Readers at one position share their fetches, so the order lets
 * readers that are behind reach the others: every second fetch is for the lowest batch number. The
 * remaining fetches are for the oldest lookup, so that a reader of old history starves no one. See
 * journal/many-machines.md.
 *
 * <p>While the thread cannot send all that it has, three of four fetches are for the readers that
 * it prefers, as its sends are; see journal/replay-order.md.
 */
final class LookupQueue {
  private static final Comparator<BatchLookup> BY_BATCH_NUMBER =
      Comparator.comparingLong(BatchLookup::getBatchNumber);

  private static final int MAX_CONSECUTIVE_PREFERRED_COUNT = 3;

  private final ArrayDeque<BatchLookup> lookups = new ArrayDeque<>();
  private boolean isLowestNext;
  private int preferredCount;

  void add(BatchLookup lookup) {
    lookups.addLast(lookup);
  }

  boolean isEmpty() {
    return lookups.isEmpty();
  }

  /** Removes and returns the lookup to fetch next. The queue must not be empty. */
  BatchLookup removeNext(boolean isSendingSaturated) {
    BatchLookup lookup = null;
    if (isSendingSaturated && preferredCount < MAX_CONSECUTIVE_PREFERRED_COUNT) {
      lookup = lookups.stream().filter(BatchLookup::isPreferred).min(BY_BATCH_NUMBER).orElse(null);
      preferredCount++;
    }
    if (lookup == null) {
      lookup = isLowestNext ? Collections.min(lookups, BY_BATCH_NUMBER) : lookups.getFirst();
      isLowestNext = !isLowestNext;
      preferredCount = 0;
    }
    lookups.remove(lookup);
    return lookup;
  }

  /**
   * Completes every lookup of {@code batchNumber}, which is now cached. If they waited for their
   * turn, the fetches before it could evict the batch.
   */
  void completeLookups(long batchNumber) {
    for (var iterator = lookups.iterator(); iterator.hasNext(); ) {
      BatchLookup lookup = iterator.next();
      if (lookup.getBatchNumber() == batchNumber) {
        iterator.remove();
        lookup.completeLookup(batchNumber);
      }
    }
  }
}
