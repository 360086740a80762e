package org.bilbrook.client.clock;

import java.time.Duration;
import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.SystemEpochNanoClock;

/** The host's real-time clock, with a constant reported bound or none. */
public final class SystemClockSource implements ClockSource {
  private final EpochNanoClock clock = new SystemEpochNanoClock();
  private final long boundNs;

  private SystemClockSource(long boundNs) {
    this.boundNs = boundNs;
  }

  /** Returns a source that reports no bound, so that the service relies on probes alone. */
  public static SystemClockSource createWithoutBound() {
    return new SystemClockSource(NO_BOUND);
  }

  /** Returns a source that reports {@code bound}, which the firm guarantees by other means. */
  public static SystemClockSource createWithFixedBound(Duration bound) {
    if (bound.isNegative()) {
      throw new IllegalArgumentException("bound must not be negative: " + bound);
    }
    return new SystemClockSource(bound.toNanos());
  }

  @Override
  public long getTimeNs() {
    return clock.nanoTime();
  }

  @Override
  public long getBoundNs() {
    return boundNs;
  }
}
