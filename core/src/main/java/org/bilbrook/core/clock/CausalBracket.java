package org.bilbrook.core.clock;

/**
 * The interval that must contain a remote monotonic clock's offset, because no message arrives
 * before it is sent. It assumes nothing about the path, only a limit on the clock's rate error.
 */
final class CausalBracket {
  /** Covers an oscillator's error together with the kernel's 500 ppm frequency adjustment. */
  static final double MAX_RATE_ERROR = 1e-3;

  /** Covers chrony's default {@code maxslewrate} of 83,333 ppm. */
  static final double MAX_SLEW_RATE = 0.1;

  private final double maxRate;
  private double minNs = Double.NEGATIVE_INFINITY;
  private double maxNs = Double.POSITIVE_INFINITY;
  private double previousMonotonicNs;
  private double probeMinNs;
  private double probeMaxNs;

  /** The interval widens at {@code maxRate} between probes. */
  CausalBracket(double maxRate) {
    this.maxRate = maxRate;
  }

  /**
   * Intersects the interval with one probe's. If they are disjoint, the probe's replaces it.
   *
   * @return the gap between disjoint intervals, otherwise 0
   */
  double addProbe(
      double monotonicNs, double uplinkTransitNs, double downlinkTransitNs, double heldNs) {
    double driftNs = maxRate * Math.abs(monotonicNs - previousMonotonicNs);
    previousMonotonicNs = monotonicNs;
    probeMinNs = -uplinkTransitNs;
    probeMaxNs = Math.max(probeMinNs, downlinkTransitNs + maxRate * heldNs);
    minNs = Math.max(minNs - driftNs, probeMinNs);
    maxNs = Math.min(maxNs + driftNs, probeMaxNs);
    double gapNs = minNs - maxNs;
    if (gapNs <= 0) {
      return 0;
    }
    restartFromProbe();
    return gapNs;
  }

  /** Replaces the interval with the last probe's. */
  void restartFromProbe() {
    minNs = probeMinNs;
    maxNs = probeMaxNs;
  }

  double getMinNs() {
    return minNs;
  }

  double getMaxNs() {
    return maxNs;
  }
}
