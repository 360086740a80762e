package org.bilbrook.core.clock;

/**
 * The interval that must contain a remote monotonic clock's offset, because no message arrives
 * before it is sent. It assumes nothing about the path, only a limit on the clock's rate error.
 */
final class CausalBracket {
  /** Covers an oscillator's error together with the kernel's 500 ppm frequency adjustment. */
  static final double MAX_RATE_ERROR = 1e-3;

  private double probeMinNs;
  private double probeMaxNs;
  private double minNs = Double.NEGATIVE_INFINITY;
  private double maxNs = Double.POSITIVE_INFINITY;
  private double previousMonotonicNs;

  /**
   * Intersects the interval with one probe's. If they are disjoint, the probe's replaces it.
   *
   * @return the gap between disjoint intervals, otherwise 0
   */
  double addProbe(
      double monotonicNs, double uplinkTransitNs, double downlinkTransitNs, double heldNs) {
    double driftNs = MAX_RATE_ERROR * Math.abs(monotonicNs - previousMonotonicNs);
    previousMonotonicNs = monotonicNs;
    probeMinNs = -uplinkTransitNs;
    probeMaxNs = Math.max(probeMinNs, downlinkTransitNs + MAX_RATE_ERROR * heldNs);
    minNs = Math.max(minNs - driftNs, probeMinNs);
    maxNs = Math.min(maxNs + driftNs, probeMaxNs);
    double gapNs = minNs - maxNs;

    if (gapNs <= 0) {
      return 0;
    }

    minNs = probeMinNs;
    maxNs = probeMaxNs;
    return gapNs;
  }

  /** Returns how far the latest probe's own interval, which a fast slew cannot outrun, reaches. */
  double getProbeRadiusNs(double centreNs) {
    return Math.max(probeMaxNs - centreNs, centreNs - probeMinNs);
  }

  void clear() {

    minNs = Double.NEGATIVE_INFINITY;
    maxNs = Double.POSITIVE_INFINITY;
  }

  double getMinNs() {
    return minNs;
  }

  double getMaxNs() {
    return maxNs;
  }
}
