package org.bilbrook.client.participant;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import java.util.function.LongUnaryOperator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MarketTimeBracketTest {
  private static final long EPOCH_NS = 1_800_000_000_000_000_000L;
  private static final long SECOND_NS = 1_000_000_000;

  @Property(tries = 200, seed = "1")
  void containsMarketTimeUnderDriftAndStalls(
      @ForAll long seed, @ForAll @IntRange(min = -400, max = 400) int driftPpm) {
    var bracket = new MarketTimeBracket(/* isClockRaw= */ true);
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

  /** A relay timestamp arrives every millisecond, and a probe is answered every 100 ms. */
  @ParameterizedTest
  @ValueSource(ints = {-83_333, -5_000, 5_000, 83_333})
  void containsMarketTimeDuringSlewAndNarrowsAfterIt(int slewPpm) {
    var bracket = new MarketTimeBracket(/* isClockRaw= */ true);
    LongUnaryOperator clock =
        timeNs ->
            timeNs + Math.min(Math.max(0, timeNs - SECOND_NS), 2 * SECOND_NS) * slewPpm / 1_000_000;
    for (long timeMs = 0; timeMs < 6_000; timeMs++) {
      long timeNs = timeMs * 1_000_000;
      long nowNs = clock.applyAsLong(timeNs);
      bracket.addRelayTime(EPOCH_NS + timeNs - 50_000, nowNs);
      if (timeMs % 100 == 0) {
        bracket.addProbeArrival(clock.applyAsLong(timeNs - 100_000), EPOCH_NS + timeNs - 50_000);
      }
      long stalledNs = timeNs + 10_000_000;
      if (timeMs > 1_100) {
        assertTrue(bracket.isKnown(), "timeMs " + timeMs);
        assertTrue(bracket.getLowerBoundNs(clock.applyAsLong(stalledNs)) <= EPOCH_NS + stalledNs);
        assertTrue(bracket.getUpperBoundNs(clock.applyAsLong(stalledNs)) >= EPOCH_NS + stalledNs);
      }
      if (timeMs > 4_200) {
        assertTrue(bracket.getUpperBoundNs(nowNs) - bracket.getLowerBoundNs(nowNs) < 200_000);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-100_000, 100_000})
  void containsMarketTimeFromStartOfSlewWithoutRawClock(int slewPpm) {
    var bracket = new MarketTimeBracket(/* isClockRaw= */ false);
    bracket.addRelayTime(EPOCH_NS, 0);
    bracket.addProbeArrival(0, EPOCH_NS);

    long nowNs = SECOND_NS + SECOND_NS * slewPpm / 1_000_000;
    assertTrue(bracket.getLowerBoundNs(nowNs) <= EPOCH_NS + SECOND_NS);
    assertTrue(bracket.getUpperBoundNs(nowNs) >= EPOCH_NS + SECOND_NS);
  }

  @Test
  void estimateIsExactOnSymmetricPath() {
    var bracket = new MarketTimeBracket(/* isClockRaw= */ true);
    bracket.addRelayTime(EPOCH_NS + 300, 600);
    bracket.addProbeArrival(0, EPOCH_NS + 300);

    assertEquals(EPOCH_NS + 1000, bracket.getEstimateNs(1000));
  }

  @Test
  void forwardStepOfMarketTimeVoidsUpperBound() {
    var bracket = new MarketTimeBracket(/* isClockRaw= */ true);
    bracket.addRelayTime(EPOCH_NS + 300, 600);
    bracket.addProbeArrival(0, EPOCH_NS + 300);

    bracket.addRelayTime(EPOCH_NS + 1_000_000_000, 1000);
    bracket.addProbeArrival(0, EPOCH_NS + 300);

    assertFalse(bracket.isKnown());
  }

  /** At first, the step may be that of a relay that has not noticed a pause of its host. */
  @Test
  void followsLastingBackwardStepOfMarketTime() {
    var bracket = new MarketTimeBracket(/* isClockRaw= */ true);
    for (long nowNs = 0; nowNs < 10 * SECOND_NS; nowNs += SECOND_NS / 10) {
      long marketTimeNs = EPOCH_NS + nowNs - (nowNs < SECOND_NS ? 0 : 600 * SECOND_NS);
      bracket.addRelayTime(marketTimeNs - 50_000, nowNs);
      bracket.addProbeArrival(nowNs - 100_000, marketTimeNs - 50_000);

      long expectedNs = nowNs <= 6 * SECOND_NS ? EPOCH_NS + nowNs : marketTimeNs;
      if (nowNs <= 6 * SECOND_NS || nowNs >= 7 * SECOND_NS) {
        assertTrue(bracket.isKnown());
        long excessNs = bracket.getUpperBoundNs(nowNs) - expectedNs;
        assertTrue(excessNs >= 0 && excessNs < 5_000_000, "nowNs " + nowNs + ": " + excessNs);
      }
    }
  }

  private static long drawDelayNs(Random random) {
    return 10_000L + random.nextInt(random.nextInt(10) == 0 ? 2_000_000_000 : 100_000);
  }
}
