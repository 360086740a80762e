package org.bilbrook.client.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.bilbrook.client.Endpoint;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;
import org.bilbrook.transport.Simulation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The endpoints are in the order of a firm's second gateway: both workers of node b come first. */
class IngressSelectionTest implements GatewayListener {
  private static final long SECOND_NS = 1_000_000_000;
  private static final List<Endpoint> ENDPOINTS =
      List.of(
          new Endpoint("b", "b", "b", 1),
          new Endpoint("b", "b", "b", 2),
          new Endpoint("a", "a", "a", 4),
          new Endpoint("a", "a", "a", 3));

  private final Simulation simulation = new Simulation(1);
  private List<Endpoint> endpoints = ENDPOINTS;
  private Duration logonTimeout = Duration.ofSeconds(15);

  static List<Endpoint> getEndpoints() {
    return ENDPOINTS;
  }

  @Test
  void logsOnAfterOneTimeoutWhileFirstNodeIsSilent() {
    ENDPOINTS.forEach(this::startWorker);
    simulation.isolateHost("b");

    assertLogonWithin(6 * SECOND_NS);
  }

  @ParameterizedTest
  @MethodSource("getEndpoints")
  void reachesEveryWorker(Endpoint onlyWorker) {
    startWorker(onlyWorker);

    assertLogonWithin(SECOND_NS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 5})
  void logsOnWithinShortTimeoutWhileFirstNodeIsSilent(int timeoutS) {
    ENDPOINTS.forEach(this::startWorker);
    simulation.isolateHost("b");
    logonTimeout = Duration.ofSeconds(timeoutS);

    assertLogonWithin(logonTimeout.toNanos());
  }

  @Test
  void completesHandshakeThatTakesMostOfShortTimeout() {
    ENDPOINTS.forEach(this::startWorker);
    simulation.isolateHost("a");
    simulation.setDelay("b", "gateway", 3 * SECOND_NS, 0);
    logonTimeout = Duration.ofSeconds(4);
    EmbeddedGatewayClient client = startClient();
    simulation.runFor(SECOND_NS);

    // Only the handshake that has started keeps the delay.
    simulation.setDelay("b", "gateway", 0, 0);
    simulation.runFor(3 * SECOND_NS / 2);
    assertEquals(GatewayState.CONNECTING, client.getState());
    simulation.runFor(SECOND_NS);

    assertEquals(GatewayState.LOGGED_ON, client.getState());
  }

  @Test
  void logsOnAtThirdNodeWhileTwoAreSilent() {
    endpoints = List.of(ENDPOINTS.get(0), ENDPOINTS.get(2), new Endpoint("c", "c", "c", 5));
    endpoints.forEach(this::startWorker);
    simulation.isolateHost("b");
    simulation.isolateHost("a");

    assertLogonWithin(12 * SECOND_NS);
  }

  @Test
  void logsOnAtNodeThatStartsLateWhileFirstIsSilent() {
    simulation.isolateHost("b");
    EmbeddedGatewayClient client = startClient();
    simulation.runFor(7 * SECOND_NS);

    startWorker(ENDPOINTS.get(2));
    simulation.runFor(5 * SECOND_NS);

    assertEquals(GatewayState.LOGGED_ON, client.getState());
  }

  @Test
  void returnsToRestartedNodeDuringAttemptAtSilentNode() {
    simulation.isolateHost("a");
    SimulatedNetwork worker = startWorker(ENDPOINTS.get(0));
    EmbeddedGatewayClient client = startClient();
    simulation.runUntil(() -> client.getState() == GatewayState.LOGGED_ON, SECOND_NS);
    worker.close();
    simulation.runFor(7 * SECOND_NS);
    assertEquals(GatewayState.CONNECTING, client.getState());

    startWorker(ENDPOINTS.get(0));

    simulation.runUntil(() -> client.getState() == GatewayState.LOGGED_ON, 2 * SECOND_NS);
  }

  @Override
  public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {}

  @Override
  public void onRefused(long gatewaySequence, RefusalReason reason) {}

  private SimulatedNetwork startWorker(Endpoint endpoint) {
    SimulatedNetwork network = simulation.createNetwork(endpoint.host());
    network.listen(
        InetSocketAddress.createUnresolved(endpoint.host(), endpoint.port()),
        Security.PLAIN,
        ignored -> new ScriptedIngress());
    return network;
  }

  private void assertLogonWithin(long durationNs) {
    EmbeddedGatewayClient client = startClient();
    simulation.runFor(durationNs);
    assertEquals(GatewayState.LOGGED_ON, client.getState());
  }

  private EmbeddedGatewayClient startClient() {
    SimulatedNetwork network = simulation.createAnonymousNetwork("gateway");
    var settings =
        GatewaySettings.create("acme", "token", 7, endpoints, ignored -> Security.PLAIN)
            .withLogonTimeout(logonTimeout);
    var client = new EmbeddedGatewayClient(settings, network, this, simulation.getRandom());
    network.addAgent(client);
    return client;
  }
}
