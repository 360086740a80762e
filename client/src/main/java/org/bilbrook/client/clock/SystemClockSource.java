package org.bilbrook.client.clock;

import java.time.Duration;
import org.bilbrook.transport.HostClocks;

/**
 * The host's real-time clock, with a constant reported bound or none. A step is detected as a
 * change of its offset from the monotonic clock. Thread-safe.
 */
public final class SystemClockSource implements ClockSource {
  private static final long MIN_STEP_NS = 20_000;

  private final HostClocks clocks;
  private final long boundNs;
  private volatile long offsetNs;
  private volatile int stepCount;

  SystemClockSource(HostClocks clocks, long boundNs) {
    this.clocks = clocks;
    this.boundNs = boundNs;
    offsetNs = clocks.measureOffsetNs();
  }

  /** Returns a source that reports no bound, so that the service relies on probes alone. */
  public static SystemClockSource createWithoutBound() {
    return new SystemClockSource(HostClocks.SYSTEM, NO_BOUND);
  }

  /** Returns a source that reports {@code bound}, which the firm guarantees by other means. */
  public static SystemClockSource createWithFixedBound(Duration bound) {
    if (bound.isNegative() || bound.isZero()) {
      throw new IllegalArgumentException("bound must be positive, but is " + bound);
    }
    return new SystemClockSource(HostClocks.SYSTEM, bound.toNanos());
  }

  /** Also looks for a step, so that one that is undone before the next probe is counted. */
  @Override
  public long getTimeNs() {
    long timeNs = clocks.realTimeClock().nanoTime();
    if (Math.abs(timeNs - clocks.monotonicClock().nanoTime() - offsetNs) > MIN_STEP_NS) {
      confirmStep();
    }
    return timeNs;
  }

  @Override
  public long getBoundNs() {
    return boundNs;
  }

  @Override
  public int getStepCount() {
    getTimeNs();
    return stepCount;
  }

  /** Measures again, because a stall between two reads looks like a step. */
  private synchronized void confirmStep() {
    long newOffsetNs = clocks.measureOffsetNs();
    if (Math.abs(newOffsetNs - offsetNs) > MIN_STEP_NS) {
      offsetNs = newOffsetNs;
      stepCount = stepCount + 1;
    }
  }
}
