package org.bilbrook.server.ingress;

import static org.bilbrook.server.ingress.OrderEntryFixture.MILLISECOND_NS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Collectors;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.protocol.LeaseRenewal;
import org.bilbrook.server.node.limits.ConnectionBudget;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.TestCertificates;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Gateway 0 has cancel on disconnect, and gateway 1 does not. All durations are virtual. */
class SessionEndTest {
  private static final int LEASE_MS = 1000;
  private static final int TOLERANCE_MS = 50;
  private static final int AFTER_TIMEOUT_MS = 1500;
  private static final int STANDBY_DELAY_MS = 1100;
  private static final Security TLS =
      Security.forClient(new TestCertificates().createAnonymousMaterial(), "ingress");

  private final OrderEntryFixture fixture = new OrderEntryFixture(2);

  @BeforeEach
  void startTrading() {
    fixture.enableCancelOnDisconnect(0);
    fixture
        .logOn(
            0,
            settings ->
                GatewaySettings.create(
                    settings.firm(), settings.token(), 0, settings.ingresses(), _ -> TLS))
        .setOrderRate(1000);
    fixture.logOn(1).setOrderRate(1000);
    fixture.runMilliseconds(50);
  }

  @Test
  void publishesEndAfterLastOrderOnlyForFirmThatAsked() {
    fixture.gateways.forEach(gateway -> gateway.network.close());
    fixture.runMilliseconds(900);
    assertEquals("orders", describeFeed(0));

    fixture.runMilliseconds(200);

    assertEquals("orders end", describeFeed(0));
    assertEquals("orders", describeFeed(1));
  }

  @Test
  void publishesEndBetweenOrdersOfTwoClients() {
    fixture.logOn(0).setOrderRate(1000);
    fixture.runMilliseconds(AFTER_TIMEOUT_MS);

    assertEquals("orders end orders", describeFeed(0));
  }

  @Test
  void publishesNoEndForGatewayThatLeavesKilledIngress() {
    fixture.workerNetworks[0].close();
    fixture.runMilliseconds(AFTER_TIMEOUT_MS);
    fixture.drainAndVerify();

    assertEquals("orders", describeFeed(0));
    assertEquals(0, fixture.countRefusals());
  }

  /** The next leader waits over 1 s for the other ingress, and defers the logon as long. */
  @Test
  void publishesNoEndWhileReconnectionIsDeferred() {
    fixture.gateways.getFirst().setOrderRate(0);
    fixture.runMilliseconds(50);
    fixture.leader.crash();
    fixture.workerNetworks[1].close();
    fixture.gateways.getLast().network.close();
    fixture.runMilliseconds(1000);
    fixture.simulation.resetConnections("gateway0", "ingress0");
    fixture.runMilliseconds(1000);
    fixture.startNextLeader();
    fixture.runMilliseconds(2 * AFTER_TIMEOUT_MS);

    assertEquals("orders", describeFeed(0));
  }

  /**
   * From 10 s on the workers reject logons. The client runs only every 100 ms, so its handshakes
   * are slow. The values of {@code outageMs} cover a backoff of 2 s.
   */
  @ParameterizedTest
  @ValueSource(ints = {14_000, 14_400, 14_800, 15_200, 15_600, 16_000})
  void publishesNoEndForClientWithSlowHandshakesAfterLongOutage(int outageMs) {
    fixture.gateways.forEach(gateway -> gateway.setOrderRate(0));
    fixture.runMilliseconds(50);
    fixture.leader.crash();
    runWithSlowClient(outageMs);
    fixture.startNextLeader();
    runWithSlowClient(2 * AFTER_TIMEOUT_MS);

    assertEquals("orders", describeFeed(0));
    assertTrue(fixture.gateways.getFirst().isLoggedOn());
  }

  @Test
  void publishesNoEndAfterLongOutageWhileOtherIngressRefusesConnections() {
    fixture.workerNetworks[1].close();
    runLeaderOutage(15_000);

    assertEquals("orders", describeFeed(0));
  }

  @ParameterizedTest
  @ValueSource(ints = {11_000, 12_500, 14_000, 14_500, 15_000, 15_500})
  void publishesNoEndAfterLongOutageWhileOtherIngressIsUnreachable(int outageMs) {
    fixture.workerNetworks[1].close();
    fixture.simulation.isolateHost("ingress1");
    runLeaderOutage(outageMs);

    assertEquals("orders", describeFeed(0));
  }

