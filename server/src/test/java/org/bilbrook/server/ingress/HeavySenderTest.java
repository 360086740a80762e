package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.bilbrook.server.ingress.OrderEntryFixture.PUBLISHER_ID;
import static org.bilbrook.server.ingress.OrderEntryFixture.SETTINGS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Set;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.protocol.RefusalReason;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A heavy sender is slowed or refused before a light one. All durations are virtual. */
class HeavySenderTest {
  @ParameterizedTest
  @ValueSource(ints = {16, 384})
  void slowsPublisherBurstWithoutHarmToLightGateway(int maxRetainedMebibytes) {
    OrderEntryFixture fixture = createFixture(maxRetainedMebibytes);
    fixture.startTrading(1, 100);
    SimulatedGateway publisher = fixture.logOn(PUBLISHER_ID, GatewaySettings::asPublisher);
    // The socket buffer and this delay limit the path to 13 MB/s.
    fixture.simulation.setDelay("ingress0", "replica0", 20 * MILLISECOND_NS, 0);
    publisher.payloadLength = 1000;
    for (int index = 0; index < 30_000; index++) {
      publisher.submitOrder(0);
    }
    long maxRetainedBytes = 0;
    for (int index = 0; index < 30; index++) {
      fixture.runMilliseconds(100);
      maxRetainedBytes = Math.max(maxRetainedBytes, fixture.workers[0].getStatus().retainedBytes());
    }
    fixture.drainAndVerify();

    SimulatedGateway light = fixture.gateways.getFirst();
    assertEquals(0, fixture.countRefusals());
    assertTrue(light.maxLatencyNs < 300 * MILLISECOND_NS, "maxLatencyNs is " + light.maxLatencyNs);
    assertEquals(30_000, publisher.sequencesByGatewaySequence.size());
    // The leader holds no result that its worker does not retain.
    assertTrue(maxRetainedBytes < 8 << 20, "maxRetainedBytes is " + maxRetainedBytes);
  }

  @Test
  void refusesNoLightGatewayWhileHeavyGatewayPauses() {
    OrderEntryFixture fixture = createFixture(16);
    fixture.startTrading(2, 100);
    SimulatedGateway heavy = fixture.gateways.get(0);
    heavy.payloadLength = 1000;
    fixture.leader.setCommitting(false);
    for (int burstIndex = 0; burstIndex < 3; burstIndex++) {
      heavy.setOrderRate(40_000);
      fixture.runMilliseconds(100);
      heavy.setOrderRate(0);
      fixture.runMilliseconds(400);
    }
    fixture.leader.setCommitting(true);
    fixture.drainAndVerify();

    assertEquals(Set.of(RefusalReason.OVERLOADED), heavy.getRefusalReasons());
    assertEquals(Set.of(), fixture.gateways.get(1).getRefusalReasons());
  }

  /** The leader writes one batch in each 25 ms, and stops reading the worker that is ahead. */
  @Test
  void surgeAtOneWorkerRefusesNothingAtLighterOne() {
    var fixture = new OrderEntryFixture(2);
    fixture.simulation.setSocketBufferLength(4 << 20);
    fixture.startTrading(2, 100_000);
    fixture.gateways.forEach(gateway -> gateway.payloadLength = 100);
    SimulatedGateway heavy = fixture.gateways.get(0);
    SimulatedGateway light = fixture.gateways.get(1);
    for (int elapsedMs = 0; elapsedMs < 2000; elapsedMs += 25) {
      if (elapsedMs == 500) {
        heavy.setOrderRate(400_000);
      }
      fixture.leader.pause();
      fixture.runMilliseconds(25);
      fixture.leader.resume();
      fixture.simulation.runStep();
    }

    assertEquals(Set.of(RefusalReason.OVERLOADED), heavy.getRefusalReasons());
    assertEquals(0, light.refusals.size());
  }

  private static OrderEntryFixture createFixture(long maxRetainedMebibytes) {
    return new OrderEntryFixture(
        1,
        1,
        OrderEntryFixture.createSettings(
            SETTINGS.maxFramesPerSecond(), maxRetainedMebibytes << 20));
  }
}
