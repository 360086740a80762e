package org.bilbrook.server.node.time;

/**
 * Detects an abrupt change of an oscillator's rate, as after a live migration, which {@link
 * RateFilter} would take for noise, jumps and changes of the path. It sums the offset's movement
 * beyond the estimated rate until neither noise nor the path explains the sum.
 */
final class RateChangeDetector {
  /** Three standard deviations of the difference between two measurements. */
  private static final double MIN_NOISE_RATIO = 4.25;

  /** One jump can span two consecutive sums. */
  private static final int MIN_RUN_LENGTH = 3;

  private double expectedNs;
  private double startHalfRoundTripNs;
  private double durationNs;
  private double previousRateError;
  private int runLength;

  /**
   * Adds an offset that was measured {@code elapsedNs} after the previous one.
   *
   * @return the error of {@code rate}, once consecutive sums agree on it; otherwise 0
   */
  double addOffset(
      double measuredNs, double elapsedNs, double rate, double halfRoundTripNs, double noiseNs) {
    expectedNs += rate * elapsedNs;
    durationNs += elapsedNs;
    double excessNs = measuredNs - expectedNs;
    // A path moves the offset by at most the change of half its round trip.
    if (Math.abs(excessNs)
        <= MIN_NOISE_RATIO * noiseNs + Math.abs(halfRoundTripNs - startHalfRoundTripNs)) {
      return 0;
    }
    double rateError = excessNs / durationNs;
    double ratio = rateError / previousRateError;
    runLength = ratio > 0.2 && ratio < 5 ? runLength + 1 : 1;
    previousRateError = rateError;
    expectedNs = measuredNs;
    startHalfRoundTripNs = halfRoundTripNs;
    durationNs = 0;
    return runLength >= MIN_RUN_LENGTH ? rateError : 0;
  }
}
