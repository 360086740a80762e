package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.core.clock.ClockStatus;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.replica.SimulatedLeader.Committed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When slots close, and which orders that refuses. All durations are virtual. */
class WindowTest {
  private final OrderEntryFixture fixture = new OrderEntryFixture(1);

  @Test
  void acknowledgesEveryOrderInTimeOrder() {
    fixture.startTrading(6, 5000);
    fixture.runMilliseconds(200);
    fixture.drainAndVerify();

    assertEquals(0, fixture.countRefusals());
    List<Committed> feed = fixture.leader.readFeed();
    assertTrue(feed.size() > 6000);
    for (int index = 1; index < feed.size(); index++) {
      Committed previous = feed.get(index - 1);
      assertTrue(
          feed.get(index).correctedTimeNs() + previous.declaredBoundNs()
              >= previous.correctedTimeNs());
    }
    assertTrue(fixture.gateways.getLast().maxLatencyNs < 4 * MILLISECOND_NS);
  }

  @Test
  void refusesOnlyTheOrdersOutsideTheirWindow() {
    SimulatedGateway gateway = fixture.logOn(0);
    fixture.runMilliseconds(50);

    gateway.submitOrder(0);
    long lateOrder = gateway.submitOrder(-20 * MILLISECOND_NS);
    gateway.submitOrder(0);
    long futureOrder = gateway.submitOrder(20 * MILLISECOND_NS);
    long overflowingOrder = gateway.submitOrder(Long.MAX_VALUE / 2);
    gateway.submitOrder(0);
    fixture.drainAndVerify();

    assertEquals(
        Map.of(
            lateOrder, RefusalReason.WINDOW_CLOSED,
            futureOrder, RefusalReason.CLOCK_OUT_OF_RANGE,
            overflowingOrder, RefusalReason.CLOCK_OUT_OF_RANGE),
        gateway.refusals);
  }

  @Test
  void raisesBackdatedOrderToWatermarkAndWidensItsBound() {
    SimulatedGateway backdater = fixture.logOn(0);
    SimulatedGateway stalled = fixture.logOn(1);
    fixture.runMilliseconds(50);
    stalled.network.setPaused(true);
    fixture.runMilliseconds(4);

    long stampNs = fixture.marketClock.getTimeNs() - 3 * MILLISECOND_NS;
    backdater.submitOrder(-3 * MILLISECOND_NS);
    fixture.drainAndVerify();

    Committed order = fixture.leader.readFeed().getFirst();
    long movementNs = order.correctedTimeNs() - stampNs;
    assertTrue(movementNs > MILLISECOND_NS, "moved by " + movementNs);
    assertTrue(order.declaredBoundNs() > movementNs);
  }

  /** The clock is 2 ms ahead and reports no bound, and the delay of its first frame hides that. */
  @Test
  void acceptsOrderAfterWatermarkWhenCorrectionHasGrown() {
    int baseTimeOffset = 24;
    RawGateway gateway = new RawGateway(fixture).logOn(0);
    gateway.clockErrorNs = 2 * MILLISECOND_NS;
    gateway.reportedBoundNs = ClockSource.NO_BOUND;
    ByteBuffer delayedFrame = gateway.createFrame();
    long trueTimeNs = fixture.marketClock.getTimeNs() + 1;
    fixture.runMilliseconds(3);
    gateway.sendMessage(delayedFrame);
    fixture.runMilliseconds(1);

    gateway.sendMessage(
        gateway.createFrame(8).putLong(baseTimeOffset, trueTimeNs + gateway.clockErrorNs));
    fixture.runUntil(() -> gateway.outcomesMessageCount > 0);

    assertEquals(1, fixture.leader.readFeed().size());
    Committed order = fixture.leader.readFeed().getFirst();
    assertTrue(order.correctedTimeNs() > trueTimeNs, order.toString());
    assertTrue(order.correctedTimeNs() - order.declaredBoundNs() <= trueTimeNs, order.toString());
  }

