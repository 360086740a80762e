package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.replica.SimulatedLeader.Committed;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Signalled steps that no probe's reading shows. The reported bound is true at every instant. */
class ClockStepTest {
  private static final long STEP_NS = 2_500_000;

  private final OrderEntryFixture fixture = new OrderEntryFixture(1);
  private SimulatedGateway gateway;

  /** After 3 s a bound no longer includes {@code max_window}. */
  @BeforeEach
  void logOn() {
    gateway = fixture.logOn(0);
    fixture.runMilliseconds(3500);
  }

  @Test
  void refusesOrderStampedBetweenTwoStepsWithinOneFrame() {
    stepClock(STEP_NS);
    long unobservedOrder = gateway.submitOrder(0);
    stepClock(0);
    fixture.runMilliseconds(50);
    gateway.submitOrder(0);
    fixture.drainAndVerify();

    assertEquals(Map.of(unobservedOrder, RefusalReason.CLOCK_OUT_OF_RANGE), gateway.refusals);
  }

  @Test
  void doesNotFlagTwoStepsWithoutOrders() {
    stepClock(STEP_NS);
    stepClock(0);
    fixture.runMilliseconds(50);

    assertEquals(List.of(), gateway.clockNotices);
  }

  @Test
  void boundCoversStepBetweenProbeAndLastOrderOfFrame() {
    var callCount = new AtomicInteger();
    var trueTimeNs = new AtomicLong();
    gateway.client.setOrderSupplier(
        () -> {
          // The client calls the supplier before and after it reads the clock.
          if (callCount.incrementAndGet() == 2) {
            stepClock(STEP_NS);
            trueTimeNs.set(fixture.marketClock.getTimeNs());
            gateway.submitOrder(0);
          }
        });
    fixture.runMilliseconds(50);
    fixture.drainAndVerify();

    Committed order = fixture.leader.readFeed().getFirst();
    long errorNs = Math.abs(order.correctedTimeNs() - trueTimeNs.get());
    assertTrue(errorNs <= order.declaredBoundNs(), order + " has error " + errorNs);
  }

  private void stepClock(long errorNs) {
    gateway.clockErrorNs = errorNs;
    gateway.reportedBoundNs = errorNs + 50_000;
    gateway.stepCount++;
  }
}
