package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.bilbrook.server.ingress.OrderEntryFixture.PUBLISHER_ID;
import static org.bilbrook.server.ingress.OrderEntryFixture.SETTINGS;
import static org.bilbrook.server.ingress.OrderEntryFixture.TOKEN;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.client.gateway.GatewayState;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.server.node.admin.Firm;
import org.junit.jupiter.api.Test;

/** Credentials, rate limits and overload. All durations are virtual. */
class AdmissionLimitsTest {
  private static final int MAX_RETAINED_BYTES = 2 << 20;

  private final OrderEntryFixture fixture =
      new OrderEntryFixture(
          1,
          1,
          OrderEntryFixture.createSettings(SETTINGS.maxFramesPerSecond(), MAX_RETAINED_BYTES));

  @Test
  void rejectsWrongCredentials() {
    assertRejected(fixture.createSettings("firm0", "guess", 0), "NOT_AUTHENTICATED: firm firm0");
    assertRejected(fixture.createSettings("no\nbody", TOKEN, 0), "NOT_AUTHENTICATED: firm no?body");
  }

  @Test
  void rejectsAnotherFirmsGatewayAndAnotherRole() {
    assertRejected(fixture.createSettings("firm0", TOKEN, 1), "logs on as GATEWAY 1");
    assertRejected(fixture.createSettings("firm0", TOKEN, 0).asPublisher(), "as PUBLISHER 0");
    assertRejected(
        fixture.createSettings("firm" + PUBLISHER_ID, TOKEN, PUBLISHER_ID), "NOT_AUTHORIZED");
  }

  @Test
  void retriesCredentialsThatOnlyIngressWithoutLeaderRejects() {
    fixture.updateFirm(0, Firm.NO_RATE_LIMIT, true);
    fixture.leader.pause();
    fixture.runMilliseconds(400);
    SimulatedGateway gateway = fixture.startGateway(fixture.createSettings("firm0", TOKEN, 0));
    fixture.runMilliseconds(50);
    assertNotEquals(GatewayState.REJECTED, gateway.client.getState());

    fixture.updateFirm(0, Firm.NO_RATE_LIMIT, false);
    fixture.leader.resume();
    fixture.runUntil(gateway::isLoggedOn);
  }

  @Test
  void disconnectsRevokedFirm() {
    fixture.startTrading(2, 1000);
    fixture.updateFirm(0, Firm.NO_RATE_LIMIT, true);
    fixture.runMilliseconds(20);

    assertEquals(
        "REJECTED NOT_AUTHENTICATED: the credentials were revoked",
        fixture.gateways.get(0).stateChanges.getLast());
    assertTrue(fixture.gateways.get(1).isLoggedOn());
    assertRejected(fixture.createSettings("firm0", TOKEN, 0), "firm0 is unknown or revoked");
  }

  @Test
  void limitsGatewayThatAlternatesBetweenWorkers() {
    var twoWorkers = new OrderEntryFixture(2);
    twoWorkers.updateFirm(0, 1000, false);
    twoWorkers.startTrading(1, 10_000);
    SimulatedGateway gateway = twoWorkers.gateways.getFirst();
    for (int second = 0; second < 10; second++) {
      twoWorkers.runMilliseconds(1000);
      String ingressName = gateway.client.getIngressName();
      twoWorkers.simulation.resetConnections("gateway0", ingressName);
      twoWorkers.runUntil(() -> !gateway.client.getIngressName().equals(ingressName));
    }
    twoWorkers.drainAndVerify();

    // Ten seconds at the limit, and one burst.
    assertEquals(11_000, gateway.sequencesByGatewaySequence.size(), 200);
  }

