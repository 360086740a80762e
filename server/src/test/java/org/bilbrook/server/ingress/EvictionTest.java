package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import java.util.Map;
import java.util.Set;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which sessions the leader evicts, and how their orders are refused. Durations are virtual. */
class EvictionTest {
  private final OrderEntryFixture fixture = new OrderEntryFixture(2);
  private SimulatedGateway gateway;

  @BeforeEach
  void startTrading() {
    HandoverSupport.startTrading(fixture, 2);
    gateway = fixture.gateways.getFirst();
  }

  @Test
  void keepsSessionAtExcludedIngressThatHasRecovered() {
    RawGateway staying = new RawGateway(fixture).logOn(10);
    excludeFirstIngress();

    fixture.simulation.setDelay("ingress0", "replica0", 50_000, 0);
    fixture.runMilliseconds(2000);

    assertNull(staying.disconnectCode);
  }

  @Test
  void keepsSessionAtExcludedIngressWhileNoOtherAcceptsLogons() {
    RawGateway staying = new RawGateway(fixture).logOn(10);
    excludeFirstIngress();

    fixture.workers[1].requestDrain();
    fixture.runMilliseconds(1000);

    assertNull(staying.disconnectCode);
  }

  @Test
  void refusesAsOverloadedIfSurvivorForwardsLogonAfterEviction() {
    fixture.workerNetworks[1].setPaused(true);
    fixture.workerNetworks[0].close();
    fixture.runMilliseconds(100);
    fixture.simulation.partitionOneWay("gateway0", "ingress1");
    fixture.workerNetworks[1].setPaused(false);
    fixture.runMilliseconds(10);
    fixture.simulation.healPartitions();
    fixture.runMilliseconds(200);
    fixture.drainAndVerify();

    assertEquals(Set.of(RefusalReason.OVERLOADED), gateway.getRefusalReasons());

    gateway.refusals.clear();
    long lateOrder = gateway.submitOrder(-100 * MILLISECOND_NS);
    fixture.drainAndVerify();
    assertEquals(Map.of(lateOrder, RefusalReason.WINDOW_CLOSED), gateway.refusals);
  }

  @Test
  void refusesAsOverloadedIfStalledIngressRecoversAfterGatewayLeft() {
    fixture.workerNetworks[0].setPaused(true);
    fixture.simulation.partitionOneWay("gateway0", "ingress1");
    fixture.runMilliseconds(180);
    fixture.simulation.resetConnections("gateway0", "ingress0");
    fixture.workerNetworks[0].setPaused(false);
    fixture.runMilliseconds(10);
    fixture.simulation.healPartitions();
    fixture.runMilliseconds(100);
    fixture.drainAndVerify();

    assertEquals(Set.of(RefusalReason.OVERLOADED), gateway.getRefusalReasons());
  }

  @Test
  void refusesNothingAsLateIfLeaderFailsAfterEviction() {
    fixture.simulation.partitionOneWay("gateway0", "ingress1");
    fixture.workerNetworks[0].close();
    fixture.runMilliseconds(100);
    fixture.leader.crash();
    fixture.startNextLeader();
    fixture.simulation.healPartitions();
    fixture.drainAndVerify();

    assertEquals(Set.of(RefusalReason.OVERLOADED), gateway.getRefusalReasons());
  }

  @Test
  void refusesNothingAsLateIfIngressRestartsBeforeEviction() {
    fixture.simulation.partitionOneWay("gateway0", "ingress1");
    fixture.workerNetworks[0].close();
    fixture.startWorker(0);
    fixture.runMilliseconds(100);
    fixture.simulation.healPartitions();
    fixture.drainAndVerify();

    assertEquals(Set.of(RefusalReason.OVERLOADED), gateway.getRefusalReasons());
  }

  /** The survivor's link carries 6.5 MB/s, so a backlog of 3 MB outlasts eviction_timeout. */
  @Test
  void keepsSessionWhoseResentOrdersReachLeaderAfterHandoverTimeout() {
    gateway.payloadLength = 1000;
    gateway.setOrderRate(20_000);
    fixture.workerNetworks[0].setPaused(true);
    fixture.simulation.setDelay("ingress1", "replica0", 40 * MILLISECOND_NS, 0);
    fixture.runUntil(() -> gateway.stateChanges.getLast().startsWith("LOGGED_ON ingress ingress1"));
    int stateChangeCount = gateway.stateChanges.size();
    fixture.drainAndVerify();

    assertEquals(stateChangeCount, gateway.stateChanges.size(), gateway.stateChanges.toString());
    assertEquals(Set.of(), gateway.getRefusalReasons());
    assertEquals(Map.of(), fixture.gateways.get(1).refusals);
  }

  /**
   * The leader sees the reset at 350 ms, and the worker then waits for its SYN's retransmission.
   */
  @Test
  @ExpectedFailure("journal/bugs/short-partition-refuses-orders.md")
  void shortPartitionOfOnlyIngressRefusesNoOrder() {
    var market = new OrderEntryFixture(1);
    market.startTrading(12, 1500);
    market.runMilliseconds(1500);

    market.simulation.partitionHosts("ingress0", "replica0");
    market.runMilliseconds(350);
    market.simulation.resetBlockedConnections();
    market.runMilliseconds(950);
    market.simulation.healPartitions();
    market.runMilliseconds(3000);
    market.drainAndVerify();

    assertEquals(0, market.countRefusals());
  }

  private void excludeFirstIngress() {
    fixture.simulation.setDelay("ingress0", "replica0", 10 * MILLISECOND_NS, 0);
    fixture.runUntil(() -> fixture.workers[0].getStatus().isEvacuating());
  }
}
