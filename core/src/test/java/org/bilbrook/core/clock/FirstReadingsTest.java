package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Steps and jitter in a session's first readings, before the jitter's scale is known. */
class FirstReadingsTest {
  @Test
  void jitterOfFirstReadingsIsNoShift() {
    assertNoShift(30);
    assertNoShift(50);
  }

  private static void assertNoShift(double jitterUs) {
    int seedCount = 100;
    double squaredShiftSum = 0;
    for (int seed = 0; seed < seedCount; seed++) {
      var gateway = new SimulatedGateway(seed);
      gateway.offsetUs = timeS -> 0;
      gateway.jitterUs = timeS -> jitterUs;
      gateway.reportedBoundUs = timeS -> 5 * jitterUs;
      gateway.runUntil(4);
      squaredShiftSum += Numbers.square(gateway.estimator.createSummary().path().shiftNs());
    }

    assertEquals(0, Math.sqrt(squaredShiftSum / seedCount), 250 * jitterUs);
  }

  @ParameterizedTest
  @CsvSource({"1, 100", "1, -1000", "3, 300", "5, -100", "40, 100"})
  void unsignalledStepInFirstReadingsIsShift(int earlierProbeCount, double stepUs) {
    var gateway = new SimulatedGateway(1);
    gateway.offsetUs = timeS -> timeS > (earlierProbeCount + 0.5) / 1000 ? stepUs : 0;
    gateway.reportedBoundUs = timeS -> -1;
    gateway.runUntil(4);

    assertEquals(1e3 * stepUs, gateway.estimator.createSummary().path().shiftNs(), 20_000);
  }
}