  @Test
  void grantsNoSecondBurstAtAnotherWorker() {
    var twoWorkers = new OrderEntryFixture(2);
    twoWorkers.updateFirm(0, 1000, false);
    twoWorkers.startTrading(1, 10_000);
    twoWorkers.runMilliseconds(950);
    twoWorkers.workerNetworks[0].close();
    twoWorkers.runMilliseconds(1000);
    twoWorkers.drainAndVerify();

    // Two seconds at the limit, and one burst.
    int acknowledgedCount = twoWorkers.gateways.getFirst().sequencesByGatewaySequence.size();
    assertTrue(acknowledgedCount <= 3020, "acknowledgedCount is " + acknowledgedCount);
  }

  @Test
  void refusesNothingWithinLimitAcrossMove() {
    var twoWorkers = new OrderEntryFixture(2);
    twoWorkers.updateFirm(0, 1000, false);
    // This leaves a twentieth of the burst after 1.9 s.
    twoWorkers.startTrading(1, 1500);
    twoWorkers.runMilliseconds(1600);
    twoWorkers.workerNetworks[0].close();
    twoWorkers.runMilliseconds(250);
    twoWorkers.drainAndVerify();

    assertEquals(Map.of(), twoWorkers.gateways.getFirst().refusals);
  }

  @Test
  void refusedOrdersDoNotConsumeBurstOfNextSession() {
    fixture.updateFirm(0, 100, false);
    SimulatedGateway first = fixture.logOn(0);
    IntStream.range(0, 1000).forEach(_ -> first.submitOrder(0));
    fixture.runUntil(first::isDrained);
    first.client.close();
    fixture.runMilliseconds(3000);
    SimulatedGateway second = fixture.logOn(0);
    IntStream.range(0, 50).forEach(_ -> second.submitOrder(0));
    fixture.runUntil(second::isDrained);

    assertEquals(900, first.refusals.size());
    assertEquals(150, fixture.leader.readFeed().size());
  }

  @Test
  void limitsFirmAtTenTimesItsRate() {
    fixture.updateFirm(0, 1000, false);
    fixture.startTrading(2, 10_000);
    fixture.runMilliseconds(950);
    fixture.drainAndVerify();

    SimulatedGateway limited = fixture.gateways.get(0);
    // One second of burst and one second of rate.
    assertEquals(2000, limited.sequencesByGatewaySequence.size(), 20);
    assertEquals(Set.of(RefusalReason.RATE_LIMITED), limited.getRefusalReasons());
    assertEquals(Map.of(), fixture.gateways.get(1).refusals);
    assertTrue(fixture.gateways.get(1).maxLatencyNs < 4 * MILLISECOND_NS);
  }

  @Test
  void isolatesReconnectLoopWithBacklog() {
    fixture.startTrading(2, 2000);
    SimulatedGateway looping = fixture.gateways.get(0);
    for (int count = 0; count < 20; count++) {
      fixture.simulation.resetConnections("gateway0");
      fixture.runMilliseconds(1);
      fixture.runUntil(looping::isLoggedOn);
      fixture.runMilliseconds(3);
    }
    fixture.drainAndVerify();

    assertEquals(Map.of(), fixture.gateways.get(1).refusals);
    assertTrue(fixture.gateways.get(1).maxLatencyNs < 4 * MILLISECOND_NS);
  }

  @Test
  void refusesHeaviestSenderFirstAndRecovers() {
    fixture.startTrading(2, 500);
    SimulatedGateway heavy = fixture.gateways.get(0);
    SimulatedGateway light = fixture.gateways.get(1);
    heavy.payloadLength = 1000;
    heavy.setOrderRate(10_000);
    fixture.leader.setCommitting(false);
    fixture.runUntil(() -> getRefusedCount() > 0);
    fixture.leader.setCommitting(true);
    fixture.runMilliseconds(200);
    long order = heavy.submitOrder(0);
    fixture.drainAndVerify();

    assertEquals(Set.of(RefusalReason.OVERLOADED), heavy.getRefusalReasons());
    assertEquals(Map.of(), light.refusals);
    assertFalse(heavy.refusals.containsKey(order));
  }

