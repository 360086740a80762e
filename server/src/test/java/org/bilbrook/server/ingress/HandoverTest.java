package org.bilbrook.server.ingress;

import static java.util.Collections.nCopies;
import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bilbrook.core.clock.ClockSettings;
import org.bilbrook.protocol.DisconnectCode;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.replica.SequencerSettings;
import org.bilbrook.server.replica.SimulatedLeader.Committed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateways move between ingresses without a refusal. All durations are virtual. */
class HandoverTest {
  private static final int STANDBY_DELAY_MS = 1000;

  private final OrderEntryFixture fixture = new OrderEntryFixture(2);

  @Test
  void refusesNothingWhenIngressIsKilled() {
    startTrading(fixture, 4);
    fixture.workerNetworks[0].close();
    fixture.runMilliseconds(100);

    assertNoRefusal(fixture, 15, "ingress1", "ingress1", "ingress1", "ingress1");
  }

  @Test
  void refusesNothingWhenIngressIsPaused() {
    startTrading(fixture, 4);
    fixture.workerNetworks[0].setPaused(true);
    fixture.runMilliseconds(300);

    assertNoRefusal(fixture, 200, "ingress1", "ingress1", "ingress1", "ingress1");
  }

  @Test
  void refusesNothingWhenIngressIsIsolated() {
    startTrading(fixture, 4);
    fixture.simulation.isolateHost("ingress0");
    fixture.runMilliseconds(300);

    assertNoRefusal(fixture, 200, "ingress1", "ingress1", "ingress1", "ingress1");
  }

  @Test
  void refusesNothingWhenGatewaysNoticeFailureBeforeLeader() {
    startTrading(fixture, 4);

    fixture.workerNetworks[0].setPaused(true);
    fixture.simulation.resetConnections("gateway0", "ingress0");
    fixture.simulation.resetConnections("gateway2", "ingress0");
    fixture.runMilliseconds(300);

    assertNoRefusal(fixture, 200, "ingress1", "ingress1", "ingress1", "ingress1");
  }

  @Test
  void refusesNothingWhenLeaderAndIngressFailTogether() {
    startTrading(fixture, 4);

    fixture.leader.crash();
    fixture.workerNetworks[0].close();
    fixture.runMilliseconds(400);
    fixture.startNextLeader();
    fixture.runMilliseconds(300);

    assertNoRefusal(fixture, 700, "ingress1", "ingress1", "ingress1", "ingress1");
  }

  @Test
  void postponesEvictionWhileGatewaysAreLeaving() {
    startTrading(fixture, 6);

    // The logons reach the leader about 160, 215 and 270 ms after the failure.
    fixture.workerNetworks[0].setPaused(true);
    fixture.simulation.partitionOneWay("gateway2", "ingress1");
    fixture.simulation.partitionOneWay("gateway4", "ingress1");
    fixture.runMilliseconds(215);
    fixture.simulation.healPartitions();
    fixture.simulation.partitionOneWay("gateway4", "ingress1");
    fixture.runMilliseconds(55);
    fixture.simulation.healPartitions();
    fixture.runMilliseconds(100);

    assertNoRefusal(fixture, 300, nCopies(6, "ingress1").toArray(String[]::new));
  }

  @Test
  void givesGatewayWithLongBacklogMoreTimeToResend() {
    startTrading(fixture, 2);

    fixture.simulation.setDelay("ingress1", "gateway0", 90 * MILLISECOND_NS, 0);
    fixture.workerNetworks[0].setPaused(true);
    fixture.runMilliseconds(200);
    fixture.simulation.setDelay("ingress1", "gateway0", MILLISECOND_NS / 10, 0);
    fixture.runMilliseconds(200);

    assertNoRefusal(fixture, 300, "ingress1", "ingress1");
  }

  @ParameterizedTest
  @CsvSource({"32, 200", "2, 650"})
  void refusesNothingWhenIngressLosesOnlyTheReplicas(int coreCount, int maxLatencyMs) {
    OrderEntryFixture sized = startTradingWithDefaults(coreCount);
    sized.simulation.partitionHosts("ingress0", "replica0");
    sized.runMilliseconds(1500);

    assertNoRefusal(sized, maxLatencyMs, "ingress1", "ingress1", "ingress1", "ingress1");
  }

