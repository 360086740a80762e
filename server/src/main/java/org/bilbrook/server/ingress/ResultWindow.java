package org.bilbrook.server.ingress;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Limits a worker's unresolved results. Results cannot be refused, so beyond the limit their
 * publishers are not read.
 *
 * <p>The limit is a duration at the rate at which the leader resolves them, because orders and slot
 * closures share their link and their fragments. See journal/bugs/result-flood-starves-orders.md.
 */
final class ResultWindow {
  private static final long MIN_LENGTH = 128 * 1024;
  private static final long MAX_LENGTH = 2 << 20;

  /** Results may wait this much longer than orders, so that the leader has a full batch of them. */
  private static final long RESULT_QUEUE_NS = MILLISECONDS.toNanos(30);

  /** A longer queue of orders does not widen the window, since the results may be its cause. */
  private static final long MAX_ORDER_QUEUE_NS = MILLISECONDS.toNanos(60);

  /** A publisher may send this much between two pauses, so that a heavy one starves no other. */
  private static final long QUANTUM_LENGTH = 32 * 1024;

  private final FragmentQueue fragments;
  private final LoadShedder shedder;
  private final long maxLength;
  private long periodStartNs;
  private long previousResolvedLength;

  /** The resolved length, decaying with the window's duration as its time constant. */
  private double recentLength;

  private boolean isSpaceExhausted;

  ResultWindow(FragmentQueue fragments, LoadShedder shedder, long maxRetainedBytes, long nowNs) {
    this.fragments = fragments;
    this.shedder = shedder;
    maxLength = Math.min(MAX_LENGTH, maxRetainedBytes / 8);
    periodStartNs = nowNs;
  }

  /**
   * While {@code isExhausted} is true, results wait, since they would use up the disks' reserve.
   */
  void setSpaceExhausted(boolean isExhausted) {
    isSpaceExhausted = isExhausted;
  }

  /**
   * Adapts the limit to the results that were resolved since the last call.
   *
   * @param baseDelayNs the time from an order's arrival to its outcome without a queue
   * @param orderDelayNs that time at present
   */
  void startPeriod(long baseDelayNs, long orderDelayNs, long nowNs) {
    long durationNs =
        RESULT_QUEUE_NS + Math.clamp(orderDelayNs, baseDelayNs, baseDelayNs + MAX_ORDER_QUEUE_NS);
    long resolvedLength = fragments.getResolvedResultLength() - previousResolvedLength;
    previousResolvedLength += resolvedLength;
    recentLength =
        (recentLength + resolvedLength) * durationNs / (durationNs + nowNs - periodStartNs);
    periodStartNs = nowNs;
  }

  boolean hasCapacity() {
    return !isSpaceExhausted
        && fragments.getUnresolvedResultLength()
            < Math.min(maxLength, MIN_LENGTH + (long) recentLength);
  }

  boolean shouldPausePublisher(GatewaySession session) {
    return shedder.isFull() || (!hasCapacity() && session.resultBytesSincePause >= QUANTUM_LENGTH);
  }
}
