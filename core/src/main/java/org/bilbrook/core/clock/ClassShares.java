package org.bilbrook.core.clock;

import java.util.Arrays;
import java.util.List;
import org.apache.commons.math3.stat.StatUtils;

/**
 * Fits the market's share of each of {@link ErrorModel}'s classes of clock, by
 * expectation-maximization. The likelihoods stay fixed, so an iteration needs no new posterior.
 */
final class ClassShares {
  private ClassShares() {}

  /**
   * Returns the shares after {@code iterationCount} iterations.
   *
   * @param models posteriors that were computed under {@code initialShares}
   * @param votes each model's weight, in firms
   * @param priorCounts each class's presumed number of firms; all positive
   */
  static double[] fitShares(
      List<ErrorModel> models,
      double[] votes,
      double[] priorCounts,
      double[] initialShares,
      int iterationCount) {
    double[][] probabilities = new double[models.size()][initialShares.length];
    for (int index = 0; index < probabilities.length; index++) {
      Arrays.setAll(probabilities[index], models.get(index)::getClassProbability);
    }
    double[] shares = initialShares.clone();
    double[] ratios = new double[shares.length];
    for (int iteration = 0; iteration < iterationCount; iteration++) {
      Arrays.setAll(ratios, index -> shares[index] / initialShares[index]);
      double[] counts = priorCounts.clone();
      for (int index = 0; index < probabilities.length; index++) {
        addPosterior(probabilities[index], ratios, votes[index], counts);
      }
      double totalCount = StatUtils.sum(counts);
      Arrays.setAll(shares, index -> counts[index] / totalCount);
    }
    return shares;
  }

  /** Adds one gateway's posterior under shares that have changed by {@code ratios}. */
  private static void addPosterior(
      double[] probabilities, double[] ratios, double vote, double[] counts) {
    // The clocks outside every class keep their weight.
    double weightSum = 1;
    for (int index = 0; index < counts.length; index++) {
      weightSum += probabilities[index] * (ratios[index] - 1);
    }
    for (int index = 0; index < counts.length; index++) {
      counts[index] += vote * probabilities[index] * ratios[index] / weightSum;
    }
  }
}
