package org.bilbrook.audit;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import org.bilbrook.audit.Explanation.SequencedRecord;
import org.bilbrook.protocol.GatewayModel;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Both gateways' residuals are uniform within 16 µs. */
class ExplanationTest {
  @ParameterizedTest
  @CsvSource({"16000, 10000", "16000, 40000", "4000, 20000", "-8000, 20000"})
  void raceProbabilityMatchesSimulatedRaces(long gapNs, long spreadNs) {
    var random = new Random(1);
    int raceCount = 0;
    int firstCount = 0;
    while (raceCount < 40_000) {
      double secondReactionNs = spreadNs * random.nextDouble();
      double firstReactionNs = spreadNs * random.nextDouble();
      double secondResidualNs = random.nextDouble(-16_000, 16_000);
      double firstResidualNs = random.nextDouble(-16_000, 16_000);
      double trueGapNs = secondReactionNs - firstReactionNs;
      if (Math.abs(trueGapNs + secondResidualNs - firstResidualNs - gapNs) < 250) {
        raceCount++;
        firstCount += trueGapNs > 0 ? 1 : 0;
      }
    }

    assertEquals(
        (double) firstCount / raceCount, computeProbability(gapNs, spreadNs).orElseThrow(), 0.01);
  }

  @Test
  void wideSpreadGivesThePublishedProbability() {
    assertEquals(0.875, computeProbability(16_000, Long.MAX_VALUE).orElseThrow(), 1e-3);
  }

  @Test
  void shortestSpreadGivesEvenOdds() {
    assertEquals(0.5, computeProbability(16_000, 1).orElseThrow(), 1e-3);
  }

  @Test
  void gapBeyondSpreadAndErrorsIsNoRace() {
    assertTrue(computeProbability(42_000, 10_000).isEmpty());
  }

  private static OptionalDouble computeProbability(long gapNs, long spreadNs) {
    return new Explanation(
            createOrder(0, 0),
            createOrder(1, gapNs),
            Explanation.Rule.LIKELIER_ORDER,
            OptionalDouble.empty(),
            0.5,
            List.of())
        .computeRaceProbabilityFirst(spreadNs);
  }

  private static SequencedRecord createOrder(int gatewayId, long timeNs) {
    var entry =
        new GatewayModel(0, 0, 0, IntStream.rangeClosed(-16, 16).map(i -> 1000 * i).toArray());
    return new SequencedRecord(
        gatewayId + 1,
        1,
        1,
        gatewayId,
        false,
        false,
        OptionalLong.empty(),
        OptionalLong.empty(),
        timeNs,
        100_000,
        entry);
  }
}
