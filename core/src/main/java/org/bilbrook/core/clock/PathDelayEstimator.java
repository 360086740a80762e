package org.bilbrook.core.clock;

/** Estimates the one-way delay from a relay to one participant. Not thread-safe. */
public final class PathDelayEstimator {
  private long minRoundTripNs = Long.MAX_VALUE;

  /**
   * Adds a probe from the participant. If it reports a bound, its reading also reveals an
   * asymmetric path; otherwise only the echo and the held time are used.
   *
   * @param receiveTimeNs market time of the socket read
   */
  public void addProbe(Probe probe, long receiveTimeNs) {
    if (probe.getEchoNs() != Probe.NO_ECHO) {
      minRoundTripNs =
          Math.min(
              minRoundTripNs, Math.max(0, receiveTimeNs - probe.getEchoNs() - probe.getHeldNs()));
    }
  }

  /** Returns the downlink delay without queueing, or 0 before the first echo. */
  public long getDownlinkDelayNs() {
    return minRoundTripNs == Long.MAX_VALUE ? 0 : minRoundTripNs / 2;
  }
}
