package org.bilbrook.core.ordering;

import java.util.Arrays;

/**
 * An immutable piecewise-uniform distribution with median zero: each of the {@link #BIN_COUNT}
 * intervals between consecutive knots holds the same probability. Location is kept apart from the
 * shape, so that results for a pair of shapes stay valid when offsets change.
 */
final class Shape implements Comparable<Shape> {
  static final int BIN_COUNT = 32;
  static final int MEDIAN_INDEX = BIN_COUNT / 2;

  /** A Newton step from this close to the target probability leaves a negligible error. */
  private static final double NEWTON_TOLERANCE = 2e-5;

  private static final double MIN_BRACKET_NS = 1e-4;

  private final double[] knotsNs = new double[BIN_COUNT + 1];
  private final double[] densities = new double[BIN_COUNT];
  private final double meanNs;
  private final double deviationNs;
  private final double inversePeakDensity;
  private final double inverseDensityNorm;
  private final int hash;

  /**
   * Creates the shape of a distribution.
   *
   * @param quantilesNs strictly increasing quantiles at probabilities {@code i / BIN_COUNT}
   */
  Shape(int[] quantilesNs) {
    if (quantilesNs.length != BIN_COUNT + 1) {
      throw new IllegalArgumentException(
          "expected " + (BIN_COUNT + 1) + " knots, got " + quantilesNs.length);
    }
    for (int i = 0; i <= BIN_COUNT; i++) {
      knotsNs[i] = (double) quantilesNs[i] - quantilesNs[MEDIAN_INDEX];
    }
    double sum = 0;
    double squareSum = 0;
    double peakDensity = 0;
    double densitySum = 0;
    for (int i = 0; i < BIN_COUNT; i++) {
      double low = knotsNs[i];
      double high = knotsNs[i + 1];
      if (high <= low) {
        throw new IllegalArgumentException(
            "knots must increase strictly: " + Arrays.toString(quantilesNs));
      }
      densities[i] = 1 / (BIN_COUNT * (high - low));
      sum += (low + high) / 2;
      squareSum += (low * low + low * high + high * high) / 3;
      peakDensity = Math.max(peakDensity, densities[i]);
      densitySum += densities[i];
    }
    meanNs = sum / BIN_COUNT;
    deviationNs = Math.sqrt(squareSum / BIN_COUNT - meanNs * meanNs);
    inversePeakDensity = 1 / peakDensity;
    inverseDensityNorm = Math.sqrt(BIN_COUNT / densitySum);
    hash = Arrays.hashCode(knotsNs);
  }

  double getKnotNs(int index) {
    return knotsNs[index];
  }

  double getMeanNs() {
    return meanNs;
  }

  double getDeviationNs() {
    return deviationNs;
  }

  /** Returns {@code P(X <= valueNs)}. */
  double getProbabilityBelow(double valueNs) {
    int found = Arrays.binarySearch(knotsNs, valueNs);
    int bin = found >= 0 ? found : -found - 2;
    if (bin < 0 || bin >= BIN_COUNT) {
      return bin < 0 ? 0 : 1;
    }
    return (double) bin / BIN_COUNT + (valueNs - knotsNs[bin]) * densities[bin];
  }

  /** Returns {@code E[max(valueNs - X, 0)]}, the integral of the distribution function. */
  double getExpectedShortfallNs(double valueNs) {
    double sum = 0;
    for (int i = 0; i < BIN_COUNT && knotsNs[i] < valueNs; i++) {
      double end = Math.min(valueNs, knotsNs[i + 1]);
      sum += (end - knotsNs[i]) * densities[i] * (valueNs - (knotsNs[i] + end) / 2);
    }
    return sum;
  }

  /**
   * Returns a lower bound on the slope of the quantile function of {@code X - other}, in
   * nanoseconds per unit of probability. The density of a difference is at most either peak
   * density, and at most the product of the two L2 norms (Cauchy-Schwarz).
   */
  double getMinDifferenceSlopeNs(Shape other) {
    double byPeak =
        inversePeakDensity > other.inversePeakDensity
            ? inversePeakDensity
            : other.inversePeakDensity;
    double byNorm = inverseDensityNorm * other.inverseDensityNorm;
    return byPeak > byNorm ? byPeak : byNorm;
  }

