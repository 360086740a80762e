package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import java.util.stream.IntStream;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker that reaches the leader loses its replies to its six gateways, or their connections. */
class LostGatewayPathTest {
  private static final int GATEWAY_COUNT = 6;

  private final OrderEntryFixture fixture = new OrderEntryFixture(2);

  @BeforeEach
  void startTrading() {
    HandoverSupport.startTrading(fixture, 2 * GATEWAY_COUNT);
  }

  /** Without acknowledgements, a gateway on TCP stops after a congestion window of ten frames. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5})
  void refusesNothingWhenRepliesAreDropped(int stalledCount) {
    dropReplies(GATEWAY_COUNT);
    fixture.runMilliseconds(10);
    for (int index = 0; index < stalledCount; index++) {
      fixture.simulation.partitionOneWay("gateway" + 2 * index, "ingress0");
    }
    fixture.runMilliseconds(500);

    assertNoRefusal(200);
  }

  @Test
  @ExpectedFailure("journal/bugs/stall-during-cut-off-refuses-orders.md")
  void refusesNothingInSharedStallWhileRepliesAreDropped() {
    dropReplies(GATEWAY_COUNT);
    fixture.runMilliseconds(10);
    fixture.simulation.partitionOneWay("gateway0", "ingress0");
    fixture.runMilliseconds(50);
    setGatewaysPaused(0, GATEWAY_COUNT, true);
    fixture.runMilliseconds(30);
    setGatewaysPaused(0, GATEWAY_COUNT, false);
    fixture.runMilliseconds(500);

    assertNoRefusal(310);
  }

  @ParameterizedTest
  @CsvSource({"ingress0, 0", "ingress0, 700", "*, 0", "*, 700"})
  void refusesNothingWhenConnectionsAreReset(String peerHost, long gapUs) {
    for (int index = 0; index < GATEWAY_COUNT; index++) {
      fixture.simulation.resetConnections("gateway" + 2 * index, peerHost);
      fixture.simulation.runFor(gapUs * 1000);
    }
    fixture.runMilliseconds(500);

    assertNoRefusal(peerHost.equals("*") ? 200 : 40);
  }

  @ParameterizedTest
  @CsvSource({"ingress0, 0", "ingress0, 400", "*, 0", "*, 400"})
  void refusesNothingWhenOnlyGatewaysSeeTheResets(String peerHost, long gapUs) {
    for (int index = 0; index < GATEWAY_COUNT; index++) {
      fixture.gateways.get(2 * index).network.resetConnectionsLocally(peerHost);
      fixture.simulation.runFor(gapUs * 1000);
    }
    fixture.runMilliseconds(500);

    assertNoRefusal(200);
  }

  /** Most of these gateways send on demand, so they are late only after up to 20 ms. */
  @Test
  void refusesNothingWhenOnlyLightGatewaysSeeTheResets() {
    var market = new OrderEntryFixture(1, 2, OrderEntryFixture.createSettings(1600, 1 << 24));
    market.startTrading(60, 50);
    market.runMilliseconds(3000);

    market.gateways.forEach(gateway -> gateway.network.resetConnectionsLocally("ingress0"));
    market.runMilliseconds(500);

    market.drainAndVerify();
    assertEquals(0, market.countRefusals());
  }

  /** No handover follows, so a deferred logon would only add refusals. */
  @Test
  void defersNoLogonWhileOneGatewayKeepsItsConnection() {
    for (int index = 1; index < GATEWAY_COUNT; index++) {
      fixture.gateways.get(2 * index).network.resetConnectionsLocally("ingress0");
    }
    fixture.runMilliseconds(15);

    assertTrue(fixture.gateways.stream().allMatch(SimulatedGateway::isLoggedOn));
    fixture.runMilliseconds(500);
    // The five silent firms are awaited for max_shared_stall.
    assertOthersWaitedAtMost(130);
  }

  @Test
  void logoffDuringSharedStallKeepsHoldForLaterReset() {
    setGatewaysPaused(1, GATEWAY_COUNT, true);
    fixture.runMilliseconds(20);
    fixture.gateways.getFirst().network.close();
    fixture.runMilliseconds(20);
    setGatewaysPaused(1, GATEWAY_COUNT, false);
    fixture.runMilliseconds(3000);
    fixture.gateways.removeFirst();
    fixture.gateways.forEach(gateway -> gateway.refusals.clear());
    for (int index = 1; index < GATEWAY_COUNT; index++) {
      fixture.simulation.resetConnections("gateway" + 2 * index, "*");
    }
    fixture.runMilliseconds(1000);

    assertEquals(0, fixture.countRefusals());
  }

