package org.bilbrook.tools.simulate;

import static org.junit.jupiter.api.Assertions.assertFalse;

import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;

/**
 * Clocks that drift to 500 µs and log on repeatedly must win 0.7 to 1.3 of their share of races.
 */
class WinRatioTest {
  @Test
  void driftingClocksWinTheirShareAcrossLogons() {
    assertFairWinRatios(42_001);
  }

  @Test
  void clockInDistantZoneWithFastClocksWinsItsShare() {
    assertFairWinRatios(9011);
  }

  @Test
  void clockInDistantZoneWithSlowClocksWinsItsShare() {
    assertFairWinRatios(42_021);
  }

  @Test
  @ExpectedFailure("journal/bugs/win-ratios-on-even-paths.md")
  void clockInDistantZoneWithLargeMeanErrorWinsItsShare() {
    assertFairWinRatios(54_031);
  }

  private static void assertFairWinRatios(long seed) {
    SweepResult result =
        SweepResult.simulateKind(ClockCase.findCases("drift-logons").getFirst(), seed, 1);

    assertFalse(
        result.findMisses(0).contains(SweepResult.Limit.WIN_RATIO),
        "win ratios " + result.degradedWinRatios());
  }
}