  @ParameterizedTest
  @ValueSource(ints = {3000, 3300, 3600, 8000})
  void publishesNoEndWhenUnreachableIngressHostReturns(int outageMs) {
    stopEveryIngress();
    fixture.simulation.isolateHost("ingress0");
    fixture.simulation.isolateHost("ingress1");
    fixture.runMilliseconds(outageMs);

    fixture.simulation.healPartitions();
    fixture.simulation.isolateHost("ingress1");
    fixture.startWorker(0);
    fixture.runMilliseconds(2 * AFTER_TIMEOUT_MS);

    assertEquals("orders", describeFeed(0));
    assertTrue(fixture.gateways.getFirst().isLoggedOn());
  }

  @Test
  void suspendsLeaseWhileNoIngressRuns() {
    disconnectPausedClient();
    stopEveryIngress();
    fixture.gateways.getFirst().network.setPaused(false);
    fixture.runMilliseconds(2 * AFTER_TIMEOUT_MS);
    fixture.startWorker(1);
    fixture.runMilliseconds(2 * AFTER_TIMEOUT_MS);

    assertEquals("orders", describeFeed(0));
  }

  @Test
  void suspendsLeaseWhileEveryIngressRefusesLogons() {
    disconnectPausedClient();
    List.of(fixture.workers).forEach(IngressWorker::requestDrain);
    fixture.runMilliseconds(2 * AFTER_TIMEOUT_MS);

    assertEquals("orders", describeFeed(0));
  }

  /** Each of 40 other gateways logs on three times a second, which is within its limit. */
  @Test
  void publishesEndAfterOneLeaseWhileOtherFirmsLogOn() {
    fixture.gateways.getFirst().network.close();
    runLogonsOfOtherFirms(LEASE_MS - TOLERANCE_MS);
    assertEquals("orders", describeFeed(0));

    runLogonsOfOtherFirms(2 * TOLERANCE_MS);

    assertEquals("orders end", describeFeed(0));
  }

  @Test
  void publishesNoEndWhileHandshakesOfLiveClientWait() {
    fixture.simulation.setHandshakesStalled(true);
    fixture.simulation.resetConnections("gateway0");
    fixture.runMilliseconds(8000);
    assertFalse(fixture.gateways.getFirst().isLoggedOn());

    fixture.simulation.setHandshakesStalled(false);
    fixture.runUntil(fixture.gateways.getFirst()::isLoggedOn);

    assertEquals("orders", describeFeed(0));
  }

  @Test
  void publishesEndOfClientThatDiesWhileItsHandshakesWait() {
    fixture.simulation.setHandshakesStalled(true);
    fixture.simulation.resetConnections("gateway0");
    fixture.runMilliseconds(3000);
    assertEquals("orders", describeFeed(0));

    fixture.gateways.getFirst().network.close();
    fixture.runMilliseconds(LEASE_MS + TOLERANCE_MS);

    assertEquals("orders end", describeFeed(0));
  }

  @Test
  void renewalsDoNotSpendConnectionBudgetOfTheirAddress() {
    for (int number = 1; number <= 2 * ConnectionBudget.MAX_BURST_COUNT; number++) {
      byte[] renewal =
          new LeaseRenewal(5, 77, number).encode(LeaseRenewal.hashToken(OrderEntryFixture.TOKEN));
      var gateway = new RawGateway(fixture);
      gateway.sendMessage(ByteBuffer.wrap(renewal));
      fixture.runUntil(gateway.connection::isClosed);
      gateway.network.close();
    }

    assertTrue(new RawGateway(fixture).logOn(5).nextGatewaySequence > 0);
  }

  @ParameterizedTest
  @CsvSource({"secret, 77, 1, ''", "secret, 77, 0, end", "secret, 78, 1, end", "wrong, 77, 1, end"})
  void renewsLeaseOnlyForNewAuthenticRenewalOfCurrentClient(
      String token, long instanceId, int numberStep, String expectedFeed) {
    fixture.enableCancelOnDisconnect(5);
    var gateway = new RawGateway(fixture);
    gateway.sendMessage(RawGateway.createLogon(5, 77));
    fixture.runUntil(() -> gateway.nextGatewaySequence > 0);
    gateway.network.close();

    for (int index = 0; index < 8; index++) {
      var renewal = new LeaseRenewal(5, instanceId, 1 + index * numberStep);
      new RawGateway(fixture)
          .sendMessage(ByteBuffer.wrap(renewal.encode(LeaseRenewal.hashToken(token))));
      fixture.runMilliseconds(250);
    }

    assertEquals(expectedFeed, describeFeed(5));
  }

