package org.bilbrook.server.node.time;

/**
 * A Kalman filter for the rate of the offset between two oscillators. The measured offset may jump
 * when the path changes, and a jump does not affect the rate.
 */
final class RateFilter {
  /** Twice the largest oscillator error that Linux can correct. */
  private static final double MAX_RATE = 1e-3;

  private static final double INITIAL_RATE_DEVIATION = 100e-6;

  /** The rate's random walk: 0.05 ppm in one second. */
  private static final double RATE_VARIANCE_PER_NS = 0.05e-6 * 0.05e-6 / 1e9;

  /** A measurement this many standard deviations from the prediction is a jump. */
  private static final double JUMP_DEVIATION_COUNT = 5;

  /** A jump on an unchanged path may be due to a wrong rate, whose variance grows by this. */
  private static final double JUMP_RATE_VARIANCE = 2e-6 * 2e-6;

  private double offsetNs;
  private double rate;
  private double offsetVariance;
  private double covariance;
  private double rateVariance = INITIAL_RATE_DEVIATION * INITIAL_RATE_DEVIATION;

  /**
   * Adds an offset that was measured {@code elapsedNs} after the previous one.
   *
   * @param noiseNs the measurement's standard deviation
   * @param pathChangeNs how far a change of the path may have moved the measurement
   */
  void addOffset(double measuredNs, double elapsedNs, double noiseNs, double pathChangeNs) {
    offsetNs += rate * elapsedNs;
    offsetVariance +=
        elapsedNs * (2 * covariance + elapsedNs * rateVariance) + pathChangeNs * pathChangeNs;
    covariance += elapsedNs * rateVariance;
    rateVariance += elapsedNs * RATE_VARIANCE_PER_NS;

    double residualNs = measuredNs - offsetNs;
    if (Math.abs(residualNs)
        > JUMP_DEVIATION_COUNT * Math.sqrt(offsetVariance + noiseNs * noiseNs)) {
      offsetVariance += residualNs * residualNs;
      rateVariance += JUMP_RATE_VARIANCE;
    }
    double residualVariance = offsetVariance + noiseNs * noiseNs;
    double retainedShare = noiseNs * noiseNs / residualVariance;
    offsetNs = measuredNs - retainedShare * residualNs;
    rate = Math.clamp(rate + residualNs * covariance / residualVariance, -MAX_RATE, MAX_RATE);
    rateVariance -= covariance * covariance / residualVariance;
    offsetVariance *= retainedShare;
    covariance *= retainedShare;
  }

  /** Allows for a change of the rate by {@code rateError}, which the next offsets then measure. */
  void widenRate(double rateError) {
    rateVariance += rateError * rateError;
  }

  /** Returns how fast the offset grows, in nanoseconds per nanosecond. */
  double getRate() {
    return rate;
  }

  double getRateDeviation() {
    return Math.sqrt(rateVariance);
  }
}
