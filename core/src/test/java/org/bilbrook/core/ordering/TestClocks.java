package org.bilbrook.core.ordering;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.core.clock.PathEvidence;

/** Clock summaries and models for tests and benchmarks. */
final class TestClocks {
  private static final int SAMPLES_PER_BIN = 64;
  private static final int SHAPE_COUNT = 6;

  private TestClocks() {}

  /** Returns noisy quantiles of one of six shapes, as an estimator learns them. */
  static int[] drawKnots(SplittableRandom random, double deviationNs) {
    int shape = random.nextInt(SHAPE_COUNT);
    double[] samples = new double[Shape.BIN_COUNT * SAMPLES_PER_BIN + 1];
    Arrays.setAll(samples, i -> Math.max(-4, Math.min(4, drawUnitJitter(random, shape))));
    Arrays.sort(samples);
    return ResidualQuantiles.roundKnots(i -> deviationNs * samples[i * SAMPLES_PER_BIN]);
  }

  /** Returns knots whose bin widths span three orders of magnitude. */
  static int[] drawIrregularKnots(SplittableRandom random) {
    int[] knotsNs = new int[Shape.BIN_COUNT + 1];
    knotsNs[0] = random.nextInt(-50_000, 0);
    for (int i = 1; i < knotsNs.length; i++) {
      knotsNs[i] = knotsNs[i - 1] + (int) Math.pow(10, random.nextDouble(1.5, 4.5));
    }
    return knotsNs;
  }

  static double drawValueNs(SplittableRandom random, int[] knotsNs) {
    int bin = random.nextInt(Shape.BIN_COUNT);
    return random.nextDouble(knotsNs[bin], knotsNs[bin + 1]);
  }

  static ClockSummary createSummary(int gatewayId, ClockStatus status, int[] knotsNs) {
    return new ClockSummary(gatewayId, status, knotsNs, 0, 0, 0, PathEvidence.NONE);
  }

  /** Returns healthy clocks of mixed shapes and Zipf rates that total 2 million orders a second. */
  static List<ClockSummary> drawMarket(
      SplittableRandom random, int gatewayCount, double minDeviationNs, double maxDeviationNs) {
    List<ClockSummary> summaries = new ArrayList<>();
    for (int gatewayId = 0; gatewayId < gatewayCount; gatewayId++) {
      summaries.add(
          new ClockSummary(
              gatewayId,
              ClockStatus.HEALTHY,
              drawKnots(random, random.nextDouble(minDeviationNs, maxDeviationNs)),
              500,
              2e6 / 7 / (gatewayId + 1),
              0,
              PathEvidence.NONE));
    }
    return summaries;
  }

  static PreparedModel buildModel(List<ClockSummary> summaries) {
    return new ModelBuilder().buildModel(PreparedModel.createInitial(), summaries).orElseThrow();
  }

  private static double drawUnitJitter(SplittableRandom random, int shape) {
    return switch (shape) {
      case 0 -> random.nextGaussian();
      case 1 -> random.nextDouble(-Math.sqrt(3), Math.sqrt(3));
      case 2 -> Math.copySign(random.nextExponential() / Math.sqrt(2), random.nextInt());
      case 3 -> random.nextExponential() - 1;
      case 4 -> 1 - random.nextExponential();
      default -> (random.nextDouble() < 0.7 ? -0.62 : 1.447) + 0.32 * random.nextGaussian();
    };
  }
}
