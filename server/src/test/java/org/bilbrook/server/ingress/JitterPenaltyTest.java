package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.IntSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JitterPenaltyTest {
  @Test
  void penalizesNewJitterOfClockThatHadNone() {
    IntSummaryStatistics penaltiesNs =
        IntStream.rangeClosed(1, 10).map(JitterPenaltyTest::measurePenaltyNs).summaryStatistics();

    assertTrue(
        penaltiesNs.getMin() > 125_000 && penaltiesNs.getAverage() > 175_000,
        penaltiesNs.toString());
  }

  private static int measurePenaltyNs(int seed) {
    var fixture = new OrderEntryFixture(seed, 1, OrderEntryFixture.SETTINGS);
    fixture.startTrading(3, 200);
    SimulatedGateway exact = fixture.logOn(3);
    exact.reportedBoundNs = 600_000;
    exact.setOrderRate(200);
    fixture.runMilliseconds(4000);

    exact.maxJitterNs = 500_000;
    fixture.runMilliseconds(700);

    return fixture.leader.readFeed().reversed().stream()
        .filter(order -> order.gatewayId() == 3)
        .findFirst()
        .orElseThrow()
        .penaltyNs();
  }
}
