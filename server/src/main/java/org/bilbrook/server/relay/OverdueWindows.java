package org.bilbrook.server.relay;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.bilbrook.protocol.sbe.feed.TreeKeyDecoder;
import org.jspecify.annotations.Nullable;

/**
 * New send windows for the batches that missed their own. All workers of a relay share each window,
 * and all relays derive its seed from the batch, so that a firm has one draw for an overdue batch
 * however many feeds it has. Thread-safe.
 */
final class OverdueWindows {
  /** The window of one batch, in monotonic time. */
  record Window(long batchNumber, long seed, long startNs, long lengthNs, int maxLeadNs) {
    long computeSendTimeNs(int firmId, int compensationNs) {
      return startNs
          + Math.max(0, maxLeadNs - compensationNs)
          + SendPlan.drawOffsetNs(seed, firmId, lengthNs);
    }
  }

  /** A power of two. Older batches are replayed without a window. */
  private static final int MAX_BATCH_COUNT = 4096;

  /** A seed is reused for this many minimal window lengths, so that no firm stays first. */
  private static final int SEED_PERIOD_FACTOR = 8;

  private final AtomicReferenceArray<@Nullable Window> windows =
      new AtomicReferenceArray<>(MAX_BATCH_COUNT);
  private final Spool spool;

  OverdueWindows(Spool spool) {
    this.spool = spool;
  }

  /**
   * Records that a batch was released in its own window, so that a lagging stream need not wait.
   */
  void recordRelease(TreeKeyDecoder key, long nowNs) {
    if (getWindow(key.batchNumber()) == null) {
      setWindow(new Window(key.batchNumber(), key.shuffleSeed(), nowNs, 0, 0));
    }
  }

  /**
   * Returns the window of a released batch, which the first call opens; null if the batch is old or
   * incomplete.
   */
  @Nullable Window findOrOpenWindow(long batchNumber, long minLengthNs, long nowNs) {
    Window window = getWindow(batchNumber);
    if (window != null || batchNumber <= spool.getReleasedBatchNumber() - MAX_BATCH_COUNT) {
      return window;
    }
    SpoolEntry entry = spool.getCompleteEntry(batchNumber);
    if (entry != null) {
      openWindow(entry.requireKey(), minLengthNs, nowNs);
    }
    return getWindow(batchNumber);
  }

  /** One window covers all consecutive overdue batches, so that their waits do not add up. */
  private synchronized void openWindow(TreeKeyDecoder key, long minLengthNs, long nowNs) {
    long lengthNs = Math.max(minLengthNs, key.sendWindowNs());
    long seed = findSeed(key, SEED_PERIOD_FACTOR * minLengthNs);
    long releasedBatchNumber = spool.getReleasedBatchNumber();
    for (long number = key.batchNumber();
        number <= releasedBatchNumber
            && getWindow(number) == null
            && spool.getCompleteEntry(number) != null;
        number++) {
      setWindow(new Window(number, seed, nowNs, lengthNs, key.maxLeadNs()));
    }
  }

  /**
   * Returns the running hash of the first batch that committed in the same period as {@code key},
   * which is the same on every relay. With a seed for each batch, overlapping windows would move
   * every firm to the end of the last one. A batch that was read from a log has no commit time, and
   * no {@code shuffleSeed}.
   */
  private long findSeed(TreeKeyDecoder key, long periodNs) {
    long periodStartNs = key.commitTimeNs() - key.commitTimeNs() % periodNs;
    TreeKeyDecoder first = key;
    TreeKeyDecoder previous = key.releaseTimeNs() == 0 ? null : key;
    while (previous != null && previous.commitTimeNs() >= periodStartNs) {
      first = previous;
      previous = spool.getKey(first.batchNumber() - 1);
    }
    return first.hash();
  }

  private @Nullable Window getWindow(long batchNumber) {
    Window window = windows.get(getIndex(batchNumber));
    return window != null && window.batchNumber() == batchNumber ? window : null;
  }

  private void setWindow(Window window) {
    windows.set(getIndex(window.batchNumber()), window);
  }

  private static int getIndex(long batchNumber) {
    return (int) batchNumber & (MAX_BATCH_COUNT - 1);
  }
}
