package org.bilbrook.core.ordering;

import java.util.Arrays;
import java.util.List;

/**
 * Computes the shift to the later side that gives a gateway with a wide error a fair share of first
 * positions. Pairwise fairness does not: a very wide clock is first in half of all races, however
 * many firms compete. See journal/race-penalty.md.
 */
final class RacePenalty {
  /**
   * A degraded gateway's share is exactly fair at this race size. A wide clock's share hardly
   * depends on the race size, so no penalty is fair at every size: this one leaves between 0.5 and
   * 1.33 of a fair share in races of 3 to 8 gateways.
   */
  static final int RACE_SIZE = 6;

  /** Jitter wins any other gateway at most {@link #MAX_JITTER_SHARE} of the ties of this size. */
  static final int JITTER_RACE_SIZE = 4;

  static final double MAX_JITTER_SHARE = 0.3;

  private final double share;
  private final Shape earliestCompetitor;
  private final int earliestCompetitorMedianNs;

  /**
   * Creates a calculator.
   *
   * @param competitorKnotsNs the residual knots of the healthy gateways; not empty
   * @param share the share of exact ties among {@code raceSize} gateways that a penalty leaves
   */
  RacePenalty(List<int[]> competitorKnotsNs, int raceSize, double share) {
    this.share = share;
    int[] pooledNs = new int[competitorKnotsNs.size() * Shape.BIN_COUNT];
    int count = 0;
    for (int[] knotsNs : competitorKnotsNs) {
      for (int bin = 0; bin < Shape.BIN_COUNT; bin++) {
        // The published tails are deliberately wide, and would make the competitors look early.
        int reachNs = knotsNs[3 * Shape.BIN_COUNT / 4] - knotsNs[Shape.BIN_COUNT / 4];
        int minNs = knotsNs[Shape.BIN_COUNT / 4] - reachNs;
        pooledNs[count++] = Math.max(minNs, (knotsNs[bin] + knotsNs[bin + 1]) / 2);
      }
    }
    Arrays.sort(pooledNs);
    int[] knotsNs =
        ResidualQuantiles.roundKnots(
            i -> {
              double survival = 1 - ResidualQuantiles.getKnotProbability(i);
              return pooledNs[
                  (int) (pooledNs.length * (1 - Math.pow(survival, 1.0 / (raceSize - 1))))];
            });
    earliestCompetitor = new Shape(knotsNs);
    earliestCompetitorMedianNs = knotsNs[Shape.MEDIAN_INDEX];
  }

  /** Returns the penalty of a gateway with residual {@code knotsNs}; never negative. */
  int computePenaltyNs(int[] knotsNs) {
    double penaltyNs =
        earliestCompetitor.getDifferenceQuantileNs(new Shape(knotsNs), 1 - share)
            + earliestCompetitorMedianNs
            - knotsNs[Shape.MEDIAN_INDEX];
    return (int) Math.max(0, Math.round(penaltyNs));
  }
}
