package org.bilbrook.server.replica;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Recognizes a log that was rolled back and has since grown past a commit that it lost. Horizons
 * never decrease along a log, and a leader after a rollback skips those that the lost entries had.
 * Terms cannot show this, since that leader may repeat a lost term.
 */
final class RollbackDetector {
  private static final int MAX_SAMPLE_COUNT = 256;

  /**
   * The first entry of a term that advanced the horizon.
   *
   * @param previousHorizonNs that of the entry before it; 0 if no ingress can report an earlier one
   */
  record Sample(long epoch, long term, long index, long previousHorizonNs, long horizonNs) {}

  private final Deque<Sample> samples = new ArrayDeque<>();

  // The last recorded entry.
  private long lastEpoch;
  private long lastIndex;
  private long lastHorizonNs;

  /**
   * Records a committed entry, and samples it if it is the first of its term to advance the
   * horizon.
   */
  void recordEntry(long epoch, long term, long index, long previousHorizonNs, long horizonNs) {
    lastEpoch = epoch;
    lastIndex = index;
    lastHorizonNs = horizonNs;
    if (horizonNs > previousHorizonNs && (samples.isEmpty() || samples.getLast().term() != term)) {
      if (samples.size() == MAX_SAMPLE_COUNT) {
        samples.removeFirst();
      }
      samples.addLast(new Sample(epoch, term, index, previousHorizonNs, horizonNs));
    }
  }

  void writeSamples(ControlWriter control) {
    samples.forEach(control::writeHorizonSample);
  }

  /** Returns whether this log cannot have an entry with {@code horizonNs} at {@code index}. */
  boolean contradictsCommit(long epoch, long index, long horizonNs) {
    for (Sample sample : samples) {
      boolean isOutOfRange =
          index < sample.index()
              ? horizonNs > sample.previousHorizonNs()
              : horizonNs < sample.horizonNs();
      if (index > 0 && sample.epoch() == epoch && isOutOfRange) {
        return true;
      }
    }
    // A log can grow past the index without advancing its horizon, and so without a sample.
    return index > 0 && epoch == lastEpoch && index <= lastIndex && horizonNs > lastHorizonNs;
  }
}
