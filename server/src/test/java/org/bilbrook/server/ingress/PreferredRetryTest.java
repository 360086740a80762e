package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway whose preferred ingress, the first of three, is silent. */
class PreferredRetryTest {
  private final OrderEntryFixture fixture = new OrderEntryFixture(3);

  @BeforeEach
  void runUntilPreferredIngressIsRetried() {
    HandoverSupport.startTrading(fixture, 1);
    fixture.workerNetworks[0].setPaused(true);
    fixture.runMilliseconds(13_000);
    assertEquals(1, fixture.workers[1].getStatus().gatewayCount());
  }

  @Test
  void keepsStandbyConnectionDuringRetry() {
    long refusalCount = fixture.countRefusals();

    fixture.workers[1].requestDrain();
    fixture.runMilliseconds(200);

    assertEquals(1, fixture.workers[2].getStatus().gatewayCount());
    assertEquals(refusalCount, fixture.countRefusals());
    fixture.drainAndVerify();
  }

  @Test
  void returnsOncePreferredIngressAnswers() {
    fixture.workerNetworks[0].close();
    fixture.startWorker(0);

    fixture.runUntil(() -> fixture.workers[0].getStatus().gatewayCount() == 1);

    fixture.drainAndVerify();
  }
}
