package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.bilbrook.server.ingress.OrderEntryFixture.PUBLISHER_ID;
import static org.bilbrook.server.ingress.OrderEntryFixture.SETTINGS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.bilbrook.client.clock.ClockSource;
import org.bilbrook.client.gateway.EmbeddedGatewayClient;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.client.gateway.GatewayState;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every order has exactly one outcome, whatever fails. All durations are virtual. */
class SessionRecoveryTest {
  private static final long MAX_OUTAGE_NS = 400 * MILLISECOND_NS;

  private final OrderEntryFixture fixture = new OrderEntryFixture(2);

  @Test
  void refusesNothingAcrossLeaderFailover() {
    fixture.startTrading(4, 5000);
    fixture.leader.crash();
    fixture.runMilliseconds(1500);
    fixture.startNextLeader();
    fixture.runMilliseconds(300);
    fixture.drainAndVerify();

    assertEquals(0, fixture.countRefusals());
    fixture.gateways.forEach(gateway -> assertEquals(1, gateway.stateChanges.size()));
  }

  /** The stamp is as far ahead as the reconnection is long, so it falls into an open window. */
  @Test
  void refusesResentOrderThatWasStampedUnderLargeBound() {
    fixture.startTrading(1, 0);
    SimulatedGateway gateway = fixture.gateways.getFirst();
    fixture.simulation.partitionHosts("gateway0", "ingress0");
    gateway.reportedBoundNs = 1000 * MILLISECOND_NS;
    for (int aheadMs = 0; aheadMs < 1000; aheadMs++) {
      gateway.submitOrder(aheadMs * MILLISECOND_NS);
    }
    fixture.runMilliseconds(5);
    gateway.reportedBoundNs = 50_000;
    fixture.runMilliseconds(1200);
    gateway.submitOrder(0);
    fixture.drainAndVerify();

    assertEquals(1000, gateway.refusals.size());
    assertEquals(Set.of(1001L), gateway.sequencesByGatewaySequence.keySet());
  }

