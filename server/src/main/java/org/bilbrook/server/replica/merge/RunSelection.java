package org.bilbrook.server.replica.merge;

import static org.agrona.BitUtil.CACHE_LINE_LENGTH;
import static org.bilbrook.server.replica.merge.PendingTimes.MAX_SELECTED_BYTES;
import static org.bilbrook.server.replica.merge.PendingTimes.MAX_SELECTED_COUNT;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A candidate for a batch: a list of runs, and how many of each run's queued orders it takes. The
 * runs of one gateway are listed in sequence. Selecting changes no run, so it can be repeated.
 */
final class RunSelection {
  /** Beyond this load, a selection stops: its exact size would not improve the next estimate. */
  private static final int MAX_MEASURED_LOAD = 2;

  private static final int RUNS_PER_PREFETCH = 64;

  private final RunBuffer buffer;
  private final int[] shiftsNs;
  private final int[] entryOffsets = new int[RUNS_PER_PREFETCH];
  private final int[] lastEntryOffsets = new int[RUNS_PER_PREFETCH];
  private Run[] runs = new Run[RUNS_PER_PREFETCH];
  private int[] counts = new int[RUNS_PER_PREFETCH];
  private int runCount;
  private int orderCount;
  private int byteCount;

  /** Keeps the compiler from removing the prefetching loads. */
  private int prefetchSum;

  /** {@code shiftsNs} has each gateway's key minus time. */
  RunSelection(RunBuffer buffer, int[] shiftsNs) {
    this.buffer = buffer;
    this.shiftsNs = shiftsNs;
  }

  int getRunCount() {
    return runCount;
  }

  Run getRun(int index) {
    return runs[index];
  }

  /** Returns the number of selected orders of the run at {@code index}, which may be 0. */
  int getCount(int index) {
    return counts[index];
  }

  int getOrderCount() {
    return orderCount;
  }

  /** Returns the total length of the selected orders' payloads. */
  int getByteCount() {
    return byteCount;
  }

  /** Returns the share of a batch's capacity that the selected orders need. */
  double getLoad() {
    return Math.max(
        (double) orderCount / MAX_SELECTED_COUNT, (double) byteCount / MAX_SELECTED_BYTES);
  }

  void clear() {
    runCount = 0;
    orderCount = 0;
    byteCount = 0;
  }

  /** Lists a run, for {@link #selectKeysBelow}. */
  void addRun(Run run) {
    if (runCount == runs.length) {
      runs = Arrays.copyOf(runs, 2 * runCount);
      counts = Arrays.copyOf(counts, 2 * runCount);
    }
    runs[runCount++] = run;
  }

  /**
   * Selects the keys below {@code limitNs} from the listed runs and their successors. It visits
   * them breadth first, so that the cache misses of different gateways overlap. The selection is
   * incomplete if its load exceeds 1.
   */
  void selectKeysBelow(long limitNs) {
    byte[] bytes = buffer.getBytes();
    for (int first = 0; first < runCount && getLoad() <= MAX_MEASURED_LOAD; ) {
      int blockCount = Math.min(RUNS_PER_PREFETCH, runCount - first);
      prefetchEntries(bytes, first, blockCount);
      for (int i = 0; i < blockCount; i++) {
        Run run = runs[first + i];
        int count = countKeys(bytes, entryOffsets[i], run, limitNs);
        selectOrders(bytes, entryOffsets[i], first + i, count);
        if (count == run.queuedCount && run.next != null) {
          addRun(run.next);
        }
      }
      first += blockCount;
    }
  }

  /**
   * Adds the keys below {@code limitNs} from {@code firstRun} and its successors, as far as they
   * fit a batch, and returns whether all did.
   */
  boolean tryAddGateway(Run firstRun, long limitNs) {
    byte[] bytes = buffer.getBytes();
    for (@Nullable Run run = firstRun; run != null; run = run.next) {
      int offset = buffer.getOffset(run);
      int keyCount = countKeys(bytes, offset, run, limitNs);
      int count = Math.min(keyCount, MAX_SELECTED_COUNT - orderCount);
      while (count > 0
          && byteCount + OrderIndex.sumPayloadLengths(bytes, offset, count) > MAX_SELECTED_BYTES) {
        count--;
      }
      addRun(run);
      selectOrders(bytes, offset, runCount - 1, count);
      if (count < run.queuedCount) {
        return count == keyCount;
      }
    }
    return true;
  }

  /** Counts no further than the measured load, so that a large basket costs no more than that. */
  private int countKeys(byte[] bytes, int offset, Run run, long limitNs) {
    int maxCount = Math.min(run.queuedCount, MAX_MEASURED_LOAD * MAX_SELECTED_COUNT + 1);
    return run.queuedCount == 0
        ? 0
        : OrderIndex.countTimesBelow(bytes, offset, maxCount, limitNs - shiftsNs[run.gatewayId]);
  }

  private void selectOrders(byte[] bytes, int offset, int index, int count) {
    counts[index] = count;
    if (count > 0) {
      orderCount += count;
      byteCount += OrderIndex.sumPayloadLengths(bytes, offset, count);
    }
  }

  /** Loads the runs, and then their entries, in loops whose loads do not wait for each other. */
  private void prefetchEntries(byte[] bytes, int first, int count) {
    for (int i = 0; i < count; i++) {
      Run run = runs[first + i];
      entryOffsets[i] = buffer.getOffset(run);
      lastEntryOffsets[i] =
          entryOffsets[i]
              + Math.min(run.queuedCount * OrderIndex.ENTRY_LENGTH, 2 * CACHE_LINE_LENGTH);
    }
    int sum = prefetchSum;
    for (int i = 0; i < count; i++) {
      // A run of refusals has no entry, and can be at the end of the buffer.
      int lastOffset = Math.min(lastEntryOffsets[i], bytes.length - 1);
      int offset = Math.min(entryOffsets[i], lastOffset);
      sum += bytes[offset] + bytes[(offset + lastOffset) >>> 1] + bytes[lastOffset];
    }
    prefetchSum = sum;
  }
}
