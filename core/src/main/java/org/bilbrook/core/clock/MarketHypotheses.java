package org.bilbrook.core.clock;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.math3.stat.StatUtils;

/**
 * Averages over hypotheses about all clocks without a tight report, and their paths, together. On
 * uneven paths, fitted class shares stay near their prior, and so cannot say that nearly every
 * clock is accurate, as where all firms use PTP. See journal/calibration.md.
 */
final class MarketHypotheses {
  /**
   * What is presumed of each such clock and its path.
   *
   * @param shares of {@link ErrorModel}'s classes of clock
   * @param floorShare the weight of {@link PathGroup#computeFlooredVariance} in a path's variance
   * @param pathScore by how many standard errors that variance exceeds what the round trips show
   */
  @SuppressWarnings("ArrayRecordComponent") // Hypotheses are never compared.
  record Hypothesis(double[] shares, double outlierShare, double floorShare, double pathScore) {}

  /** The evidence of all such clocks. */
  interface Likelihood {
    double computeLog(Hypothesis hypothesis);
  }

  /** A population of clocks, and its prior odds against that of the fitted shares. */
  private record Market(
      double odds, boolean isAccurate, List<Double> shares, double outlierShare) {}

  /** Accurate clocks; accurate ones and a few far out; a mix; and clocks of 20 to 50 us. */
  private static final List<Market> USUAL_MARKETS =
      List.of(
          new Market(2, true, List.of(0.98, 0.015, 0.003, 0.001, 0.0), 0.001),
          new Market(15, true, List.of(0.88, 0.02, 0.01, 0.02, 0.0), 0.07),
          new Market(1, false, List.of(0.3, 0.1, 0.55, 0.04, 0.0), 0.01),
          new Market(5, false, List.of(0.01, 0.02, 0.56, 0.4, 0.0), 0.01));

  /** The information that fitting the centres takes from the baselines. */
  private static final double CENTRE_INFORMATION = 1;

  /** At this evidence, an accurate population has half of its odds. */
  private static final double HALF_WEIGHT_EVIDENCE = 0.35;

  /** Divided by the count of clocks, the share of those odds that it keeps without evidence. */
  private static final double MIN_ACCURATE_WEIGHT = 0.5;

  private static final int MAX_PATH_SCORE = 2;

  private final List<Hypothesis> hypotheses = new ArrayList<>();
  private final List<Double> priors = new ArrayList<>();

  /**
   * Creates the prior.
   *
   * @param clockCount the count of clocks that have no tight report
   * @param clockShare the share of all clocks that have no tight report. If it is small, {@code
   *     fittedShares}, which the other clocks inform, count most
   * @param information the baselines' Fisher information on the clocks' log variance. Without any,
   *     a presumption of accurate clocks mostly adds overconfidence
   */
  MarketHypotheses(double[] fittedShares, int clockCount, double clockShare, double information) {
    double evidence = Numbers.square(Math.max(0, information - CENTRE_INFORMATION));
    double accurateWeight =
        Math.max(MIN_ACCURATE_WEIGHT / clockCount, evidence / (HALF_WEIGHT_EVIDENCE + evidence));
    for (Market market : USUAL_MARKETS) {
      addMarket(
          market.odds * clockShare * (market.isAccurate ? accurateWeight : 1),
          market.shares.stream().mapToDouble(share -> share).toArray(),
          market.outlierShare);
    }
    // Among tight reports, the few wide ones may be wide because their clocks are far out.
    addMarket(2.5 * (1 - clockShare), new double[] {0.005, 0.005, 0.015, 0.025, 0}, 0.95);
    // The last class needs a tight report.
    double sum =
        StatUtils.sum(fittedShares, 0, fittedShares.length - 1) + ErrorModel.OUTLIER_PROBABILITY;
    addMarket(
        1,
        Arrays.stream(fittedShares).map(share -> share / sum).toArray(),
        ErrorModel.OUTLIER_PROBABILITY / sum);
  }

  /** Returns the posterior mean. */
  Hypothesis computeMean(Likelihood likelihood) {
    double[] weights = new double[hypotheses.size()];
    Arrays.setAll(
        weights,
        index -> Math.log(priors.get(index)) + likelihood.computeLog(hypotheses.get(index)));
    double maxLog = StatUtils.max(weights);
    Arrays.setAll(weights, index -> Math.exp(weights[index] - maxLog));
    double weightSum = StatUtils.sum(weights);
    double[] shares = new double[ErrorModel.CLASS_COUNT];
    double outlierShare = 0;
    double floorShare = 0;
    double pathScore = 0;
    for (int index = 0; index < weights.length; index++) {
      Hypothesis hypothesis = hypotheses.get(index);
      double probability = weights[index] / weightSum;
      Arrays.setAll(shares, each -> shares[each] + probability * hypothesis.shares[each]);
      outlierShare += probability * hypothesis.outlierShare;
      floorShare += probability * hypothesis.floorShare;
      pathScore += probability * hypothesis.pathScore;
    }
    return new Hypothesis(shares, outlierShare, floorShare, pathScore);
  }

  private void addMarket(double odds, double[] shares, double outlierShare) {
    for (int floorShare = 0; floorShare <= 1; floorShare++) {
      for (int score = -MAX_PATH_SCORE; score <= MAX_PATH_SCORE; score++) {
        hypotheses.add(new Hypothesis(shares, outlierShare, floorShare, score));
        priors.add(odds * Math.exp(-score * score / 2.0));
      }
    }
  }
}
