package org.bilbrook.core.clock;

import static org.bilbrook.core.clock.SimulatedGateway.createRamp;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A right clock whose path becomes slower over the first seconds after its logon. */
class GrowingDelayTest {
  private static final int SEED_COUNT = 10;
  private static final double LOGON_TIME_S = 3;

  @ParameterizedTest
  @CsvSource({
    "5, 400, 160, 120, 110",
    "2.3, 325, 0, 20, 4000",
    "3, 0, 300, 2000, 100",
    "1.6, 140, 850, 100, 140"
  })
  void clockIsNeitherFlaggedNorMiscorrected(
      double durationS,
      double uplinkUs,
      double downlinkUs,
      double uplinkQueueingUs,
      double downlinkQueueingUs) {
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      var market = new SimulatedMarket(seed, 1);
      for (int index = 0; index < 8; index++) {
        market.addGateway(0, 0, 50, 60).hasRawTime = true;
      }
      market.runFor(LOGON_TIME_S);
      SimulatedGateway gateway = market.addGateway(0, 0, 50, 60);
      gateway.hasRawTime = true;
      gateway.uplinkUs = createRamp(60, 60 + uplinkUs, LOGON_TIME_S, durationS);
      gateway.downlinkUs = createRamp(60, 60 + downlinkUs, LOGON_TIME_S, durationS);
      gateway.uplinkQueueingUs = createRamp(40, 40 + uplinkQueueingUs, LOGON_TIME_S, durationS);
      gateway.downlinkQueueingUs = createRamp(40, 40 + downlinkQueueingUs, LOGON_TIME_S, durationS);

      market.runFor(8);

      assertFalse(gateway.statuses.contains(ClockStatus.BOUND_REFUTED), "seed " + seed);
      assertTrue(gateway.maxResidualUs < 100, "seed " + seed + ": " + gateway.maxResidualUs);
    }
  }
}
