package org.bilbrook.server.ingress;

/**
 * The time that a gateway has to resend its orders after a failure. See journal/order-streams.md.
 */
final class Handover {
  private boolean isResending;
  private long remainingNs;
  private long checkTimeNs;

  /** Returns whether the leader holds its horizon for the session's resent orders. */
  boolean isResending() {
    return isResending;
  }

  void startResending(long timeoutNs, long nowNs) {
    checkTimeNs = nowNs;
    isResending = true;
    remainingNs = timeoutNs;
  }

  /**
   * Returns whether the time to resend has run out by {@code drainTimeNs}. While frames arrive, a
   * late check counts as {@code checkIntervalNs}, because this worker is then the slow side.
   */
  boolean checkExpiry(long lastFrameTimeNs, long drainTimeNs, long checkIntervalNs) {
    long elapsedNs = Math.max(0, drainTimeNs - checkTimeNs);
    remainingNs -=
        lastFrameTimeNs - checkTimeNs >= 0 ? Math.min(elapsedNs, checkIntervalNs) : elapsedNs;
    checkTimeNs += elapsedNs;
    return isResending && remainingNs < 0;
  }

  void markSettled() {
    isResending = false;
  }
}
