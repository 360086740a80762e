package org.bilbrook.client.participant;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class MarketTimeBracketTest {
  private static final long EPOCH_NS = 1_800_000_000_000_000_000L;

  @Property(tries = 200, seed = "1")
  void containsMarketTimeUnderDriftAndStalls(
      @ForAll long seed, @ForAll @IntRange(min = -400, max = 400) int driftPpm) {
    var bracket = new MarketTimeBracket();
    var random = new Random(seed);
    long originNs = random.nextLong() / 4;
    long trueTimeNs = 0;
    for (int i = 0; i < 100; i++) {
      long sendTimeNs = originNs + trueTimeNs + trueTimeNs * driftPpm / 1_000_000;
      long arrivalTimeNs = trueTimeNs + drawDelayNs(random);
      long replyTimeNs = arrivalTimeNs + drawDelayNs(random);
      trueTimeNs = replyTimeNs + drawDelayNs(random);
      long nowNs = originNs + trueTimeNs + trueTimeNs * driftPpm / 1_000_000;

      bracket.addRelayTime(EPOCH_NS + replyTimeNs, nowNs);
      bracket.addProbeArrival(sendTimeNs, EPOCH_NS + arrivalTimeNs);

      assertTrue(bracket.isKnown());
      assertTrue(bracket.getLowerBoundNs(nowNs) <= EPOCH_NS + trueTimeNs);
      assertTrue(bracket.getUpperBoundNs(nowNs) >= EPOCH_NS + trueTimeNs);
    }
  }

  @Test
  void estimateIsExactOnSymmetricPath() {
    var bracket = new MarketTimeBracket();
    bracket.addRelayTime(EPOCH_NS + 300, 600);
    bracket.addProbeArrival(0, EPOCH_NS + 300);

    assertEquals(EPOCH_NS + 1000, bracket.getEstimateNs(1000));
  }

  @Test
  void forwardStepOfMarketTimeVoidsUpperBound() {
    var bracket = new MarketTimeBracket();
    bracket.addRelayTime(EPOCH_NS + 300, 600);
    bracket.addProbeArrival(0, EPOCH_NS + 300);

    bracket.addRelayTime(EPOCH_NS + 1_000_000_000, 1000);
    bracket.addProbeArrival(0, EPOCH_NS + 300);

    assertFalse(bracket.isKnown());
  }

  private static long drawDelayNs(Random random) {
    return 10_000L + random.nextInt(random.nextInt(10) == 0 ? 2_000_000_000 : 100_000);
  }
}
