package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.IntStream;
import org.apache.commons.math3.distribution.NormalDistribution;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Pairs of markets with the same probes and reports, which need different probabilities. See
 * docs/concepts/limits.md.
 */
class CalibrationLimitTest {
  private static final int GATEWAY_COUNT = 60;

  /** The distance between the corrected times of the pairs that are scored without reports. */
  private static final double GAP_US = 20;

  /** The deviation of the difference between two stamps' jitter of 3 us. */
  private static final double PAIR_JITTER_US = Math.hypot(3, 3);

  private static final NormalDistribution NORMAL = new NormalDistribution(null, 0, 1);

  private final Random random = new Random(1);

  /** One gateway's published deviation and correction, and the error that the latter leaves. */
  private record Outcome(double deviationUs, double correctionUs, double residualUs) {}

  @Test
  void unevenPathsHideHowAccurateClocksAre() {
    double[] uplinksUs = random.doubles(GATEWAY_COUNT, 100, 1100).toArray();
    double[] downlinksUs = random.doubles(GATEWAY_COUNT, 100, 1100).toArray();
    double[] offsetsUs = random.doubles(GATEWAY_COUNT, -40, 40).toArray();

    Outcome[] rightClocks =
        runMarket(uplinksUs, downlinksUs, offsetsUs, CalibrationLimitTest::omitReport, false);
    Outcome[] wrongClocks =
        runMarket(uplinksUs, downlinksUs, offsetsUs, CalibrationLimitTest::omitReport, true);

    assertIndistinguishable(rightClocks, wrongClocks, GAP_US);
    assertEquals(
        computeFrequency(wrongClocks, GAP_US), computeProbability(wrongClocks, GAP_US), 0.08);
    assertEquals(
        computeFrequency(rightClocks, GAP_US), computeProbability(rightClocks, GAP_US), 0.35);
  }

  @ParameterizedTest
  @CsvSource({"10, 100, 30, 20", "4, 30, 15, 6"})
  void fewSlightlyUnevenPathsHideHowAccurateClocksAre(
      int gatewayCount, double spanUs, double maxOffsetUs, double gapUs) {
    double[] uplinksUs = random.doubles(gatewayCount, 100, 100 + spanUs).toArray();
    double[] downlinksUs = random.doubles(gatewayCount, 100, 100 + spanUs).toArray();
    double[] offsetsUs = random.doubles(gatewayCount, -maxOffsetUs, maxOffsetUs).toArray();

    assertIndistinguishable(
        runMarket(uplinksUs, downlinksUs, offsetsUs, CalibrationLimitTest::omitReport, false),
        runMarket(uplinksUs, downlinksUs, offsetsUs, CalibrationLimitTest::omitReport, true),
        gapUs);
  }

  /** The first {@code wrongCount} clocks have errors near their reports, and only those count. */
  @ParameterizedTest
  @CsvSource({"4, 4, 40, 10, 6", "100, 10, 1000, 250, 250"})
  void unevenPathsHideHowCloseErrorsAreToTheirReports(
      int gatewayCount, int wrongCount, double spanUs, double errorUs, double gapUs) {
    double[] uplinksUs = random.doubles(gatewayCount, 300, 300 + spanUs).toArray();
    double[] downlinksUs = random.doubles(gatewayCount, 300, 300 + spanUs).toArray();
    double[] offsetsUs = new double[gatewayCount];
    Arrays.setAll(offsetsUs, index -> index >= wrongCount ? 0 : index % 4 < 2 ? errorUs : -errorUs);
    DoubleUnaryOperator getReportUs = offsetUs -> Math.max(13, 1.3 * Math.abs(offsetUs));

    Outcome[] rightClocks =
        Arrays.copyOf(runMarket(uplinksUs, downlinksUs, offsetsUs, getReportUs, false), wrongCount);
    Outcome[] wrongClocks =
        Arrays.copyOf(runMarket(uplinksUs, downlinksUs, offsetsUs, getReportUs, true), wrongCount);

    assertIndistinguishable(rightClocks, wrongClocks, gapUs);
    double probability = computeProbability(rightClocks, gapUs);
    assertTrue(probability < computeFrequency(rightClocks, gapUs), "probability " + probability);
    assertTrue(probability > computeFrequency(wrongClocks, gapUs), "probability " + probability);
  }

