package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StandbyFlowTest {
  private static final double SHIFT_NS = -500_000;

  /** Tunnels between virtual machines have a deviation of about 600 µs. */
  @ParameterizedTest
  @CsvSource({"600000, false", "10000, false", "10000, true"})
  void contradictsOnlyShiftOfThePath(double deviationNs, boolean isPathShift) {
    var flow = new StandbyFlow();
    var random = new Random(1);
    for (int index = 0; index < 200; index++) {
      long nowNs = index * GatewayClockEstimator.STANDBY_INTERVAL_NS;
      boolean isShifted = index >= 16;
      double changeNs = isShifted && isPathShift ? -SHIFT_NS : 0;
      flow.addTransit(nowNs, changeNs + deviationNs * random.nextGaussian(), isShifted);

      assertEquals(
          isPathShift && index > 16, flow.contradictsShift(nowNs, SHIFT_NS), "sample " + index);
    }
  }
}
