package org.bilbrook.client.participant;

import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.core.clock.Probe;

/**
 * Bounds the time for which this host may have been suspended since its last answered probe. A
 * suspension stops the monotonic clocks, so it looks like a forward step of the wall clock.
 */
final class SuspensionDetector {
  private final ClockSource clockSource;
  private int stepCount;

  /** The wall clock minus the monotonic clock, after {@link #stepCount} steps. */
  private long wallOffsetNs;

  private boolean hasProbe;
  private long lastProbeTimeNs;
  private long lastProbeBeforeStepNs;
  private long maxSuspensionNs;

  SuspensionDetector(ClockSource clockSource) {
    this.clockSource = clockSource;
  }

  /** Returns the sum of the forward steps that no answered probe follows. */
  long updateMaxSuspensionNs(long monotonicNs) {
    int newStepCount = clockSource.getStepCount();
    if (newStepCount != stepCount) {
      long offsetNs = clockSource.getTimeNs() - monotonicNs;
      if (hasProbe && offsetNs > wallOffsetNs) {
        maxSuspensionNs += offsetNs - wallOffsetNs;
        lastProbeBeforeStepNs = lastProbeTimeNs;
      }
      stepCount = newStepCount;
      wallOffsetNs = offsetNs;
    }
    return maxSuspensionNs;
  }

  /** Call {@link #updateMaxSuspensionNs} before sampling {@code probe}. */
  void recordProbe(Probe probe) {
    // After a further step, the probe's reading may precede it or follow it.
    if (probe.getStepCount() == stepCount) {
      wallOffsetNs = probe.getReadingNs() - probe.getMonotonicNs();
    }
    hasProbe = true;
    lastProbeTimeNs = probe.getMonotonicNs();
  }

  /** Returns whether the probe sent at {@code monotonicNs} is the first answered after a step. */
  boolean recordEcho(long monotonicNs) {
    if (maxSuspensionNs == 0 || monotonicNs - lastProbeBeforeStepNs <= 0) {
      return false;
    }
    maxSuspensionNs = 0;
    return true;
  }
}
