package org.bilbrook.server.ingress;

import static java.util.Collections.nCopies;
import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Reactions to a failure that load alone could start, or that would add to the load. All durations
 * are virtual. See journal/overload-feedback.md.
 */
class FeedbackLoopTest {
  private final OrderEntryFixture fixture = new OrderEntryFixture(2);

  /** After a failover, a worker waits for its late gateways for 50 ms more. */
  @Test
  void movesNoGatewayOffWorkerThatWaitsForLateGateways() {
    HandoverSupport.startTrading(fixture, 24);
    fixture.leader.crash();
    fixture.startNextLeader();
    fixture.runMilliseconds(100);
    List<String> expectedNames = getIngressNames();
    List<SimulatedGateway> lateGateways =
        fixture.gateways.stream()
            .filter(gateway -> gateway.client.getIngressName().equals("ingress0"))
            .limit(8)
            .toList();

    lateGateways.forEach(gateway -> gateway.network.setPaused(true));
    fixture.runMilliseconds(200);
    lateGateways.forEach(gateway -> gateway.network.setPaused(false));
    fixture.runMilliseconds(200);
    fixture.drainAndVerify();

    assertEquals(expectedNames, getIngressNames());
  }

  /** From 125 ms on the leader requests the move, and from 150 ms on the client starts it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void movesBackAndForthWithoutNewConnection(int leaderDelayMs) {
    fixture.simulation.setDelay("replica0", "ingress0", leaderDelayMs * MILLISECOND_NS, 0);
    fixture.simulation.setDelay("replica0", "ingress1", leaderDelayMs * MILLISECOND_NS, 0);
    HandoverSupport.startTrading(fixture, 2);
    int expectedCount = countConnects();

    for (int pausedIndex : new int[] {0, 1, 0}) {
      fixture.workerNetworks[pausedIndex].setPaused(true);
      fixture.runMilliseconds(400);
      fixture.workerNetworks[pausedIndex].setPaused(false);
      fixture.runMilliseconds(100);
      assertEquals(nCopies(2, "ingress" + (1 - pausedIndex)), getIngressNames());
    }
    fixture.drainAndVerify();

    assertEquals(expectedCount, countConnects());
    assertEquals(0, fixture.countRefusals());
  }

  @Test
  void logsOnAfterEvictionWithoutNewConnection() {
    HandoverSupport.startTrading(fixture, 2);
    int expectedCount = countConnects();
    SimulatedGateway gateway = fixture.gateways.getFirst();

    gateway.network.setPaused(true);
    fixture.simulation.partitionOneWay("ingress1", "gateway0");
    fixture.workerNetworks[0].setPaused(true);
    fixture.runMilliseconds(280);
    fixture.workerNetworks[0].setPaused(false);
    gateway.network.setPaused(false);
    fixture.runMilliseconds(100);
    fixture.drainAndVerify();

    assertTrue(gateway.stateChanges.get(1).contains("EVICTED"), gateway.stateChanges.toString());
    assertEquals(List.of("ingress0", "ingress1"), getIngressNames());
    assertEquals(expectedCount, countConnects());
  }

  @Test
  void readmitsExcludedIngressWhenTheOtherIsEvicted() {
    HandoverSupport.startTrading(fixture, 4);
    excludeFirstIngress();

    fixture.gateways.forEach(gateway -> gateway.network.setPaused(true));
    fixture.workerNetworks[1].setPaused(true);
    fixture.runMilliseconds(280);
    assertFalse(fixture.workers[0].getStatus().isEvacuating());
    fixture.runMilliseconds(500);

    assertNull(new RawGateway(fixture).logOn(10).disconnectCode);
  }

  @Test
  void undoesDrainThatDidNotHelpAndDoesNotRepeatIt() {
    HandoverSupport.startTrading(fixture, 4);
    List<String> preferredNames = getIngressNames();
    excludeFirstIngress();

    runWithOverloadableSecondIngress(15_000);
    for (int checkCount = 0; checkCount < 50; checkCount++) {
      assertEquals(preferredNames, getIngressNames());
      runWithOverloadableSecondIngress(200);
    }
    fixture.drainAndVerify();
  }

  /** The second ingress lags by 80 ms while it has more than its own two gateways. */
  private void runWithOverloadableSecondIngress(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      boolean isOverloaded = getIngressNames().stream().filter("ingress1"::equals).count() > 2;
      fixture.simulation.setDelay(
          "ingress1", "replica0", isOverloaded ? 80 * MILLISECOND_NS : 50_000, 0);
      fixture.runMilliseconds(10);
    }
  }

  private void excludeFirstIngress() {
    fixture.simulation.setDelay("ingress0", "replica0", 10 * MILLISECOND_NS, 0);
    fixture.runUntil(() -> !getIngressNames().contains("ingress0"));
  }

  private int countConnects() {
    return fixture.gateways.stream().mapToInt(gateway -> gateway.network.getConnectCount()).sum();
  }

  private List<String> getIngressNames() {
    return fixture.gateways.stream().map(gateway -> gateway.client.getIngressName()).toList();
  }
}
