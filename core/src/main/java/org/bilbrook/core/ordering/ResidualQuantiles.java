package org.bilbrook.core.ordering;

import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.apache.commons.math3.distribution.NormalDistribution;

/**
 * Derives the distribution of a gateway's published time minus true time.
 *
 * <p>Under a running maximum, an order's time is at most {@code r} after its true time when its own
 * stamp and every earlier order's are. For Poisson arrivals, the number of earlier orders stamped
 * after that instant is a Poisson variable, so the distribution has a closed form. That of {@link
 * IsotonicTimes} has none, and is fitted to simulations. See journal/dense-traffic.md.
 */
final class ResidualQuantiles {
  /** Outer knots at this tail probability give a normal distribution's outer bins their mean. */
  private static final double TAIL_PROBABILITY = 1.0 / 256;

  /** Keeps one nanosecond of rounding well below 0.001 of probability per pair. */
  private static final int MIN_OFFSET_DEVIATION_NS = 300;

  /** These limits keep the knots, and so the offsets and margins, within {@link BoundLimits}. */
  private static final int MAX_JITTER_NS = 20_000_000;

  private static final int MAX_OFFSET_DEVIATION_NS = 1_000_000;

  /** Below this many arrivals per jitter deviation, times are almost never raised. */
  private static final double MIN_ARRIVAL_DENSITY = 0.02;

  private static final int GRID_SIZE = 96;
  private static final int BISECTION_COUNT = 12;
  private static final NormalDistribution NORMAL = new NormalDistribution(null, 0, 1);
  private static final double[] NORMAL_QUANTILES = new double[Shape.BIN_COUNT + 1];

  static {
    Arrays.setAll(
        NORMAL_QUANTILES, i -> NORMAL.inverseCumulativeProbability(getKnotProbability(i)));
  }

  private ResidualQuantiles() {}

  /** Returns the probability at which the knot at {@code index} is computed. */
  static double getKnotProbability(int index) {
    double probability = (double) index / Shape.BIN_COUNT;
    return Math.max(TAIL_PROBABILITY, Math.min(1 - TAIL_PROBABILITY, probability));
  }

  static int[] computeNormalQuantiles(double deviationNs) {
    return roundKnots(i -> NORMAL_QUANTILES[i] * deviationNs);
  }

  /** Returns {@code jitterKnotsNs} within the limits of a model. */
  static int[] limitJitter(int[] jitterKnotsNs) {
    return roundKnots(i -> Math.max(-MAX_JITTER_NS, Math.min(MAX_JITTER_NS, jitterKnotsNs[i])));
  }

  /**
   * Returns the knots of the error that {@code rule} leaves of {@code jitterNs}.
   *
   * @param arrivalsPerSecond rate of distinct clock readings; a basket of orders counts once
   */
  static int[] reassignJitter(int[] jitterNs, double arrivalsPerSecond, SequenceRule rule) {
    int[] raisedNs = computeRaisedQuantiles(jitterNs, arrivalsPerSecond / 1e9);
    if (!rule.isAveraging()) {
      return raisedNs;
    }
    var jitter = new Shape(jitterNs);
    double deviationNs = jitter.getDeviationNs();
    double density = arrivalsPerSecond / 1e9 * deviationNs;
    double scale = estimateIsotonicScale(density);
    double meanNs = jitterNs[Shape.MEDIAN_INDEX] + jitter.getMeanNs();
    // The share of the running maximum's delay that the limit on lowering leaves.
    double raisedShare = Math.exp(-2.5 * rule.maxLoweringNs() / deviationNs);
    int[] averagedNs =
        roundKnots(
            i -> {
              // A mean of several stamps approaches a normal distribution.
              double normalNs = NORMAL_QUANTILES[i] * deviationNs;
              double isotonicNs =
                  meanNs + scale * (normalNs + scale * scale * (jitterNs[i] - meanNs - normalNs));
              return isotonicNs + raisedShare * (raisedNs[i] - isotonicNs);
            });
    return addRoundingError(averagedNs, rule);
  }

  /** Returns the deviation of isotonic times over that of their stamps. */
  static double estimateIsotonicScale(double ordersPerDeviation) {
    return 1 / Math.cbrt(1 + 1.5 * ordersPerDeviation);
  }

  /** Returns {@code knotsNs} plus the uniform error of the rule's rounding. */
  static int[] addRoundingError(int[] knotsNs, SequenceRule rule) {
    return rule.resolutionNs() == 0
        ? knotsNs
        : addSymmetricError(
            knotsNs, roundKnots(i -> rule.resolutionNs() * ((double) i / Shape.BIN_COUNT - 0.5)));
  }

