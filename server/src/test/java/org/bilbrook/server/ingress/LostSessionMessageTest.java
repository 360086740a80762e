package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader's messages about a session do not reach its worker. Durations are virtual. */
class LostSessionMessageTest {
  private static final int GATEWAY_ID = 10;

  private final OrderEntryFixture fixture = new OrderEntryFixture(3);
  private int attempt;

  @ParameterizedTest
  @ValueSource(ints = {100, 300, 490})
  void reversalThatLosesItsCloseEndsNoSession(int resetMs) {
    fixture.enableCancelOnDisconnect(GATEWAY_ID);
    RawGateway predecessor = logOn("ingress0");
    RawGateway successor = logOn("ingress1");
    fixture.runMilliseconds(resetMs);

    fixture.simulation.partitionOneWay("replica0", "ingress0");
    resetLeaderLink("ingress0");
    successor.connection.close("the client stays");

    assertSessionContinues(predecessor);
  }

  /** The log has the successor as disconnected, and the next leader reverts the move. */
  @Test
  void failoverThatLosesCloseOfPredecessorEndsNoSession() {
    fixture.enableCancelOnDisconnect(GATEWAY_ID);
    RawGateway predecessor = logOn("ingress0");
    RawGateway successor = logOn("ingress1");
    fixture.runMilliseconds(480);

    fixture.simulation.partitionOneWay("replica0", "ingress0");
    fixture.runMilliseconds(40);
    successor.connection.close("the client stays");
    fixture.runMilliseconds(10);
    fixture.leader.crash();
    fixture.startNextLeader();

    assertSessionContinues(predecessor);
  }

  @Test
  void clientThatAbandonsRevertedMoveKeepsItsSession() {
    var market = new OrderEntryFixture(2);
    market.enableCancelOnDisconnect(0);
    market.runMilliseconds(20);
    startReturn(market);

    market.simulation.partitionOneWay("ingress0", "gateway0");
    market.simulation.partitionOneWay("replica0", "ingress1");
    market.simulation.resetConnections("replica0", "ingress1");
    market.runMilliseconds(12);
    market.simulation.healPartitions();
    market.simulation.partitionOneWay("ingress0", "gateway0");
    market.runMilliseconds(2500);

    assertNoSessionEnd(market);
    assertEquals(0, market.countRefusals());
  }

  /** The client gives up a return to its preferred ingress only after the overlap's timeout. */
  @ParameterizedTest
  @ValueSource(ints = {460, 480})
  void clientThatAbandonsMoveAfterLostCloseGetsEveryOutcome(int resetMs) {
    var market = new OrderEntryFixture(2);
    SimulatedGateway gateway = startReturn(market);
    market.simulation.partitionHosts("gateway0", "ingress0");
    market.runMilliseconds(resetMs);

    market.simulation.partitionOneWay("replica0", "ingress1");
    market.runMilliseconds(30);
    market.simulation.resetConnections("ingress1", "replica0");
    market.simulation.healPartitions();
    market.simulation.partitionHosts("gateway0", "ingress0");
    market.runMilliseconds(100);
    market.simulation.resetConnections("gateway0", "ingress0");
    market.runMilliseconds(1000);

    market.drainAndVerify();
    assertTrue(gateway.isLoggedOn());
  }

  /** The worker never learns of the hold, and so cannot end it. */
  @Test
  void handoverThatLosesItsAcceptanceAndClientHoldsNoOrder() {
    SimulatedGateway otherGateway = fixture.logOn(2);
    logOn("ingress0");
    fixture.workerNetworks[0].close();
    fixture.simulation.resetConnections("ingress0");
    fixture.simulation.partitionOneWay("replica0", "ingress1");
    RawGateway successor = sendLogon("ingress1");
    fixture.runMilliseconds(20);
    successor.connection.close("the client has exited");
    resetLeaderLink("ingress1");

    otherGateway.submitOrder(0);
    fixture.runMilliseconds(500);

    assertEquals(1, fixture.leader.readFeed().size());
  }

  /** A logon waits for the end of the predecessor, which its worker has never established. */
  @Test
  void acceptsLogonAfterPredecessorLostItsAcceptance() {
    fixture.simulation.partitionOneWay("replica0", "ingress0");
    sendLogon("ingress0");
    fixture.runMilliseconds(5);
    logOn("ingress1");
    fixture.leader.crash();
    fixture.startNextLeader();
    fixture.runMilliseconds(100);

    RawGateway third = sendLogon("ingress2");
    fixture.runMilliseconds(100);

    assertEquals(1, third.nextGatewaySequence);
  }

  /** Both acceptances are released together, and the client has already left the first session. */
  @Test
  void acceptsLogonAfterTwoLogonsInOneCommit() {
    fixture.logOn(2).setOrderRate(2000);
    fixture.leader.setCommitting(false);
    fixture.runMilliseconds(100);
    RawGateway first = sendLogon("ingress0");
    fixture.runMilliseconds(5);
    first.connection.close("the logon has no reply");
    sendLogon("ingress0");
    fixture.runMilliseconds(20);
    fixture.leader.setCommitting(true);
    fixture.runMilliseconds(20);

    RawGateway third = sendLogon("ingress2");
    fixture.runMilliseconds(1000);

    assertEquals(1, third.nextGatewaySequence);
  }

  /**
   * Returns gateway 0, on ingress1, while the acceptance of its return to ingress0 is in transit.
   */
  private static SimulatedGateway startReturn(OrderEntryFixture market) {
    HandoverSupport.startTrading(market, 2);
    SimulatedGateway gateway = market.gateways.getFirst();
    market.workerNetworks[0].close();
    market.simulation.resetConnections("ingress0");
    market.runMilliseconds(500);
    market.simulation.setDelay("ingress0", "gateway0", 50 * OrderEntryFixture.MILLISECOND_NS, 0);
    market.startWorker(0);
    // The outcomes go to the new session from its acceptance on.
    market.runUntil(() -> gateway.client.getOutstandingCount() > 40);
    return gateway;
  }

  private static void assertNoSessionEnd(OrderEntryFixture market) {
    assertTrue(
        market.leader.readFeed().stream().noneMatch(it -> it.declaredBoundNs() < 0),
        "the feed has a session end");
  }

  private void assertSessionContinues(RawGateway gateway) {
    fixture.runMilliseconds(1500);
    gateway.sendMessage(gateway.createFrame(8));
    fixture.runMilliseconds(50);

    assertNoSessionEnd(fixture);
    assertNull(gateway.disconnectCode);
    assertEquals(Map.of(1L, "ACKNOWLEDGED"), gateway.outcomes);
  }

  private void resetLeaderLink(String ingressHost) {
    fixture.simulation.resetConnections(ingressHost, "replica0");
    fixture.runMilliseconds(12);
    fixture.simulation.healPartitions();
    fixture.runMilliseconds(6);
  }

  private RawGateway logOn(String ingressHost) {
    RawGateway gateway = sendLogon(ingressHost);
    fixture.runUntil(() -> gateway.nextGatewaySequence > 0);
    return gateway;
  }

  private RawGateway sendLogon(String ingressHost) {
    return new RawGateway(fixture, ingressHost).sendLogon(GATEWAY_ID, ++attempt);
  }
}
