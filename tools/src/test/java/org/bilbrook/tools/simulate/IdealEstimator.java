package org.bilbrook.tools.simulate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.commons.math3.distribution.ChiSquaredDistribution;
import org.apache.commons.math3.distribution.EnumeratedIntegerDistribution;
import org.apache.commons.math3.distribution.NormalDistribution;
import org.apache.commons.math3.random.Well19937c;
import org.apache.commons.math3.stat.StatUtils;
import org.apache.commons.math3.util.MathArrays;
import org.bilbrook.tools.scenario.SimulatedPath;
import org.bilbrook.tools.scenario.Workload;

/**
 * The Bayesian answer in markets without reports or skews, as a measure of the calibration error
 * that probes leave unavoidable. It has each path's exact round trip and baseline, and knows every
 * {@link MarketKind.Clocks}, but not which of them the market has. It takes asymmetries as normal,
 * with a variance that it estimates from the round trips. Times are in microseconds.
 *
 * <p>It has the service's constraints: the order follows its probabilities, and its corrections
 * presume accurate clocks, because the posterior's own median would harm those.
 */
final class IdealEstimator {
  private static final int MAX_ERROR_US = 300;
  private static final int[] ERRORS_US =
      IntStream.rangeClosed(-MAX_ERROR_US, MAX_ERROR_US).toArray();
  private static final double[][] PRIORS =
      Arrays.stream(MarketKind.Clocks.values())
          .map(IdealEstimator::createPrior)
          .toArray(double[][]::new);

  private static final int PAIR_COUNT = 20_000;
  private static final int VARIANCE_COUNT = 9;
  private static final int DELAY_DRAW_COUNT = 200;
  private static final int SAMPLE_COUNT = 256;
  private static final double PAIR_JITTER_US = 3;

  // As in ModelScorer at the order rate of a MarketKind.
  private static final double MEAN_GAP_US = 17;
  private static final int MAX_RANK_GAP = 30;
  private static final double RACE_SPREAD_US = 15;

  private final SplittableRandom random = new SplittableRandom(0);
  private final Well19937c sampleRandom = new Well19937c(0);
  private final Calibration calibration = new Calibration();

  private final double accurateOdds;
  private long raceCount;
  private long lostRaceCount;

  /**
   * The scores over several markets.
   *
   * @param accuracyLoss the share of racing pairs in true order under raw stamps, less that under
   *     the corrections
   */
  record Result(Calibration calibration, double accuracyLoss) {}

  private IdealEstimator(double accurateOdds) {
    this.accurateOdds = accurateOdds;
  }

