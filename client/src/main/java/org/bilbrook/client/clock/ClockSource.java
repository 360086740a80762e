package org.bilbrook.client.clock;

import org.bilbrook.core.clock.Probe;

/**
 * The clock that stamps a gateway's orders, with what its synchronization daemon knows about its
 * error. Every method is called on the hot path and must neither block nor allocate.
 */
public interface ClockSource {
  /** Value of {@link #getBoundNs()} when the error is unknown. */
  long NO_BOUND = Probe.NO_BOUND;

  /** Returns the current reading in epoch nanoseconds. */
  long getTimeNs();

  /** Returns the largest possible error of a reading taken now, or {@link #NO_BOUND}. */
  long getBoundNs();

  /** Returns a counter that increases by one whenever the clock is stepped instead of slewed. */
  default int getStepCount() {
    return 0;
  }
}
