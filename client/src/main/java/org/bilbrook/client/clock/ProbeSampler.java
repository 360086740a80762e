package org.bilbrook.client.clock;

import org.agrona.concurrent.NanoClock;
import org.bilbrook.core.clock.Probe;

/** Fills the probe fields of outgoing frames. One per connection; not thread-safe. */
public final class ProbeSampler {
  private final ClockSource source;
  private final NanoClock monotonicClock;
  private final Probe probe = new Probe();
  private long echoNs = Probe.NO_ECHO;
  private long echoReceiveTimeNs;
  private long previousBoundNs;

  public ProbeSampler(ClockSource source, NanoClock monotonicClock) {
    this.source = source;
    this.monotonicClock = monotonicClock;
  }

  /**
   * Records a timestamp from the service, to be echoed.
   *
   * @param receiveTimeNs time of the socket read, on this sampler's monotonic clock
   */
  public void recordServiceTime(long serviceTimeNs, long receiveTimeNs) {
    echoNs = serviceTimeNs;
    echoReceiveTimeNs = receiveTimeNs;
  }

  /** Discards the echo. Call it when the connection closes. */
  public void clearEcho() {
    echoNs = Probe.NO_ECHO;
  }

  /**
   * Reads the clocks. Call it immediately before the socket write, since any delay in between looks
   * like a longer uplink.
   *
   * @return a probe that is valid until the next call
   */
  public Probe sampleProbe() {
    long boundNs = source.getBoundNs();
    // The frame's orders were stamped since the previous probe, possibly under a larger bound.
    long frameBoundNs =
        boundNs < 0 || previousBoundNs < 0 ? Probe.NO_BOUND : Math.max(boundNs, previousBoundNs);
    previousBoundNs = boundNs;
    // Read first, so that a stall between the two reads cannot overstate the held time.
    long monotonicNs = monotonicClock.nanoTime();
    long readingNs = source.getTimeNs();
    long heldNs = echoNs == Probe.NO_ECHO ? 0 : monotonicNs - echoReceiveTimeNs;
    return probe.set(readingNs, monotonicNs, echoNs, heldNs, frameBoundNs, source.getStepCount());
  }
}
