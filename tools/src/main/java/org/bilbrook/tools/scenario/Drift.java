package org.bilbrook.tools.scenario;

/** A sawtooth error: it accumulates at a constant rate and is slewed back to 0 at an interval. */
final class Drift {
  private static final double SLEW_RATE = 500e-6;

  private final double rate;
  private final long intervalNs;
  private final double slewDurationNs;
  private final double peakNs;
  private long resyncTimeNs;

  /** {@code resyncTimeNs} is any time at which a slew starts. */
  Drift(double driftPpm, long intervalNs, long resyncTimeNs) {
    this.rate = driftPpm * 1e-6;
    this.intervalNs = intervalNs;
    this.resyncTimeNs = resyncTimeNs;
    slewDurationNs = intervalNs * Math.abs(rate) / (SLEW_RATE + Math.abs(rate));
    peakNs = rate * (intervalNs - slewDurationNs);
  }

  /** Returns the signed error just before a resynchronization. */
  double getPeakNs() {
    return peakNs;
  }

  double getErrorNs(long timeNs) {
    long phaseNs = timeNs - resyncTimeNs;
    if (phaseNs < 0 || phaseNs >= intervalNs) {
      phaseNs = Math.floorMod(phaseNs, intervalNs);
      resyncTimeNs = timeNs - phaseNs;
    }
    return phaseNs < slewDurationNs
        ? peakNs - Math.copySign(SLEW_RATE, rate) * phaseNs
        : rate * (phaseNs - slewDurationNs);
  }
}
