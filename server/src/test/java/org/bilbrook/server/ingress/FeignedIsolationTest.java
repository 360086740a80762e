package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.bilbrook.protocol.RefusalReason;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The four firms of one worker fall silent on purpose, and one then backdates an order. */
class FeignedIsolationTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final int FIRM_COUNT = 4;

  private final OrderEntryFixture fixture = new OrderEntryFixture(2);
  private long trueTimeNs;

  @ParameterizedTest
  @ValueSource(ints = {100, 200, 280})
  void refusesBackdatedOrderOnResumedConnection(int silenceMs) {
    long gatewaySequence = submitAfterSilence(silenceMs, false);

    assertEquals(
        RefusalReason.WINDOW_CLOSED, fixture.gateways.getFirst().refusals.get(gatewaySequence));
  }

  /** The bound of "Gateways that all fall silent" in docs/concepts/limits.md. */
  @Test
  void declaredBoundCoversBackdatingInHandover() {
    long gatewaySequence = submitAfterSilence(100, true);

    Long sequence = fixture.gateways.getFirst().sequencesByGatewaySequence.get(gatewaySequence);
    assertNotNull(sequence);
    var order = fixture.leader.readFeed().get((int) (sequence - 1));
    assertTrue(order.declaredBoundNs() >= trueTimeNs - order.correctedTimeNs(), order::toString);
  }

  @Test
  void refusesOrderBackdatedAfterHandover() {
    long gatewaySequence = submitAfterSilence(280, true);

    assertEquals(
        RefusalReason.WINDOW_CLOSED, fixture.gateways.getFirst().refusals.get(gatewaySequence));
  }

  /** Returns the gateway sequence number of an order that is backdated by almost the silence. */
  private long submitAfterSilence(int silenceMs, boolean isPartitioned) {
    HandoverSupport.startTrading(fixture, 2 * FIRM_COUNT);
    SimulatedGateway gateway = fixture.gateways.getFirst();
    gateway.setOrderRate(0);
    fixture.runMilliseconds(20);
    for (int index = 0; index < FIRM_COUNT; index++) {
      if (isPartitioned) {
        fixture.simulation.partitionHosts("gateway" + 2 * index, "ingress0");
      }
      fixture.gateways.get(2 * index).network.setPaused(!isPartitioned || index == 0);
    }
    fixture.runMilliseconds(silenceMs);
    trueTimeNs = fixture.marketClock.getTimeNs();
    long gatewaySequence = gateway.submitOrder(-(silenceMs - 10) * MILLISECOND_NS);
    fixture.gateways.forEach(it -> it.network.setPaused(false));
    fixture.runMilliseconds(1000);
    return gatewaySequence;
  }
}
