package org.bilbrook.client.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.InetSocketAddress;
import java.util.List;
import org.bilbrook.client.Endpoint;
import org.bilbrook.protocol.RefusalReason;
import org.bilbrook.transport.Security;
import org.bilbrook.transport.SimulatedNetwork;
import org.bilbrook.transport.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The client sends an {@code OutcomeRequest} only on a connection that has a session. */
class OutcomeRequestTest implements GatewayListener {
  private static final long RUN_TIME_NS = 100_000_000;

  @ParameterizedTest
  @CsvSource({"false, 2", "true, 1"})
  void requestsRemainingOutcomesOnlyInSession(boolean isEvicted, int expectedRequestCount) {
    var simulation = new Simulation(1);
    var ingress = new ScriptedIngress();
    ingress.logonSequence = 10;
    simulation
        .createNetwork("a")
        .listen(InetSocketAddress.createUnresolved("a", 1), Security.PLAIN, ignored -> ingress);
    SimulatedNetwork network = simulation.createAnonymousNetwork("gateway");
    var settings =
        GatewaySettings.create(
                "acme",
                "token",
                7,
                List.of(new Endpoint("a", "a", "a", 1)),
                ignored -> Security.PLAIN)
            .withOutcomesFrom(1);
    network.addAgent(new EmbeddedGatewayClient(settings, network, this, simulation.getRandom()));
    simulation.runUntil(() -> ingress.outcomeRequestCount == 1, RUN_TIME_NS);

    ingress.isAcceptingLogons = false;
    if (isEvicted) {
      ingress.sendEviction();
    }
    ingress.sendStoredRefusals(1, 3);
    simulation.runFor(RUN_TIME_NS);

    assertEquals(expectedRequestCount, ingress.outcomeRequestCount);
  }

  @Override
  public void onAcknowledged(long gatewaySequence, long sequence, long declaredBoundNs) {}

  @Override
  public void onRefused(long gatewaySequence, RefusalReason reason) {}
}
