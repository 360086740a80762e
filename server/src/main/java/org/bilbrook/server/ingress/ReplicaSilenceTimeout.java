package org.bilbrook.server.ingress;

/**
 * The silence after which a worker closes its link to a replica. A leader that is short of CPU time
 * sends only once in each duty cycle, and a reconnect would make it read the whole backlog again.
 * So the timeout grows with the recent gaps between messages, and is unchanged for a sudden
 * silence. See journal/bugs/starved-leader-looks-silent.md.
 */
final class ReplicaSilenceTimeout {
  /** A duty cycle reads the input of the previous one, so it can be several times as long. */
  private static final int TIMEOUT_TO_GAP_RATIO = 4;

  private static final int MAX_TIMEOUT_FACTOR = 4;

  private final long minTimeoutNs;
  private long timeoutNs;

  ReplicaSilenceTimeout(long minTimeoutNs) {
    this.minTimeoutNs = minTimeoutNs;
    timeoutNs = minTimeoutNs;
  }

  long getTimeoutNs() {
    return timeoutNs;
  }

  /** Records a message that arrived {@code gapNs} after the previous one. */
  void recordGap(long gapNs) {
    timeoutNs =
        Math.clamp(
            Math.max(TIMEOUT_TO_GAP_RATIO * gapNs, timeoutNs - gapNs),
            minTimeoutNs,
            MAX_TIMEOUT_FACTOR * minTimeoutNs);
  }
}