  @Test
  void refusesNothingOfResetGatewaysWhenOneOtherIsSilent() {
    fixture.simulation.partitionOneWay("gateway0", "ingress0");
    for (int index = 1; index < GATEWAY_COUNT; index++) {
      fixture.simulation.resetConnections("gateway" + 2 * index, "*");
    }
    fixture.runMilliseconds(500);
    fixture.drainAndVerify();

    for (int index = 1; index < GATEWAY_COUNT; index++) {
      assertEquals(Map.of(), fixture.gateways.get(2 * index).refusals);
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 100", "2, 15", "3, 100"})
  void refusesNothingOfResetGatewaysWhenOthersAreLate(int lateCount, int pauseMs) {
    setGatewaysPaused(0, lateCount, true);
    fixture.runMilliseconds(2);
    for (int index = lateCount; index < GATEWAY_COUNT; index++) {
      fixture.simulation.resetConnections("gateway" + 2 * index, "*");
    }
    fixture.runMilliseconds(pauseMs);
    setGatewaysPaused(0, lateCount, false);
    fixture.runMilliseconds(500);
    fixture.drainAndVerify();

    for (int index = lateCount; index < GATEWAY_COUNT; index++) {
      assertEquals(Map.of(), fixture.gateways.get(2 * index).refusals);
    }
  }

  @Test
  void holdsNoSlotWhileOneGatewayReceivesReplies() {
    dropReplies(GATEWAY_COUNT - 1);
    fixture.runMilliseconds(10);
    fixture.simulation.partitionOneWay("gateway0", "ingress0");
    fixture.runMilliseconds(500);

    assertOthersWaitedAtMost(15);
  }

  @Test
  void holdsNoSlotWhileOneConnectionStaysOpen() {
    closeGateways(GATEWAY_COUNT - 1);

    assertOthersWaitedAtMost(15);
  }

  /** The bound of "Gateways that all fall silent" in docs/concepts/limits.md. */
  @Test
  void firmsThatAllDisconnectDelayOthersOnceInSixtySeconds() {
    closeGateways(GATEWAY_COUNT);
    assertOthersWaitedAtMost(310);

    IntStream.range(0, GATEWAY_COUNT).forEach(index -> fixture.logOn(2 * index));
    fixture.runMilliseconds(100);
    fixture.gateways.get(1).maxLatencyNs = 0;
    fixture.gateways.stream().skip(2 * GATEWAY_COUNT).forEach(gateway -> gateway.network.close());
    fixture.runMilliseconds(500);

    assertOthersWaitedAtMost(15);
  }

  @Test
  void declaredBoundCoversBackdatingAfterFeignedReset() {
    long gatewaySequence = submitAfterReset(100);
    long trueTimeNs = fixture.marketClock.getTimeNs();
    fixture.runMilliseconds(1000);

    Long sequence = fixture.gateways.getFirst().sequencesByGatewaySequence.get(gatewaySequence);
    assertNotNull(sequence);
    var order = fixture.leader.readFeed().get((int) (sequence - 1));
    assertTrue(order.declaredBoundNs() >= trueTimeNs - order.correctedTimeNs(), order::toString);
  }

  @Test
  void refusesOrderBackdatedAfterHoldForFeignedReset() {
    long gatewaySequence = submitAfterReset(280);
    fixture.runMilliseconds(1000);

    assertEquals(
        RefusalReason.WINDOW_CLOSED, fixture.gateways.getFirst().refusals.get(gatewaySequence));
  }

  /** Returns the gateway sequence number of an order that is backdated by almost the absence. */
  private long submitAfterReset(int absenceMs) {
    SimulatedGateway gateway = fixture.gateways.getFirst();
    gateway.setOrderRate(0);
    fixture.runMilliseconds(20);
    gateway.network.setPaused(true);
    fixture.simulation.resetConnections("ingress0", "gateway0");
    for (int index = 1; index < GATEWAY_COUNT; index++) {
      fixture.gateways.get(2 * index).network.close();
    }
    fixture.runMilliseconds(absenceMs);
    gateway.network.setPaused(false);
    return gateway.submitOrder(-(absenceMs - 10) * MILLISECOND_NS);
  }

  private void setGatewaysPaused(int fromIndex, int toIndex, boolean isPaused) {
    for (int index = fromIndex; index < toIndex; index++) {
      fixture.gateways.get(2 * index).network.setPaused(isPaused);
    }
  }

  private void dropReplies(int gatewayCount) {
    for (int index = 0; index < gatewayCount; index++) {
      fixture.simulation.partitionOneWay("ingress0", "gateway" + 2 * index);
    }
  }

  private void closeGateways(int gatewayCount) {
    for (int index = 0; index < gatewayCount; index++) {
      fixture.gateways.get(2 * index).network.close();
    }
    fixture.runMilliseconds(500);
  }

  private void assertNoRefusal(int maxLatencyMs) {
    fixture.drainAndVerify();
    assertEquals(0, fixture.countRefusals());
    assertOthersWaitedAtMost(maxLatencyMs);
  }

  private void assertOthersWaitedAtMost(int maxLatencyMs) {
    SimulatedGateway other = fixture.gateways.get(1);
    assertEquals(Map.of(), other.refusals);
    assertTrue(other.maxLatencyNs < maxLatencyMs * MILLISECOND_NS, "latency " + other.maxLatencyNs);
  }
}
