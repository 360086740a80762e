package org.bilbrook.tools.simulate;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The named cases with bursts or a small worker, through the whole estimator and model. */
class BurstCaseTest {
  /** In six-way races, 8% to 30% of the wins are 0.48 to 1.8 of a fair share. */
  @ParameterizedTest
  @CsvSource({
    "bursts-10-jitter-50, 0.48, 1.8",
    "bursts-10-jitter-500, 0.48, 1.8",
    "small-worker-drift, 0.7, 1.3"
  })
  void targetsWinTheirShare(String caseName, double minRatio, double maxRatio) {
    SweepResult result = SweepResult.simulateKind(ClockCase.findCases(caseName).getFirst(), 11, 1);

    assertTrue(result.degradedWinRatios().min() >= minRatio, result.toString());
    assertTrue(result.degradedWinRatios().max() <= maxRatio, result.toString());
    assertEquals(0, result.outOfBoundCount());
  }
}
