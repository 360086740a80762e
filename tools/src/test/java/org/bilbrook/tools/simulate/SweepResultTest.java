package org.bilbrook.tools.simulate;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.util.Set;
import org.bilbrook.tools.simulate.SimulationReport.Interval;
import org.bilbrook.tools.simulate.SweepResult.Limit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SweepResultTest {
  @ParameterizedTest
  @CsvSource({
    "drift, 0.691, 0.700, 0.080, 0.70, 1.30, 0, 0,",
    "drift, 0.689, 0.000, 0.080, 0.70, 1.30, 0, 0, ACCURACY",
    "drift, 0.691, 0.702, 0.080, 0.70, 1.30, 0, 0, BASELINE",
    "drift, 0.691, 0.700, 0.081, 0.70, 1.30, 0, 0, CALIBRATION",
    "drift, 0.691, 0.700, NaN, 0.70, 1.30, 0, 0, CALIBRATION",
    "drift, 0.691, 0.700, 0.080, 0.69, 1.30, 0, 0, WIN_RATIO",
    "drift, 0.691, 0.700, 0.080, 0.70, 1.31, 0, 0, WIN_RATIO",
    "drift-own-queue, 0.691, 0.700, 0.080, 0.70, 1.31, 0, 0,",
    "drift, 0.691, 0.700, 0.080, 0.70, 1.30, 1, 0, FALSE_FLAG",
    "drift, 0.691, 0.700, 0.080, 0.70, 1.30, 0, 1, BOUND"
  })
  void findsEachMissedLimit(
      String caseName,
      double accuracy,
      double baselineAccuracy,
      double calibrationError,
      double minWinRatio,
      double maxWinRatio,
      long falseFlagCount,
      long outOfBoundCount,
      @Nullable Limit expected) {
    var result =
        new SweepResult(
            ClockCase.findCases(caseName).getFirst(),
            accuracy,
            0.7,
            0.9,
            calibrationError,
            new Calibration(),
            new Interval(minWinRatio, maxWinRatio),
            100,
            0,
            0,
            falseFlagCount,
            outOfBoundCount);

    assertEquals(
        expected == null ? Set.of() : Set.of(expected), result.findMisses(baselineAccuracy));
  }

  @Test
  void seedAloneDeterminesTheEventsOfACase() {
    ClockCase drift = ClockCase.findCases("drift").getFirst();

    assertEquals(drift.drawMarket(1).scenario(), drift.drawMarket(1).scenario());
    assertNotEquals(
        drift.drawMarket(1).scenario().clockEvents(), drift.drawMarket(2).scenario().clockEvents());
  }

  @Test
  void selectsCasesByGlobAndRejectsAnUnknownName() {
    assertEquals(
        "[ingress-jump, ingress-jump-no-report]", ClockCase.findCases("ingress*").toString());
    assertThrows(IllegalArgumentException.class, () -> ClockCase.findCases("drif."));
  }
}
