package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.bilbrook.protocol.RefusalReason;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Punctual orders after an outage of seconds. Durations are virtual. */
class LongOutageTest {
  @Test
  void refusesNothingWhenOneIngressReconnectsLater() {
    var fixture = new OrderEntryFixture(2);
    HandoverSupport.startTrading(fixture, 2);

    fixture.leader.pause();
    fixture.runMilliseconds(2000);
    fixture.workerNetworks[0].setPaused(true);
    fixture.leader.resume();
    fixture.runMilliseconds(100);
    fixture.workerNetworks[0].setPaused(false);

    assertRefusalReasons(Set.of(), fixture);
  }

  @Test
  void refusesNothingAsLateAfterPauseOfOnlyIngress() {
    var fixture = new OrderEntryFixture(1);
    HandoverSupport.startTrading(fixture, 1);

    fixture.workerNetworks[0].setPaused(true);
    fixture.runMilliseconds(200);
    fixture.simulation.partitionHosts("gateway0", "ingress0");
    fixture.simulation.resetConnections("gateway0", "ingress0");
    fixture.runMilliseconds(2800);
    fixture.workerNetworks[0].setPaused(false);
    fixture.runMilliseconds(500);
    fixture.simulation.healPartitions();

    assertRefusalReasons(Set.of(RefusalReason.OVERLOADED), fixture);
  }

  @Test
  void expiredBacklogTakesNoTokens() {
    var fixture = new OrderEntryFixture(2);
    fixture.updateFirm(0, 4000, false);
    HandoverSupport.startTrading(fixture, 2);

    fixture.leader.crash();
    fixture.workerNetworks[0].close();
    fixture.runMilliseconds(3000);
    fixture.startNextLeader();

    assertRefusalReasons(Set.of(RefusalReason.OVERLOADED), fixture);
  }

  @Test
  void refusesNothingWhenOneIngressReachesNextLeaderLater() {
    var fixture = new OrderEntryFixture(2);
    HandoverSupport.startTrading(fixture, 2);

    fixture.leader.crash();
    fixture.runMilliseconds(2000);
    fixture.simulation.partitionHosts("ingress0", "replica1");
    fixture.startNextLeader();
    fixture.runMilliseconds(300);
    fixture.simulation.healPartitions();

    assertRefusalReasons(Set.of(), fixture);
  }

  /** The connections close after 10 s, and the workers later resend their fragments at 2 MB/s. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsRetainedOrdersOfSessionsThatWorkerHasClosed(int workerCount) {
    var fixture = new OrderEntryFixture(workerCount);
    HandoverSupport.startTrading(fixture, workerCount);
    SimulatedGateway gateway = fixture.gateways.getFirst();

    fixture.leader.crash();
    fixture.runMilliseconds(9900);
    long retainedSequence = gateway.client.getNextGatewaySequence();
    fixture.runMilliseconds(100);
    fixture.simulation.resetConnections("gateway0");
    fixture.runMilliseconds(500);
    assertFalse(gateway.isLoggedOn());
    for (String host : List.of("ingress0", "ingress1")) {
      fixture.simulation.impairLinks(host, List.of("replica1"), 0, 2_000_000);
    }
    fixture.startNextLeader();
    fixture.drainAndVerify();

    assertEquals(0, gateway.refusals.keySet().stream().filter(it -> it < retainedSequence).count());
    assertEquals(Set.of(RefusalReason.OVERLOADED), gateway.getRefusalReasons());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsRetainedOrdersWhenLogonPrecedesReconnectionOfWorker(boolean isLeaderReplaced) {
    var fixture = new OrderEntryFixture(2);
    HandoverSupport.startTrading(fixture, 2);
    SimulatedGateway gateway = fixture.gateways.getFirst();

    Runnable startOutage = isLeaderReplaced ? fixture.leader::crash : fixture.leader::pause;
    Runnable endOutage = isLeaderReplaced ? fixture::startNextLeader : fixture.leader::resume;
    startOutage.run();
    fixture.runMilliseconds(2500);
    long retainedSequence = gateway.client.getNextGatewaySequence();
    fixture.runMilliseconds(10);
    fixture.simulation.partitionHosts("gateway0", "ingress0");
    fixture.simulation.resetConnections("gateway0", "ingress0");
    fixture.runMilliseconds(500);
    fixture.workerNetworks[0].setPaused(true);
    endOutage.run();
    fixture.runMilliseconds(500);
    fixture.workerNetworks[0].setPaused(false);
    fixture.drainAndVerify();

    assertEquals(0, gateway.refusals.keySet().stream().filter(it -> it < retainedSequence).count());
    assertFalse(gateway.getRefusalReasons().contains(RefusalReason.WINDOW_CLOSED));
  }

  /**
   * The logon waits for the worker only if the gateway stayed there for over 1.8 s of the outage.
   */
  @ParameterizedTest
  @CsvSource({"0, 300", "1500, 300", "2500, 1300"})
  void handsOverGatewayOfWorkerThatCrashedInOutage(int crashDelayMs, int recoveryMs) {
    var fixture = new OrderEntryFixture(2);
    HandoverSupport.startTrading(fixture, 2);

    fixture.leader.crash();
    fixture.runMilliseconds(crashDelayMs);
    fixture.workerNetworks[0].close();
    fixture.runMilliseconds(3000 - crashDelayMs);
    fixture.startNextLeader();
    fixture.runMilliseconds(recoveryMs);

    fixture.gateways.forEach(it -> assertTrue(it.client.getOutstandingCount() < 100));
    assertRefusalReasons(Set.of(RefusalReason.OVERLOADED), fixture);
    assertEquals(Map.of(), fixture.gateways.get(1).refusals);
  }

