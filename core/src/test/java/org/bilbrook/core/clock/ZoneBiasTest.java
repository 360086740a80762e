package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.DoubleUnaryOperator;
import org.bilbrook.core.clock.ZoneBias.Clock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZoneBiasTest {

  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({"30, 0", "0, 30", "-30, 30", "30, 200"})
  void referenceSeparatesBiasFromSkew(double biasUs, double skewUs) {
    List<Clock> zone = drawZone(biasUs, skewUs, unused -> Double.POSITIVE_INFINITY);
    zone.add(new Clock(1e3 * skewUs, 1e6, 3_000, true));

    assertEquals(biasUs, estimateBiasUs(zone), 3);
  }

  @ParameterizedTest
  @CsvSource({"false, 3000, 1", "true, 50001, 1", "true, 3000, 40"})
  void ignoresUndesignatedOrImpreciseReference(
      boolean isReference, double limitNs, double pathDeviationUs) {
    List<Clock> zone = drawZone(30, 0, unused -> Double.POSITIVE_INFINITY);
    zone.add(new Clock(0, Numbers.square(1e3 * pathDeviationUs), limitNs, isReference));

    assertEquals(0, estimateBiasUs(zone), 0);
  }

  @Test
  void reportsShowBiasOnlyIfTheyGrowWithTheError() {
    assertEquals(30, estimateBiasUs(drawZone(30, 0, ZoneBiasTest::computeGrowingLimitUs)), 4);
    assertEquals(-30, estimateBiasUs(drawZone(-30, 0, ZoneBiasTest::computeGrowingLimitUs)), 4);
    assertEquals(0, estimateBiasUs(drawZone(30, 0, errorUs -> 80)), 0);
  }

  @Test
  void biasBehindSkewStaysWithinReports() {
    double biasUs = estimateBiasUs(drawZone(30, 200, ZoneBiasTest::computeGrowingLimitUs));

    assertTrue(biasUs > 0 && biasUs <= computeGrowingLimitUs(30), "biasUs " + biasUs);
  }

  @Test
  void skewIsRarelyTakenForBias() {
    int errorCount = 0;
    for (int index = 0; index < 1000; index++) {
      errorCount +=
          estimateBiasUs(drawZone(0, 30, ZoneBiasTest::computeGrowingLimitUs)) > 3 ? 1 : 0;
    }

    assertTrue(errorCount <= 5, "errorCount " + errorCount);
  }

  @Test
  void groupsWithoutFirmsHaveNoBias() {
    List<List<Clock>> groups = List.of(List.of(), List.of(new Clock(30_000, 1e6, 3_000, true)));

    assertEquals(
        List.of(ZoneBias.Estimate.NONE, ZoneBias.Estimate.NONE), ZoneBias.estimateBiases(groups));
  }

  private double estimateBiasUs(List<Clock> zone) {
    return ZoneBias.estimateBiases(
                List.of(zone, drawZone(0, 0, ZoneBiasTest::computeGrowingLimitUs)))
            .get(0)
            .valueNs()
        / 1e3;
  }

  private List<Clock> drawZone(double biasUs, double skewUs, DoubleUnaryOperator limitUs) {
    List<Clock> clocks = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      double errorUs = biasUs + random.nextDouble(-12, 12);
      clocks.add(
          new Clock(1e3 * (errorUs + skewUs), 1e6, 1e3 * limitUs.applyAsDouble(errorUs), false));
    }
    return clocks;
  }

  private static double computeGrowingLimitUs(double errorUs) {
    return 1.4 * Math.abs(errorUs) + 12;
  }
}
