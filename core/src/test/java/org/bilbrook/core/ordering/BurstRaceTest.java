package org.bilbrook.core.ordering;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.core.clock.ClockSummary;
import org.bilbrook.core.clock.PathEvidence;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A noisy clock's share of six-way ties does not depend on how its gateway sends orders. */
class BurstRaceTest {
  private static final long SEED = 4242;

  @ParameterizedTest
  @CsvSource({
    "50, 1, 0, 0",
    "50, 10, 0, 0",
    "50, 100, 5, 0",
    "50, 100, 0, 20000",
    "70, 10, 20, 0",
    "500, 1, 0, 0",
    "500, 2, 0, 0",
    "500, 100, 0, 0",
    "500, 100, 50, 0",
    "500, 100, 200, 0",
    "500, 1, 0, 6000",
    "500, 100, 0, 3000"
  })
  void firstOrderOfBurstWinsItsShareUnderItsPublishedDistribution(
      double jitterUs, int burstLength, double spacingUs, double ordersPerSecond) {
    BurstRace.Result result =
        new BurstRace(jitterUs, burstLength, spacingUs, ordersPerSecond, 0).runRaces(SEED);

    assertTrue(result.winShare() >= 0.1, result.toString());
    assertTrue(result.winShare() <= (jitterUs < 70 ? 0.3 : 0.2), result.toString());
    assertEquals(0.5, result.earlyShare(), 0.1, result.toString());
  }

  @ParameterizedTest
  @CsvSource({
    "500, 6000, 1003, 20, 0",
    "500, 6000, 1003, 100, 0",
    "500, 6000, 1003, 300, 0",
    "500, 6000, 1003, 500, 0",
    "500, 6000, 1003, 700, 0",
    "500, 6000, 103, 10, 0",
    "500, 6000, 103, 50, 0",
    "500, 6000, 37, 5, 0",
    "500, 6000, 1003, 100, 0.02",
    "500, 6000, 103, 50, 0.05",
    "500, 6000, 103, 50, 0.15",
    "500, 40000, 11, 3, 0",
    "500, 40000, 31, 2, 0",
    "200, 15000, 1003, 100, 0",
    "50, 60000, 1003, 100, 0"
  })
  void gatewayWithOnOffTrafficWinsItsShare(
      double jitterUs, double ordersPerSecond, long periodMs, long offMs, double offRateRatio) {
    var dutyCycle = new BurstRace.DutyCycle(periodMs, offMs, offRateRatio);
    BurstRace.Result result =
        new BurstRace(jitterUs, 1, 0, ordersPerSecond, 0, dutyCycle).runRaces(SEED);

    assertTrue(result.winShare() >= 0.08, result.toString());
    assertTrue(result.winShare() <= (jitterUs < 70 ? 0.3 : 0.2), result.toString());
  }

  /** The gateway sends only in the 6 ms before each race, as on a host that is short of CPU. */
  @Test
  @ExpectedFailure("journal/bugs/dense-traffic-loses-races.md")
  void gatewayThatRacesOnlyAtEndOfBurstWinsItsShare() {
    var dutyCycle = new BurstRace.DutyCycle(25, 19, 0);
    BurstRace.Result result = new BurstRace(500, 1, 0, 40_000, 0, dutyCycle).runRaces(SEED);

    assertTrue(result.winShare() >= 0.08, result.toString());
  }

  @ParameterizedTest
  @CsvSource({"50, 60000, 200", "500, 6000, 2000", "500, 6000, 4000"})
  void busyGatewayGainsNothingByPausingBeforeRace(
      double jitterUs, double ordersPerSecond, double pauseUs) {
    BurstRace.Result result =
        new BurstRace(jitterUs, 1, 0, ordersPerSecond, pauseUs).runRaces(SEED);

    assertTrue(result.winShare() <= 0.3, result.toString());
  }

  @ParameterizedTest
  @ValueSource(doubles = {20_000, 40_000, 100_000})
  void gatewayWithVeryDenseTrafficWinsItsShare(double ordersPerSecond) {
    gatewayWithOnOffTrafficWinsItsShare(500, ordersPerSecond, 1, 0, 0);
  }

  @ParameterizedTest
  @CsvSource({
    "500, 6000, 1000, 1",
    "500, 6000, 1000, 100",
    "500, 40000, 1000, 1",
    "500, 40000, 1500, 100",
    "500, 100000, 1000, 1",
    "50, 60000, 100, 1",
    "50, 60000, 150, 100"
  })
  void busyGatewayWinsLimitedShareAfterShortPause(
      double jitterUs, double ordersPerSecond, double pauseUs, int burstLength) {
    BurstRace.Result result =
        new BurstRace(jitterUs, burstLength, 0, ordersPerSecond, pauseUs).runRaces(SEED);

    assertTrue(result.winShare() <= 0.3, result.toString());
  }

  /** The model follows a change of the jitter only after seconds. */
  @ParameterizedTest
  @ValueSource(doubles = {400, 1_000, 6_000, 40_000})
  void exactStampsGainNothingUnderModelOfNoisyClock(double ordersPerSecond) {
    int[] knotsNs = ResidualQuantiles.computeNormalQuantiles(500_000);
    var summary =
        new ClockSummary(0, ClockStatus.HEALTHY, knotsNs, 0, ordersPerSecond, 0, PathEvidence.NONE);
    PreparedModel model =
        new ModelBuilder()
            .buildModel(PreparedModel.createInitial(), List.of(summary))
            .orElseThrow();
    long[] stampsNs = LongStream.range(0, 10_000).map(index -> 25_013 * index).toArray();

    long[] timesNs = IsotonicTimesTest.assignTimesNs(model.getSequenceRule(0), 1, stampsNs);

    int shiftNs = model.getPenaltyNs(0) - model.getShapeOffsetNs(0);
    long earlyCount =
        IntStream.range(0, timesNs.length).filter(i -> timesNs[i] + shiftNs < stampsNs[i]).count();
    assertTrue(earlyCount <= timesNs.length / 6, "earlyCount " + earlyCount);
  }
}
