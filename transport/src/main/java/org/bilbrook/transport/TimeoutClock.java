package org.bilbrook.transport;

/**
 * Measures time for timeouts, leaving out the pauses of the calling thread. A peer's messages are
 * not read during such a pause, so it must not count as the peer's silence.
 */
public final class TimeoutClock {
  private static final int MIN_CHECKS_PER_TIMEOUT = 4;

  private long readingNs;
  private long elapsedNs;

  /** Starts at the monotonic time {@code nowNs}. */
  public TimeoutClock(long nowNs) {
    readingNs = nowNs;
  }

  /** Sets the elapsed time to 0. */
  public void restartAt(long nowNs) {
    readingNs = nowNs;
    elapsedNs = 0;
  }

  /** Counts the time since the previous call, up to {@code maxStepNs}, and returns that step. */
  public long advanceTo(long nowNs, long maxStepNs) {
    long stepNs = Math.max(0, Math.min(nowNs - readingNs, maxStepNs));
    readingNs = nowNs;
    elapsedNs += stepNs;
    return stepNs;
  }

  /** Advances by at most a quarter of {@code timeoutNs}, and returns whether that has elapsed. */
  public boolean checkExpiry(long nowNs, long timeoutNs) {
    advanceTo(nowNs, timeoutNs / MIN_CHECKS_PER_TIMEOUT + 1);
    return elapsedNs >= timeoutNs;
  }

  public long getElapsedNs() {
    return elapsedNs;
  }
}
