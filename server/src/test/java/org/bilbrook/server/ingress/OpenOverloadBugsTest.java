package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.PUBLISHER_ID;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.transport.ExpectedFailure;
import org.junit.jupiter.api.Test;

/**
 * Open bugs of the overload control, in virtual time. Each expected failure has a control that
 * passes with the same steps and without the trigger.
 */
class OpenOverloadBugsTest {
  private static final int SLOW_BATCH_INTERVAL_MS = 25;

  @Test
  void slowLeaderAnswersOrdersBesideModerateResults() {
    assertOrdersAreAnsweredBesideResults(20_000);
  }

  @Test
  @ExpectedFailure("journal/bugs/result-flood-starves-orders.md")
  void slowLeaderAnswersOrdersBesideResultFlood() {
    assertOrdersAreAnsweredBesideResults(250_000);
  }

  @Test
  void loadedWorkerAcceptsMovedGateways() {
    assertMoveRefusesNothing(1);
  }

  @Test
  @ExpectedFailure("journal/bugs/restarted-ingress-refuses-moved-load.md")
  void workerWithoutEarlierLoadAcceptsMovedGateways() {
    assertMoveRefusesNothing(2);
  }

  /**
   * The leader runs one duty cycle in each {@link #SLOW_BATCH_INTERVAL_MS}, as if each batch took
   * that long. It then resolves the 2 MiB of results that may precede an order within 1 s. It polls
   * the publisher's worker before the trader's.
   */
  private static void assertOrdersAreAnsweredBesideResults(int resultsPerSecond) {
    var fixture = new OrderEntryFixture(3);
    fixture.simulation.setSocketBufferLength(4 << 20);
    SimulatedGateway trader = fixture.logOn(1);
    trader.setOrderRate(2000);
    SimulatedGateway publisher = fixture.logOn(PUBLISHER_ID, GatewaySettings::asPublisher);
    publisher.payloadLength = 16;
    publisher.setOrderRate(resultsPerSecond);
    for (int elapsedMs = 0; elapsedMs < 3000; elapsedMs += SLOW_BATCH_INTERVAL_MS) {
      fixture.leader.pause();
      fixture.runMilliseconds(SLOW_BATCH_INTERVAL_MS);
      fixture.leader.resume();
      fixture.simulation.runStep();
    }

    long waitMs = trader.client.getOutstandingCount() / 2;
    assertTrue(waitMs <= 1000, "the oldest order without an outcome has waited " + waitMs + " ms");
  }

  /**
   * Eight gateways send 12.8 MB/s together, and the first worker stops. With a {@code
   * gatewayIdStep} of 2 they all prefer it, so the second has carried no order, as after a restart.
   * It passes on only 3 MB/s for 200 ms, like a JVM that still compiles the order path.
   */
  private static void assertMoveRefusesNothing(int gatewayIdStep) {
    var fixture = new OrderEntryFixture(2);
    for (int index = 0; index < 8; index++) {
      SimulatedGateway gateway = fixture.logOn(index * gatewayIdStep);
      gateway.payloadLength = 1000;
      gateway.setOrderRate(1600);
    }
    fixture.runMilliseconds(1500);
    fixture.simulation.impairLinks("ingress1", List.of("replica0"), 0, 3_000_000);
    fixture.workerNetworks[0].close();
    fixture.runMilliseconds(200);
    fixture.simulation.endImpairments();
    fixture.runMilliseconds(500);
    fixture.drainAndVerify();

    Map<RefusalReason, Integer> countsByReason = new TreeMap<>();
    for (SimulatedGateway gateway : fixture.gateways) {
      gateway.refusals.values().forEach(reason -> countsByReason.merge(reason, 1, Integer::sum));
    }
    assertEquals(Map.of(), countsByReason, "refusals by reason");
  }
}
