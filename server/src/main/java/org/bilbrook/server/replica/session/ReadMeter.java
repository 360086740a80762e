package org.bilbrook.server.replica.session;

import java.util.BitSet;
import java.util.List;

/**
 * Measures the leader's reading between two statuses, from which a source tells whether it causes
 * its own backlog. See journal/overload-capacity.md.
 */
public final class ReadMeter {
  private final List<Source> sources;
  private final BitSet pausedSourceIds = new BitSet();
  private long readLength;
  private boolean wasIdle;

  ReadMeter(List<Source> sources) {
    this.sources = sources;
  }

  void recordFragment(int length) {
    readLength += length;
  }

  /** Records a duty cycle in which the leader was ready, but no fragment arrived. */
  void recordIdleCycle() {
    wasIdle = true;
  }

  void recordPause(Source source) {
    pausedSourceIds.set(source.sourceId);
  }

  /** Returns the length read in this interval, divided by the number of sources with sessions. */
  long computeMeanLength() {
    return readLength / Math.max(1, sources.stream().filter(it -> it.sessionCount > 0).count());
  }

  /**
   * Returns how long the slots of {@code source} wait for those of the slowest source.
   *
   * @param closedThroughNs the time through which every source has closed
   */
  public long computeWaitNs(Source source, long closedThroughNs, long marketTimeNs) {
    // A source that has not reported yet gives no time to compare with.
    if (closedThroughNs <= 0) {
      return 0;
    }
    // If the leader waits for another source, the unread fragments of a paused one wait too.
    boolean isWaitingUnread =
        wasIdle
            && pausedSourceIds.get(source.sourceId)
            && sources.stream()
                .anyMatch(
                    it ->
                        it.sessionCount > 0
                            && it.getCompleteThroughNs() <= closedThroughNs
                            && !pausedSourceIds.get(it.sourceId));
    long completeThroughNs = isWaitingUnread ? marketTimeNs : source.getCompleteThroughNs();
    return Math.max(0, completeThroughNs - closedThroughNs);
  }

  void startInterval() {
    readLength = 0;
    wasIdle = false;
    sources.forEach(source -> pausedSourceIds.set(source.sourceId, source.isPaused));
  }
}
