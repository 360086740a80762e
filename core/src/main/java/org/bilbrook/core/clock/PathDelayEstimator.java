package org.bilbrook.core.clock;

/**
 * Estimates the one-way delay from a relay to one participant, from the exchange with the shortest
 * recent round trip. Participants probe too rarely for {@link OffsetEstimator}, which would take
 * their queueing for path; see journal/path-compensation.md. Not thread-safe.
 */
public final class PathDelayEstimator {
  /** The best exchange is kept for one to two of these periods. */
  private static final long PERIOD_NS = 10_000_000_000L;

  private static final long NO_ROUND_TRIP = Long.MAX_VALUE;

  private long periodIndex;
  private long roundTripNs = NO_ROUND_TRIP;
  private long downlinkNs;
  private long previousRoundTripNs = NO_ROUND_TRIP;
  private long previousDownlinkNs;

  /**
   * Adds a probe from the participant. The delay is half the round trip, moved as far as is needed
   * to agree with the probe's reading and reported bound, if it has one.
   *
   * @param receiveTimeNs market time of the socket read
   */
  public void addProbe(Probe probe, long receiveTimeNs) {
    if (probe.getEchoNs() == Probe.NO_ECHO) {
      return;
    }
    if (receiveTimeNs / PERIOD_NS != periodIndex) {
      periodIndex = receiveTimeNs / PERIOD_NS;
      previousRoundTripNs = roundTripNs;
      previousDownlinkNs = downlinkNs;
      roundTripNs = NO_ROUND_TRIP;
    }
    long sampleNs = Math.max(0, receiveTimeNs - probe.getEchoNs() - probe.getHeldNs());
    if (sampleNs >= roundTripNs) {
      return;
    }
    roundTripNs = sampleNs;
    downlinkNs = sampleNs / 2;
    long boundNs = probe.getReportedBoundNs();
    long measuredNs = probe.getReadingNs() - probe.getHeldNs() - probe.getEchoNs();
    // A reading that contradicts causality refutes the bound, and is ignored.
    if (boundNs >= 0 && measuredNs + boundNs >= 0 && measuredNs - boundNs <= sampleNs) {
      downlinkNs = Math.max(measuredNs - boundNs, Math.min(measuredNs + boundNs, downlinkNs));
    }
  }

  /** Returns the downlink delay without queueing, or 0 before the first echo. */
  public long getDownlinkDelayNs() {
    return roundTripNs <= previousRoundTripNs ? downlinkNs : previousDownlinkNs;
  }
}