  @Test
  void refusesNothingWhenIngressIsPausedOnSmallHost() {
    OrderEntryFixture small = startTradingWithDefaults(2);
    small.workerNetworks[0].setPaused(true);
    small.runMilliseconds(1500);

    assertNoRefusal(small, 650, "ingress1", "ingress1", "ingress1", "ingress1");
  }

  /** The sockets of a killed process stay open until the kernel has freed its memory. */
  @ParameterizedTest
  @ValueSource(ints = {100, 200, 1000})
  void keepsGatewaysAndTheirOrdersWhileKilledReplicasAreSilent(int silenceMs) {
    startTrading(fixture, 4);
    fixture.leader.pause();
    fixture.runMilliseconds(silenceMs);
    fixture.leader.crash();
    fixture.runMilliseconds(1000);
    fixture.startNextLeader();

    assertNoRefusal(fixture, silenceMs + 1200, "ingress0", "ingress1", "ingress0", "ingress1");
    fixture.gateways.forEach(gateway -> assertEquals(1, gateway.stateChanges.size()));
  }

  @Test
  void keepsGatewaysAfterStallOfWholeHost() {
    startTrading(fixture, 4);
    fixture.simulation.partitionHosts("ingress0", "replica0");
    fixture.runMilliseconds(1);
    fixture.simulation.advanceTime(200 * MILLISECOND_NS);
    fixture.runMilliseconds(20);
    fixture.simulation.healPartitions();
    fixture.runMilliseconds(100);

    fixture.drainAndVerify();
    fixture.gateways.forEach(gateway -> assertEquals(1, gateway.stateChanges.size()));
  }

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
    startTrading(fixture, 2);
    fixture.leader.crash();
    fixture.runMilliseconds(3000);
    fixture.workerNetworks[0].close();
    // The logon reaches the new leader only once that suspects the first worker.
    fixture.simulation.partitionHosts("ingress1", "replica1");
    fixture.startNextLeader();
    fixture.runMilliseconds(150);
    fixture.simulation.healPartitions();
    fixture.drainAndVerify();