  @Test
  void shedsNothingWhenLeaderFailsBehindBacklog() {
    fixture.startTrading(2, 2000);
    for (int delayMs = 10; delayMs <= 130; delayMs += 10) {
      fixture.simulation.setDelay("ingress0", "replica0", delayMs * MILLISECOND_NS, 0);
      fixture.runMilliseconds(20);
    }
    fixture.runMilliseconds(500);

    fixture.leader.crash();
    fixture.runMilliseconds(250);
    fixture.startNextLeader();
    fixture.drainAndVerify();

    assertEquals(0, fixture.countRefusals());
  }

  @Test
  void boundsDelayAtTwiceTheSustainableLoad() {
    OrderEntryFixture overloaded = startWithSlowLeaderPath();
    SimulatedGateway heavy = overloaded.gateways.get(0);
    SimulatedGateway light = overloaded.gateways.get(1);
    heavy.setOrderRate(26_000);
    overloaded.runMilliseconds(3000);
    assertEquals(Set.of(RefusalReason.OVERLOADED), heavy.getRefusalReasons());
    assertTrue(light.maxLatencyNs < 1000 * MILLISECOND_NS, "latency " + light.maxLatencyNs);

    heavy.setOrderRate(6500);
    overloaded.runMilliseconds(1000);
    light.maxLatencyNs = 0;
    overloaded.runMilliseconds(100);
    assertTrue(light.maxLatencyNs < 50 * MILLISECOND_NS, "latency " + light.maxLatencyNs);
    overloaded.drainAndVerify();
    assertEquals(Map.of(), light.refusals);
  }

  @Test
  void boundsDelayAtTenTimesTheSustainableLoad() {
    OrderEntryFixture overloaded = startWithSlowLeaderPath();
    SimulatedGateway heavy = overloaded.gateways.get(0);
    SimulatedGateway light = overloaded.gateways.get(1);
    heavy.setOrderRate(6500);
    overloaded.runMilliseconds(1000);
    heavy.setOrderRate(130_000);
    overloaded.runMilliseconds(2000);
    heavy.setOrderRate(6500);
    overloaded.runMilliseconds(1000);
    long maxLatencyNs = light.maxLatencyNs;
    light.maxLatencyNs = 0;
    overloaded.runMilliseconds(100);
    long recoveredLatencyNs = light.maxLatencyNs;
    overloaded.drainAndVerify();

    assertTrue(maxLatencyNs < 1000 * MILLISECOND_NS, "latency " + maxLatencyNs);
    assertTrue(recoveredLatencyNs < 50 * MILLISECOND_NS, "latency " + recoveredLatencyNs);
    assertEquals(Set.of(RefusalReason.OVERLOADED), heavy.getRefusalReasons());
    assertEquals(Map.of(), light.refusals);
  }

  /** 60 gateways offer 62 MB/s over a 13 MB/s path, each in one frame for each shedding period. */
  @Test
  void boundsDelayWhenManyGatewaysOverloadTheService() {
    var overloaded =
        new OrderEntryFixture(
            1, 1, OrderEntryFixture.createSettings(6000, SETTINGS.maxRetainedBytes()));
    overloaded.startTrading(60, 100);
    overloaded.simulation.setDelay("ingress0", "replica0", 20 * MILLISECOND_NS, 0);
    overloaded.gateways.forEach(gateway -> gateway.payloadLength = 1000);
    overloaded.runMilliseconds(1000);
    overloaded.gateways.forEach(gateway -> gateway.setOrderRate(1000));
    overloaded.runMilliseconds(2000);
    overloaded.drainAndVerify();

    for (SimulatedGateway gateway : overloaded.gateways) {
      assertEquals(Set.of(RefusalReason.OVERLOADED), gateway.getRefusalReasons());
      assertTrue(gateway.maxLatencyNs < 1000 * MILLISECOND_NS, "latency " + gateway.maxLatencyNs);
    }
  }

