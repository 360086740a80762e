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
  /**
   * The window of one batch, in monotonic time.
   *
   * @param seedTimeNs the start of the first window with this seed
   */
  record Window(
      long batchNumber, long seed, long seedTimeNs, long startNs, long lengthNs, int maxLeadNs) {
    long computeSendTimeNs(int firmId, int compensationNs) {
      return startNs
          + Math.max(0, maxLeadNs - compensationNs)
          + SendPlan.drawOffsetNs(seed, firmId, lengthNs);
    }
  }

  /** A power of two. Older batches are replayed without a window. */
  private static final int MAX_BATCH_COUNT = 4096;

  /** A seed is reused for at most this many window lengths, so that no firm stays first. */
  private static final int MAX_SEED_AGE_FACTOR = 8;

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
      setWindow(new Window(key.batchNumber(), key.shuffleSeed(), nowNs, nowNs, 0, 0));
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
    // A batch that was read from a log has no shuffleSeed. Its hash is as unpredictable.
    long seed = key.hash();
    long seedTimeNs = nowNs;
    Window previous = getWindow(key.batchNumber() - 1);
    // With a seed each, overlapping windows would move every firm to the end of the last one.
    if (previous != null
        && nowNs - previous.startNs() < previous.lengthNs()
        && nowNs - previous.seedTimeNs() < MAX_SEED_AGE_FACTOR * lengthNs) {
      seed = previous.seed();
      seedTimeNs = previous.seedTimeNs();
    }
    long releasedBatchNumber = spool.getReleasedBatchNumber();
    for (long number = key.batchNumber();
        number <= releasedBatchNumber
            && getWindow(number) == null
            && spool.getCompleteEntry(number) != null;
        number++) {
      setWindow(new Window(number, seed, seedTimeNs, nowNs, lengthNs, key.maxLeadNs()));
    }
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
