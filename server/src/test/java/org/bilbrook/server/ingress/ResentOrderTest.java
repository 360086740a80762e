package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.HandoverSupport.assertNoRefusal;
import static org.bilbrook.server.ingress.HandoverSupport.startTrading;
import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Set;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.core.clock.ClockSettings;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.replica.SimulatedLeader.Committed;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Orders that are resent in a handover keep their time order, or are refused. */
class ResentOrderTest {
  private final OrderEntryFixture fixture = new OrderEntryFixture(2);

  @Test
  void doesNotClampOrdersThatWereLateBeforeHandover() {
    startTrading(fixture, 4);
    SimulatedGateway late = fixture.gateways.getFirst();
    late.network.setPaused(true);
    fixture.runMilliseconds(30);
    fixture.workerNetworks[0].close();
    fixture.runMilliseconds(1);
    late.network.setPaused(false);
    fixture.runMilliseconds(100);
    fixture.drainAndVerify();

    assertEquals(Set.of(RefusalReason.WINDOW_CLOSED), late.getRefusalReasons());
    assertNoClampedOrder(0);
  }

  /** No ingress sees a probe of the wrong clock, and its source signals no step. */
  @ParameterizedTest
  @ValueSource(longs = {50_000, ClockSource.NO_BOUND})
  void refusesResentOrdersThatSpanUnsignalledClockStep(long reportedBoundNs) {
    startTrading(fixture, 2);
    SimulatedGateway gateway = fixture.gateways.getFirst();
    gateway.reportedBoundNs = reportedBoundNs;
    fixture.workerNetworks[0].setPaused(true);
    fixture.runMilliseconds(30);
    gateway.clockErrorNs = -20 * MILLISECOND_NS;
    long earlyOrder = gateway.submitOrder(0);
    fixture.runMilliseconds(5);
    gateway.clockErrorNs = 0;
    fixture.runUntil(() -> gateway.client.getIngressName().equals("ingress1"));
    fixture.runMilliseconds(100);
    long laterOrder = gateway.submitOrder(0);
    fixture.drainAndVerify();

    assertEquals(RefusalReason.CLOCK_OUT_OF_RANGE, gateway.refusals.get(earlyOrder));
    assertTrue(gateway.sequencesByGatewaySequence.containsKey(laterOrder));
  }

  @Test
  void sequencesResentOrdersInTimeOrderWithBoundThatCoversTheirAge() {
    startTrading(fixture, 2);
    long pauseTimeNs = fixture.marketClock.getTimeNs();
    fixture.workerNetworks[0].setPaused(true);
    fixture.runUntil(() -> fixture.gateways.getFirst().client.getIngressName().equals("ingress1"));
    long ageNs = fixture.marketClock.getTimeNs() - pauseTimeNs;
    fixture.simulation.runFor(300 * MILLISECOND_NS - ageNs);
    // Two gateways yield no prior, so a new session's bounds include max_window for 3 s.
    long earlyBoundNs = fixture.leader.readFeed().getLast().declaredBoundNs();
    assertTrue(earlyBoundNs - ClockSettings.DEFAULTS.maxWindowNs() < MILLISECOND_NS);
    fixture.runMilliseconds(3000);
    fixture.drainAndVerify();

    // Both gateways send 2,000 orders a second, so in time order they alternate.
    List<Committed> paused =
        fixture.leader.readFeed().stream()
            .filter(it -> it.correctedTimeNs() > pauseTimeNs)
            .limit(400)
            .filter(it -> it.gatewayId() == 0)
            .toList();
    assertEquals(200, paused.size(), 1);
    paused.forEach(it -> assertTrue(it.declaredBoundNs() > ageNs, it.toString()));
    assertTrue(fixture.leader.readFeed().getLast().declaredBoundNs() < MILLISECOND_NS);
  }

  @Test
  void refusesResentOrdersWhoseAgeWouldNotFitTheDeclaredBound() {
    startHandoverAfterOutage();
    // The load continues while the logon waits for the first worker's reconnection.
    fixture.runMilliseconds(1000);

    assertOnlyExpiredOrdersAreRefused();
  }

  /** The load ends with the outage, so all orders would expire if their resend waited. */
  @Test
  void acceptsRecentResentOrdersOfWorkerThatCrashedInOutage() {
    startHandoverAfterOutage();

    assertOnlyExpiredOrdersAreRefused();
  }

  @Test
  @ExpectedFailure("journal/bugs/resent-orders-expire.md")
  void acceptsAllPunctualOrdersOfWorkerThatCrashedInOutage() {
    startHandoverAfterOutage();
    fixture.drainAndVerify();

    assertEquals(Set.of(), fixture.gateways.getFirst().getRefusalReasons());
  }

