package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.HandoverSupport.assertNoRefusal;
import static org.bilbrook.server.ingress.HandoverSupport.startTrading;
import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import java.util.Set;
import org.bilbrook.protocol.DisconnectCode;
import org.bilbrook.protocol.RefusalReason;
import org.junit.jupiter.api.Test;

/** No gateway can start or prolong a handover at will. */
class HandoverLimitTest {
  private final OrderEntryFixture fixture = new OrderEntryFixture(2);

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
    assertTrue(healthy.maxLatencyNs < 270 * MILLISECOND_NS, "latency " + healthy.maxLatencyNs);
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
  void requestsReturnDespiteLastingBacklog() {
    startTrading(fixture, 2);
    var gateway = new RawGateway(fixture);
    gateway.sendMessage(RawGateway.createStandby(0));

    runWithBacklog(10_000);
    assertEquals(0, gateway.moveCount);
    runWithBacklog(20_000);
    assertEquals(1, gateway.moveCount);
  }

  private void runWithBacklog(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 200) {
      fixture.leader.setCommitting(false);
      fixture.runMilliseconds(80);
      fixture.leader.setCommitting(true);
      fixture.runMilliseconds(120);
    }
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

    // The rejection waits for a Logon, which may have a receipt, until the logon timeout.
    fixture.runMilliseconds(5095);
    assertEquals(DisconnectCode.NOT_AUTHENTICATED, third.disconnectCode);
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
}