  @Test
  void raisesNoOrderBeyondMaxWindowAfterJitterHasGrown() {
    int baseTimeOffset = 24;
    RawGateway gateway = new RawGateway(fixture).logOn(0);
    for (int count = 0; count < 200; count++) {
      fixture.runMilliseconds(1);
      gateway.sendMessage(gateway.createFrame());
    }
    long nowNs = fixture.marketClock.getTimeNs();
    for (int count = 0; count < 200; count++) {
      gateway.clockErrorNs = (count % 2 == 0 ? -100 : 100) * MILLISECOND_NS + count;
      gateway.sendMessage(gateway.createFrame());
    }
    gateway.clockErrorNs = 0;
    gateway.sendMessage(gateway.createFrame());
    gateway.sendMessage(gateway.createFrame(8).putLong(baseTimeOffset, nowNs - 400_000));
    fixture.runUntil(() -> gateway.outcomesMessageCount > 0);

    Committed order = fixture.leader.readFeed().getFirst();
    long movementNs = order.correctedTimeNs() - order.penaltyNs() - nowNs;
    assertTrue(movementNs < 6 * MILLISECOND_NS, "moved by " + movementNs);
  }

  @Test
  void earlyStampDoesNotMoveOrderBeforeItInSameFrame() {
    SimulatedGateway gateway = fixture.logOn(0);
    fixture.runMilliseconds(200);
    // Just after a frame, its watermark could close the window of the early stamp.
    fixture.runUntil(
        () -> gateway.client.getNextDeadlineNs() - gateway.network.getClock().nanoTime() < 200_000);

    long stampNs = fixture.marketClock.getTimeNs();
    gateway.submitOrder(0);
    gateway.submitOrder(-200_000);
    fixture.drainAndVerify();

    assertEquals(2, fixture.leader.readFeed().size());
    for (Committed order : fixture.leader.readFeed()) {
      assertEquals((double) stampNs, (double) order.correctedTimeNs(), 30_000);
    }
  }

  @Test
  void waitsForGatewayThatStallsWithinMaxWindow() {
    fixture.startTrading(3, 5000);
    pauseHosts(fixture.gateways.subList(0, 1), 4);
    fixture.drainAndVerify();

    assertEquals(0, fixture.countRefusals());
  }

  @Test
  void waitsOnlyOnceForSilentGateway() {
    fixture.startTrading(3, 5000);
    SimulatedGateway silent = fixture.gateways.get(0);
    SimulatedGateway healthy = fixture.gateways.get(1);
    silent.network.setPaused(true);
    fixture.runMilliseconds(20);
    assertTrue(healthy.maxLatencyNs < 10 * MILLISECOND_NS);

    healthy.maxLatencyNs = 0;
    fixture.runMilliseconds(80);
    assertTrue(healthy.maxLatencyNs < 4 * MILLISECOND_NS);

    silent.network.setPaused(false);
    fixture.runMilliseconds(20);
    fixture.drainAndVerify();
    assertEquals(Set.of(RefusalReason.WINDOW_CLOSED), silent.getRefusalReasons());
    assertEquals(silent.refusals.size(), fixture.countRefusals());
  }

  @Test
  void acceptsFreshOrderInFirstFrameAfterStall() {
    SimulatedGateway gateway = fixture.logOn(0);
    fixture.simulation.setDelay("gateway0", "ingress0", 300_000, 0);
    fixture.runMilliseconds(200);
    gateway.network.setPaused(true);
    fixture.runMilliseconds(50);

    long lateOrder = gateway.submitOrder(-3 * MILLISECOND_NS);
    gateway.submitOrder(0);
    gateway.network.setPaused(false);
    fixture.drainAndVerify();

    assertEquals(Map.of(lateOrder, RefusalReason.WINDOW_CLOSED), gateway.refusals);
  }

  @Test
  void stopsWaitingForFirmThatStallsRepeatedly() {
    fixture.startTrading(3, 2000);
    List<SimulatedGateway> staller = fixture.gateways.subList(0, 1);
    SimulatedGateway healthy = fixture.gateways.get(1);
    for (int count = 0; count < 20; count++) {
      pauseHosts(staller, 6);
    }

    healthy.maxLatencyNs = 0;
    for (int count = 0; count < 20; count++) {
      pauseHosts(staller, 6);
    }

    assertTrue(healthy.maxLatencyNs < 4 * MILLISECOND_NS, "latency " + healthy.maxLatencyNs);
    assertEquals(Map.of(), healthy.refusals);
  }

