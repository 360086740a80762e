package org.bilbrook.tools.scenario;

import static org.bilbrook.tools.scenario.TestScenarios.createWorkload;
import static org.bilbrook.tools.scenario.TestScenarios.formatEvent;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Locale;
import org.apache.commons.math3.stat.descriptive.DescriptiveStatistics;
import org.apache.commons.math3.stat.descriptive.SummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class SimulatedClockTest {
  private static final long SECOND_NS = 1_000_000_000;
  private static final long MILLISECOND_NS = 1_000_000;

  @ParameterizedTest
  @CsvSource({
    "GAUSSIAN, 0",
    "UNIFORM, 0",
    "LAPLACE, 0",
    "SKEW_LATE, 1.6",
    "SKEW_EARLY, -1.6",
    "BIMODAL, 0.74"
  })
  void drawsJitterWithZeroMeanAndUnitDeviation(JitterShape shape, double expectedSkewness) {
    var random = new SeededRandom(1, "test", 0);
    var statistics = new DescriptiveStatistics();
    for (int count = 0; count < 200_000; count++) {
      statistics.addValue(shape.drawJitter(random));
    }

    assertEquals(0, statistics.getMean(), 0.015);
    assertEquals(1, statistics.getStandardDeviation(), 0.04);
    assertEquals(expectedSkewness, statistics.getSkewness(), 0.1);
    assertTrue(statistics.getMin() >= -4 && statistics.getMax() <= 4);
  }

  @ParameterizedTest
  @EnumSource(JitterShape.class)
  void staysWithinItsReportedBoundAtMarginOne(JitterShape shape) {
    Workload workload =
        createWorkload(
            "",
            "offset_us = [-30, 30]\ndrift_ppm = [-9, 9]\nwander_us = 2\nwander_time_s = 0.01\n"
                + "jitter_us = 5\njitter_shape = \"%s\""
                    .formatted(shape.name().toLowerCase(Locale.ROOT)),
            "");
    for (int gatewayId = 0; gatewayId < 10; gatewayId++) {
      SimulatedClock clock = workload.createGatewayClock(gatewayId);
      for (long timeNs = 0; timeNs < 20 * SECOND_NS; timeNs += MILLISECOND_NS) {
        assertTrue(Math.abs(clock.drawProbeErrorNs(timeNs)) <= clock.getReportedBoundNs(timeNs));
      }
    }
  }

  @Test
  void slewsDriftBackAt500Ppm() {
    SimulatedClock clock = createClock("drift_ppm = 10\nresync_interval_s = 2", "");
    var errors = new SummaryStatistics();
    var changes = new SummaryStatistics();
    for (long timeNs = 0; timeNs < 4 * SECOND_NS; timeNs += MILLISECOND_NS) {
      long errorNs = clock.getMeanErrorNs(timeNs);
      errors.addValue((double) errorNs);
      changes.addValue((double) (clock.getMeanErrorNs(timeNs + MILLISECOND_NS) - errorNs));
    }

    assertEquals(0, errors.getMin(), 10);
    assertEquals(20_000 * 500.0 / 510, errors.getMax(), 10);
    assertEquals(-500, changes.getMin(), 1);
    assertEquals(10, changes.getMax(), 1);
  }

  @Test
  void wandersWithItsDeviationAndTimeConstant() {
    SimulatedClock clock = createClock("wander_us = 3\nwander_time_s = 0.1", "");
    var squares = new SummaryStatistics();
    var products = new SummaryStatistics();
    long previousNs = 0;
    for (long timeNs = 0; timeNs < 2_000 * SECOND_NS; timeNs += 100 * MILLISECOND_NS) {
      long errorNs = clock.getMeanErrorNs(timeNs);
      squares.addValue((double) (errorNs * errorNs));
      products.addValue((double) (errorNs * previousNs));
      previousNs = errorNs;
    }

    assertEquals(3_000, Math.sqrt(squares.getMean()), 100);
    assertEquals(Math.exp(-1), products.getMean() / squares.getMean(), 0.03);
  }

  @Test
  void hasTheSameErrorHoweverOftenItIsRead() {
    SimulatedClock busyClock = createClock("wander_us = 3\ndrift_ppm = 2", "");
    for (long timeNs = 0; timeNs < SECOND_NS; timeNs += 77_777) {
      busyClock.drawProbeErrorNs(timeNs);
    }

    assertEquals(
        createClock("wander_us = 3\ndrift_ppm = 2", "").getMeanErrorNs(SECOND_NS),
        busyClock.getMeanErrorNs(SECOND_NS));
  }

  @Test
  void startsARampWhereTheEarlierOneLeftOff() {
    SimulatedClock clock =
        createClock(
            "offset_us = 20",
            formatEvent("offset_ramp", 6, 2, 0, false)
                + formatEvent("offset_ramp", 2, 8, 420, false));

    assertEquals(20_000, clock.getMeanErrorNs(2 * SECOND_NS));
    assertEquals(220_000, clock.getMeanErrorNs(6 * SECOND_NS));
    assertEquals(110_000, clock.getMeanErrorNs(7 * SECOND_NS));
    assertEquals(0, clock.getMeanErrorNs(9 * SECOND_NS));
    assertEquals(20_000, clock.getReportedBoundNs(6 * SECOND_NS));
  }

  @Test
  void reportsOnlyDeclaredEvents() {
    SimulatedClock clock =
        createClock(
            "offset_us = 20\nbound_margin = 1.5",
            formatEvent("offset_step", 1, 0, -100, true)
                + formatEvent("offset_step", 2, 0, 900, false)
                + formatEvent("jitter_ramp", 3, 2, 50, true));

    assertEquals(0, clock.getStepCount(SECOND_NS - 1));
    assertEquals(150_000, clock.getReportedBoundNs(SECOND_NS));
    assertEquals(900_000, clock.getMeanErrorNs(2 * SECOND_NS));
    assertEquals(20_000, clock.getSlewedErrorNs(2 * SECOND_NS));
    assertEquals(150_000, clock.getReportedBoundNs(2 * SECOND_NS));
    assertEquals(1, clock.getStepCount(2 * SECOND_NS));
    assertEquals(300_000, clock.getReportedBoundNs(4 * SECOND_NS));
  }

  @Test
  void backdatesStampsButNotProbes() {
    SimulatedClock clock = createClock("", formatEvent("backdate", 1, 2, -300, false));

    assertEquals(-150_000, clock.drawStampDeviationNs(2 * SECOND_NS));
    assertEquals(0, clock.drawProbeErrorNs(2 * SECOND_NS));
  }

  private static SimulatedClock createClock(String clockKeys, String events) {
    return createWorkload("", clockKeys, events).createGatewayClock(0);
  }
}
