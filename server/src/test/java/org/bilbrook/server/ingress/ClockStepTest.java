package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.bilbrook.core.clock.ClockSettings;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.replica.SimulatedLeader.Committed;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Signalled steps between two probes. The reported bound is true at every instant. */
class ClockStepTest {
  private static final long STEP_NS = 2_500_000;
  private static final int REPAIR_COUNT = 20;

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

  /** Orders are 100 us apart, so those before a repair have later stamps than those after it. */
  @ParameterizedTest
  @ValueSource(longs = {400_000, 2_000_000})
  void strictModeKeepsNarrowedReportAfterRepair(long errorNs) {
    repairClockInStrictMode(new OrderEntryFixture(1), errorNs);

    assertEquals(Map.of(), gateway.refusals);
  }

  /**
   * The path is longer than the report, so the error is not corrected, and an earlier frame has
   * reached a later time. At most four orders of each repair are within 400 us of it.
   */
  @Test
  void strictModeRefusesOrdersThatRepairWouldRaiseBeyondReport() {
    var strictFixture = new OrderEntryFixture(1);
    strictFixture.simulation.setDelay("gateway0", "ingress0", 1_000_000, 0);
    strictFixture.simulation.setDelay("ingress0", "gateway0", 1_000_000, 0);

    repairClockInStrictMode(strictFixture, 400_000);

    assertTrue(gateway.refusals.containsValue(RefusalReason.CLOCK_OUT_OF_RANGE));
    assertTrue(gateway.refusals.size() <= 4 * REPAIR_COUNT, gateway.refusals.toString());
  }

  /** Asserts that each accepted order around a repair is within its report. */
  private void repairClockInStrictMode(OrderEntryFixture strictFixture, long errorNs) {
    ClockSettings defaults = ClockSettings.DEFAULTS;
    strictFixture.clockSettings =
        new ClockSettings(defaults.maxClockDeviationNs(), defaults.maxWindowNs(), true);
    strictFixture.workerNetworks[0].close();
    strictFixture.startWorker(0);
    gateway = strictFixture.logOn(0);
    for (int gatewayId = 1; gatewayId <= 4; gatewayId++) {
      strictFixture.logOn(gatewayId);
    }
    strictFixture.runMilliseconds(3500);
    gateway.setOrderRate(1000);
    record Expected(long trueTimeNs, long reportNs) {}
    Map<Long, Expected> expectedByTag = new HashMap<>();

    for (int repair = 0; repair < REPAIR_COUNT; repair++) {
      stepClock(errorNs);
      // The repairs have every phase in the frame interval.
      strictFixture.simulation.runFor(200_000_000 + 100_000L * repair);
      // A scheduled order has the stamp of its due time, and so could precede an earlier order.
      gateway.setOrderRate(0);
      for (int index = 0; index < 12; index++) {
        if (index == 6) {
          stepClock(0);
        }
        expectedByTag.put(
            gateway.submitOrder(0),
            new Expected(strictFixture.marketClock.getTimeNs(), gateway.reportedBoundNs));
        strictFixture.simulation.runFor(100_000);
      }
      gateway.setOrderRate(1000);
      strictFixture.runMilliseconds(200);
    }
    strictFixture.drainAndVerify();

    for (Committed order : strictFixture.leader.readFeed()) {
      Expected expected = expectedByTag.remove(order.tag());
      if (expected != null) {
        long residualNs = Math.abs(order.correctedTimeNs() - expected.trueTimeNs());
        assertTrue(
            residualNs <= Math.min(expected.reportNs(), order.declaredBoundNs()),
            order + " has error " + residualNs);
      }
    }
    assertEquals(gateway.refusals.keySet(), expectedByTag.keySet());
  }

  private void stepClock(long errorNs) {
    gateway.clockErrorNs = errorNs;
    gateway.reportedBoundNs = errorNs + 50_000;
    gateway.stepCount++;
  }
}
