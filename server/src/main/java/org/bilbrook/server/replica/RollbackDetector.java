package org.bilbrook.server.replica;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Recognizes a log that was rolled back and has since grown past a commit that it lost. Horizons
 * never decrease along a log, and a leader after a rollback logs later ones than the lost entries
 * had. Terms cannot show this, since that leader may repeat a lost term.
 */
final class RollbackDetector {
  private static final int MAX_SAMPLE_COUNT = 256;

  /** The first entry of a term that advanced the horizon. */
  private record Sample(long epoch, long index, long horizonNs) {}

  private final Deque<Sample> samples = new ArrayDeque<>();
  private long sampledTerm;

  /** Records a committed entry that has advanced the horizon to {@code horizonNs}. */
  void recordAdvance(long epoch, long index, long term, long horizonNs) {
    if (term != sampledTerm) {
      sampledTerm = term;
      if (samples.size() == MAX_SAMPLE_COUNT) {
        samples.removeFirst();
      }
      samples.addLast(new Sample(epoch, index, horizonNs));
    }
  }

  /** Returns whether the log has passed {@code horizonNs} at or before {@code index}. */
  boolean contradictsCommit(long epoch, long index, long horizonNs) {
    for (Sample sample : samples) {
      if (sample.epoch() == epoch && sample.index() <= index && sample.horizonNs() > horizonNs) {
        return true;
      }
    }
    return false;
  }
}
