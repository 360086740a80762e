package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * A worker's first second of load under one leader. The nodes then compile code and touch memory
 * for the first time, so the resolved rate is not yet their capacity. See
 * journal/bugs/cold-start-is-shed.md.
 */
final class ColdPeriod {
  /** The second starts after this length, so that logons and single orders do not use it up. */
  private static final long MIN_LOAD_LENGTH = 256 * 1024;

  private static final long DURATION_NS = MILLISECONDS.toNanos(1000);
  private static final long DECAY_NS = MILLISECONDS.toNanos(500);

  // The allowed excess. The length applies while no rate has been measured.
  private static final long MAX_QUEUE_NS = MILLISECONDS.toNanos(750);
  private static final double MIN_ALLOWED_LENGTH = 8 << 20;

  private final Backlog backlog;
  private long startLength;
  private long startTimeNs;

  ColdPeriod(Backlog backlog, long nowNs) {
    this.backlog = backlog;
    startTimeNs = nowNs;
  }

  void restartPeriod(long nowNs) {
    startLength = backlog.getResolvedLength();
    startTimeNs = nowNs;
  }

  /** Call it in each period of the detector. */
  void updateStartTime(long nowNs) {
    if (backlog.getResolvedLength() - startLength < MIN_LOAD_LENGTH) {
      startTimeNs = nowNs;
    }
  }

  /** Returns the excess that starts no overload. It falls to 0 after the period. */
  double computeAllowedLength(double capacityBytesPerNs, long nowNs) {
    double share = Math.clamp(1 - (double) (nowNs - startTimeNs - DURATION_NS) / DECAY_NS, 0, 1);
    return share * Math.max(MIN_ALLOWED_LENGTH, capacityBytesPerNs * MAX_QUEUE_NS);
  }
}