    int maxBoundNs =
        fixture.leader.readFeed().stream().mapToInt(Committed::declaredBoundNs).max().orElseThrow();
    assertEquals(800 * MILLISECOND_NS, maxBoundNs, 20.0 * MILLISECOND_NS);
    assertEquals(Set.of(RefusalReason.WINDOW_CLOSED), fixture.gateways.get(0).getRefusalReasons());
  }

  @Test
  void drainsGatewaysWithoutDisconnectingThem() {
    startTrading(fixture, 4);
    drainWorker(0);

    assertNoRefusal(fixture, 15, "ingress1", "ingress1", "ingress1", "ingress1");
    assertEquals(
        List.of(
            "LOGGED_ON ingress ingress0 at ingress0:1", "LOGGED_ON ingress ingress1 at ingress1:1"),
        fixture.gateways.getFirst().stateChanges);
  }

  @Test
  void drainsGatewaysThatHaveNoStandbyConnectionYet() {
    fixture.startTrading(2, 2000);
    drainWorker(0);

    assertNoRefusal(fixture, 15, "ingress1", "ingress1");
  }

  @Test
  void servesGatewaysDuringDrainIfNoOtherIngressRuns() {
    fixture.workerNetworks[1].close();
    startTrading(fixture, 1);
    fixture.workers[0].requestDrain();
    fixture.runMilliseconds(500);
    RawGateway late = new RawGateway(fixture).logOn(5);

    assertEquals(DisconnectCode.UNAVAILABLE, late.disconnectCode);
    assertNoRefusal(fixture, 15, "ingress0");
  }

  @Test
  void returnsGatewaysToRestartedIngress() {
    startTrading(fixture, 12);
    drainWorker(0);
    fixture.startWorker(0);
    fixture.runUntil(() -> fixture.workers[0].getStatus().gatewayCount() == 6);

    fixture.drainAndVerify();
    assertEquals(0, fixture.countRefusals());
    assertEquals(6, fixture.workers[1].getStatus().gatewayCount());
  }

  @Test
  void returnsGatewayWhoseStandbyIsOnThirdIngress() {
    var threeIngresses = new OrderEntryFixture(3);
    startTrading(threeIngresses, 3);
    threeIngresses.workerNetworks[0].close();
    threeIngresses.runMilliseconds(2 * STANDBY_DELAY_MS);
    threeIngresses.workerNetworks[1].close();
    threeIngresses.startWorker(0);
    threeIngresses.startWorker(1);
    threeIngresses.runMilliseconds(10_000);

    assertNoRefusal(threeIngresses, 15, "ingress0", "ingress1", "ingress2");
  }

  @Test
  void refusesNothingWhenLeaderFailsDuringDrain() {
    startTrading(fixture, 4);
    fixture.workers[0].requestDrain();
    fixture.runMilliseconds(30);
    fixture.leader.crash();
    fixture.runMilliseconds(100);
    fixture.startNextLeader();
    fixture.runMilliseconds(200);

    fixture.drainAndVerify();
    assertEquals(0, fixture.countRefusals());
    assertEquals(0, fixture.workers[0].getStatus().gatewayCount());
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
  void refusesOrdersThatAreResentAfterLeaderConnectionIsReset() {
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

    fixture.drainAndVerify();
    assertEquals(Set.of(RefusalReason.WINDOW_CLOSED), fixture.gateways.get(0).getRefusalReasons());
    assertEquals(Map.of(), fixture.gateways.get(1).refusals);
    assertNoClampedOrder(0);
  }

  @Test
  void endsHandoverOfGatewayThatDoesNotResend() {
    startTrading(fixture, 2);
    fixture.simulation.partitionOneWay("ingress1", "gateway0");
    fixture.workerNetworks[0].close();
    fixture.runMilliseconds(400);
    fixture.simulation.healPartitions();
    fixture.drainAndVerify();

    SimulatedGateway healthy = fixture.gateways.get(1);
    assertEquals(Map.of(), healthy.refusals);
    assertTrue(healthy.maxLatencyNs < 70 * MILLISECOND_NS, "latency " + healthy.maxLatencyNs);
    assertEquals(Set.of(RefusalReason.WINDOW_CLOSED), fixture.gateways.get(0).getRefusalReasons());
  }

  @Test
  void holdsNoSlotForGatewayThatMovesByItself() {
    startTrading(fixture, 2);
    fixture.simulation.partitionOneWay("ingress1", "gateway0");
    fixture.simulation.resetConnections("gateway0", "ingress0");
    fixture.runMilliseconds(400);
    fixture.simulation.healPartitions();
    fixture.drainAndVerify();

    SimulatedGateway healthy = fixture.gateways.get(1);
    assertTrue(healthy.maxLatencyNs < 15 * MILLISECOND_NS, "latency " + healthy.maxLatencyNs);
    assertFalse(fixture.gateways.get(0).refusals.isEmpty());
  }

  @Test
  void requestsReturnOnceForEachOutage() {
    var gateway = new RawGateway(fixture);
    gateway.sendMessage(RawGateway.createStandby(0));
    fixture.runMilliseconds(5000);
    assertEquals(1, gateway.moveCount);

    fixture.workerNetworks[0].setPaused(true);
    fixture.runMilliseconds(150);
    fixture.workerNetworks[0].setPaused(false);
    fixture.runMilliseconds(5000);
    assertEquals(2, gateway.moveCount);
  }

  @Test
  void requestsNoReturnWithoutOutage() {
    fixture.runMilliseconds(34_000);
    var gateway = new RawGateway(fixture);
    gateway.sendMessage(RawGateway.createStandby(0));
    fixture.runMilliseconds(5000);

    assertEquals(0, gateway.moveCount);
    assertFalse(gateway.connection.isClosed());
  }

  @Test
  void refusesOrderThatIsBackdatedAcrossDelayedHandover() {
    RawGateway gateway = logOnAfterMoveRequest();
    fixture.runUntil(() -> gateway.nextGatewaySequence > 0);
    long stampNs = fixture.marketClock.getTimeNs();
    fixture.runMilliseconds(70);
    gateway.sendMessage(gateway.createFrame(8).putLong(24, stampNs));
    fixture.runUntil(() -> gateway.outcomesMessageCount > 0);

    assertTrue(fixture.leader.readFeed().stream().noneMatch(it -> it.gatewayId() == 10));
    assertNoRefusal(fixture, 70, "ingress0", "ingress1");
  }

  @Test
  void endsHandoverOfGatewayThatDisconnectsBeforeItsLogonIsAccepted() {
    logOnAfterMoveRequest().connection.closeAfterFlush("the gateway left");
    fixture.runMilliseconds(300);

    assertNoRefusal(fixture, 15, "ingress0", "ingress1");
  }

  @Test
  void endsHandoverOfGatewayThatDisconnectsBeforeItResends() {
    RawGateway gateway = logOnAfterMoveRequest();
    fixture.runUntil(() -> gateway.nextGatewaySequence > 0);
    gateway.connection.close("the gateway left");
    fixture.runMilliseconds(300);

    assertNoRefusal(fixture, 15, "ingress0", "ingress1");
  }

  @Test
  void closesStandbyConnectionThatIsReplacedOrRevoked() {
    var first = new RawGateway(fixture);
    first.sendMessage(RawGateway.createStandby(0));
    fixture.runMilliseconds(5);
    var second = new RawGateway(fixture);
    second.sendMessage(RawGateway.createStandby(0));
    fixture.runMilliseconds(5);
    fixture.updateFirm(0, 0, true);
    fixture.runMilliseconds(20);
    var third = new RawGateway(fixture);
    third.sendMessage(RawGateway.createStandby(0));
    fixture.runMilliseconds(5);

    assertEquals(DisconnectCode.UNAVAILABLE, first.disconnectCode);
    assertEquals(DisconnectCode.NOT_AUTHENTICATED, second.disconnectCode);
    assertEquals(DisconnectCode.NOT_AUTHENTICATED, third.disconnectCode);
  }

  private static OrderEntryFixture startTradingWithDefaults(int coreCount) {
    var target =
        new OrderEntryFixture(
            1,
            2,
            IngressSettings.createDefaults(coreCount),
            SequencerSettings.createDefaults(coreCount));
    startTrading(target, 4);
    return target;
  }

  private static void startTrading(OrderEntryFixture target, int gatewayCount) {
    target.startTrading(gatewayCount, 2000);
    target.runMilliseconds(STANDBY_DELAY_MS);
  }

  /** Gateway 10 logs on, claims on a second connection to prefer the worker, and moves there. */
  private RawGateway logOnAfterMoveRequest() {
    fixture.startTrading(2, 1000);
    var first = new RawGateway(fixture);
    first.sendMessage(RawGateway.createLogon(10, 77));
    fixture.runUntil(() -> first.nextGatewaySequence > 0);
    var second = new RawGateway(fixture);
    second.sendMessage(RawGateway.createStandby(10));
    fixture.runUntil(() -> second.moveCount > 0);
    second.sendMessage(RawGateway.createLogon(10, 77).putLong(16, 2));
    return second;
  }

  private void assertNoClampedOrder(int gatewayId) {
    List<Long> timesNs =
        fixture.leader.readFeed().stream()
            .filter(order -> order.gatewayId() == gatewayId)
            .map(Committed::correctedTimeNs)
            .toList();
    assertEquals(timesNs.size(), Set.copyOf(timesNs).size(), "clamped orders share one time");
  }

  private void drainWorker(int index) {
    fixture.runUntil(() -> fixture.workers[index].getStatus().gatewayCount() > 0);
    fixture.workers[index].requestDrain();
    fixture.runUntil(() -> fixture.workers[index].getStatus().gatewayCount() == 0);
    fixture.workerNetworks[index].close();
    fixture.runMilliseconds(100);
  }

  private static void assertNoRefusal(
      OrderEntryFixture target, int maxLatencyMs, String... expectedIngressNames) {
    target.drainAndVerify();
    assertEquals(0, target.countRefusals());
    assertEquals(
        List.of(expectedIngressNames),
        target.gateways.stream().map(gateway -> gateway.client.getIngressName()).toList());
    for (SimulatedGateway gateway : target.gateways) {
      assertTrue(
          gateway.maxLatencyNs < maxLatencyMs * MILLISECOND_NS, "latency " + gateway.maxLatencyNs);
    }
  }
}
