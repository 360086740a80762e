package org.bilbrook.tools.simulate;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Compares the service's pooled calibration error with that of {@link IdealEstimator} in the same
 * markets. A prior can move error from one {@link MarketKind.Clocks} to another, so the mean over
 * all of them counts.
 */
class AvoidableCalibrationErrorTest {
  private static final double MAX_AVOIDABLE_ERROR = 0.04;
  private static final long FIRST_SEED = 9000;

  /** With odds of 1, the reference orders a small market's accurate clocks 6 points too badly. */
  private static final double SMALL_MARKET_ACCURATE_ODDS = 3;

  @Test
  void largeMarketOnSlightlyUnevenPathsIsNearlyIdeal() {
    assertNearlyIdeal(100, 40, 4, 1);
  }

  @Test
  void smallMarketOnUnevenPathsIsNearlyIdeal() {
    assertNearlyIdeal(30, 100, 16, 1);
  }

  @Test
  void largeMarketOnVeryUnevenPathsIsNearlyIdeal() {
    assertNearlyIdeal(100, 200, 10, 1);
  }

  @Test
  void marketOfTenGatewaysOnUnevenPathsIsNearlyIdeal() {
    assertNearlyIdeal(10, 100, 32, SMALL_MARKET_ACCURATE_ODDS);
  }

  @Test
  void marketOfFourGatewaysOnUnevenPathsIsNearlyIdeal() {
    assertNearlyIdeal(4, 100, 64, 30);
  }

  /** So those odds constrain the reference less than the limit on accuracy does the service. */
  @Test
  void referenceStillHarmsAccurateClocksOfTenGateways() {
    MarketKind kind = createKind(10, MarketKind.Clocks.ACCURATE, 100);
    double loss =
        IdealEstimator.simulateKind(kind, FIRST_SEED, 32, SMALL_MARKET_ACCURATE_ODDS)
            .accuracyLoss();
    assertTrue(loss > SweepResult.MAX_ACCURACY_LOSS, "accuracyLoss is " + loss);
  }

  private static MarketKind createKind(int gatewayCount, MarketKind.Clocks clocks, int spanUs) {
    return new MarketKind(gatewayCount, clocks, MarketKind.Bounds.NONE, spanUs, 0, false, 0);
  }

  private static void assertNearlyIdeal(
      int gatewayCount, int spanUs, int marketCount, double accurateOdds) {
    List<String> descriptions = new ArrayList<>();
    double excessSum = 0;
    for (MarketKind.Clocks clocks : MarketKind.Clocks.values()) {
      MarketKind kind = createKind(gatewayCount, clocks, spanUs);
      Calibration service =
          SweepResult.simulateKind(kind, FIRST_SEED, marketCount).pooledCalibration();
      Calibration ideal =
          IdealEstimator.simulateKind(kind, FIRST_SEED, marketCount, accurateOdds).calibration();
      excessSum += service.computeError() - ideal.computeError();
      descriptions.add(clocks + ": service " + service + "; ideal " + ideal);
    }
    assertTrue(excessSum / descriptions.size() <= MAX_AVOIDABLE_ERROR, descriptions.toString());
  }
}
