package org.bilbrook.core.clock;

/** Estimates the one-way delay from a relay to one participant. Not thread-safe. */
public final class PathDelayEstimator {
  private final OffsetEstimator estimator = new OffsetEstimator();

  /**
   * Adds a probe from the participant. If it reports a bound, its reading also reveals an
   * asymmetric path; otherwise the delay is half the round trip.
   *
   * @param receiveTimeNs market time of the socket read
   */
  public void addProbe(Probe probe, long receiveTimeNs) {
    if (probe.getEchoNs() != Probe.NO_ECHO) {
      estimator.addProbe(probe, receiveTimeNs, 0);
    }
  }

  /** Returns the downlink delay without queueing, or 0 before the first echo. */
  public long getDownlinkDelayNs() {
    if (estimator.getProbeCount() == 0) {
      return 0;
    }
    double halfRoundTripNs = estimator.link.getHalfRoundTripNs();
    return Math.round(
        halfRoundTripNs
            + Numbers.clampMagnitude(estimator.asymmetry.getAsymmetryNs(), halfRoundTripNs));
  }
}
