package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.bilbrook.client.gateway.GatewayState;
import org.bilbrook.protocol.DisconnectCode;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client of gateway 0 has confirmed {@link #ORDER_COUNT} outcomes, and has ended. */
class StoredOutcomeTest {
  private static final int ORDER_COUNT = 2000;

  private final OrderEntryFixture fixture = new OrderEntryFixture(2);
  private NavigableMap<Long, Object> expectedOutcomes;

  @BeforeEach
  void submitAndConfirmOrders() {
    SimulatedGateway predecessor = fixture.logOn(0);
    fixture.logOn(1).setOrderRate(1000);
    for (int count = 1; count <= ORDER_COUNT; count++) {
      predecessor.submitOrder(count % 100 == 50 ? -1_000_000_000 : 0);
      fixture.runMilliseconds(count % 2);
    }
    fixture.runMilliseconds(100);
    predecessor.network.close();
    expectedOutcomes = collectOutcomes(predecessor);
    assertEquals(ORDER_COUNT, expectedOutcomes.size());
    assertFalse(predecessor.refusals.isEmpty());
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 777, ORDER_COUNT, ORDER_COUNT + 1})
  void deliversConfirmedOutcomesFromNamedSequence(long firstSequence) {
    SimulatedGateway gateway = fixture.logOn(0, it -> it.withOutcomesFrom(firstSequence));
    fixture.drainAndVerify();

    assertEquals(expectedOutcomes.tailMap(firstSequence), collectOutcomes(gateway));
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "leader", "ingress"})
  void deliversOwnOutcomesAfterStoredOnesDespiteFailure(String failedNode) {
    SimulatedGateway gateway = fixture.logOn(0, it -> it.withOutcomesFrom(1));
    gateway.isReadyForStoredOutcomes = false;
    gateway.setOrderRate(1000);
    fixture.runMilliseconds(100);
    assertTrue(collectOutcomes(gateway).size() < ORDER_COUNT);

    gateway.isReadyForStoredOutcomes = true;
    if (failedNode.equals("leader")) {
      fixture.leader.pause();
      fixture.runMilliseconds(10);
      fixture.leader.crash();
      fixture.startNextLeader();
    } else if (failedNode.equals("ingress")) {
      fixture.workerNetworks[0].close();
    }
    fixture.drainAndVerify();

    NavigableMap<Long, Object> outcomes = collectOutcomes(gateway);
    assertEquals(expectedOutcomes, outcomes.headMap(ORDER_COUNT + 1L));
    assertEquals(gateway.client.getNextGatewaySequence() - 1, outcomes.size());
  }

  @Test
  void reportsExpiredOutcomesAndDeliversTheRest() {
    fixture.leader.expireEntries();
    SimulatedGateway predecessor = fixture.logOn(0, it -> it.withOutcomesFrom(ORDER_COUNT + 1));
    predecessor.setOrderRate(1000);
    fixture.runMilliseconds(100);
    fixture.drainAndVerify();

    SimulatedGateway gateway = fixture.logOn(0, it -> it.withOutcomesFrom(5));
    fixture.drainAndVerify();

    assertEquals(List.of("[5, 2001)"), gateway.expiredRanges);
    assertEquals(collectOutcomes(predecessor), collectOutcomes(gateway));
  }

  @Test
  void reportsExpiredOutcomesIfOnlyShortSegmentRemains() {
    fixture.gateways.getLast().setOrderRate(0);
    fixture.runMilliseconds(50);
    fixture.leader.expireEntries();
    fixture.leader.getSequencer().createSnapshot();

    SimulatedGateway gateway = fixture.logOn(0, it -> it.withOutcomesFrom(5));
    fixture.runMilliseconds(1000);

    assertEquals(1, gateway.expiredRanges.size());
    assertEquals(0, gateway.client.getOutstandingCount());
  }

  @Test
  void rejectsSequenceBeyondNextOrder() {
    var settings = fixture.createSettings("firm0", OrderEntryFixture.TOKEN, 0);
    SimulatedGateway gateway = fixture.startGateway(settings.withOutcomesFrom(ORDER_COUNT + 2));
    fixture.runUntil(() -> gateway.client.getState() == GatewayState.REJECTED);

    assertEquals(
        "REJECTED outcomes are requested from 2002, but the gateway's next order is 2001",
        gateway.stateChanges.getLast());
  }

  @ParameterizedTest
  @CsvSource({
    "0, 5, non-empty part",
    "5, 5, non-empty part",
    "1, 2002, non-empty part",
    "1, 5, previous OutcomeRequest"
  })
  void namesTheDefectOfRepeatedRequest(long firstSequence, long endSequence, String expectedText) {
    RawGateway gateway = new RawGateway(fixture).logOn(0);
    for (int count = 0; count < 2; count++) {
      gateway.sendMessage(RawGateway.createOutcomeRequest(firstSequence, endSequence));
    }
    fixture.runUntil(gateway.connection::isClosed);

    assertEquals(DisconnectCode.PROTOCOL_ERROR, gateway.disconnectCode);
    assertTrue(gateway.disconnectReason.contains(expectedText), gateway.disconnectReason);
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 0"})
  void answersRequestOnlyWhileSessionIsOpen(boolean endsSession, int expectedCount) {
    RawGateway gateway = new RawGateway(fixture).logOn(0);
    gateway.sendMessage(RawGateway.createOutcomeRequest(1, 5));
    if (endsSession) {
      gateway.sendMessage(RawGateway.createStandby(0));
    }
    fixture.runMilliseconds(50);

    assertFalse(gateway.connection.isClosed());
    assertEquals(expectedCount, gateway.storedOutcomesCount);
  }

  private static NavigableMap<Long, Object> collectOutcomes(SimulatedGateway gateway) {
    var outcomes = new TreeMap<Long, Object>(gateway.sequencesByGatewaySequence);
    outcomes.putAll(gateway.refusals);
    return outcomes;
  }
}