  /** The stall delays the session's first probe, which widens the clock's own bound. */
  @Test
  void acceptsRecentResentOrdersWhenFirstFrameIsDelayed() {
    SimulatedGateway gateway = runHandoverWithDelayedFirstFrame(300);

    assertEquals(Set.of(RefusalReason.OVERLOADED), gateway.getRefusalReasons());
    int maxBoundNs =
        fixture.leader.readFeed().stream().mapToInt(Committed::declaredBoundNs).max().orElseThrow();
    assertEquals(1000 * MILLISECOND_NS, maxBoundNs, 20.0 * MILLISECOND_NS);
  }

  @Test
  void refusesResentOrdersAsOverloadedWhenDelayOfFirstFrameExceedsBoundLimit() {
    SimulatedGateway gateway = runHandoverWithDelayedFirstFrame(1100);

    assertEquals(Set.of(RefusalReason.OVERLOADED), gateway.getRefusalReasons());
  }

  /** The worker's stalls do not extend the hold for a gateway that sends nothing. */
  @Test
  void refusesOrdersThatAreResentAfterLeaderHasEndedItsHold() {
    startTrading(fixture, 2);
    SimulatedGateway gateway = fixture.gateways.getFirst();
    fixture.workerNetworks[0].setPaused(true);
    long firstResentSequence = gateway.client.getNextGatewaySequence();
    fixture.simulation.setDelay("ingress1", "gateway0", 20 * MILLISECOND_NS, 0);
    fixture.runUntil(() -> gateway.client.getIngressName().equals("ingress1"));
    long endSequence = gateway.client.getNextGatewaySequence();
    fixture.runMilliseconds(10);
    gateway.network.setPaused(true);
    fixture.simulation.setDelay("ingress1", "gateway0", MILLISECOND_NS / 10, 0);
    for (int count = 0; count < 8; count++) {
      fixture.workerNetworks[1].setPaused(true);
      fixture.runMilliseconds(49);
      fixture.workerNetworks[1].setPaused(false);
      fixture.runMilliseconds(1);
    }
    gateway.network.setPaused(false);
    fixture.runMilliseconds(300);
    fixture.drainAndVerify();

    assertTrue(endSequence > firstResentSequence + 100);
    for (long sequence = firstResentSequence; sequence < endSequence; sequence++) {
      assertEquals(
          RefusalReason.WINDOW_CLOSED, gateway.refusals.get(sequence), "order " + sequence);
    }
    assertNoClampedOrder(0);
  }

  @Test
  void keepsTimeOrderWhenLeaderFailsBeforeResentOrdersCommit() {
    startTrading(fixture, 2);
    fixture.workerNetworks[0].setPaused(true);
    fixture.runUntil(() -> fixture.gateways.getFirst().client.getIngressName().equals("ingress1"));
    fixture.leader.crash();
    fixture.runMilliseconds(100);
    // The next leader reads the retained fragments over many duty cycles, as it does under load.
    fixture.simulation.setSocketBufferLength(2048);
    fixture.startNextLeader();
    fixture.runMilliseconds(300);

    assertNoRefusal(fixture, 500, "ingress1", "ingress1");
    assertNoClampedOrder(0);
  }

  @Test
  void keepsTimeOrderWhenLeaderConnectionIsResetBeforeResentOrdersArrive() {
    startTrading(fixture, 2);
    fixture.workerNetworks[0].setPaused(true);
    fixture.runUntil(() -> fixture.gateways.getFirst().client.getIngressName().equals("ingress1"));
    fixture.simulation.partitionOneWay("ingress1", "replica0");
    fixture.runMilliseconds(10);
    fixture.simulation.resetConnections("ingress1", "replica0");
    fixture.simulation.healPartitions();
    fixture.runMilliseconds(300);

    assertNoRefusal(fixture, 500, "ingress1", "ingress1");
    assertNoClampedOrder(0);
  }

  @Test
  void keepsTimeOrderWhenOrdersAreResentAfterLeaderConnectionIsReset() {
    startTrading(fixture, 2);
    fixture.workerNetworks[0].setPaused(true);
    fixture.simulation.setDelay("ingress1", "gateway0", 20 * MILLISECOND_NS, 0);
    fixture.runUntil(() -> fixture.gateways.getFirst().client.getIngressName().equals("ingress1"));
    fixture.simulation.setDelay("ingress1", "gateway0", MILLISECOND_NS / 10, 0);
    fixture.simulation.partitionOneWay("ingress1", "replica0");
    fixture.runMilliseconds(10);
    fixture.simulation.resetConnections("ingress1", "replica0");
    fixture.simulation.healPartitions();
    fixture.runMilliseconds(300);

    assertNoRefusal(fixture, 500, "ingress1", "ingress1");
    assertNoClampedOrder(0);
  }

