package org.bilbrook.transport;

import org.agrona.concurrent.EpochNanoClock;
import org.agrona.concurrent.NanoClock;
import org.agrona.concurrent.SystemEpochNanoClock;
import org.agrona.concurrent.SystemNanoClock;

/** A host's real-time and monotonic clocks. Linux slews both alike and steps only the first. */
public record HostClocks(NanoClock monotonicClock, EpochNanoClock realTimeClock) {
  public static final HostClocks SYSTEM =
      new HostClocks(SystemNanoClock.INSTANCE, new SystemEpochNanoClock());

  private static final int READ_COUNT = 3;

  /** Returns real time minus monotonic time, from the least interrupted of several readings. */
  public long measureOffsetNs() {
    long minDurationNs = Long.MAX_VALUE;
    long offsetNs = 0;
    for (int attempt = 0; attempt < READ_COUNT; attempt++) {
      long startNs = monotonicClock.nanoTime();
      long realTimeNs = realTimeClock.nanoTime();
      long durationNs = monotonicClock.nanoTime() - startNs;
      if (durationNs < minDurationNs) {
        minDurationNs = durationNs;
        offsetNs = realTimeNs - startNs - durationNs / 2;
      }
    }
    return offsetNs;
  }
}
