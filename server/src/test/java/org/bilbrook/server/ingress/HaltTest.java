package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import java.util.Set;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.protocol.RefusalReason;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Halts by an operator and by a restore. All durations are virtual. */
class HaltTest {
  private final OrderEntryFixture fixture = new OrderEntryFixture(2);

  @Test
  void sequencesNoOrderBetweenHaltAndResumeDespiteFailover() {
    fixture.startTrading(2, 5000);
    setHalted(true);
    int haltedOrderCount = fixture.leader.readFeed().size();
    fixture.runMilliseconds(50);
    fixture.leader.crash();
    fixture.startNextLeader();
    fixture.runMilliseconds(300);
    assertEquals(haltedOrderCount, fixture.leader.readFeed().size());

    setHalted(false);
    SimulatedGateway gateway = fixture.gateways.getFirst();
    long order = gateway.submitOrder(0);
    fixture.drainAndVerify();
    assertEquals(Set.of(RefusalReason.HALTED), gateway.getRefusalReasons());
    assertTrue(gateway.sequencesByGatewaySequence.containsKey(order));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreRejectsEarlierClientsAndStartsHalted(boolean isIngressRestarted) {
    fixture.startTrading(2, 0);
    int backupEntryCount = fixture.leader.getEntryCount();
    fixture.gateways.getFirst().setOrderRate(1000);
    fixture.runMilliseconds(50);
    fixture.leader.crash();
    // This order continues the backup, and its ingress retains it.
    fixture.gateways.getLast().submitOrder(0);
    fixture.runMilliseconds(20);
    if (isIngressRestarted) {
      fixture.workerNetworks[1].close();
      fixture.startWorker(1);
    }
    fixture.leader.restoreEntries(backupEntryCount);
    fixture.startNextLeader();
    fixture.runMilliseconds(500);

    for (SimulatedGateway gateway : fixture.gateways) {
      String state = gateway.stateChanges.getLast();
      assertTrue(state.startsWith("REJECTED HISTORY_CHANGED"), state);
    }
    SimulatedGateway successor = fixture.logOn(1);
    assertNotEquals(fixture.gateways.getFirst().client.getEpoch(), successor.client.getEpoch());
    successor.submitOrder(0);
    fixture.runUntil(successor::isDrained);
    setHalted(false);
    successor.submitOrder(0);
    fixture.runUntil(successor::isDrained);
    assertEquals(Map.of(1L, RefusalReason.HALTED), successor.refusals);
    assertEquals(Map.of(2L, 1L), successor.sequencesByGatewaySequence);
  }

  @Test
  void resultsWaitDuringHaltForDiskSpace() {
    SimulatedGateway publisher =
        fixture.logOn(OrderEntryFixture.PUBLISHER_ID, GatewaySettings::asPublisher);
    publisher.payloadLength = 1000;
    fixture.leader.setSpaceExhausted(true);
    fixture.runMilliseconds(200);

    publisher.setOrderRate(1000);
    fixture.runMilliseconds(8000);

    int resultCount = fixture.leader.readFeed().size();
    assertTrue(resultCount < 100, "resultCount " + resultCount);
    fixture.leader.setSpaceExhausted(false);
    fixture.drainAndVerify();
    assertEquals(0, fixture.countRefusals());
    assertTrue(fixture.leader.readFeed().size() >= 7900);
  }

  private void setHalted(boolean isHalted) {
    var future = fixture.leader.getSequencer().setHalted(isHalted);
    fixture.runUntil(future::isDone);
    assertTrue(future.resultNow());
  }
}
