package org.bilbrook.server.ingress;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.stream.IntStream;
import org.bilbrook.client.Endpoint;
import org.bilbrook.client.gateway.GatewaySettings;
import org.bilbrook.transport.Security;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway whose session is at the second worker of its preferred node. */
class StandbyNodeTest {
  private final OrderEntryFixture fixture = new OrderEntryFixture(3);

  /** The longer duration includes the retry of the preferred worker. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 7000})
  void refusesNothingWhenNodeIsPaused(int durationMs) {
    logOnAtSecondWorker("a", "a", "b");
    // Without a leader the preferred worker requests no return.
    fixture.simulation.partitionOneWay("ingress0", "replica0");
    fixture.runMilliseconds(durationMs);
    assertEquals(1, fixture.workers[1].getStatus().gatewayCount());

    fixture.workerNetworks[0].setPaused(true);
    fixture.workerNetworks[1].setPaused(true);
    fixture.runMilliseconds(500);

    HandoverSupport.assertNoRefusal(fixture, 300, "b");
  }

  /** A node's workers fail together, so a move between them would gain nothing. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void staysAtSecondWorkerOfPreferredNode(String thirdNodeName) {
    logOnAtSecondWorker("a", "a", thirdNodeName);
    fixture.runMilliseconds(10_000);

    assertEquals(1, fixture.workers[1].getStatus().gatewayCount());
    HandoverSupport.assertNoRefusal(fixture, 100, "a");
  }

  private void logOnAtSecondWorker(String... nodeNames) {
    List<Endpoint> endpoints =
        IntStream.range(0, nodeNames.length)
            .mapToObj(
                i -> new Endpoint(nodeNames[i], "zone", "ingress" + i, OrderEntryFixture.PORT))
            .toList();
    fixture.workerNetworks[0].close();
    fixture.workerNetworks[2].close();
    SimulatedGateway gateway =
        fixture.startGateway(
            GatewaySettings.create(
                "firm0", OrderEntryFixture.TOKEN, 0, endpoints, _ -> Security.PLAIN));
    fixture.runUntil(gateway::isLoggedOn);
    fixture.startWorker(0);
    fixture.startWorker(2);
    gateway.setOrderRate(500);
  }
}
