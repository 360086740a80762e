package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.bilbrook.server.ingress.OrderEntryFixture.SETTINGS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;

class AlignedFramesTest {
  private static final int GATEWAY_COUNT = 30;

  /** The controller then selects 1.9 ms for gateways with datagrams, which rounds up to 2 ms. */
  private static final int MAX_FRAMES_PER_SECOND = 11_000;

  @Test
  void shortensMedianWindowWithFewerFrames() {
    IngressStatus random = measureSteadyState(startMarket(false));
    IngressStatus aligned = measureSteadyState(startMarket(true));

    assertTrue(
        aligned.windowP50Ns() < 0.75 * random.windowP50Ns(),
        aligned.windowP50Ns() + " ns against " + random.windowP50Ns());
    assertTrue(aligned.windowP99Ns() <= random.windowP99Ns());
    assertTrue(aligned.frameCount() < random.frameCount());
  }

  @Test
  void followsChangesOfIntervalWithoutLateFrames() {
    OrderEntryFixture fixture = startMarket(true);
    // Each gateway lengthens the interval, until it is too long for alignment.
    for (int gatewayId = GATEWAY_COUNT; gatewayId < OrderEntryFixture.PUBLISHER_ID; gatewayId++) {
      fixture.logOn(gatewayId).setOrderRate(1000);
      fixture.runMilliseconds(100);
    }
    fixture.runMilliseconds(1000);
    IngressStatus status = measureSteadyState(fixture);

    assertTrue(status.frameIntervalNs() > 4 * MILLISECOND_NS, status.frameIntervalNs() + " ns");
    assertEquals(0, status.expiredWaitCount());
    assertEquals(0, status.streamRequestCount());
  }

  @Test
  void keepsAlignmentAcrossLeaderChange() {
    OrderEntryFixture fixture = startMarket(true);
    long windowNs = fixture.workers[0].getStatus().windowP50Ns();
    fixture.leader.crash();
    fixture.runMilliseconds(200);
    fixture.startNextLeader();
    fixture.runMilliseconds(3000);

    long differenceNs = measureSteadyState(fixture).windowP50Ns() - windowNs;
    assertTrue(Math.abs(differenceNs) <= 100_000, differenceNs + " ns");
  }

  private static OrderEntryFixture startMarket(boolean hasAlignedFrames) {
    var fixture =
        new OrderEntryFixture(
            1,
            1,
            new IngressSettings(
                SETTINGS.slotNs(),
                SETTINGS.frameIntervalNs(),
                MAX_FRAMES_PER_SECOND,
                SETTINGS.slackNs(),
                SETTINGS.maxSharedStallNs(),
                SETTINGS.silenceTimeoutNs(),
                SETTINGS.maxRetainedBytes(),
                true,
                hasAlignedFrames));
    fixture.startTrading(GATEWAY_COUNT, 1700);
    fixture.runMilliseconds(4000);
    return fixture;
  }

  /** Returns the worker's status under load, and verifies every order's outcome. */
  private static IngressStatus measureSteadyState(OrderEntryFixture fixture) {
    IngressStatus status = fixture.workers[0].getStatus();
    fixture.drainAndVerify();
    assertEquals(0, fixture.countRefusals());
    fixture.gateways.forEach(gateway -> assertEquals(List.of(), gateway.clockNotices));
    return status;
  }
}
