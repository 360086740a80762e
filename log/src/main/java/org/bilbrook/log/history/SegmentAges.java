package org.bilbrook.log.history;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.bilbrook.log.storage.AgeCheckpoint;
import org.bilbrook.log.storage.LogFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures a segment's age as the monotonic time for which this replica has run since the segment
 * was complete, summed over restarts. No wall clock can make a segment older. Every error makes one
 * younger. See journal/retention.md.
 */
final class SegmentAges {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentAges.class);

  /** Merging checkpoints lowers an age by at most that age divided by this. */
  private static final int AGE_ERROR_DIVISOR = 100;

  /** A crash loses the running time since the last store. */
  private static final long MAX_STORE_INTERVAL_NS = TimeUnit.MINUTES.toNanos(1);

  private static final int MAX_ESTIMATE_COUNT = 1000;

  private final HistoryContext context;
  private final long maxAgeNs;
  private final long startEndNumber;

  /** Ascending by segment, with the ages that they had at {@link #referenceTimeNs}. */
  private List<AgeCheckpoint> checkpoints = new ArrayList<>();

  private long referenceTimeNs;
  private boolean isLoaded;

  /** Ages are also measured if {@code maxAgeNs} is 0, so that a later limit applies at once. */
  SegmentAges(HistoryContext context, long maxAgeNs) {
    this.context = context;
    this.maxAgeNs = maxAgeNs > 0 ? maxAgeNs : Long.MAX_VALUE;
    startEndNumber = context.history().getEndNumber();
    referenceTimeNs = context.clock().nanoTime();
  }

  /** Requires a listed history. */
  void advanceTime() {
    long elapsedNs = context.clock().nanoTime() - referenceTimeNs;
    if (!isLoaded) {
      List<AgeCheckpoint> stored = AgeCheckpoint.loadAll(context.disk());
      checkpoints = new ArrayList<>(stored == null ? estimateCheckpoints() : stored);
      checkpoints.removeIf(checkpoint -> checkpoint.endNumber() > startEndNumber);
    }
    long endNumber = context.history().getEndNumber();
    if (checkpoints.isEmpty() || checkpoints.getLast().endNumber() < endNumber) {
      checkpoints.add(new AgeCheckpoint(endNumber, -elapsedNs));
    }
    if (!isLoaded || elapsedNs >= Math.min(MAX_STORE_INTERVAL_NS, maxAgeNs / AGE_ERROR_DIVISOR)) {
      isLoaded = true;
      referenceTimeNs += elapsedNs;
      checkpoints = mergeCheckpoints(checkpoints, elapsedNs);
      storeCheckpoints();
    }
  }

  /** Returns the number below which all segments, deleted ones included, are too old. */
  long findFirstNumberWithinAge() {
    long number = 0;
    for (AgeCheckpoint checkpoint : checkpoints) {
      if (checkpoint.ageNs() + (context.clock().nanoTime() - referenceTimeNs) <= maxAgeNs) {
        break;
      }
      number = checkpoint.endNumber();
    }
    return number;
  }

  /** Adds {@code elapsedNs} to the ages, and keeps a count that is logarithmic in the highest. */
  static List<AgeCheckpoint> mergeCheckpoints(List<AgeCheckpoint> checkpoints, long elapsedNs) {
    List<AgeCheckpoint> merged = new ArrayList<>();
    for (AgeCheckpoint checkpoint : checkpoints) {
      long ageNs = checkpoint.ageNs() + elapsedNs;
      if (merged.size() >= 2
          && merged.get(merged.size() - 2).ageNs() - ageNs <= ageNs / AGE_ERROR_DIVISOR) {
        merged.removeLast();
      }
      merged.add(new AgeCheckpoint(checkpoint.endNumber(), ageNs));
    }
    return merged;
  }

  /**
   * For a log without stored ages, compares sampled modification times with the latest one. Only
   * segments of earlier runs count, so the current wall clock has no effect.
   */
  private List<AgeCheckpoint> estimateCheckpoints() {
    long firstNumber = context.history().getFirstCompleteNumber();
    long stride = Math.max(1, (startEndNumber - firstNumber) / MAX_ESTIMATE_COUNT);
    var timesMsByNumber = new TreeMap<Long, Long>();
    long latestTimeMs = Long.MIN_VALUE;
    for (long number = firstNumber; number < startEndNumber; number += stride) {
      String name = LogFiles.getSegmentName(number);
      if (context.disk().hasFile(name)) {
        latestTimeMs = Math.max(latestTimeMs, context.disk().getModifiedTimeMs(name));
        timesMsByNumber.put(number, latestTimeMs);
      }
    }
    List<AgeCheckpoint> estimates = new ArrayList<>();
    for (var entry : timesMsByNumber.entrySet()) {
      long ageNs = TimeUnit.MILLISECONDS.toNanos(latestTimeMs - entry.getValue());
      estimates.add(new AgeCheckpoint(entry.getKey() + 1, ageNs));
    }
    return estimates;
  }

  /** A full disk must not stop the retention that frees it. */
  private void storeCheckpoints() {
    try {
      AgeCheckpoint.storeAll(context.disk(), checkpoints);
    } catch (UncheckedIOException e) {
      LOGGER.warn("Storing the segment ages failed and will be retried: {}", e.getMessage());
    }
  }
}
