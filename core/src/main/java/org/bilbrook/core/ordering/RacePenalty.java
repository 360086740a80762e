package org.bilbrook.core.ordering;

import java.util.Arrays;
import java.util.List;

/**
 * Computes the shift to the later side that gives a degraded gateway a fair share of first
 * positions. Pairwise fairness does not: a very wide clock is first in half of all races, however
 * many firms compete. See journal/race-penalty.md.
 */
final class RacePenalty {
  /**
   * The race size at which the share is exactly fair. A wide clock's share hardly depends on the
   * race size, so no penalty is fair at every size: this one leaves between 0.5 and 1.33 of a fair
   * share in races of 3 to 8 gateways.
   */
  static final int RACE_SIZE = 6;

  private final Shape earliestCompetitor;
  private final int earliestCompetitorMedianNs;

  /**
   * Creates a calculator.
   *
   * @param competitorKnotsNs the residual knots of the healthy gateways; not empty
   */
  RacePenalty(List<int[]> competitorKnotsNs) {
    int[] pooledNs = new int[competitorKnotsNs.size() * Shape.BIN_COUNT];
    int count = 0;
    for (int[] knotsNs : competitorKnotsNs) {
      for (int bin = 0; bin < Shape.BIN_COUNT; bin++) {
        pooledNs[count++] = (knotsNs[bin] + knotsNs[bin + 1]) / 2;
      }
    }
    Arrays.sort(pooledNs);
    int[] knotsNs =
        ResidualQuantiles.roundKnots(
            i -> {
              double survival = 1 - ResidualQuantiles.getKnotProbability(i);
              return pooledNs[
                  (int) (pooledNs.length * (1 - Math.pow(survival, 1.0 / (RACE_SIZE - 1))))];
            });
    earliestCompetitor = new Shape(knotsNs);
    earliestCompetitorMedianNs = knotsNs[Shape.MEDIAN_INDEX];
  }

  /** Returns the penalty of a gateway with residual {@code knotsNs}; never negative. */
  int computePenaltyNs(int[] knotsNs) {
    double penaltyNs =
        earliestCompetitor.getDifferenceQuantileNs(new Shape(knotsNs), 1 - 1.0 / RACE_SIZE)
            + earliestCompetitorMedianNs
            - knotsNs[Shape.MEDIAN_INDEX];
    return (int) Math.max(0, Math.round(penaltyNs));
  }
}
