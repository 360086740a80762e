package org.bilbrook.core.clock;

/** Estimates the one-way delay from a relay to one participant. Not thread-safe. */
public final class PathDelayEstimator {
  /**
   * The round trip is the minimum over one to two of these periods. Participants probe too rarely
   * for the estimator's own horizon to hold an exchange without queueing.
   */
  private static final long PERIOD_NS = 10_000_000_000L;

  private static final long NO_ROUND_TRIP = Long.MAX_VALUE;

  private final OffsetEstimator estimator = new OffsetEstimator();
  private long periodIndex;
  private long minRoundTripNs = NO_ROUND_TRIP;
  private long previousMinRoundTripNs = NO_ROUND_TRIP;

  /**
   * Adds a probe from the participant. If it reports a bound, its reading also reveals an
   * asymmetric path; otherwise the delay is half the round trip.
   *
   * @param receiveTimeNs market time of the socket read
   */
  public void addProbe(Probe probe, long receiveTimeNs) {
    if (probe.getEchoNs() != Probe.NO_ECHO) {
      estimator.addProbe(probe, receiveTimeNs, 0);
      if (receiveTimeNs / PERIOD_NS != periodIndex) {
        periodIndex = receiveTimeNs / PERIOD_NS;
        previousMinRoundTripNs = minRoundTripNs;
        minRoundTripNs = NO_ROUND_TRIP;
      }
      long roundTripNs = receiveTimeNs - probe.getEchoNs() - probe.getHeldNs();
      minRoundTripNs = Math.min(minRoundTripNs, Math.max(0, roundTripNs));
    }
  }

  /** Returns the downlink delay without queueing, or 0 before the first echo. */
  public long getDownlinkDelayNs() {
    if (estimator.getProbeCount() == 0) {
      return 0;
    }
    double halfRoundTripNs = Math.min(minRoundTripNs, previousMinRoundTripNs) / 2.0;
    return Math.round(
        halfRoundTripNs
            + Numbers.clampMagnitude(estimator.asymmetry.getAsymmetryNs(), halfRoundTripNs));
  }
}