  @Test
  void refusesNothingAfterOutageOfElevenSeconds() {
    var fixture = new OrderEntryFixture(1);
    HandoverSupport.startTrading(fixture, 1);

    fixture.leader.crash();
    fixture.runMilliseconds(11_000);
    fixture.startNextLeader();

    assertRefusalReasons(Set.of(), fixture);
  }

  /** One worker resends its fragments at 300 kB/s, so it lags behind the other. */
  @Test
  void refusesNothingWhenOneIngressCatchesUpSlowly() {
    var fixture = new OrderEntryFixture(2);
    HandoverSupport.startTrading(fixture, 2);

    fixture.leader.crash();
    fixture.runMilliseconds(4000);
    fixture.simulation.impairLinks("ingress0", List.of("replica1"), 0, 300_000);
    fixture.startNextLeader();
    fixture.runMilliseconds(2000);

    assertRefusalReasons(Set.of(), fixture);
  }

  @Test
  void refusesNothingWhileBacklogDrainsQuickly() {
    assertRefusalReasons(Set.of(), runCatchUp(20_000_000));
  }

  @Test
  void shedsLoadIfBacklogDoesNotDrain() {
    assertRefusalReasons(Set.of(RefusalReason.OVERLOADED), runCatchUp(5_300_000));
  }

  @Test
  void resumesTradingWhenOneIngressNeverReconnects() {
    var fixture = new OrderEntryFixture(2);
    HandoverSupport.startTrading(fixture, 2);

    fixture.leader.pause();
    fixture.runMilliseconds(2000);
    fixture.simulation.partitionHosts("ingress0", "replica0");
    fixture.leader.resume();
    fixture.runMilliseconds(1500);

    assertTrue(fixture.gateways.get(1).client.getOutstandingCount() < 100);
    assertEquals("ingress1", fixture.gateways.getFirst().client.getIngressName());
    assertRefusalReasons(Set.of(RefusalReason.OVERLOADED), fixture);
    assertEquals(Map.of(), fixture.gateways.get(1).refusals);
  }

  @Test
  void refusesAsLateAfterOwnOutageOfGatewayThatStayedThroughStall() {
    var fixture = new OrderEntryFixture(1);
    HandoverSupport.startTrading(fixture, 1);
    fixture.simulation.partitionOneWay("ingress0", "replica0");
    fixture.runMilliseconds(200);
    fixture.simulation.healPartitions();
    fixture.runMilliseconds(1000);

    fixture.simulation.partitionHosts("gateway0", "ingress0");
    fixture.runMilliseconds(500);
    fixture.simulation.healPartitions();

    assertRefusalReasons(Set.of(RefusalReason.WINDOW_CLOSED), fixture);
  }

  @Test
  void lateBacklogTakesNoTokens() {
    var fixture = new OrderEntryFixture(1);
    fixture.updateFirm(0, 4000, false);
    HandoverSupport.startTrading(fixture, 1);

    fixture.simulation.partitionHosts("gateway0", "ingress0");
    fixture.runMilliseconds(3000);
    fixture.simulation.healPartitions();

    assertRefusalReasons(Set.of(RefusalReason.WINDOW_CLOSED), fixture);
  }

  /** The load is 5 MB/s, and the outage leaves a backlog of 20 MB. */
  private static OrderEntryFixture runCatchUp(long linkBytesPerSecond) {
    var fixture = new OrderEntryFixture(1);
    SimulatedGateway gateway = fixture.logOn(0);
    gateway.payloadLength = 1000;
    gateway.setOrderRate(5000);
    fixture.runMilliseconds(1000);
    fixture.leader.crash();
    fixture.runMilliseconds(4000);
    fixture.simulation.impairLinks("ingress0", List.of("replica1"), 0, linkBytesPerSecond);
    fixture.startNextLeader();
    fixture.runMilliseconds(4000);
    return fixture;
  }

  private static void assertRefusalReasons(Set<RefusalReason> expected, OrderEntryFixture fixture) {
    fixture.drainAndVerify();
    assertEquals(expected, fixture.gateways.getFirst().getRefusalReasons());
  }
}
