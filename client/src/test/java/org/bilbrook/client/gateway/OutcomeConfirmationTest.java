package org.bilbrook.client.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.agrona.LangUtil;
import org.agrona.concurrent.UnsafeBuffer;
import org.bilbrook.client.Endpoint;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;
import org.bilbrook.transport.Simulation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The client confirms only the outcomes that its listener has processed. */
class OutcomeConfirmationTest implements GatewayListener {
  private static final long RUN_TIME_NS = 100_000_000;

  private final Simulation simulation = new Simulation(1);
  private final ScriptedIngress ingress = new ScriptedIngress();
  private final List<Long> outcomes = new ArrayList<>();
  private EmbeddedGatewayClient client;
  private Throwable failure;
  private String stateReason;
  private long confirmationLimit = Long.MAX_VALUE;

  @BeforeEach
  void submitThreeOrders() {
    simulation
        .createNetwork("a")
        .listen(InetSocketAddress.createUnresolved("a", 1), Security.PLAIN, ignored -> ingress);
    SimulatedNetwork network = simulation.createAnonymousNetwork("gateway");
    var settings =
        GatewaySettings.create(
            "acme", "token", 7, List.of(new Endpoint("a", "a", "a", 1)), ignored -> Security.PLAIN);
    client = new EmbeddedGatewayClient(settings, network, this, simulation.getRandom());
    network.addAgent(client);
    simulation.runUntil(() -> client.getState() == GatewayState.LOGGED_ON, RUN_TIME_NS);
    for (int count = 0; count < 3; count++) {
      client.submit(new UnsafeBuffer(new byte[1]), 0, 1);
    }
  }

  static List<Throwable> createFailures() {
    return List.of(
        new IOException("disk full"),
        new Exception("checked"),
        new IllegalStateException("unchecked"),
        new StackOverflowError());
  }

  @ParameterizedTest
  @MethodSource("createFailures")
  void stopsWithoutConfirmingOutcomeWhoseListenerThrows(Throwable thrown) {
    failure = thrown;

    ingress.sendRefusals(1, 3);
    if (thrown instanceof Error) {
      assertSame(thrown, assertThrows(Error.class, () -> simulation.runFor(RUN_TIME_NS)));
    }
    simulation.runFor(RUN_TIME_NS);
    client.close();
    simulation.runFor(RUN_TIME_NS);

    assertEquals(2, client.getOutstandingCount());
    assertTrue(ingress.confirmedSequence <= 1, "confirmedSequence " + ingress.confirmedSequence);
    assertEquals(List.of(1L), outcomes);
    assertEquals("the listener failed: " + thrown, stateReason);
  }

  @Test
  void confirmsUpToConfirmationLimit() {
    confirmationLimit = 1;

    ingress.sendRefusals(1, 3);
    simulation.runFor(RUN_TIME_NS);
    assertEquals(List.of(1L, 2L, 3L), outcomes);
    assertEquals(1, ingress.confirmedSequence);

    confirmationLimit = Long.MAX_VALUE;
    simulation.runFor(RUN_TIME_NS);
    assertEquals(3, ingress.confirmedSequence);
  }

  @Test
  void hasNoDueWorkInFinalState() {
    client.close();
    simulation.runFor(RUN_TIME_NS);

    assertTrue(client.getNextDeadlineNs() > simulation.getTimeNs());
  }

  @Override
  public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {}

  @Override
  public void onRefused(long gatewaySequence, RefusalReason reason) {
    if (failure != null && gatewaySequence == 2) {
      LangUtil.rethrowUnchecked(failure);
    }
    outcomes.add(gatewaySequence);
  }

  @Override
  public void onStateChanged(GatewayState state, String reason) {
    stateReason = reason;
  }

  @Override
  public long getConfirmationLimit() {
    return confirmationLimit;
  }
}