  /**
   * Scores the markets of {@link SweepResult#simulateKind}.
   *
   * @param accurateOdds the corrections' prior odds of accurate clocks against each other kind
   */
  static Result simulateKind(MarketKind kind, long firstSeed, int seedCount, double accurateOdds) {
    var estimator = new IdealEstimator(accurateOdds);
    for (int index = 0; index < seedCount; index++) {
      estimator.scoreMarket(new Workload(kind.drawMarket(firstSeed + index).scenario()));
    }
    return new Result(
        estimator.calibration, (double) estimator.lostRaceCount / estimator.raceCount);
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

  private void scoreMarket(Workload workload) {
    int count = workload.getScenario().load().gatewayCount();
    double[] errorsUs = new double[count];
    double[] baselinesUs = new double[count];
    double[] delaysUs = new double[count];
    for (int index = 0; index < count; index++) {
      SimulatedPath path = workload.createGatewayPath(index);
      double uplinkUs = findMinDelayUs(path::drawUplinkDelayNs);
      double downlinkUs = findMinDelayUs(path::drawDownlinkDelayNs);
      errorsUs[index] = workload.createGatewayClock(index).getMeanErrorNs(0) / 1e3;
      baselinesUs[index] = errorsUs[index] + (downlinkUs - uplinkUs) / 2;
      delaysUs[index] = (downlinkUs + uplinkUs) / 2;
    }
    double variance = StatUtils.variance(delaysUs);
    double[][] posteriors = computePosteriors(baselinesUs, variance, 1);
    double[][] correctionPosteriors = computePosteriors(baselinesUs, variance, accurateOdds);
    int[] ids = IntStream.range(0, count).toArray();
    var senders =
        new EnumeratedIntegerDistribution(
            sampleRandom,
            ids,
            Arrays.stream(ids).mapToDouble(workload::getOrdersPerSecond).toArray());
    int[][] samplesUs = new int[count][];
    int[] correctionsUs = new int[count];
    for (int index = 0; index < count; index++) {
      samplesUs[index] = drawErrorsUs(posteriors[index], SAMPLE_COUNT);
      int[] errorDrawsUs = drawErrorsUs(correctionPosteriors[index], SAMPLE_COUNT);
      correctionsUs[index] = Arrays.stream(errorDrawsUs).sorted().toArray()[SAMPLE_COUNT / 2];
    }
    for (int pair = 0; pair < PAIR_COUNT; pair++) {
      int first = senders.sample();
      int second = senders.sample();
      if (first == second) {
        continue;
      }
      double gapUs = drawGapUs();
      int correctionUs = correctionsUs[first] - correctionsUs[second];
      int earlierCount = 0;
      for (int index = 0; index < SAMPLE_COUNT; index++) {
        // Each residual counts with both signs, so that the earlier order is the likelier one.
        double residualUs = samplesUs[first][index] - samplesUs[second][index] - correctionUs;
        earlierCount += countPositive(gapUs + residualUs) + countPositive(gapUs - residualUs);
      }
      double errorUs = errorsUs[first] - errorsUs[second];
      calibration.addPair(
          earlierCount / 2.0 / SAMPLE_COUNT, countPositive(gapUs + errorUs - correctionUs) > 0);
      double firstPhase = random.nextDouble();
      double raceGapUs = RACE_SPREAD_US * Math.abs(firstPhase - random.nextDouble());
      lostRaceCount +=
          countPositive(raceGapUs + errorUs) - countPositive(raceGapUs + errorUs - correctionUs);
      raceCount++;
    }
  }

  private static double findMinDelayUs(LongSupplier delaysNs) {
    return LongStream.generate(delaysNs).limit(DELAY_DRAW_COUNT).min().orElseThrow() / 1e3;
  }

  /** Averages over the kinds of clock, and over quantiles of the asymmetry's variance. */
  private static double[][] computePosteriors(
      double[] baselinesUs, double sampleVariance, double accurateOdds) {
    int count = baselinesUs.length;
    var chiSquared = new ChiSquaredDistribution(null, count - 1);
    List<double[][]> densities = new ArrayList<>();
    for (int rank = 0; rank < VARIANCE_COUNT; rank++) {
      double score = chiSquared.inverseCumulativeProbability((rank + 0.5) / VARIANCE_COUNT);
      var asymmetry =
          new NormalDistribution(null, 0, Math.sqrt(sampleVariance * (count - 1) / score));
      for (double[] prior : PRIORS) {
        double[][] joint = new double[count][ERRORS_US.length];
        for (int gateway = 0; gateway < count; gateway++) {
          double baselineUs = baselinesUs[gateway];
          Arrays.setAll(
              joint[gateway],
              index -> prior[index] * (1e-12 + asymmetry.density(baselineUs - ERRORS_US[index])));
        }
        densities.add(joint);
      }
    }
    double[] logWeights =
        densities.stream()
            .mapToDouble(
                joint -> Arrays.stream(joint).mapToDouble(it -> Math.log(StatUtils.sum(it))).sum())
            .toArray();
    int accurateIndex = List.of(MarketKind.Clocks.values()).indexOf(MarketKind.Clocks.ACCURATE);
    for (int index = accurateIndex; index < logWeights.length; index += PRIORS.length) {
      logWeights[index] += Math.log(accurateOdds);
    }
    double[][] posteriors = new double[count][ERRORS_US.length];
    for (int hypothesis = 0; hypothesis < logWeights.length; hypothesis++) {
      double weight = Math.exp(logWeights[hypothesis] - StatUtils.max(logWeights));
      for (int gateway = 0; gateway < count; gateway++) {
        double[] joint = densities.get(hypothesis)[gateway];
        posteriors[gateway] =
            MathArrays.ebeAdd(
                posteriors[gateway], MathArrays.scale(weight / StatUtils.sum(joint), joint));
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

  /** Returns 1 if {@code gapUs} is positive after a pair's jitter, and else 0. */
  private int countPositive(double gapUs) {
    return gapUs + PAIR_JITTER_US * random.nextGaussian() > 0 ? 1 : 0;
  }
}
