package org.bilbrook.tools.simulate;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;

/**
 * Compares the service's pooled calibration error with that of {@link IdealEstimator} in the same
 * markets. A prior can move error from one {@link MarketKind.Clocks} to another, so the mean over
 * all of them counts.
 */
class AvoidableCalibrationErrorTest {
  private static final double MAX_AVOIDABLE_ERROR = 0.04;
  private static final long FIRST_SEED = 9000;

  @Test
  void largeMarketOnSlightlyUnevenPathsIsNearlyIdeal() {
    assertNearlyIdeal(100, 40, 4);
  }

  @Test
  void smallMarketOnUnevenPathsIsNearlyIdeal() {
    assertNearlyIdeal(30, 100, 16);
  }

  @Test
  void largeMarketOnVeryUnevenPathsIsNearlyIdeal() {
    assertNearlyIdeal(100, 200, 10);
  }

  @Test
  @ExpectedFailure("journal/bugs/probabilities-on-uneven-paths.md")
  void marketOfTenGatewaysOnUnevenPathsIsNearlyIdeal() {
    assertNearlyIdeal(10, 100, 32);
  }

  private static void assertNearlyIdeal(int gatewayCount, int spanUs, int marketCount) {
    List<String> descriptions = new ArrayList<>();
    double excessSum = 0;
    for (MarketKind.Clocks clocks : MarketKind.Clocks.values()) {
      var kind = new MarketKind(gatewayCount, clocks, MarketKind.Bounds.NONE, spanUs, 0, false, 0);
      Calibration service =
          SweepResult.simulateKind(kind, FIRST_SEED, marketCount).pooledCalibration();
      Calibration ideal = IdealEstimator.simulateKind(kind, FIRST_SEED, marketCount);
      excessSum += service.computeError() - ideal.computeError();
      descriptions.add(clocks + ": service " + service + "; ideal " + ideal);
    }
    assertTrue(excessSum / descriptions.size() <= MAX_AVOIDABLE_ERROR, descriptions.toString());
  }
}