  @Test
  void keepsTimeOrderWhenOrdersAreResentAfterLeaderIsReplaced() {
    startTrading(fixture, 2);
    fixture.workerNetworks[0].setPaused(true);
    fixture.simulation.setDelay("ingress1", "gateway0", 60 * MILLISECOND_NS, 0);
    fixture.runUntil(() -> fixture.gateways.getFirst().client.getIngressName().equals("ingress1"));
    fixture.runMilliseconds(10);
    fixture.simulation.setDelay("ingress1", "gateway0", MILLISECOND_NS / 10, 0);
    // The other replica's link is in its retry delay, so the next leader uses the same address.
    fixture.leader.crash();
    fixture.leader.start(OrderEntryFixture.createAddress("replica0"));
    fixture.runMilliseconds(300);

    assertNoRefusal(fixture, 500, "ingress1", "ingress1");
    assertNoClampedOrder(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTimeOrderWhenAcceptanceOfLogonIsLost(boolean isLeaderReplaced) {
    startTrading(fixture, 2);
    fixture.simulation.partitionOneWay("replica0", "ingress1");
    fixture.workerNetworks[0].close();
    fixture.runMilliseconds(20);
    if (isLeaderReplaced) {
      fixture.leader.crash();
      fixture.startNextLeader();
    }
    fixture.simulation.resetConnections("ingress1", "replica0");
    fixture.simulation.healPartitions();
    fixture.runMilliseconds(300);

    assertNoRefusal(fixture, 500, "ingress1", "ingress1");
    assertNoClampedOrder(0);
  }

  /** The worker resumes, and reads a logon whose connection the gateway has already closed. */
  @ParameterizedTest
  @ValueSource(ints = {22, 96})
  void refusesNothingAsLateAfterHandoverIsInterrupted(int gapMs) {
    startTrading(fixture, 2);
    fixture.workerNetworks[0].setPaused(true);
    fixture.runMilliseconds(gapMs);
    fixture.workerNetworks[1].setPaused(true);
    fixture.runMilliseconds(700);
    fixture.workerNetworks[1].setPaused(false);
    fixture.runMilliseconds(1500);
    fixture.drainAndVerify();

    assertEquals(Set.of(RefusalReason.OVERLOADED), fixture.gateways.getFirst().getRefusalReasons());
  }

  private void startHandoverAfterOutage() {
    startTrading(fixture, 2);
    fixture.leader.crash();
    fixture.runMilliseconds(3000);
    fixture.workerNetworks[0].close();
    // The logon reaches the new leader only once that suspects the first worker.
    fixture.simulation.partitionHosts("ingress1", "replica1");
    fixture.startNextLeader();
    fixture.runMilliseconds(150);
    fixture.simulation.healPartitions();
  }

  private void assertOnlyExpiredOrdersAreRefused() {
    fixture.drainAndVerify();

    int maxBoundNs =
        fixture.leader.readFeed().stream().mapToInt(Committed::declaredBoundNs).max().orElseThrow();
    assertEquals(800 * MILLISECOND_NS, maxBoundNs, 20.0 * MILLISECOND_NS);
    assertEquals(Set.of(RefusalReason.OVERLOADED), fixture.gateways.get(0).getRefusalReasons());
  }

  private SimulatedGateway runHandoverWithDelayedFirstFrame(int delayMs) {
    startTrading(fixture, 2);
    SimulatedGateway gateway = fixture.gateways.getFirst();
    fixture.leader.crash();
    fixture.workerNetworks[0].close();
    fixture.runMilliseconds(1000);
    fixture.startNextLeader();
    fixture.runUntil(gateway::isLoggedOn);
    gateway.network.setPaused(true);
    fixture.workerNetworks[1].setPaused(true);
    fixture.runMilliseconds(delayMs);
    gateway.network.setPaused(false);
    fixture.workerNetworks[1].setPaused(false);
    fixture.drainAndVerify();
    return gateway;
  }

  private void assertNoClampedOrder(int gatewayId) {
    List<Long> timesNs =
        fixture.leader.readFeed().stream()
            .filter(order -> order.gatewayId() == gatewayId)
            .map(Committed::correctedTimeNs)
            .toList();
    assertEquals(timesNs.size(), Set.copyOf(timesNs).size(), "clamped orders share one time");
  }
}
