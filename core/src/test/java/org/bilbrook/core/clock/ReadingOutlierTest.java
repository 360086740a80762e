package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A clock without a report, of whose stamps and probes a few are 1 ms out. */
class ReadingOutlierTest {
  @ParameterizedTest
  @CsvSource({"30, true", "100, true", "1000, false"})
  void boundsCoverOutliersAcrossLogons(int readingsPerOutlier, boolean isFlagExpected) {
    for (long seed = 0; seed < 5; seed++) {
      SimulatedGateway gateway = createGateway(seed, readingsPerOutlier);
      gateway.runUntil(15);
      gateway.clearStatistics();
      for (int timeS = 20; timeS <= 40; timeS += 5) {
        gateway.runUntil(timeS);
        gateway.reconnect();
      }

      assertEquals(0, gateway.violationCount, "seed " + seed);
      for (ClockStatus status : gateway.statuses) {
        assertEquals(isFlagExpected, status.isFlagged(), "seed " + seed);
      }
    }
  }

  @Test
  void flagAndWideBoundEndAfterOutliers() {
    SimulatedGateway gateway = createGateway(1, 100);
    gateway.runUntil(10);
    assertEquals(ClockStatus.HIGH_DEVIATION, gateway.estimator.getStatus());
    gateway.jitterShape = random -> random.nextDouble(-3, 3);
    gateway.runUntil(14);

    assertEquals(ClockStatus.HEALTHY, gateway.estimator.getStatus());
    assertTrue(gateway.estimator.getBoundNs() < 500_000);
  }

  private static SimulatedGateway createGateway(long seed, int readingsPerOutlier) {
    SimulatedGateway gateway = GatewayClockEstimatorTest.createGateway(seed);
    gateway.reportedBoundUs = timeS -> -1;
    gateway.jitterUs = timeS -> 1;
    gateway.jitterShape =
        random ->
            random.nextDouble(-3, 3)
                + (random.nextInt(readingsPerOutlier) > 0 ? 0 : 2_000 * random.nextInt(2) - 1_000);
    return gateway;
  }
}