  @Test
  void waitsLongerWhenManyFirmsStallTogether() {
    fixture.startTrading(8, 2000);
    pauseHosts(fixture.gateways.subList(0, 5), 30);
    fixture.drainAndVerify();

    assertEquals(0, fixture.countRefusals());
  }

  @Test
  void closesSlotsDuringStreamOfLogonsWithoutFrames() {
    fixture.startTrading(1, 2000);
    for (int gatewayId = 1; gatewayId < 60; gatewayId++) {
      new RawGateway(fixture).logOn(gatewayId);
      fixture.runMilliseconds(5);
    }

    assertTrue(fixture.gateways.getFirst().maxLatencyNs < 60 * MILLISECOND_NS);
    assertEquals(1, fixture.gateways.getFirst().stateChanges.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotWaitForLateGatewayInReconnectLoop(boolean isSendingOneFrame) {
    fixture.startTrading(1, 2000);
    SimulatedGateway honest = fixture.gateways.getFirst();
    for (int count = 0; count < 12; count++) {
      if (count == 5) {
        honest.maxLatencyNs = 0;
      }
      RawGateway looping = new RawGateway(fixture).logOn(1);
      if (isSendingOneFrame) {
        looping.sendMessage(looping.createFrame());
      }
      fixture.runMilliseconds(500);
    }

    assertTrue(honest.maxLatencyNs < 4 * MILLISECOND_NS, "latency " + honest.maxLatencyNs);
    assertEquals(Map.of(), honest.refusals);
  }

  /** The frame has waited for 4 ms behind a backlog. The limit is that of the previous test. */
  @Test
  void doesNotWaitForTransitOfBacklogInReconnectLoop() {
    fixture.startTrading(1, 2000);
    SimulatedGateway honest = fixture.gateways.getFirst();
    for (int count = 0; count < 12; count++) {
      // The fifth session is not looping yet, and its window lasts until the sixth logon.
      if (count == 6) {
        honest.maxLatencyNs = 0;
      }
      RawGateway looping = new RawGateway(fixture).logOn(1);
      ByteBuffer frame = looping.createFrame();
      fixture.runMilliseconds(4);
      looping.sendMessage(frame);
      fixture.runMilliseconds(200);
    }

    assertTrue(honest.maxLatencyNs < 4 * MILLISECOND_NS, "latency " + honest.maxLatencyNs);
  }

  @Test
  void waitsForLongPathOfGatewayInReconnectLoop() {
    fixture.simulation.setDelay("gateway1", "ingress0", 3 * MILLISECOND_NS, 0);
    fixture.simulation.setDelay("ingress0", "gateway1", 3 * MILLISECOND_NS, 0);
    fixture.startTrading(2, 2000);
    SimulatedGateway distant = fixture.gateways.getLast();
    for (int count = 0; count < 7; count++) {
      fixture.simulation.resetConnections("gateway1");
      fixture.runMilliseconds(1);
      fixture.runUntil(distant::isLoggedOn);
      fixture.runMilliseconds(10);
      long firstSequence = distant.client.getNextGatewaySequence();
      fixture.runMilliseconds(600);

      assertTrue(distant.refusals.keySet().stream().allMatch(it -> it < firstSequence));
    }
  }

  @Test
  void doesNotChargeLastGatewayToRecoverFromSharedStalls() {
    fixture.startTrading(8, 2000);
    List<SimulatedGateway> last = fixture.gateways.subList(0, 1);
    for (int count = 0; count < 30; count++) {
      last.getFirst().network.setPaused(true);
      pauseHosts(fixture.gateways.subList(1, 8), 5);
      pauseHosts(last, 2);
      fixture.runMilliseconds(15);
    }
    fixture.drainAndVerify();

    assertEquals(0, fixture.countRefusals());
  }

  @Test
  void declaredBoundShowsWithheldFramesAfterPauseOfWorker() {
    fixture.startTrading(6, 2000);
    List<SimulatedGateway> colluders = fixture.gateways.subList(0, 4);
    colluders.forEach(gateway -> gateway.setOrderRate(0));
    fixture.runMilliseconds(5);
    colluders.forEach(gateway -> gateway.network.setPaused(true));
    Arrays.stream(fixture.workerNetworks).forEach(network -> network.setPaused(true));
    fixture.runMilliseconds(40);

    long trueTimeNs = fixture.marketClock.getTimeNs();
    long gatewaySequence = colluders.getFirst().submitOrder(-39 * MILLISECOND_NS);
    colluders.forEach(gateway -> gateway.network.setPaused(false));
    fixture.runMilliseconds(2);
    Arrays.stream(fixture.workerNetworks).forEach(network -> network.setPaused(false));
    fixture.drainAndVerify();

    long sequence = colluders.getFirst().sequencesByGatewaySequence.get(gatewaySequence);
    Committed order = fixture.leader.readFeed().get((int) sequence - 1);
    long gainNs = trueTimeNs - order.correctedTimeNs() - order.declaredBoundNs();
    assertTrue(gainNs <= 6 * MILLISECOND_NS, "gainNs " + gainNs);
  }

  @Test
  void declaredBoundShowsHowLongSlotWaitedForFirmsThatWithholdFrames() {
    fixture.startTrading(6, 2000);
    List<SimulatedGateway> colluders = fixture.gateways.subList(0, 4);
    colluders.forEach(gateway -> gateway.setOrderRate(0));
    fixture.runMilliseconds(5);
    colluders.forEach(gateway -> gateway.network.setPaused(true));
    fixture.runMilliseconds(40);

    long trueTimeNs = fixture.marketClock.getTimeNs();
    long gatewaySequence = colluders.getFirst().submitOrder(-39 * MILLISECOND_NS);
    colluders.forEach(gateway -> gateway.network.setPaused(false));
    fixture.drainAndVerify();

    long sequence = colluders.getFirst().sequencesByGatewaySequence.get(gatewaySequence);
    List<Committed> feed = fixture.leader.readFeed();
    Committed order = feed.get((int) sequence - 1);
    long gainNs = trueTimeNs - order.correctedTimeNs() - order.declaredBoundNs();
    assertTrue(gainNs <= 6 * MILLISECOND_NS, "gainNs " + gainNs);
    assertTrue(feed.get((int) sequence).declaredBoundNs() < MILLISECOND_NS);
  }

  @Test
  void refusesNothingAfterItsOwnStall() {
    fixture.startTrading(2, 5000);
    fixture.workerNetworks[0].setPaused(true);
    fixture.runMilliseconds(80);
    fixture.workerNetworks[0].setPaused(false);
    fixture.runMilliseconds(20);
    fixture.drainAndVerify();

    assertEquals(0, fixture.countRefusals());
  }

  @Test
  void waitsForDistantGatewayWithoutCharge() {
    fixture.simulation.setDelay("gateway0", "ingress0", 2 * MILLISECOND_NS, 100_000);
    fixture.simulation.setDelay("ingress0", "gateway0", 2 * MILLISECOND_NS, 100_000);
    fixture.startTrading(2, 2000);
    fixture.runMilliseconds(500);
    assertEquals("firm0", fixture.workers[0].getStatus().slowestGateway().firm());
    assertEquals(0, fixture.workers[0].getStatus().expiredWaitCount());
    fixture.drainAndVerify();

    assertEquals(0, fixture.countRefusals());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForPathThatBecomesLonger(boolean isSymmetric) {
    fixture.startTrading(3, 2000);
    fixture.runMilliseconds(1000);
    fixture.simulation.setDelay("gateway1", "ingress0", 3 * MILLISECOND_NS, 50_000);
    fixture.simulation.setDelay(
        "ingress0", "gateway1", isSymmetric ? 3 * MILLISECOND_NS : 50_000, 20_000);
    fixture.runMilliseconds(2000);

    assertEquals("firm1", fixture.workers[0].getStatus().slowestGateway().firm());
    fixture.drainAndVerify();
    assertEquals(0, fixture.countRefusals());
  }

  @Test
  void givesAllWorkersTheIntervalOfTheBusiest() {
    var market = new OrderEntryFixture(1, 2, OrderEntryFixture.createSettings(2000, 1 << 24));
    List.of(0, 2, 4, 1).forEach(market::logOn);
    market.runMilliseconds(3000);

    // Each of the three gateways' datagrams counts as 0.7 frames.
    assertEquals(1.05e6, (double) market.workers[1].getStatus().frameIntervalNs(), 5e3);
  }

  /** A stall is detected from overdue idle frames, so it takes the gateways of a loaded worker. */
  @Test
  void acceptsOrdersOfIdleGatewaysAcrossSharedStall() {
    var loadedFixture =
        new OrderEntryFixture(1, 1, OrderEntryFixture.createSettings(3100, 1 << 24));
    loadedFixture.startTrading(60, 0);
    loadedFixture.runMilliseconds(3000);
    long previousFrameCount = loadedFixture.workers[0].getStatus().frameCount();
    loadedFixture.runMilliseconds(1000);
    long frameCount = loadedFixture.workers[0].getStatus().frameCount() - previousFrameCount;
    assertTrue(frameCount > 60 * 40 && frameCount < 60 * 60, frameCount + " frames");

    loadedFixture.gateways.getFirst().submitOrder(0);
    // The allowance of 4.2 ms and a slot, and then up to 3 ms until the frame that is answered.
    loadedFixture.runMilliseconds(9);
    assertEquals(0, loadedFixture.gateways.getFirst().client.getOutstandingCount());
    loadedFixture.gateways.forEach(gateway -> gateway.network.setPaused(true));
    loadedFixture.runMilliseconds(3);
    loadedFixture.gateways.getLast().submitOrder(0);
    loadedFixture.runMilliseconds(15);
    loadedFixture.gateways.forEach(gateway -> gateway.network.setPaused(false));
    loadedFixture.drainAndVerify();

    assertEquals(0, loadedFixture.countRefusals());
  }

  @Test
  void waitsForNoDatagramRepairAfterStallIfEveryGatewayIsIdle() {
    var loadedFixture =
        new OrderEntryFixture(1, 1, OrderEntryFixture.createSettings(3100, 1 << 24));
    loadedFixture.startTrading(60, 0);
    loadedFixture.runMilliseconds(3000);
    loadedFixture.workerNetworks[0].setPaused(true);
    loadedFixture.runMilliseconds(3);
    loadedFixture.workerNetworks[0].setPaused(false);

    loadedFixture.gateways.getFirst().submitOrder(0);
    loadedFixture.runMilliseconds(9);

    assertEquals(1, loadedFixture.leader.readFeed().size());
  }

  @Test
  void refusesClockBeyondWindowWithoutDelayingOthers() {
    fixture.startTrading(3, 2000);
    SimulatedGateway wrong = fixture.gateways.get(0);
    SimulatedGateway healthy = fixture.gateways.get(1);
    healthy.maxLatencyNs = 0;

    wrong.clockErrorNs = -37_000 * MILLISECOND_NS;
    fixture.runMilliseconds(200);

    assertEquals(Set.of(RefusalReason.CLOCK_OUT_OF_RANGE), wrong.getRefusalReasons());
    assertEquals(List.of(ClockStatus.OFFSET_BEYOND_WINDOW), wrong.clockNotices);
    assertEquals("firm0", fixture.workers[0].getStatus().degradedGateways().getFirst().firm());
    assertTrue(healthy.maxLatencyNs < 4 * MILLISECOND_NS);

    wrong.clockErrorNs = 0;
    fixture.runUntil(() -> !wrong.clockNotices.getLast().isFlagged());
    long order = wrong.submitOrder(0);
    fixture.drainAndVerify();
    assertFalse(wrong.refusals.containsKey(order));
  }

  private void pauseHosts(List<SimulatedGateway> gateways, int milliseconds) {
    gateways.forEach(gateway -> gateway.network.setPaused(true));
    fixture.runMilliseconds(milliseconds);
    gateways.forEach(gateway -> gateway.network.setPaused(false));
    fixture.runMilliseconds(1);
  }
}
