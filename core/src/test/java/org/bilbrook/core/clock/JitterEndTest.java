package org.bilbrook.core.clock;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** A clock without an offset is noisy from its logon, and has 3 us of jitter from 3 s on. */
class JitterEndTest {
  private static final int SEED_COUNT = 60;

  @Test
  void endedJitterLeavesNoLargeCorrection() {
    assertEquals(0, countMiscorrectedMarkets(500, 1_000, 10, 6));
  }

  /** With few probes, one reading moves the offset by 20 us, which no queued transit cancels. */
  @Test
  void jitterOfSparseProbesRarelyLeavesLargeCorrection() {
    int marketCount = countMiscorrectedMarkets(500, 4_000, 5_000, 6);

    assertTrue(marketCount <= SEED_COUNT / 4, "marketCount " + marketCount);
  }

  /** A lead of 4 us wins about half of the six-way ties among such clocks. */
  @Test
  @ExpectedFailure("journal/bugs/dense-traffic-loses-races.md")
  void endedJitterLeavesNoLead() {
    assertEquals(0, countMiscorrectedMarkets(125, 1_000, 10, 4));
  }

  @Test
  @ExpectedFailure("journal/bugs/dense-traffic-loses-races.md")
  void endedJitterOfSparseProbesLeavesNoLargeCorrection() {
    assertEquals(0, countMiscorrectedMarkets(500, 16_000, 1_000, 6));
  }

  private static int countMiscorrectedMarkets(
      double jitterUs, double frameIntervalUs, double queueingUs, double toleranceUs) {
    int marketCount = 0;
    for (int seed = 1; seed <= SEED_COUNT; seed++) {
      var market = new SimulatedMarket(seed, 1);
      for (int index = 0; index < 6; index++) {
        SimulatedGateway each = market.addGateway(0, 0, 20, 15);
        each.hasRawTime = true;
        each.frameIntervalUs = frameIntervalUs;
        each.uplinkQueueingUs = timeS -> queueingUs;
        each.downlinkQueueingUs = timeS -> queueingUs;
        each.monotonicRateError = 0;
      }
      SimulatedGateway gateway = market.gateways.get(0);
      gateway.jitterUs = timeS -> timeS < 3 ? jitterUs : 3;
      market.runFor(4.5);
      gateway.clearStatistics();
      market.runFor(3);
      marketCount += gateway.getCorrectionErrorUs() > toleranceUs ? 1 : 0;
    }
    return marketCount;
  }
}