  /** Returns {@code P(X - other <= differenceNs)} for independent variables, exactly. */
  double getDifferenceProbability(Shape other, double differenceNs) {
    return evaluateDifference(other, differenceNs).probability();
  }

  /** Returns the quantile of {@code X - other} at {@code probability}, which is in (0, 1). */
  double getDifferenceQuantileNs(Shape other, double probability) {
    double low = knotsNs[0] - other.knotsNs[BIN_COUNT];
    double high = knotsNs[BIN_COUNT] - other.knotsNs[0];
    double variance = deviationNs * deviationNs;
    double otherVariance = other.deviationNs * other.deviationNs;
    // The wider variable contributes its median, and the narrower one its mean.
    double value =
        (meanNs * otherVariance - other.meanNs * variance) / (variance + otherVariance)
            + (probability - 0.5) * getMinDifferenceSlopeNs(other);
    double previousError = 1;
    while (high - low > MIN_BRACKET_NS) {
      Point point = evaluateDifference(other, value);
      double error = point.probability() - probability;
      if (error > 0) {
        high = Math.min(high, value);
      } else {
        low = Math.max(low, value);
      }
      double next = value - error / point.density();
      boolean isBracketed = next >= low && next <= high;
      if (isBracketed && Math.abs(error) < NEWTON_TOLERANCE) {
        return next;
      }
      value = isBracketed && Math.abs(error) < previousError / 2 ? next : (low + high) / 2;
      previousError = Math.abs(error);
    }
    return value;
  }

  /**
   * Integrates {@code P(X <= y + differenceNs)} over {@code y} drawn from {@code other}. Between
   * consecutive knots of either shape the integrand is linear, so the trapezoid rule is exact.
   */
  private Point evaluateDifference(Shape other, double differenceNs) {
    double[] otherKnotsNs = other.knotsNs;
    double position = Math.max(knotsNs[0], otherKnotsNs[0] + differenceNs);
    double end = Math.min(knotsNs[BIN_COUNT], otherKnotsNs[BIN_COUNT] + differenceNs);
    if (position >= end) {
      return new Point(position >= knotsNs[BIN_COUNT] ? 1 : 0, 0);
    }
    int bin = 0;
    while (knotsNs[bin + 1] <= position) {
      bin++;
    }
    int otherBin = 0;
    while (otherKnotsNs[otherBin + 1] + differenceNs <= position) {
      otherBin++;
    }
    double cumulative = (double) bin / BIN_COUNT + (position - knotsNs[bin]) * densities[bin];
    double otherCumulative =
        (double) otherBin / BIN_COUNT
            + (position - otherKnotsNs[otherBin] - differenceNs) * other.densities[otherBin];
    double probability = 0;
    double density = 0;
    while (bin < BIN_COUNT && otherBin < BIN_COUNT) {
      double knot = knotsNs[bin + 1];
      double otherKnot = otherKnotsNs[otherBin + 1] + differenceNs;
      double next = knot < otherKnot ? knot : otherKnot;
      double mass = (next - position) * densities[bin];
      double otherMass = (next - position) * other.densities[otherBin];
      probability += otherMass * (cumulative + mass / 2);
      density += otherMass * densities[bin];
      cumulative += mass;
      otherCumulative += otherMass;
      position = next;
      int step = knot < otherKnot ? 1 : 0;
      bin += step;
      otherBin += 1 - step;
    }
    return new Point(Math.min(1, probability + Math.max(0, 1 - otherCumulative)), density);
  }

  /** Orders shapes by value, so that a pair is always evaluated in the same orientation. */
  @Override
  public int compareTo(Shape other) {
    return Arrays.compare(knotsNs, other.knotsNs);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Shape shape && Arrays.equals(knotsNs, shape.knotsNs);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  private record Point(double probability, double density) {}
}
