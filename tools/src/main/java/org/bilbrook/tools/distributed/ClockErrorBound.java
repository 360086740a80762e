package org.bilbrook.tools.distributed;

import java.util.ArrayList;
import java.util.List;

/**
 * Bounds the largest error that a steered clock has had. The offset between two oscillators changes
 * slowly, so fast exchanges before and after a period of congestion also bound it during that
 * period. See journal/distributed-load.md. Thread-safe.
 */
final class ClockErrorBound {
  /** A bound on the reference's oscillator minus this host's, at a time of this host. */
  record Bound(long hostNs, long offsetNs) {}

  /** The tightest bounds of one window, and the offset that the clock applied at its end. */
  private record Sample(Bound lower, Bound upper, Bound applied) {}

  private final List<Sample> samples = new ArrayList<>();
  private final double maxRateError;
  private double rate;
  private int firstMeasuredIndex;

  /**
   * @param maxRateError how far the offset's rate of change may be from the fitted one. It is
   *     raised if the exchanges contradict it.
   */
  ClockErrorBound(double maxRateError) {
    this.maxRateError = maxRateError;
  }

  /** Adds a window, with the latest fit of the offset's rate of change. */
  synchronized void addWindow(Bound lower, Bound upper, Bound applied, double fittedRate) {
    samples.add(new Sample(lower, upper, applied));
    rate = fittedRate;
  }

  /** Disregards the errors before the latest window. Earlier exchanges still count as evidence. */
  synchronized void startMeasurement() {
    firstMeasuredIndex = Math.max(0, samples.size() - 1);
  }

  synchronized long computeMaxErrorNs() {
    for (double rateError = maxRateError; ; rateError *= 2) {
      long errorNs = computeMaxErrorNs(rateError);
      if (errorNs >= 0) {
        return errorNs;
      }
    }
  }

  /** Returns -1 if no offset satisfies all bounds under {@code rateError}. */
  private long computeMaxErrorNs(double rateError) {
    double maxErrorNs = 0;
    Sample previous = null;
    for (Sample sample : samples.subList(firstMeasuredIndex, samples.size())) {
      Bound applied = sample.applied();
      double lowerNs = Double.NEGATIVE_INFINITY;
      double upperNs = Double.POSITIVE_INFINITY;
      for (Sample other : samples) {
        lowerNs = Math.max(lowerNs, projectBound(other.lower(), applied, -rateError));
        upperNs = Math.min(upperNs, projectBound(other.upper(), applied, rateError));
      }
      if (lowerNs > upperNs) {
        return -1;
      }
      long gapNs = previous == null ? 0 : applied.hostNs() - previous.applied().hostNs();
      maxErrorNs = Math.max(maxErrorNs, Math.max(-lowerNs, upperNs) + rateError * gapNs / 2);
      previous = sample;
    }
    return (long) Math.ceil(maxErrorNs);
  }

  /** Returns {@code bound} at the time of {@code origin} and relative to it, widened by its age. */
  private double projectBound(Bound bound, Bound origin, double signedRateError) {
    long ageNs = origin.hostNs() - bound.hostNs();
    return bound.offsetNs() - origin.offsetNs() + rate * ageNs + signedRateError * Math.abs(ageNs);
  }
}