  /**
   * Only an ingress can reveal a rollback, after which the end would take a lost order's number.
   */
  @Test
  void restartedReplicaPublishesEndOneLeaseAfterIngressHasConnected() {
    fixture.gateways.forEach(gateway -> gateway.network.close());
    fixture.runMilliseconds(300);
    fixture.leader.crash();
    stopEveryIngress();
    fixture.startNextLeader();
    fixture.runMilliseconds(2 * AFTER_TIMEOUT_MS);

    fixture.startWorker(0);

    assertEndAfterOneLease();
  }

  /** The bound of "Session ends without an ingress" in docs/concepts/limits.md. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void publishesEndOneLeaseAfterSilentIngressReturns(int workerIndex) {
    fixture.workerNetworks[0].setPaused(true);
    fixture.workerNetworks[1].setPaused(true);
    fixture.gateways.forEach(gateway -> gateway.network.close());
    fixture.runMilliseconds(5000 + AFTER_TIMEOUT_MS);

    fixture.workerNetworks[workerIndex].setPaused(false);

    assertEndAfterOneLease();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void publishesEndOneLeaseAfterIngressReturnsFromFailureOfAllNodes(int workerIndex) {
    fixture.leader.crash();
    stopEveryIngress();
    fixture.gateways.forEach(gateway -> gateway.network.close());
    fixture.runMilliseconds(AFTER_TIMEOUT_MS);
    fixture.startNextLeader();
    fixture.runMilliseconds(2 * AFTER_TIMEOUT_MS);

    fixture.startWorker(workerIndex);

    assertEndAfterOneLease();
  }

  @Test
  void movesClientWhoseIngressCannotReachRestartedReplica() {
    fixture.simulation.setDelay("gateway0", "ingress1", 200 * MILLISECOND_NS, 0);
    fixture.runMilliseconds(2 * STANDBY_DELAY_MS);
    fixture.simulation.partitionHosts("ingress0", "replica1");
    runLeaderOutage(AFTER_TIMEOUT_MS);

    assertEquals("orders", describeFeed(0));
    assertEquals("ingress1", fixture.gateways.getFirst().client.getIngressName());
  }

  @Test
  void publishesEndOfClientThatDiesInLongOutage() {
    fixture.gateways.forEach(gateway -> gateway.setOrderRate(0));
    fixture.runMilliseconds(50);
    fixture.leader.crash();
    fixture.runMilliseconds(12_000);
    fixture.gateways.getFirst().network.close();
    fixture.startNextLeader();
    fixture.runMilliseconds(AFTER_TIMEOUT_MS);

    assertEquals("orders end", describeFeed(0));
  }

  @Test
  void publishesEndOfGatewayThatFailsWithItsIngress() {
    fixture.workerNetworks[0].close();
    fixture.gateways.getFirst().network.close();
    fixture.runMilliseconds(2 * AFTER_TIMEOUT_MS);

    assertEquals("orders end", describeFeed(0));
  }

  @Test
  void publishesEndOnceAcrossLeaderFailures() {
    fixture.gateways.getFirst().network.close();
    fixture.runMilliseconds(500);
    for (int failureIndex = 0; failureIndex < 2; failureIndex++) {
      fixture.leader.crash();
      fixture.startNextLeader();
      fixture.runMilliseconds(AFTER_TIMEOUT_MS);

      assertEquals("orders end", describeFeed(0));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 6, 8, 12, 20, 40, 80, 160})
  void publishesOneEndWhereverClientDiesInMove(int tickCount) {
    fixture.runMilliseconds(STANDBY_DELAY_MS);
    fixture.workerNetworks[0].close();
    fixture.simulation.runFor(tickCount * 100_000L);
    fixture.gateways.getFirst().network.close();
    fixture.runMilliseconds(2 * AFTER_TIMEOUT_MS);
    assertEquals("orders end", describeFeed(0));

    fixture.logOn(0).setOrderRate(1000);
    fixture.runMilliseconds(50);
    assertEquals("orders end orders", describeFeed(0));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publishesEndOfClientThatDiesWhileLeaderDefersItsLogon(boolean isAcceptanceLost) {
    fixture.runMilliseconds(STANDBY_DELAY_MS);
    fixture.workerNetworks[0].setPaused(true);
    fixture.simulation.resetConnections("gateway0", "ingress0");
    fixture.runMilliseconds(10);
    fixture.gateways.getFirst().network.close();
    fixture.runMilliseconds(10);
    if (isAcceptanceLost) {
      fixture.workerNetworks[1].setPaused(true);
    }
    fixture.workerNetworks[0].setPaused(false);
    fixture.runMilliseconds(30);
    if (isAcceptanceLost) {
      fixture.simulation.resetConnections("ingress1", "replica0");
      fixture.leader.crash();
      fixture.startNextLeader();
      fixture.workerNetworks[1].setPaused(false);
    }
    fixture.runMilliseconds(2 * AFTER_TIMEOUT_MS);

    assertEquals("orders end", describeFeed(0));
  }

  @Test
  void keepsSettingOfLogonUntilSessionEnds() {
    fixture.setCancelOnDisconnect(0, false);
    fixture.runMilliseconds(50);
    fixture.gateways.getFirst().network.close();
    fixture.runMilliseconds(AFTER_TIMEOUT_MS);
    assertEquals("orders end", describeFeed(0));

    for (int clientIndex = 0; clientIndex < 2; clientIndex++) {
      fixture.logOn(0).setOrderRate(1000);
      fixture.runMilliseconds(50);
    }
    assertEquals("orders end orders", describeFeed(0));
  }

  @Test
  void publishesNoEndForClientThatReconnectsAfterSettingIsDisabled() {
    fixture.setCancelOnDisconnect(0, false);
    fixture.workerNetworks[0].close();
    fixture.workerNetworks[1].close();
    fixture.runMilliseconds(100);
    fixture.startWorker(0);
    fixture.runMilliseconds(2 * AFTER_TIMEOUT_MS);

    assertEquals("orders", describeFeed(0));
  }

  private void assertEndAfterOneLease() {
    fixture.runMilliseconds(LEASE_MS - TOLERANCE_MS);
    assertEquals("orders", describeFeed(0));
    fixture.runMilliseconds(2 * TOLERANCE_MS);
    assertEquals("orders end", describeFeed(0));
  }

  private void stopEveryIngress() {
    List.of(fixture.workerNetworks).forEach(network -> network.close());
  }

  private void disconnectPausedClient() {
    fixture.gateways.getFirst().network.setPaused(true);
    fixture.simulation.resetConnections("gateway0");
    fixture.runMilliseconds(100);
  }

  private void runLogonsOfOtherFirms(int durationMs) {
    int intervalMs = 8;
    for (int index = 0; index < durationMs / intervalMs; index++) {
      long instanceId = fixture.simulation.getTimeNs();
      new RawGateway(fixture).sendMessage(RawGateway.createLogon(10 + index % 40, instanceId));
      fixture.runMilliseconds(intervalMs);
    }
  }

  private void runLeaderOutage(int outageMs) {
    fixture.gateways.forEach(gateway -> gateway.setOrderRate(0));
    fixture.runMilliseconds(50);
    fixture.leader.crash();
    fixture.runMilliseconds(outageMs);
    fixture.startNextLeader();
    fixture.runMilliseconds(2 * AFTER_TIMEOUT_MS);
  }

  /** Runs gateway 0 for one duty cycle in every 100 ms of {@code durationMs}. */
  private void runWithSlowClient(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
      fixture.gateways.getFirst().network.setPaused(true);
      fixture.runMilliseconds(100);
      fixture.gateways.getFirst().network.setPaused(false);
      fixture.simulation.runStep();
    }
  }

  /** Returns the gateway's records, with one word for each run of orders. */
  private String describeFeed(int gatewayId) {
    return fixture.leader.readFeed().stream()
        .filter(record -> record.gatewayId() == gatewayId)
        .map(record -> record.declaredBoundNs() < 0 ? "end " : "o")
        .collect(Collectors.joining())
        .replaceAll("o+", "orders ")
        .strip();
  }
}
