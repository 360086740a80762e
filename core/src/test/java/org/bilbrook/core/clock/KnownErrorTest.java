package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KnownErrorTest {
  private static final double HALF_ROUND_TRIP_NS = 60_000;
  private static final double TOLERANCE_NS = 20_000;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "drift across the logon, 200000, 206000, 1000, false, 206000",
    "growing shift is no repair, -15000, -30000, 0, false, -30000",
    "drift that began at the logon, -2000, -15000, 0, true, -15000",
    "other flow of an unmoved clock, 0, -15000, 0, false, 0",
    "longer path, 200000, 206000, 10000, false, 200000",
    "repair, 200000, 3000, 0, false, 0"
  })
  void infersShiftAtNewBaseline(
      String caseName,
      double shiftNs,
      double offsetNs,
      double pathChangeNs,
      boolean isDrifting,
      double expectedShiftNs) {
    var knownError = new KnownError(shiftNs, 0, HALF_ROUND_TRIP_NS);

    assertEquals(
        expectedShiftNs,
        knownError.inferShiftNs(
            offsetNs, offsetNs, HALF_ROUND_TRIP_NS + pathChangeNs, TOLERANCE_NS, isDrifting),
        caseName);
  }
}
