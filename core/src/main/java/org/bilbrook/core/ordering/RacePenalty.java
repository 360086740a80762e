package org.bilbrook.core.ordering;

import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.protocol.GatewayModel;

/**
 * Computes the shift to the later side that gives a gateway with a wide error a fair share of first
 * positions. Pairwise fairness does not: a very wide clock is first in half of all races, however
 * many firms compete. The penalty is continuous in the gateway's distribution, and independent of
 * its status. See journal/race-penalty.md.
 */
final class RacePenalty {
  /**
   * A wide clock's share is exactly fair at this race size. That share hardly depends on the race
   * size, so no penalty is fair at every size: this one leaves between 0.5 and 1.33 of a fair share
   * in races of 3 to 8 gateways.
   */
  static final int RACE_SIZE = 6;

  /** Narrow jitter wins at most {@link #MAX_JITTER_SHARE} of the ties of this size. */
  private static final int JITTER_RACE_SIZE = 4;

  private static final double MAX_JITTER_SHARE = 0.3;

  /**
   * The rule for narrow jitter changes gradually into that for a clock of this deviation, which
   * leaves a margin for the error of a wide clock's estimate.
   */
  private static final double WIDE_DEVIATION_NS = 60_000;

  /** Spares ordinary clocks, whose jitter is small beside the gaps in a real race. */
  private static final int WAIVED_JITTER_PENALTY_NS = 1_500;

  /** Where a slew is followed precisely, two deviations would lose nearly every close race. */
  private static final int WAIVED_SLEW_PENALTY_NS = 14_000;

  /** Under an averaging rule, a burst advances its first order by about this many deviations. */
  private static final double BURST_GAIN_DEVIATION_COUNT = 0.125;

  /** The earliest of the other gateways' residuals in a race. */
  private record Competitor(Shape shape, int medianNs) {
    /** Returns the penalty at which {@code own} wins {@code share} of the exact ties. */
    double computePenaltyNs(Shape own, int ownMedianNs, double share) {
      return shape.getDifferenceQuantileNs(own, 1 - share) + medianNs - ownMedianNs;
    }
  }

  private final Competitor competitor;
  private final Competitor jitterCompetitor;

  /**
   * Creates a calculator for races against those of {@code entries} that are not wide. A clock with
   * rounded times counts as wide, whatever its entry.
   */
  RacePenalty(
      Map<Integer, GatewayModel> entries, GatewayModel defaultEntry, Collection<Residual> all) {
    Map<Integer, GatewayModel> unroundedEntries = new HashMap<>(entries);
    all.stream()
        .filter(residual -> residual.rule().resolutionNs() > 0)
        .forEach(residual -> unroundedEntries.remove(residual.summary().gatewayId()));
    List<GatewayModel> narrowEntries =
        unroundedEntries.values().stream().filter(RacePenalty::isNarrow).toList();
    List<GatewayModel> competitors =
        narrowEntries.isEmpty() ? List.of(defaultEntry) : narrowEntries;
    int[] pooledNs = new int[competitors.size() * Shape.BIN_COUNT];
    int count = 0;
    for (GatewayModel entry : competitors) {
      for (int bin = 0; bin < Shape.BIN_COUNT; bin++) {
        pooledNs[count++] = (entry.getKnotNs(bin) + entry.getKnotNs(bin + 1)) / 2;
      }
    }
    Arrays.sort(pooledNs);
    competitor = createCompetitor(pooledNs, RACE_SIZE);
    jitterCompetitor = createCompetitor(pooledNs, JITTER_RACE_SIZE);
  }

  /**
   * Returns the sum of the penalties for jitter, an uncertain slew and backdating. The error of a
   * slew recurs in every race, so about two deviations of a large one count. An unresolved baseline
   * does not count, since a firm cannot draw it again.
   */
  int computePenaltyNs(Residual residual, int shapeOffsetNs) {
    ClockSummary summary = residual.summary();
    if (summary.isPenaltyWaived()) {
      return 0;
    }
    double penaltyNs =
        computeJitterPenaltyNs(residual, shapeOffsetNs)
            + Math.max(0, 2.0 * summary.slewDeviationNs() - WAIVED_SLEW_PENALTY_NS)
            + Math.max(0, summary.backdatingExcessNs());
    return (int) Math.min(BoundLimits.MAX_PENALTY_NS, Math.round(penaltyNs));
  }

  /** A firm can isolate its racing order, so its other traffic does not lower the penalty. */
  private double computeJitterPenaltyNs(Residual residual, int shapeOffsetNs) {
    int[] jitterNs = residual.isolatedJitterNs();
    var jitter = new Shape(jitterNs);
    int medianNs = jitterNs[Shape.MEDIAN_INDEX] - shapeOffsetNs;
    double burstGainNs =
        Math.min(
            BURST_GAIN_DEVIATION_COUNT * jitter.getDeviationNs(),
            residual.rule().maxLoweringNs() / 8.0);
    double narrowNs =
        jitterCompetitor.computePenaltyNs(jitter, medianNs, MAX_JITTER_SHARE)
            + burstGainNs
            - WAIVED_JITTER_PENALTY_NS;
    double wideNs = competitor.computePenaltyNs(jitter, medianNs, 1.0 / RACE_SIZE);
    double deviationNs = estimateDeviationNs(jitterNs[1], jitterNs[Shape.BIN_COUNT - 1]);
    double weight = Math.min(1, Math.pow(deviationNs / WIDE_DEVIATION_NS, 2));
    return Math.max(0, narrowNs + weight * (wideNs - narrowNs));
  }

  private static boolean isNarrow(GatewayModel entry) {
    return estimateDeviationNs(entry.getKnotNs(1), entry.getKnotNs(Shape.BIN_COUNT - 1))
        < WIDE_DEVIATION_NS;
  }

  /** The quantiles 1/32 and 31/32 of a normal distribution are 3.73 deviations apart. */
  private static double estimateDeviationNs(int lowKnotNs, int highKnotNs) {
    return ((double) highKnotNs - lowKnotNs) / 3.73;
  }

  private static Competitor createCompetitor(int[] sortedNs, int raceSize) {
    int[] knotsNs =
        ResidualQuantiles.roundKnots(
            i -> {
              double survival = 1 - ResidualQuantiles.getKnotProbability(i);
              return sortedNs[
                  (int) (sortedNs.length * (1 - Math.pow(survival, 1.0 / (raceSize - 1))))];
            });
    return new Competitor(new Shape(knotsNs), knotsNs[Shape.MEDIAN_INDEX]);
  }
}
