package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class JitterPenaltyTest {
  @Test
  void penalizesNewJitterOfClockThatHadNone() {
    var fixture = new OrderEntryFixture(1);
    fixture.startTrading(3, 200);
    SimulatedGateway exact = fixture.logOn(3);
    exact.reportedBoundNs = 600_000;
    exact.setOrderRate(200);
    fixture.runMilliseconds(4000);

    exact.maxJitterNs = 500_000;
    fixture.runMilliseconds(700);

    int penaltyNs =
        fixture.leader.readFeed().reversed().stream()
            .filter(order -> order.gatewayId() == 3)
            .findFirst()
            .orElseThrow()
            .penaltyNs();
    assertTrue(penaltyNs > 200_000, "penaltyNs " + penaltyNs);
  }
}