  @Test
  void skewOfZoneHidesBiasOfItsTimeSource() {
    double[] delaysUs =
        IntStream.range(0, GATEWAY_COUNT).mapToDouble(index -> index % 5 < 3 ? 60 : 200).toArray();
    double[] offsetsUs = Arrays.stream(delaysUs).map(delayUs -> delayUs > 60 ? 30 : 0).toArray();

    Outcome[] skewedPath =
        runMarket(delaysUs, delaysUs, offsetsUs, CalibrationLimitTest::omitReport, false);
    Outcome[] biasedSource =
        runMarket(delaysUs, delaysUs, offsetsUs, CalibrationLimitTest::omitReport, true);

    assertIndistinguishable(skewedPath, biasedSource, GAP_US);
    assertEquals(
        computeFrequency(skewedPath, GAP_US), computeProbability(skewedPath, GAP_US), 0.02);
    for (int index = 0; index < GATEWAY_COUNT; index++) {
      assertEquals(offsetsUs[index], biasedSource[index].residualUs, 5);
    }
  }

  private static double omitReport(double unusedOffsetUs) {
    return -1;
  }

  /** Asserts equal output, although no probability is within 0.08 of both frequencies. */
  private static void assertIndistinguishable(
      Outcome[] rightClocks, Outcome[] wrongClocks, double gapUs) {
    for (int index = 0; index < rightClocks.length; index++) {
      assertEquals(rightClocks[index].deviationUs, wrongClocks[index].deviationUs, 0.5);
      assertEquals(rightClocks[index].correctionUs, wrongClocks[index].correctionUs, 0.5);
    }
    double difference = computeFrequency(rightClocks, gapUs) - computeFrequency(wrongClocks, gapUs);
    assertTrue(difference > 2 * 0.08, "frequencies differ by " + difference);
  }

  /** Puts each of {@code offsetsUs} into its gateway's clock, or else into its path. */
  private static Outcome[] runMarket(
      double[] uplinksUs,
      double[] downlinksUs,
      double[] offsetsUs,
      DoubleUnaryOperator getReportUs,
      boolean isClockWrong) {
    var market = new SimulatedMarket(3, 2);
    for (int index = 0; index < offsetsUs.length; index++) {
      double skewUs = isClockWrong ? 0 : offsetsUs[index];
      double uplinkUs = uplinksUs[index] - skewUs;
      double downlinkUs = downlinksUs[index] + skewUs;
      SimulatedGateway gateway =
          market.addGateway(
              index % 2, offsetsUs[index] - skewUs, getReportUs.applyAsDouble(offsetsUs[index]), 0);
      gateway.uplinkUs = timeS -> uplinkUs;
      gateway.downlinkUs = timeS -> downlinkUs;
      // Frames leave at the same readings of the clock in both markets.
      gateway.skipUntil(0.001 + skewUs / 1e6);
    }
    market.runFor(6);
    return market.gateways.stream()
        .map(
            each -> {
              double correctionUs = each.estimator.getErrorNs() / 1e3;
              return new Outcome(
                  each.estimator.createSummary().offsetDeviationNs() / 1e3,
                  correctionUs,
                  each.offsetUs.applyAsDouble(0) - correctionUs);
            })
        .toArray(Outcome[]::new);
  }

  /** Returns the mean probability that the published deviations give the earlier time. */
  private static double computeProbability(Outcome[] outcomes, double gapUs) {
    double sum = 0;
    for (Outcome first : outcomes) {
      for (Outcome second : outcomes) {
        double deviationUs = Math.hypot(first.deviationUs, second.deviationUs);
        sum += NORMAL.cumulativeProbability(gapUs / Math.hypot(deviationUs, PAIR_JITTER_US));
      }
    }
    return sum / Numbers.square(outcomes.length);
  }

  /** Returns how often the earlier corrected time is also the earlier true time. */
  private static double computeFrequency(Outcome[] outcomes, double gapUs) {
    double sum = 0;
    for (Outcome first : outcomes) {
      for (Outcome second : outcomes) {
        double trueGapUs = gapUs + first.residualUs - second.residualUs;
        sum += NORMAL.cumulativeProbability(trueGapUs / PAIR_JITTER_US);
      }
    }
    return sum / Numbers.square(outcomes.length);
  }
}