  @Test
  void shedsNothingWhileSlotsWaitWithinSlack() {
    var settings =
        new IngressSettings(
            SETTINGS.slotNs(),
            SETTINGS.frameIntervalNs(),
            SETTINGS.maxFramesPerSecond(),
            500 * MILLISECOND_NS,
            SETTINGS.maxSharedStallNs(),
            SETTINGS.silenceTimeoutNs(),
            SETTINGS.maxRetainedBytes(),
            SETTINGS.datagrams(),
            SETTINGS.alignedFrames());
    var tolerant = new OrderEntryFixture(1, 1, settings);
    tolerant.startTrading(2, 2000);
    for (int delayMs = 10; delayMs <= 400; delayMs += 10) {
      tolerant.simulation.setDelay("gateway1", "ingress0", delayMs * MILLISECOND_NS, 0);
      tolerant.runMilliseconds(20);
    }
    tolerant.runMilliseconds(1000);
    tolerant.drainAndVerify();

    assertTrue(tolerant.gateways.getFirst().maxLatencyNs > 350 * MILLISECOND_NS);
    assertEquals(0, tolerant.countRefusals());
  }

  @Test
  void boundsMemoryWhileNothingCommits() {
    fixture.startTrading(2, 5000);
    SimulatedGateway publisher = fixture.logOn(PUBLISHER_ID, GatewaySettings::asPublisher);
    publisher.payloadLength = 1000;
    publisher.setOrderRate(5000);
    fixture.leader.crash();
    fixture.runMilliseconds(7000);
    assertTrue(fixture.workers[0].getStatus().retainedBytes() < MAX_RETAINED_BYTES * 1.1);

    fixture.startNextLeader();
    fixture.drainAndVerify();

    assertEquals(Set.of(RefusalReason.OVERLOADED), fixture.gateways.get(0).getRefusalReasons());
    assertEquals(Map.of(), publisher.refusals);
  }

  @Test
  void signalsBackpressureWhenClientBufferIsFull() {
    SimulatedGateway gateway = fixture.logOn(0, settings -> settings.withMaxBufferedBytes(65536));
    fixture.leader.setCommitting(false);
    gateway.setOrderRate(20_000);
    fixture.runMilliseconds(150);
    assertTrue(gateway.backpressureCount > 0);

    fixture.leader.setCommitting(true);
    fixture.drainAndVerify();

    assertEquals(Map.of(), gateway.refusals);
    assertTrue(gateway.submitOrder(0) > 0);
  }

  @Test
  void computesMaxMinFairLimit() {
    assertEquals(30, LoadShedder.computeFairLimit(new double[] {80, 5, 15}, 0.5));
    assertEquals(3, LoadShedder.computeFairLimit(new double[] {80, 5, 15}, 0.09));
    assertEquals(0, LoadShedder.computeFairLimit(new double[] {80, 5, 15}, -1));
  }

  private long getRefusedCount() {
    return fixture.workers[0].getStatus().refusedCounts().get(RefusalReason.OVERLOADED);
  }

  private void assertRejected(GatewaySettings settings, String expectedText) {
    SimulatedGateway gateway = fixture.startGateway(settings);
    fixture.runUntil(() -> gateway.client.getState() == GatewayState.REJECTED);
    String actual = gateway.stateChanges.getLast();
    assertTrue(actual.contains(expectedText), actual);
  }

  /**
   * Starts two gateways, the first with 1,000-byte payloads. A socket buffer of 256 KiB and a delay
   * of 20 ms limit the path to the leader to 13 MB/s.
   */
  private static OrderEntryFixture startWithSlowLeaderPath() {
    var overloaded = new OrderEntryFixture(1);
    overloaded.startTrading(2, 500);
    overloaded.simulation.setDelay("ingress0", "replica0", 20 * MILLISECOND_NS, 0);
    overloaded.gateways.get(0).payloadLength = 1000;
    return overloaded;
  }
}
