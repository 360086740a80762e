package org.bilbrook.tools.load;

import java.util.concurrent.locks.LockSupport;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemEpochNanoClock;

/**
 * True time in epoch nanoseconds: the host's monotonic clock plus an offset. On one machine the
 * offset is constant. A remote load process steers it towards the coordinator's clock. Thread-safe.
 */
public final class TrueClock implements NanoClock {
  private record Segment(long startHostNs, long startTrueNs, double rateCorrection) {
    long toTrueNs(long hostNs) {
      long elapsedNs = hostNs - startHostNs;
      return startTrueNs + elapsedNs + (long) (elapsedNs * rateCorrection);
    }
  }

  private volatile Segment segment;

  /** Creates a clock that starts at the host's real-time clock. */
  public TrueClock() {
    NanoClock epochClock = new SystemEpochNanoClock()::nanoTime;
    long shortestNs = Long.MAX_VALUE;
    Segment best = new Segment(System.nanoTime(), epochClock.nanoTime(), 0);
    // The first readings are slow, because they load classes.
    for (int attempt = 0; attempt < 100; attempt++) {
      long beforeNs = System.nanoTime();
      long epochNs = epochClock.nanoTime();
      long elapsedNs = System.nanoTime() - beforeNs;
      if (elapsedNs < shortestNs) {
        shortestNs = elapsedNs;
        best = new Segment(beforeNs + elapsedNs / 2, epochNs, 0);
      }
    }
    segment = best;
  }

  /** Creates a clock that is {@code offsetNs} ahead of the host's monotonic clock. */
  TrueClock(long offsetNs) {
    segment = new Segment(0, offsetNs, 0);
  }

  @Override
  public long nanoTime() {
    return segment.toTrueNs(System.nanoTime());
  }

  /** Converts a recent reading of the host's monotonic clock. */
  public long toTrueTimeNs(long hostNs) {
    return segment.toTrueNs(hostNs);
  }

  /** Blocks until {@code timeNs}, plus the scheduler's wake-up latency. */
  public void sleepUntil(long timeNs) throws InterruptedException {
    for (long delayNs = timeNs - nanoTime(); delayNs > 0; delayNs = timeNs - nanoTime()) {
      LockSupport.parkNanos(delayNs);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }

  /** Steps the clock. Allowed only before any client reads it. */
  public void stepClock(long stepNs) {
    Segment current = segment;
    segment =
        new Segment(
            current.startHostNs(), current.startTrueNs() + stepNs, current.rateCorrection());
  }

  /**
   * Makes the clock run at {@code 1 + rateCorrection} times the host's rate from {@code hostNs} on.
   */
  public void setRateCorrection(long hostNs, double rateCorrection) {
    segment = new Segment(hostNs, segment.toTrueNs(hostNs), rateCorrection);
  }
}