  /** Returns the knots of the reassigned jitter plus a normal error of the learned offset. */
  static int[] addOffsetError(int[] reassignedNs, int offsetDeviationNs) {
    int deviationNs =
        Math.max(MIN_OFFSET_DEVIATION_NS, Math.min(MAX_OFFSET_DEVIATION_NS, offsetDeviationNs));
    return addSymmetricError(reassignedNs, computeNormalQuantiles(deviationNs));
  }

  private static int[] addSymmetricError(int[] knotsNs, int[] errorKnotsNs) {
    var shape = new Shape(knotsNs);
    var error = new Shape(errorKnotsNs);
    int[] sumNs =
        roundKnots(
            i ->
                knotsNs[Shape.MEDIAN_INDEX]
                    + shape.getDifferenceQuantileNs(error, getKnotProbability(i)));
    return preserveSymmetry(knotsNs, sumNs);
  }

  /** Rounding must not give symmetric jitter an offset: strict_reported_bounds relies on that. */
  private static int[] preserveSymmetry(int[] jitterNs, int[] knotsNs) {
    return isSymmetric(jitterNs)
        ? roundKnots(i -> Math.rint((knotsNs[i] - knotsNs[Shape.BIN_COUNT - i]) / 2.0))
        : knotsNs;
  }

  private static boolean isSymmetric(int[] knotsNs) {
    return IntStream.rangeClosed(0, Shape.MEDIAN_INDEX)
        .allMatch(i -> knotsNs[i] == -knotsNs[Shape.BIN_COUNT - i]);
  }

  /** Rounds quantiles to strictly increasing integers. */
  static int[] roundKnots(IntToDoubleFunction quantileByIndex) {
    int[] knotsNs = new int[Shape.BIN_COUNT + 1];
    for (int i = 0; i < knotsNs.length; i++) {
      int knotNs = (int) Math.round(quantileByIndex.applyAsDouble(i));
      knotsNs[i] = i == 0 ? knotNs : Math.max(knotNs, knotsNs[i - 1] + 1);
    }
    return knotsNs;
  }

  private static int[] computeRaisedQuantiles(int[] jitterNs, double arrivalsPerNs) {
    Shape jitter = new Shape(jitterNs);
    if (!Double.isFinite(arrivalsPerNs)
        || arrivalsPerNs * jitter.getDeviationNs() < MIN_ARRIVAL_DENSITY) {
      return jitterNs;
    }
    DoubleUnaryOperator distribution = r -> computeRaisedProbability(jitter, arrivalsPerNs, r);
    double lowNs = findQuantileByBisection(distribution, jitter, TAIL_PROBABILITY);
    double highNs = findQuantileByBisection(distribution, jitter, 1 - TAIL_PROBABILITY);
    double stepNs = (highNs - lowNs) / GRID_SIZE;
    double[] probabilities = new double[GRID_SIZE + 1];
    Arrays.setAll(probabilities, i -> distribution.applyAsDouble(lowNs + i * stepNs));
    return roundKnots(
        i ->
            jitterNs[Shape.MEDIAN_INDEX]
                + lowNs
                + stepNs * findGridPosition(probabilities, getKnotProbability(i)));
  }

  private static double findQuantileByBisection(
      DoubleUnaryOperator distribution, Shape jitter, double probability) {
    double lowNs = jitter.getKnotNs(0);
    double highNs = jitter.getKnotNs(Shape.BIN_COUNT);
    for (int i = 0; i < BISECTION_COUNT; i++) {
      double middleNs = (lowNs + highNs) / 2;
      if (distribution.applyAsDouble(middleNs) < probability) {
        lowNs = middleNs;
      } else {
        highNs = middleNs;
      }
    }
    return (lowNs + highNs) / 2;
  }

  private static double findGridPosition(double[] probabilities, double probability) {
    if (probability <= probabilities[0]) {
      return 0;
    }
    for (int i = 1; i < probabilities.length; i++) {
      if (probabilities[i] >= probability) {
        return i - (probabilities[i] - probability) / (probabilities[i] - probabilities[i - 1]);
      }
    }
    return probabilities.length - 1;
  }

  /** Returns {@code P(J <= r) exp(-rate * E[max(J - r, 0)])} for the jitter J. */
  private static double computeRaisedProbability(
      Shape jitter, double arrivalsPerNs, double residualNs) {
    double excessNs = jitter.getExpectedShortfallNs(residualNs) - residualNs + jitter.getMeanNs();
    return jitter.getProbabilityBelow(residualNs)
        * Math.exp(-arrivalsPerNs * Math.max(0, excessNs));
  }
}
