package org.bilbrook.tools.simulate;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.commons.math3.distribution.EnumeratedIntegerDistribution;
import org.apache.commons.math3.random.Well19937c;
import org.apache.commons.math3.stat.StatUtils;
import org.apache.commons.math3.util.MathArrays;

/**
 * The exact Bayesian answer in markets without reports or skews, as a measure of the calibration
 * error that probes leave unavoidable. It knows the distribution of the paths and every {@link
 * MarketKind.Clocks}, but not which of them the market has. Times are in microseconds.
 */
final class IdealEstimator {
  private static final int MAX_ERROR_US = 300;
  private static final int[] ERRORS_US =
      IntStream.rangeClosed(-MAX_ERROR_US, MAX_ERROR_US).toArray();
  private static final double[][] PRIORS =
      Arrays.stream(MarketKind.Clocks.values())
          .map(IdealEstimator::createPrior)
          .toArray(double[][]::new);

  private static final int TOTAL_GATEWAY_COUNT = 4000;
  private static final int PAIRS_PER_GATEWAY = 50;
  private static final int SAMPLE_COUNT = 256;
  private static final double PAIR_JITTER_US = 3;

  // As in ModelScorer at the order rate of a MarketKind.
  private static final double MEAN_GAP_US = 17;
  private static final int MAX_RANK_GAP = 30;

  private final SplittableRandom random = new SplittableRandom(0);
  private final Well19937c sampleRandom = new Well19937c(0);
  private final Calibration calibration = new Calibration();
  private final MarketKind kind;

  private IdealEstimator(MarketKind kind) {
    this.kind = kind;
  }

  /** Returns the pooled calibration in markets with the size, clocks and span of {@code kind}. */
  static Calibration simulateKind(MarketKind kind) {
    var estimator = new IdealEstimator(kind);
    for (int count = 0; count < TOTAL_GATEWAY_COUNT; count += kind.gatewayCount()) {
      estimator.simulateMarket();
    }
    return estimator.calibration;
  }

  private static double[] createPrior(MarketKind.Clocks clocks) {
    return Arrays.stream(ERRORS_US)
        .mapToDouble(
            errorUs ->
                clocks.accurateShare * computeUniformMass(errorUs, MarketKind.ACCURATE_OFFSET_US)
                    + (1 - clocks.accurateShare) * computeUniformMass(errorUs, clocks.maxOffsetUs))
        .toArray();
  }

  private static double computeUniformMass(int errorUs, int limitUs) {
    return Math.abs(errorUs) <= limitUs ? 1.0 / (2 * limitUs + 1) : 0;
  }

  private void simulateMarket() {
    int count = kind.gatewayCount();
    int[] errorsUs = drawErrorsUs(createPrior(kind.clocks()), count);
    double[][] likelihoods =
        Arrays.stream(errorsUs).mapToObj(this::drawLikelihoods).toArray(double[][]::new);
    double[][] posteriors = computePosteriors(likelihoods);
    int[][] samplesUs = new int[count][];
    int[] correctionsUs = new int[count];
    for (int index = 0; index < count; index++) {
      samplesUs[index] = drawErrorsUs(posteriors[index], SAMPLE_COUNT);
      correctionsUs[index] = Arrays.stream(samplesUs[index]).sorted().toArray()[SAMPLE_COUNT / 2];
    }
    for (int pair = 0; pair < PAIRS_PER_GATEWAY * count; pair++) {
      int first = random.nextInt(count);
      int second = (first + 1 + random.nextInt(count - 1)) % count;
      double stampGapUs = drawGapUs() + correctionsUs[second] - correctionsUs[first];
      int earlierCount = 0;
      for (int index = 0; index < SAMPLE_COUNT; index++) {
        earlierCount +=
            isFirstEarlier(stampGapUs, samplesUs[first][index], samplesUs[second][index]) ? 1 : 0;
      }
      calibration.addPair(
          (double) earlierCount / SAMPLE_COUNT,
          isFirstEarlier(stampGapUs, errorsUs[first], errorsUs[second]));
    }
  }

  /** Draws a path, and returns the likelihood of the clock's baseline under each error. */
  private double[] drawLikelihoods(int trueErrorUs) {
    // Half the difference of two uniform delays is triangular.
    double limitUs = kind.delaySpanUs() / 2.0;
    double uplinkShare = random.nextDouble();
    double downlinkShare = random.nextDouble();
    double baselineUs = trueErrorUs + limitUs * (uplinkShare - downlinkShare);
    return Arrays.stream(ERRORS_US)
        .mapToDouble(errorUs -> Math.max(1e-9, 1 - Math.abs(baselineUs - errorUs) / limitUs))
        .toArray();
  }

  private static double[][] computePosteriors(double[][] likelihoods) {
    double[][] evidences = new double[PRIORS.length][];
    Arrays.setAll(
        evidences,
        prior ->
            Arrays.stream(likelihoods)
                .mapToDouble(each -> MathArrays.linearCombination(each, PRIORS[prior]))
                .toArray());
    double[] logWeights = Arrays.stream(evidences).mapToDouble(StatUtils::sumLog).toArray();
    double[][] posteriors = new double[likelihoods.length][ERRORS_US.length];
    for (int prior = 0; prior < PRIORS.length; prior++) {
      double weight = Math.exp(logWeights[prior] - StatUtils.max(logWeights));
      for (int gateway = 0; gateway < likelihoods.length; gateway++) {
        for (int index = 0; index < ERRORS_US.length; index++) {
          posteriors[gateway][index] +=
              weight
                  * PRIORS[prior][index]
                  * likelihoods[gateway][index]
                  / evidences[prior][gateway];
        }
      }
    }
    return posteriors;
  }

  private int[] drawErrorsUs(double[] weights, int count) {
    return new EnumeratedIntegerDistribution(sampleRandom, ERRORS_US, weights).sample(count);
  }

  private double drawGapUs() {
    double gapUs = 0;
    for (int rank = (int) Math.pow(MAX_RANK_GAP, random.nextDouble()); rank > 0; rank--) {
      gapUs += MEAN_GAP_US * random.nextExponential();
    }
    return gapUs;
  }

  private boolean isFirstEarlier(double stampGapUs, int firstErrorUs, int secondErrorUs) {
    return stampGapUs - secondErrorUs + firstErrorUs + PAIR_JITTER_US * random.nextGaussian() > 0;
  }
}