  /** Without a reported bound, nothing but the step count shows that the old stamps are wrong. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesResentOrderThatWasStampedBeforeStep(boolean isFirstStepProbed) {
    fixture.startTrading(1, 0);
    SimulatedGateway gateway = fixture.gateways.getFirst();
    gateway.reportedBoundNs = ClockSource.NO_BOUND;
    gateway.stepCount += isFirstStepProbed ? 1 : 0;
    fixture.runMilliseconds(100);
    fixture.simulation.partitionHosts("gateway0", "ingress0");
    fixture.simulation.partitionHosts("gateway0", "ingress1");
    fixture.runMilliseconds(200);
    gateway.stepCount += isFirstStepProbed ? 0 : 1;
    for (int aheadMs = 0; aheadMs < 2000; aheadMs++) {
      gateway.submitOrder(aheadMs * MILLISECOND_NS);
    }
    gateway.stepCount++;
    fixture.simulation.healPartitions();
    fixture.runMilliseconds(2200);
    gateway.submitOrder(0);
    fixture.drainAndVerify();

    assertEquals(Set.of(2001L), gateway.sequencesByGatewaySequence.keySet());
  }

  @Test
  void movesGatewaysOffKilledIngress() {
    assertGatewaysMove(it -> it.workerNetworks[0].close());
  }

  @Test
  void movesGatewaysOffPausedIngress() {
    assertGatewaysMove(it -> it.workerNetworks[0].setPaused(true));

    fixture.workerNetworks[0].setPaused(false);
    fixture.runMilliseconds(300);
    fixture.drainAndVerify();
    fixture.gateways.forEach(gateway -> assertTrue(gateway.isLoggedOn()));
  }

  @Test
  void movesGatewaysOffIngressThatCannotReachReplicas() {
    assertGatewaysMove(it -> it.simulation.partitionHosts("ingress0", "replica0"));

    fixture.simulation.healPartitions();
    fixture.runUntil(() -> fixture.workers[0].getStatus().isReady());
    SimulatedGateway gateway = fixture.logOn(10);
    gateway.submitOrder(0);
    fixture.drainAndVerify();
    assertEquals("ingress0", gateway.client.getIngressName());
    assertEquals(1, gateway.sequencesByGatewaySequence.size());
  }

  @Test
  void staysAtIngressThatReturnsFromEviction() {
    fixture.startTrading(2, 2000);
    fixture.simulation.partitionOneWay("ingress0", "replica0");
    // With a standby connection the gateway would leave before the eviction.
    fixture.simulation.partitionHosts("gateway0", "ingress1");
    fixture.runMilliseconds(250);
    fixture.simulation.healPartitions();
    fixture.runMilliseconds(100);
    fixture.drainAndVerify();

    SimulatedGateway gateway = fixture.gateways.getFirst();
    assertTrue(gateway.stateChanges.get(1).contains("EVICTED"), gateway.stateChanges.toString());
    assertEquals("ingress0", gateway.client.getIngressName());
  }

  @Test
  void restartedProcessLearnsSequenceAndMissedOutcomes() {
    SimulatedGateway first = fixture.logOn(0);
    fixture.runMilliseconds(50);
    fixture.simulation.partitionOneWay("ingress0", "gateway0");
    for (int count = 0; count < 3; count++) {
      first.submitOrder(0);
    }
    fixture.runMilliseconds(20);
    first.network.close();

    SimulatedGateway second = fixture.logOn(0);
    assertEquals(4, second.submitOrder(0));
    fixture.drainAndVerify();

    assertEquals(Map.of(), first.sequencesByGatewaySequence);
    assertEquals(Map.of(1L, 1L, 2L, 2L, 3L, 3L, 4L, 4L), second.sequencesByGatewaySequence);
  }

  @Test
  void secondLogonFencesFirst() {
    fixture.startTrading(1, 2000);
    SimulatedGateway first = fixture.gateways.getFirst();

    SimulatedGateway second = fixture.logOn(0);
    second.setOrderRate(2000);
    fixture.runMilliseconds(500);
    fixture.drainAndVerify();

    assertEquals(GatewayState.FENCED, first.client.getState());
    assertEquals(EmbeddedGatewayClient.CLOSED, first.submitOrder(0));
    assertEquals(1, second.stateChanges.size());
  }

  @Test
  void clientThatMissedItsFencingDoesNotDisplaceSuccessor() {
    fixture.startTrading(1, 2000);
    SimulatedGateway first = fixture.gateways.getFirst();
    fixture.simulation.isolateHost("gateway0");
    fixture.runMilliseconds(300);
    SimulatedGateway second = fixture.logOn(0);
    second.setOrderRate(2000);

    fixture.simulation.healPartitions();
    fixture.runUntil(() -> first.client.getState().isFinal());
    fixture.drainAndVerify();

    assertEquals(GatewayState.FENCED, first.client.getState());
    assertEquals(1, second.stateChanges.size());
  }

  @Test
  void publishesResultsExactlyOnceAcrossFailures() {
    SimulatedGateway publisher = fixture.logOn(PUBLISHER_ID, GatewaySettings::asPublisher);
    publisher.clockErrorNs = 3600_000 * MILLISECOND_NS;
    publisher.setOrderRate(5000);
    fixture.runMilliseconds(50);
    fixture.workerNetworks[PUBLISHER_ID % 2].close();
    fixture.runMilliseconds(100);
    fixture.leader.crash();
    fixture.runMilliseconds(200);
    fixture.startNextLeader();
    fixture.drainAndVerify();

    assertEquals(Map.of(), publisher.refusals);
    assertEquals(publisher.client.getNextGatewaySequence() - 1, fixture.leader.readFeed().size());
  }

  static LongStream provideSeeds() {
    return LongStream.rangeClosed(1, 18);
  }

  @ParameterizedTest
  @MethodSource("provideSeeds")
  void resolvesEveryOrderUnderRandomFaults(long seed) {
    var faulty =
        new OrderEntryFixture(
            seed,
            2,
            OrderEntryFixture.createSettings(
                SETTINGS.maxFramesPerSecond(), SETTINGS.maxRetainedBytes(), seed > 12));
    faulty.startTrading(4, 1000);
    faulty.logOn(PUBLISHER_ID, GatewaySettings::asPublisher).setOrderRate(1000);
    for (int count = 0; count < 10; count++) {
      injectFault(faulty, faulty.simulation.getRandom());
      faulty.runMilliseconds(faulty.simulation.getRandom().nextInt(100));
    }
    faulty.drainAndVerify();

    faulty.gateways.forEach(gateway -> assertFalse(gateway.client.getState().isFinal()));
    assertEquals(Map.of(), faulty.gateways.getLast().refusals);
  }

  private static void injectFault(OrderEntryFixture faulty, Random random) {
    int worker = random.nextInt(2);
    int durationMs = random.nextInt(400);
    switch (random.nextInt(6)) {
      case 0 -> {
        faulty.leader.crash();
        faulty.runMilliseconds(durationMs);
        faulty.startNextLeader();
      }
      case 1 -> {
        faulty.workerNetworks[worker].close();
        faulty.runMilliseconds(durationMs);
        faulty.startWorker(worker);
      }
      case 2 -> {
        faulty.workerNetworks[worker].setPaused(true);
        faulty.runMilliseconds(durationMs);
        faulty.workerNetworks[worker].setPaused(false);
      }
      case 3 -> faulty.simulation.resetConnections("ingress" + worker);
      default -> {
        String host = random.nextBoolean() ? "ingress" + worker : "gateway" + random.nextInt(5);
        boolean isOutbound = random.nextBoolean();
        faulty.simulation.partitionOneWay(isOutbound ? host : "*", isOutbound ? "*" : host);
        faulty.runMilliseconds(durationMs);
        faulty.simulation.healPartitions();
      }
    }
  }

  private void assertGatewaysMove(Consumer<OrderEntryFixture> fault) {
    fixture.startTrading(4, 2000);
    fault.accept(fixture);
    fixture.runMilliseconds(600);
    fixture.drainAndVerify();

    for (SimulatedGateway gateway : fixture.gateways) {
      assertEquals("ingress1", gateway.client.getIngressName());
      assertTrue(gateway.maxLatencyNs < MAX_OUTAGE_NS, "outage of " + gateway.maxLatencyNs + " ns");
    }
    assertEquals(Map.of(), fixture.gateways.get(1).refusals);
  }
}
