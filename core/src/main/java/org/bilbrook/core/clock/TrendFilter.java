package org.bilbrook.core.clock;

/**
 * A Kalman filter over a value and its rate, with one measurement for each block. Its time constant
 * follows from the measurements' noise: 0.15 s at 2 µs, and 2 s at 300 µs.
 */
final class TrendFilter {
  /** In ns² per ns: 2 µs of wander in a second. */
  private static final double VALUE_DIFFUSION = 4e-3;

  /** Per ns: 32 ppm in a second. */
  private static final double RATE_DIFFUSION = 1e-18;

  private static final double INITIAL_RATE_VARIANCE = Numbers.square(20e-6);
  private static final double OUTLIER_SCORE = 2.2;
  private static final double MAX_EXTRAPOLATION_NS = 200e6;

  private boolean hasValue;
  private long timeNs;
  private double valueNs;
  private double rate;
  private double valueVariance;
  private double covariance;
  private double rateVariance;
  private double previousOutlierNs;

  void reset() {
    hasValue = false;
  }

  /** Adds a measurement. One outlier is ignored, and a second one on its side is followed. */
  void addMeasurement(long nowNs, double measuredNs, double variance) {
    if (!hasValue) {
      hasValue = true;
      timeNs = nowNs;
      restartAt(measuredNs, variance, 0);
      return;
    }
    double elapsedNs = predictState(nowNs);
    double innovationNs = measuredNs - valueNs;
    double totalVariance = valueVariance + variance;
    if (Math.abs(innovationNs) <= OUTLIER_SCORE * Math.sqrt(totalVariance)) {
      previousOutlierNs = 0;
      double gain = valueVariance / totalVariance;
      valueNs += gain * innovationNs;
      rate += covariance / totalVariance * innovationNs;
      rateVariance = Math.max(0, rateVariance - covariance * covariance / totalVariance);
      covariance *= 1 - gain;
      valueVariance *= 1 - gain;
    } else if (innovationNs * previousOutlierNs > 0) {
      double newRate = rate + (innovationNs - previousOutlierNs) / elapsedNs;
      restartAt(
          measuredNs, variance, Math.abs(newRate) < CausalBracket.MAX_RATE_ERROR ? newRate : 0);
      rateVariance += 2 * variance / Numbers.square(elapsedNs);
      rateVariance = Math.min(rateVariance, Numbers.square(CausalBracket.MAX_RATE_ERROR));
    } else {
      previousOutlierNs = innovationNs;
    }
  }

  /** Holds the value through a block without a measurement. */
  void holdValue(long nowNs) {
    predictState(nowNs);
    rate /= 2;
  }

  void moveValue(double distanceNs) {
    valueNs += distanceNs;
  }

  double getValueNs(long nowNs) {
    return valueNs + rate * Numbers.clamp((double) (nowNs - timeNs), 0, MAX_EXTRAPOLATION_NS);
  }

  /** Returns how fast the value grows, in nanoseconds per nanosecond. */
  double getRate() {
    return rate;
  }

  double getVariance() {
    return valueVariance;
  }

  private void restartAt(double measuredNs, double variance, double newRate) {
    valueNs = measuredNs;
    rate = newRate;
    valueVariance = variance;
    covariance = 0;
    rateVariance = INITIAL_RATE_VARIANCE;
    previousOutlierNs = 0;
  }

  /** Returns the time by which the state was advanced. */
  private double predictState(long nowNs) {
    double elapsedNs = Numbers.clamp((double) (nowNs - timeNs), 1e6, MAX_EXTRAPOLATION_NS);
    timeNs = nowNs;
    valueNs += rate * elapsedNs;
    valueVariance += elapsedNs * (2 * covariance + elapsedNs * rateVariance + VALUE_DIFFUSION);
    covariance += elapsedNs * rateVariance;
    rateVariance += elapsedNs * RATE_DIFFUSION;
    return elapsedNs;
  }
}
