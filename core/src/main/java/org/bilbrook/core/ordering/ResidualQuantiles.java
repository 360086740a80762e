package org.bilbrook.core.ordering;

import java.util.Arrays;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.apache.commons.math3.distribution.NormalDistribution;

/**
 * Derives the distribution of a gateway's published time minus true time.
 *
 * <p>The {@link SequenceRule} raises a time to that of the gateway's previous order. An order's
 * time is therefore at most {@code r} after its true time when its own stamp and every earlier
 * order's are. For Poisson arrivals, the number of earlier orders stamped after that instant is a
 * Poisson variable, so the distribution has a closed form. See journal/bursts.md.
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

  /**
   * Returns the knots of the reassigned jitter.
   *
   * @param arrivalsPerSecond rate of distinct clock readings; a basket of orders counts once
   */
  static int[] reassignJitter(int[] jitterKnotsNs, double arrivalsPerSecond) {
    int[] jitterNs =
        roundKnots(i -> Math.max(-MAX_JITTER_NS, Math.min(MAX_JITTER_NS, jitterKnotsNs[i])));
    return computeReassignedQuantiles(jitterNs, arrivalsPerSecond / 1e9);
  }

  /** Returns the knots of the reassigned jitter plus a normal error of the learned offset. */
  static int[] addOffsetError(int[] reassignedNs, int offsetDeviationNs) {
    Shape reassigned = new Shape(reassignedNs);
    int deviationNs =
        Math.max(MIN_OFFSET_DEVIATION_NS, Math.min(MAX_OFFSET_DEVIATION_NS, offsetDeviationNs));
    Shape offsetError = new Shape(computeNormalQuantiles(deviationNs));
    int[] knotsNs =
        roundKnots(
            i ->
                reassignedNs[Shape.MEDIAN_INDEX]
                    + reassigned.getDifferenceQuantileNs(offsetError, getKnotProbability(i)));
    return preserveSymmetry(reassignedNs, knotsNs);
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

  private static int[] computeReassignedQuantiles(int[] jitterNs, double arrivalsPerNs) {
    Shape jitter = new Shape(jitterNs);
    if (!Double.isFinite(arrivalsPerNs)
        || arrivalsPerNs * jitter.getDeviationNs() < MIN_ARRIVAL_DENSITY) {
      return jitterNs;
    }
    DoubleUnaryOperator distribution = r -> computeReassignedProbability(jitter, arrivalsPerNs, r);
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
  private static double computeReassignedProbability(
      Shape jitter, double arrivalsPerNs, double residualNs) {
    double excessNs = jitter.getExpectedShortfallNs(residualNs) - residualNs + jitter.getMeanNs();
    return jitter.getProbabilityBelow(residualNs)
        * Math.exp(-arrivalsPerNs * Math.max(0, excessNs));
  }
}
